package node

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A process that allocates less than idleAllocationBytes in about memoryInterval is idle.
	memoryInterval      = 15 * time.Second
	idleAllocationBytes = 2 << 20
	// An idle process returns memory if it has allocated releaseAllocationBytes since it last did.
	releaseAllocationBytes = 4 << 20
	// reservedHeapFactor times the heap's floor gets huge pages as soon as it is used.
	reservedHeapFactor  = 8
	untouchedBlockBytes = 1 << 20
	collapseInterval    = 2 * time.Minute
	// minMemoryLimit keeps a process below 1 GiB while its live memory is below about 600 MiB.
	minMemoryLimit = 768 << 20
)

// allocateUntouched returns size bytes that are not resident. It uses blocks, because the runtime
// clears a whole allocation if any of its pages was used before.
func allocateUntouched(size int) [][]byte {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, size/untouchedBlockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, untouchedBlockBytes)
	}
	return blocks
}

// manageMemory runs until ctx ends. Unless GOGC is set, the process allocates at least heapFloorBytes
// between two garbage collections. It uses huge pages while it is busy, and returns memory when it is idle.
func manageMemory(ctx context.Context, heapFloorBytes int) {
	if os.Getenv("GOGC") == "" {
		ballast := allocateUntouched(heapFloorBytes) // The collector counts it as live.
		defer runtime.KeepAlive(ballast)
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		updateMemoryLimit(ctx)
	}
	heap := reserveHeap(reservedHeapFactor * heapFloorBytes)
	heap.setHugePages(true)
	collapseDensePages()
	allocatedAtTick := readAllocatedBytes()
	var allocatedAtRelease uint64
	var collapsedAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(memoryInterval/2 + rand.N(memoryInterval)):
		}
		allocated := readAllocatedBytes()
		isBusy := allocated-allocatedAtTick >= idleAllocationBytes
		// With the advice, the kernel would refill the ranges that an idle process has released.
		heap.setHugePages(isBusy)
		if isBusy && time.Since(collapsedAt) >= collapseInterval {
			collapseDensePages()
			collapsedAt = time.Now()
		}
		if !isBusy && allocated-allocatedAtRelease > releaseAllocationBytes {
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
