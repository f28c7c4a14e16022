//go:build long

// Package messages tests sends, outcomes, rerouting, message lists and consumer groups.
package messages
