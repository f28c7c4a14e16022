package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/timeutil"
)

const (
	// coresPerThread is the CPU use for which a process gets one more thread. A spare thread costs CPU, because each
	// new goroutine wakes it, while a thread that is mostly busy makes the actor wait behind offloaded work.
	coresPerThread = 0.35
	// threadRetention is how long a process keeps threads that it does not need. Each change stops all threads.
	threadRetention = 20 * time.Second
	loadInterval    = time.Second
	// A measurement costs about 0.3 ms, so a process whose load nobody reads makes fewer, unless it uses busyCores.
	unwatchedLoadInterval = 5 * time.Second
	busyCores             = 0.15
)

// defaultThreadCount is the Go runtime's choice, which respects the CPU affinity and the quota.
var defaultThreadCount = runtime.GOMAXPROCS(0)

// threadScaler chooses a number of threads from a process's CPU use.
type threadScaler struct {
	count, minCount, maxCount int
	// excessTime is how long count has been more than needed.
	excessTime time.Duration
}

// updateCount takes the load during interval.
func (s *threadScaler) updateCount(load actor.Load, interval time.Duration) {
	neededCount := min(max(1+int(load.OwnCores/coresPerThread), s.minCount), s.maxCount)
	if s.excessTime += interval; neededCount >= s.count || s.excessTime >= threadRetention {
		s.count, s.excessTime = neededCount, 0
	}
}

// followLoad measures the load until ctx ends. It adapts the time slice and the CPU share to the role, and GOMAXPROCS
// to the load unless the environment variable of that name fixes it.
func (n *node) followLoad(ctx context.Context, limits resources) {
	isFixed, minCount := os.Getenv("GOMAXPROCS") != "", limits.threadCount
	scaler := threadScaler{count: min(minCount, defaultThreadCount), minCount: minCount, maxCount: defaultThreadCount}
	var currentSlice time.Duration
	n.loadMeter.Measure()
	for interval := loadInterval; ; {
		if !isFixed {
			runtime.GOMAXPROCS(scaler.count)
		}
		slice := limits.timeSlice
		if n.isLeader.Load() {
			slice = limits.leaderTimeSlice
		}
		if slice != currentSlice {
			currentSlice = slice
			setTimeSlice(slice)
		}
		if n.isSpare.Swap(false) { // A follower that applies no block may be starving.
			setSessionNice(limits.spareNice)
		} else {
			setSessionNice(0)
		}
		startedAt := time.Now()
		if !timeutil.Sleep(ctx, loadInterval) {
			return
		}
		if interval > loadInterval {
			select {
			case <-ctx.Done():
				return
			case <-n.loadMeter.WatchSignal: // At the start of a load, a leader would choose its successor by the idle time before.
			case <-time.After(interval - loadInterval):
			}
		}
		load, wasWatched := n.loadMeter.Measure()
		scaler.updateCount(load, time.Since(startedAt))
		if interval = unwatchedLoadInterval; wasWatched || n.isLeader.Load() || load.OwnCores >= busyCores {
			interval = loadInterval
		}
	}
}
