package node

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
)

const (
	// A process that allocates less than idleAllocationBytes in about memoryInterval is idle.
	memoryInterval      = 15 * time.Second
	idleAllocationBytes = 2 << 20
	// An idle process returns memory if it has allocated releaseAllocationBytes since it last did.
	releaseAllocationBytes = 4 << 20
	// minMemoryLimit keeps a process below 1 GiB while its live memory is below about 600 MiB.
	minMemoryLimit = 768 << 20
)

// manageMemory configures the garbage collector unless GOGC does. Until ctx ends, it returns the memory of an
// idle process.
func manageMemory(ctx context.Context, heapGrowthPercent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(heapGrowthPercent)
		if os.Getenv("GOMEMLIMIT") == "" {
			updateMemoryLimit(ctx)
		}
	}
	allocatedAtTick := readAllocatedBytes()
	var allocatedAtRelease uint64
	for timeutil.Sleep(ctx, memoryInterval/2+rand.N(memoryInterval)) {
		allocated := readAllocatedBytes()
		if allocated-allocatedAtTick < idleAllocationBytes && allocated-allocatedAtRelease > releaseAllocationBytes {
			debug.FreeOSMemory()
			allocatedAtRelease = allocated
		}
		allocatedAtTick = allocated
	}
}

// updateMemoryLimit sets the collector's soft limit, now and after each collection until ctx ends. A large
// heap then grows by half between collections instead of doubling. A fixed limit would make the collector
// run continuously once the live memory is near it.
func updateMemoryLimit(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	liveBytes := samples[0].Value.Uint64() + samples[1].Value.Uint64()
	debug.SetMemoryLimit(int64(max(minMemoryLimit, liveBytes+liveBytes/2)))
	if ctx.Err() == nil {
		// An object with a pointer has its own allocation, so the next collection frees it.
		runtime.AddCleanup(new(*byte), updateMemoryLimit, ctx)
	}
}

func readAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
