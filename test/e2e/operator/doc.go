//go:build long

// Package operator tests the operator's commands: bundles, backups, replacements and their interruptions.
package operator
