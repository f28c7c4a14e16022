//go:build long

// Package deploy tests up, down, restart and bundles.
package deploy
