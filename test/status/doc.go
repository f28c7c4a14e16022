// Package status tests what the command line and the explorer say about a message during faults, on real processes.
package status
