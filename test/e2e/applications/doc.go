//go:build long

// Package applications tests the built-in applications, deferrals and upgrades of an application.
package applications
