package pacing

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// bottleneck is a queue whose load reaches a Rate after feedbackDelay.
type bottleneck struct {
	// Other traffic takes the part of capacity beyond spareCapacity. Both are per second.
	capacity, spareCapacity float64
	// hasBusySignal is false for a disk or a link, which show only their queue.
	hasBusySignal bool
}

const feedbackDelay ir.Duration = 1500

// drainBacklog returns the part of the spare capacity that a Rate uses in the minute after its first 30 s, and the
// longest delay of the whole run in seconds.
func (b bottleneck) drainBacklog() (usedFraction, maxDelay float64) {
	const step, start, end = 50, 1_000_000, 1_090_000
	limits := Limits{Initial: 1000, Min: 32, Max: 1 << 20, FeedbackDelay: feedbackDelay}
	var rate Rate
	var queued, total float64
	loads := make([]ir.Load, feedbackDelay/step)
	for now := ir.Time(start); now < end; now += step {
		count := rate.Adjust(loads[0], now, limits) * step / 1000
		rate.UsedCount += count
		queued = max(queued+float64(count)-b.spareCapacity*step/1000, 0)
		load, delay := ir.LoadLow, queued/b.capacity
		if delay >= 0.2 {
			load = ir.LoadQueued
		} else if b.hasBusySignal && b.capacity-b.spareCapacity+float64(count)*1000/step >= 0.6*b.capacity {
			load = ir.LoadBusy
		}
		if loads, maxDelay = append(loads[1:], load), max(maxDelay, delay); now >= start+30_000 {
			total += float64(count)
		}
	}
	return total / 60 / b.spareCapacity, maxDelay
}

func TestRateUsesTheSpareCapacityWithAShortQueue(t *testing.T) {
	for name, test := range map[string]struct {
		bottleneck
		maxDelay float64
	}{
		"idle CPU":    {bottleneck{40_000, 36_000, true}, 1},
		"CPU at peak": {bottleneck{40_000, 10_000, true}, 0.5},
		"idle disk":   {bottleneck{40_000, 36_000, false}, 2.5},
	} {
		usedFraction, maxDelay := test.drainBacklog()
		if t.Logf("%s: %.2f of the spare capacity, %.2f s of delay", name, usedFraction, maxDelay); usedFraction < 0.8 ||
			maxDelay > test.maxDelay {
			t.Errorf("%s: expected at least 0.8 and at most %.2f s", name, test.maxDelay)
		}
	}
}

func TestRateStaysWithinItsLimits(t *testing.T) {
	limits := Limits{Initial: 1000, Min: 32, Max: 5000, FeedbackDelay: feedbackDelay}
	for name, test := range map[string]struct {
		load                ir.Load
		usedCount, expected int64
	}{
		"unused":  {ir.LoadLow, 0, limits.Initial},
		"used":    {ir.LoadLow, limits.Max, limits.Max},
		"a queue": {ir.LoadQueued, limits.Max, limits.Min},
	} {
		var rate Rate
		var allowance int64
		for now := ir.Time(1_000_000); now < 1_060_000; now = now.Add(AdjustmentInterval) {
			allowance = rate.Adjust(test.load, now, limits)
			rate.UsedCount = test.usedCount
		}
		if allowance != test.expected {
			t.Errorf("%s: the rate is %d, expected %d", name, allowance, test.expected)
		}
	}
}

// A source with 12 s of finality has a feedback delay of 14 s, so slow growth after a queue lasts for 84 s.
func TestRateGrowsFastOnceTheBusyLedgersOfAQueueAreIdle(t *testing.T) {
	limits := Limits{Initial: 1000, Min: 32, Max: 1 << 20, FeedbackDelay: 14 * ir.Second}
	rate, now := Rate{}, ir.Time(1_000_000)
	applyLoad := func(load ir.Load, duration ir.Duration) int64 {
		for end := now.Add(duration); now < end; now = now.Add(AdjustmentInterval) {
			rate.UsedCount = rate.Adjust(load, now, limits)
		}
		return rate.PerSecond
	}
	applyLoad(ir.LoadBusy, 5*ir.Second)
	applyLoad(ir.LoadQueued, ir.Second)
	busyRate := applyLoad(ir.LoadBusy, 5*ir.Second)
	if idleRate := applyLoad(ir.LoadLow, limits.FeedbackDelay); 10*idleRate < 19*busyRate {
		t.Errorf("the rate grows from %d to %d in one FeedbackDelay without load, expected a doubling", busyRate, idleRate)
	}
}
