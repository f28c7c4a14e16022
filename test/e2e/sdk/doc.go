// Package sdk tests the failover of the Go SDK, its reads and its discovery of replicas.
package sdk
