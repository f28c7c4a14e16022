package linkstate

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// feedDelays records one sample with progress per delay.
func feedDelays(d *detector, delays ...ir.Duration) {
	for _, delay := range delays {
		d.recordSample(sample{deliveryQueue: {position: d.last[deliveryQueue].position + 1, delay: delay}})
	}
}

// countHoldTicks returns the number of samples without a delay that end the fault.
func countHoldTicks(d *detector) (tickCount int) {
	for ; d.fault != 0; tickCount++ {
		feedDelays(d, 0)
	}
	return tickCount
}

func TestDelayThatFallsOrIsShortIsNoFault(t *testing.T) {
	var d detector
	for _, delay := range []ir.Duration{6000, 5500, 5600, 5000, 4000, 3000, 2000, 100, 2500, 2600, 2700, 1900, 1900, 1900, 1900} {
		if feedDelays(&d, delay); d.fault != 0 {
			t.Fatalf("the delay %d ms gives the fault %s, expected none", delay, d.fault)
		}
	}
}

func TestRelapsesLengthenTheHoldDown(t *testing.T) {
	var d detector
	for _, expected := range []int{120, 480, 480} {
		if feedDelays(&d, 2000, 2200, 2400, 2600); d.fault != ir.LinkSlow {
			t.Fatalf("a growing delay gives the fault %s, expected slow", d.fault)
		}
		if tickCount := countHoldTicks(&d); tickCount != expected {
			t.Fatalf("the hold-down has %d ticks, expected %d", tickCount, expected)
		}
	}
	feedDelays(&d, make([]ir.Duration, relapseTickCount)...)
	d.recordSilence()
	if tickCount := countHoldTicks(&d); tickCount != stoppedHoldTickCount {
		t.Fatalf("after a minute without a fault the hold-down has %d ticks, expected %d", tickCount, stoppedHoldTickCount)
	}
}

func TestHeartbeatWithoutProgressDoesNotEndAnOutage(t *testing.T) {
	var d detector
	blocked := sample{claimQueue: {position: 7, delay: 5000}}
	d.recordSample(blocked)
	d.recordSilence()
	for range 2 * stalledTickCount {
		if d.recordSample(blocked); !d.fault.IsStopped() {
			t.Fatalf("the link has the fault %s, expected it to stay stopped", d.fault)
		}
	}
	if d.fault != ir.LinkStalled {
		t.Fatalf("the link has the fault %s, expected stalled", d.fault)
	}
}

func TestLinkThatCatchesUpReportsTheWaitOfANewBatch(t *testing.T) {
	var d detector
	d.recordSample(sample{deliveryQueue: {position: 10, delay: ir.Minute, count: 100}})
	d.recordSilence()
	d.recordSample(sample{deliveryQueue: {position: 30, delay: 10 * ir.Minute, count: 80}})
	if d.fault != ir.LinkSlow || d.delay != 2*ir.Second {
		t.Fatalf("the link is %s with a delay of %d ms, expected slow with 2000", d.fault, d.delay)
	}
}

func TestLinkThatAdvancesInBurstsStopsOnce(t *testing.T) {
	var d detector
	feedBlocked := func(tickCount int) {
		for range tickCount {
			d.recordSample(sample{deliveryQueue: {position: d.last[deliveryQueue].position, delay: d.last.getDelay() + 500}})
		}
	}
	if feedBlocked(1 + stalledTickCount); d.fault != ir.LinkStalled {
		t.Fatalf("the first stall gives the fault %s, expected stalled", d.fault)
	}
	for range 3 {
		feedDelays(&d, d.last.getDelay()+400)
		if feedBlocked(lateStalledTickCount - 1); d.fault != ir.LinkSlow {
			t.Fatalf("a pause after a burst gives the fault %s, expected slow", d.fault)
		}
	}
	if feedBlocked(1); d.fault != ir.LinkStalled {
		t.Fatalf("a pause of %d ticks gives the fault %s, expected stalled", lateStalledTickCount, d.fault)
	}
}

func TestStalledLinkThatDoesNotCatchUpHasTheLongHoldDown(t *testing.T) {
	for step, expected := range map[ir.Duration]int{100: slowHoldTickCount, -100: stoppedHoldTickCount} {
		var d detector
		for index := range lateStalledTickCount {
			d.recordSample(sample{deliveryQueue: {delay: ir.Duration(2000 + 500*index)}})
		}
		for range lateStalledTickCount {
			feedDelays(&d, d.last.getDelay()+step)
		}
		if tickCount := countHoldTicks(&d); tickCount != expected {
			t.Errorf("with steps of %d ms the hold-down has %d ticks, expected %d", step, tickCount, expected)
		}
	}
}
