package bench

import (
	"os"
	"runtime"
)

const (
	// ratePerThread is well below what one thread carries. Idle threads spin, which takes CPU from the network.
	ratePerThread  = 12_000
	minThreadCount = 2
	// bytesPerMessageCost is the payload size that costs as much as a message without one.
	bytesPerMessageCost = 4 << 10
	// garbagePerRate, times the rate, is about what the generator allocates in 4 s.
	garbagePerRate  = 10 << 10
	maxGarbageBytes = 1 << 30
)

// getEquivalentRate returns the rate of small messages that costs as much as rate with payloadSize.
func getEquivalentRate(rate float64, payloadSize int) float64 {
	return rate * (1 + float64(payloadSize)/bytesPerMessageCost)
}

// configureRuntime adapts the threads and the garbage collector to rate, unless GOMAXPROCS or GOGC does, until
// restore is called (journal/decisions/stages.md).
func configureRuntime(rate float64) (restore func()) {
	previousCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(minThreadCount+int(rate/ratePerThread), previousCount))
	}
	var ballast []byte // The collector counts it as live, and it is never resident.
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, int(min(rate*garbagePerRate, maxGarbageBytes)))
	}
	return func() {
		runtime.KeepAlive(ballast)
		runtime.GOMAXPROCS(previousCount)
	}
}
