package client

import (
	"testing"
	"time"
)

func TestBatchesArriveJustBeforeTicks(t *testing.T) {
	const interval = 80 * time.Millisecond
	for _, transit := range []time.Duration{0, 7 * time.Millisecond, 130 * time.Millisecond} {
		var timer batchTimer
		firstTick := time.Unix(1000, 0)
		now := firstTick.Add(31 * time.Millisecond)
		for index := range 50 {
			now = now.Add(max(timer.getDelay(now, false), 0))
			timer.recordBatch(now)
			arrival := now.Add(transit)
			if index == 10 {
				arrival = arrival.Add(25 * time.Millisecond)
			}
			wait := interval - arrival.Sub(firstTick)%interval
			if index > 0 && index != 10 && (wait < tickMargin || wait > tickMargin+4*time.Millisecond) {
				t.Fatalf("with a transit time of %s, batch %d arrives %s before its tick", transit, index, wait)
			}
			timer.recordAdmission(now, leaderTick{arrival.Sub(firstTick), arrival.Sub(firstTick) + wait, interval})
			now = now.Add(5 * time.Millisecond)
		}
	}
}

func TestOnlyBusyProducerWithoutBatchIntervalWaitsForTick(t *testing.T) {
	start := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		fixedInterval, elapsed, expected time.Duration
		isIdle                           bool
	}{
		"busy":          {elapsed: 30, expected: 47},
		"idle":          {elapsed: 30, isIdle: true},
		"after a pause": {elapsed: 600},
		"fixed":         {fixedInterval: 40, elapsed: 30, expected: 10},
	} {
		timer := batchTimer{fixedInterval: test.fixedInterval * time.Millisecond}
		timer.recordBatch(start)
		timer.recordAdmission(start, leaderTick{interval: 80 * time.Millisecond})
		delay := max(timer.getDelay(start.Add(test.elapsed*time.Millisecond), test.isIdle), 0)
		if delay != test.expected*time.Millisecond {
			t.Errorf("%s: the delay is %s, expected %d ms", name, delay, test.expected)
		}
	}
}

func TestHeartbeatReplacesTheTicksOfOlderResponses(t *testing.T) {
	var timer batchTimer
	start, now := time.Unix(1000, 0), time.Unix(1005, 0)
	timer.recordBatch(now)
	timer.recordTick(leaderTick{reportedAt: 5 * time.Second, dueAt: 5009 * time.Millisecond, interval: 56 * time.Millisecond})
	timer.recordAdmission(start, leaderTick{dueAt: 30 * time.Millisecond, interval: 70 * time.Millisecond})
	if delay := timer.getDelay(now.Add(20*time.Millisecond), false); delay != 45*time.Millisecond-tickMargin {
		t.Errorf("the delay is %s, expected 45 ms minus the margin", delay)
	}
}
