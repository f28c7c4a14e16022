//go:build long

// Package registry tests registry changes, key rotations and recovery from stolen keys.
package registry
