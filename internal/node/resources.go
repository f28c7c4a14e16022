package node

import (
	"context"
	"os"
	"runtime"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

// resources is a process's share of a machine that many processes use.
type resources struct {
	// threadCount is GOMAXPROCS. Idle threads spin before they sleep, so few of them cost less.
	threadCount int
	// heapFloorBytes is the least allocation between two garbage collections.
	heapFloorBytes     int
	signatureCacheSize int
	diskCacheBytes     int
}

var (
	signerResources     = resources{threadCount: 1, heapFloorBytes: 16 << 20, signatureCacheSize: 1 << 12, diskCacheBytes: 0}
	relayerResources    = resources{threadCount: 1, heapFloorBytes: 48 << 20, signatureCacheSize: 1 << 12, diskCacheBytes: 0}
	hubRelayerResources = resources{threadCount: 2, heapFloorBytes: 96 << 20, signatureCacheSize: 1 << 12, diskCacheBytes: 0}
	replicaResources    = resources{threadCount: 2, heapFloorBytes: 32 << 20, signatureCacheSize: 1 << 14, diskCacheBytes: 8 << 20}
	hubResources        = resources{threadCount: 8, heapFloorBytes: 64 << 20, signatureCacheSize: 1 << 16, diskCacheBytes: 32 << 20}
)

func chooseResources(current *registry.Registry, process *registry.Process) resources {
	switch isOfHub := topology.FindHubProcesses(current)[process.Name]; {
	case process.Role == registry.RoleReplica && isOfHub:
		return hubResources
	case process.Role == registry.RoleReplica:
		return replicaResources
	case process.Role != registry.RoleRelayer:
		return signerResources
	case isOfHub:
		return hubRelayerResources
	}
	return relayerResources
}

// apply configures the Go runtime, unless GOMAXPROCS or GOGC do, until ctx ends.
func (r resources) apply(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(r.threadCount, runtime.GOMAXPROCS(0)))
	}
	manageMemory(ctx, r.heapFloorBytes)
}
