//go:build long

// Package explorer tests the explorer in a browser and behind a reverse proxy.
package explorer
