//go:build long

// Package bench tests the bench command.
package bench
