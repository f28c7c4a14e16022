//go:build long

// Package ledger tests the replicas of a ledger: their data directories, agents, certificates and clocks.
package ledger
