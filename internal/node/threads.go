package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/loadmeter"
	"github.com/fallowmere/hopgate/internal/timeutil"
)

const (
	// coresPerThread is the CPU use for which a process gets one more thread. A spare thread costs CPU, because each
	// new goroutine wakes it, while a thread that is mostly busy makes the actor wait behind offloaded work.
	coresPerThread = 0.35
	// threadRetention is how long a process keeps threads that it does not need. Each change stops all threads.
	threadRetention = 20 * time.Second
	loadInterval    = time.Second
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

// followLoad runs the measurements of meter until ctx ends. It adapts GOMAXPROCS to them, unless the environment
// variable of that name fixes it.
func followLoad(ctx context.Context, meter *loadmeter.Meter, minCount int) {
	isFixed := os.Getenv("GOMAXPROCS") != ""
	scaler := threadScaler{count: min(minCount, defaultThreadCount), minCount: minCount, maxCount: defaultThreadCount}
	for meter.Measure(); ; scaler.updateCount(meter.GetLoad(), loadInterval) {
		if !isFixed {
			runtime.GOMAXPROCS(scaler.count)
		}
		if !timeutil.Sleep(ctx, loadInterval) {
			return
		}
		meter.Measure()
	}
}
