//go:build long

// Package health tests the cause and the remedy that health reports for each fault.
package health
