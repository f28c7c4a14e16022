//go:build long

// Package limits tests that refused, large or concurrent requests neither stall a replica nor exhaust its memory.
package limits
