//go:build long

// Package restart tests restarts of replicas and hosts.
package restart
