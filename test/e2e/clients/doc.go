//go:build long

// Package clients tests producers, failed lists and rate limits, through the Go SDK and the command line.
package clients
