package api

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fallowmere/hopgate/internal/virtualtime"
)

// The times in these tests are virtual.

func TestBacklogOfOneQueueDelaysNeitherTheActorNorAnotherQueue(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const taskCount, taskDuration = 1000, time.Millisecond
		var maxEventDuration time.Duration
		s := newScheduler(func(event func()) bool {
			startedAt := time.Now()
			event()
			maxEventDuration = max(maxEventDuration, time.Since(startedAt))
			return true
		})
		var heavy, light taskQueue
		var order []int
		startedAt, finished := time.Now(), make(chan time.Time)
		for index := range taskCount {
			s.enqueue(&heavy, func() {
				time.Sleep(taskDuration)
				order = append(order, index)
			})
		}
		time.Sleep(500 * time.Millisecond)
		queuedAt := time.Now()
		s.enqueue(&light, func() { finished <- time.Now() })
		if delay := (<-finished).Sub(queuedAt); delay > taskDuration {
			t.Errorf("the other queue's task waited %v, expected at most %v", delay, taskDuration)
		}
		s.enqueue(&heavy, func() { finished <- time.Now() })
		elapsed := (<-finished).Sub(startedAt)
		synctest.Wait()
		if fraction := float64(taskCount*taskDuration) / float64(elapsed); fraction < 0.45 || fraction > 0.55 {
			t.Errorf("one queue used %.2f of the actor's time, expected half", fraction)
		}
		if maxEventDuration > sliceDuration || len(order) != taskCount || !slices.IsSorted(order) {
			t.Errorf("the longest event took %v, and the tasks ran in the order %v", maxEventDuration, order)
		}
	})
}

func TestOneEventRunsFewOfTheTasksThatItStarts(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		s, runCount := newScheduler(func(func()) bool { return false }), 0
		var queue taskQueue
		for range 100 {
			s.runOrEnqueue(&queue, func() {
				time.Sleep(sliceDuration / 4)
				runCount++
			})
		}
		if <-s.stopped; runCount != 4 {
			t.Errorf("%d tasks ran in the event, expected 4", runCount)
		}
	})
}
