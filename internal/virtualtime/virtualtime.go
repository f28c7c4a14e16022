// Package virtualtime runs tests in a testing/synctest bubble, safely under the race detector.
package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// Run calls synctest.Test. Under the race detector, GOMAXPROCS is 1 until the last concurrent Run has returned.
//
// The runtime of Go 1.26 runs all timers of a bubble with one race context and no lock (runtime.timer.unlockAndRun).
// Two threads that run due timers at once corrupt that context, and the detector crashes. The detector compares
// happens-before relations, so it also reports the races of goroutines that share one thread.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if isRaceEnabled {
		defer limitToOneThread()()
	}
	synctest.Test(t, test)
}

var threadLimit struct {
	sync.Mutex
	holderCount, previousThreadCount int
}

// limitToOneThread sets GOMAXPROCS to 1. The last holder's call of release restores the previous value.
func limitToOneThread() (release func()) {
	threadLimit.Lock()
	defer threadLimit.Unlock()
	if threadLimit.holderCount++; threadLimit.holderCount == 1 {
		threadLimit.previousThreadCount = runtime.GOMAXPROCS(1)
	}
	return func() {
		threadLimit.Lock()
		defer threadLimit.Unlock()
		if threadLimit.holderCount--; threadLimit.holderCount == 0 {
			runtime.GOMAXPROCS(threadLimit.previousThreadCount)
		}
	}
}
