package transport

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestTimerRunsWhileAJobOccupiesTheOnlyProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	process := newTestNetwork(t).startProcess("a", "")
	environment, results := process.environment, make(chan bool, 1)
	var hasFired atomic.Bool
	process.Post(func() {
		// The Go runtime's monitor thread goes to sleep during this delay.
		environment.After(100*time.Millisecond, func() {
			environment.After(time.Millisecond, func() { hasFired.Store(true) })
			environment.Offload(func() {
				deadline := time.Now().Add(5 * time.Second)
				for !hasFired.Load() && time.Now().Before(deadline) {
					continue
				}
				results <- hasFired.Load()
			}, func() {})
		})
	})
	if !receiveValue(t, results) {
		t.Error("the timer did not run during the job")
	}
}
