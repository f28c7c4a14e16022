//go:build long

// Package archive tests the archive commands.
package archive
