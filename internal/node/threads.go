package node

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
)

const (
	// coresPerThread is the CPU use for which a process gets one more thread. A spare thread costs CPU, because each
	// new goroutine wakes it, while a thread that is mostly busy makes the actor wait behind offloaded work.
	coresPerThread = 0.35
	// threadRetention is how long a process keeps threads that it does not need. Each change stops all threads.
	threadRetention = 20 * time.Second
	threadInterval  = time.Second
)

// defaultThreadCount is the Go runtime's choice, which respects the CPU affinity and the quota.
var defaultThreadCount = runtime.GOMAXPROCS(0)

// threadScaler chooses a number of threads from a process's CPU use.
type threadScaler struct {
	count, minCount, maxCount int
	// excessTime is how long count has been more than needed.
	excessTime time.Duration
}

// updateCount takes the CPU time that the process has used during interval.
func (s *threadScaler) updateCount(cpuTime, interval time.Duration) {
	neededCount := min(max(1+int(cpuTime.Seconds()/interval.Seconds()/coresPerThread), s.minCount), s.maxCount)
	if s.excessTime += interval; neededCount >= s.count || s.excessTime >= threadRetention {
		s.count, s.excessTime = neededCount, 0
	}
}

// scaleThreads sets GOMAXPROCS until ctx ends, unless the environment variable of that name fixes it.
func scaleThreads(ctx context.Context, minCount int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	scaler := threadScaler{count: min(minCount, defaultThreadCount), minCount: minCount, maxCount: defaultThreadCount}
	for {
		runtime.GOMAXPROCS(scaler.count)
		startTime, startCPUTime := time.Now(), readCPUTime()
		if !timeutil.Sleep(ctx, threadInterval) {
			return
		}
		scaler.updateCount(readCPUTime()-startCPUTime, time.Since(startTime))
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
