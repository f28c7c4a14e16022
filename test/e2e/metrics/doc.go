//go:build long

// Package metrics tests the exported metrics, alerts and dashboard.
package metrics
