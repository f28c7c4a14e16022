package node

import (
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

// resources is a process's share of a machine that many processes use.
type resources struct {
	// threadCount is the minimum of the threadScaler.
	threadCount int
	// heapGrowthPercent is GOGC. An agent's live heap is small, so it would otherwise be collected too often.
	heapGrowthPercent  int
	signatureCacheSize int
	diskCacheBytes     int
}

var (
	agentResources   = resources{threadCount: 1, heapGrowthPercent: 300, signatureCacheSize: 1 << 12}
	replicaResources = resources{
		threadCount: 1, heapGrowthPercent: 100, signatureCacheSize: 1 << 14, diskCacheBytes: 8 << 20,
	}
	hubResources = resources{
		threadCount: 2, heapGrowthPercent: 100, signatureCacheSize: 1 << 16, diskCacheBytes: 32 << 20,
	}
)

func chooseResources(current *registry.Registry, process *registry.Process) resources {
	switch {
	case process.Role != registry.RoleReplica:
		return agentResources
	case topology.FindHubProcesses(current)[process.Name]:
		return hubResources
	}
	return replicaResources
}
