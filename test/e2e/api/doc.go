//go:build long

// Package api tests a replica's API: roles, cursors and connection limits.
package api
