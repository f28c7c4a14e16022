package node

import (
	"os"
	"runtime"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	// loadPerThread is the CPU use for which a process gets one more thread. A spare thread costs CPU, because each
	// new goroutine wakes it, while a thread that is mostly busy makes the actor wait behind offloaded work.
	loadPerThread = 350 * actor.Core / 1000
	// threadRetention is how long a process keeps threads that it does not need. Each change stops all threads.
	threadRetention = 20 * time.Second
)

// threadScaler makes GOMAXPROCS follow the process's own CPU use. The zero value changes nothing.
type threadScaler struct {
	count, minCount, maxCount int
	// excessTime is how long count has been more than needed.
	excessTime time.Duration
}

// startThreadScaler sets the least number of threads, unless the environment variable GOMAXPROCS fixes the number.
func startThreadScaler(minCount int) threadScaler {
	if os.Getenv("GOMAXPROCS") != "" {
		return threadScaler{}
	}
	// The runtime's default respects the CPU affinity and the quota.
	maxCount := runtime.GOMAXPROCS(0)
	minCount = min(minCount, maxCount)
	runtime.GOMAXPROCS(minCount)
	return threadScaler{count: minCount, minCount: minCount, maxCount: maxCount}
}

// updateCount takes the CPU use during interval, and reports whether count has changed.
func (s *threadScaler) updateCount(used actor.Millicores, interval time.Duration) bool {
	neededCount := min(max(1+int(used/loadPerThread), s.minCount), s.maxCount)
	if s.excessTime += interval; neededCount < s.count && s.excessTime < threadRetention {
		return false
	}
	hasChanged := neededCount != s.count
	s.count, s.excessTime = neededCount, 0
	return hasChanged
}
