//go:build long

// Package diagnosis tests what audit, bench and health report about full disks and refusals.
package diagnosis
