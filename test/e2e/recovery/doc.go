//go:build long

// Package recovery tests ledgers that start from old disks, from backups or with wrong clocks.
package recovery
