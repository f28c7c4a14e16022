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
			timer.recordTick(now, wait, interval)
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
		timer.recordTick(start, 0, 80*time.Millisecond)
		delay := max(timer.getDelay(start.Add(test.elapsed*time.Millisecond), test.isIdle), 0)
		if delay != test.expected*time.Millisecond {
			t.Errorf("%s: the delay is %s, expected %d ms", name, delay, test.expected)
		}
	}
}

func TestHeartbeatShortensTheIntervalOfOlderResponses(t *testing.T) {
	var timer batchTimer
	start := time.Unix(1000, 0)
	timer.recordBatch(start)
	timer.recordInterval(80 * time.Millisecond)
	timer.recordTick(start, 0, 320*time.Millisecond)
	if delay := timer.getDelay(start, false); delay != 80*time.Millisecond-tickMargin {
		t.Errorf("the delay is %s, expected 80 ms minus the margin", delay)
	}
}
