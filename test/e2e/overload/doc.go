//go:build long

// Package overload is a seeded fuzzer of real replicas. Some clients send validly signed transactions and
// API requests at the documented limits. No replica may exceed 1 GiB or start an election, and another
// client is never refused. docs/internals/testing.md says how to run it for longer.
package overload
