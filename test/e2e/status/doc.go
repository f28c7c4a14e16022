//go:build long

// Package status tests what the command line and the explorer report about a message during faults.
package status
