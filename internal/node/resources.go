package node

import (
	"time"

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
	// A thread that wakes preempts one with a longer time slice, and gets no larger share of the CPU. So the processes
	// for which messages wait have shorter ones than the kernel's default, which 0 selects (journal/decisions/adaptive-ticks.md).
	timeSlice, leaderTimeSlice time.Duration
	// spareNice applies while ledger.Replica.IsSpare. With equal shares, a busy machine starves only its largest
	// process, which is a leader. A hub's spare follower may forward appends, and keeps its share.
	spareNice int
}

var (
	agentResources = resources{
		threadCount: 1, heapGrowthPercent: 300, signatureCacheSize: 1 << 12, timeSlice: 300 * time.Microsecond,
	}
	replicaResources = resources{
		threadCount: 1, heapGrowthPercent: 100, signatureCacheSize: 1 << 14, diskCacheBytes: 8 << 20,
		leaderTimeSlice: 400 * time.Microsecond, spareNice: 10,
	}
	hubResources = resources{
		threadCount: 2, heapGrowthPercent: 100, signatureCacheSize: 1 << 16, diskCacheBytes: 32 << 20,
		timeSlice: 500 * time.Microsecond, leaderTimeSlice: 200 * time.Microsecond,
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
