// Package concurrency tests the Go SDK with more concurrent calls than a replica admits, on real processes.
package concurrency
