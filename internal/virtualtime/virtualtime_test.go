package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// With synctest.Test in place of Run, this test crashes the race detector.
func TestGoroutinesRunDueTimersConcurrently(t *testing.T) {
	Run(t, func(t *testing.T) {
		const roundCount, goroutineCount, timerCount = 100, 4, 200
		startedAt := time.Now()
		for range roundCount {
			var group sync.WaitGroup
			for range goroutineCount {
				group.Go(func() {
					for range timerCount {
						<-time.After(0)
					}
				})
			}
			group.Add(1)
			time.AfterFunc(time.Second, group.Done)
			group.Wait()
		}
		if duration := time.Since(startedAt); duration != roundCount*time.Second {
			t.Errorf("%d rounds took %s of virtual time, expected 1s each", roundCount, duration)
		}
	})
}

func TestLastReleaseRestoresTheThreadCount(t *testing.T) {
	const threadCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadCount))
	releaseFirst, releaseSecond := limitToOneThread(), limitToOneThread()
	releaseFirst()
	if count := runtime.GOMAXPROCS(0); count != 1 {
		t.Errorf("GOMAXPROCS is %d with one holder left, expected 1", count)
	}
	releaseSecond()
	if count := runtime.GOMAXPROCS(0); count != threadCount {
		t.Errorf("GOMAXPROCS is %d after the last release, expected %d", count, threadCount)
	}
}
