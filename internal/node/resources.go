package node

import (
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

// configureThreads sets the number of threads, unless GOMAXPROCS does, and their scheduling.
func (n *node) configureThreads(limits resources) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(limits.threadCount, runtime.GOMAXPROCS(0)))
	}
	// With one thread, the actor would wait for a preempted job, or for the monitor to end a system call's turn.
	if n.process.Role != registry.RoleReplica || runtime.GOMAXPROCS(0) == 1 || !topology.FindCrowdedHosts(n.newest.Load())[n.process.Host] {
		return
	}
	err := checkIdlePriority()
	if err == nil {
		// A hub's blocks have little slack, and most messages wait for them.
		n.jobs.usesIdlePriority = limits != hubResources
		err = n.jobs.updateTimerSlacks()
	}
	if err != nil {
		n.logger.Info("overhead on a busy host is lower with the capability CAP_SYS_NICE", "error", err)
	}
}
