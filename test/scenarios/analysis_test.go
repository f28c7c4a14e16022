package main

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

var (
	ledgerA  = &registry.Ledger{ID: 1, Name: "a", FinalityDelay: 100}
	ledgerB  = &registry.Ledger{ID: 2, Name: "b", FinalityDelay: 200}
	ledgerC  = &registry.Ledger{ID: 3, Name: "c", FinalityDelay: 400}
	testPath = path{
		{From: ledgerA, To: ledgerB, Link: &registry.Link{}},
		{From: ledgerB, To: ledgerC, Link: &registry.Link{ChallengeWindow: 300}},
	}
)

// newMessage returns an executed message with a floor of 1 s.
func newMessage(channelNumber int, scheduledAt, overhead time.Duration) *bench.Message {
	scheduledAt *= time.Millisecond
	return &bench.Message{
		Hops: testPath, TakenHops: testPath,
		ChannelNumber: channelNumber, Fate: bench.FateExecuted, ScheduledAt: scheduledAt,
		FloorEnd: scheduledAt + time.Second, EndedAt: scheduledAt + time.Second + overhead*time.Millisecond,
	}
}

func TestBacklogEndsWhereAChannelHasCaughtUp(t *testing.T) {
	backlog := []*bench.Message{
		newMessage(0, 5000, 9000),
		newMessage(1, 9000, 4000), newMessage(1, 11_000, 2500), newMessage(1, 13_300, 300),
		newMessage(2, 9000, 2000),
	}
	others := []*bench.Message{
		newMessage(0, 5000, 100),
		newMessage(0, 11_000, 9000), // unordered
		newMessage(1, 13_400, 9000), // after a predecessor that was not late
		newMessage(2, 12_000, 9000), // after a predecessor that ended within this floor
		newMessage(3, 11_000, 9000), // on a channel without a backlog
		newMessage(3, 11_100, 8900),
	}
	isBacklog := findBacklog(slices.Values(slices.Concat(others, backlog)), 10*time.Second, disturbedLimit)
	for index, m := range slices.Concat(backlog, others) {
		if expected := index < len(backlog); isBacklog(m) != expected {
			t.Errorf("isBacklog is %t for %+v", !expected, *m)
		}
	}
}

func TestP99CountsRefusalsAsInfinite(t *testing.T) {
	var all []*bench.Message
	for index := range time.Duration(200) {
		all = append(all, newMessage(0, 0, 200-index))
	}
	for refusedCount, expected := range []float64{198, 199, 200, math.Inf(1)} {
		if p99 := computeP99(slices.Values(all)); p99 != expected {
			t.Errorf("p99 is %v with %d refusals, expected %v", p99, refusedCount, expected)
		}
		all[100+refusedCount].Fate = bench.FateRefused
	}
}

func TestSlowSecondsFormRanges(t *testing.T) {
	var all []*bench.Message
	for second, overhead := range []time.Duration{600, 500, 700, 800, 100} {
		all = append(all, newMessage(0, 1000*time.Duration(second)+999, overhead))
	}
	if ranges := formatSlowSeconds(computeP99ByInterval(slices.Values(all), time.Second), 500); ranges != "0-1, 2-4" {
		t.Errorf("the slow seconds are %q", ranges)
	}
}

func TestBestRateUsesWholeIntervals(t *testing.T) {
	var all []*bench.Message
	for second, count := range []int{10, 0, 50, 30, 0, 60} {
		all = append(all, slices.Repeat([]*bench.Message{newMessage(0, 1000*time.Duration(second), 0)}, count)...)
	}
	if best := computeBestRate(slices.Values(all), 2); best != 40 {
		t.Errorf("the best rate is %v, expected 40", best)
	}
}

func TestWorstRunIsReported(t *testing.T) {
	for _, test := range []struct {
		bound    bound
		values   []float64
		worst    string
		isMissed bool
	}{
		{atMost, []float64{3, 5, 4}, "5", false},
		{atMost, []float64{6, 7, 4}, "7", true},
		{atLeast, []float64{6, 4, 7}, "4", true},
		{atMost, []float64{3, computeP99(slices.Values([]*bench.Message{})), 4}, "NaN", true},
	} {
		var worst []figure
		for _, value := range test.values {
			worst = mergeWorst(worst, []figure{{value: 9}, {bound: test.bound, value: value, target: 5}})
		}
		if len(worst) != 1 || formatValue(worst[0].value) != test.worst || worst[0].isMissed() != test.isMissed {
			t.Errorf("%+v gave %+v", test, worst)
		}
	}
}

func TestRemainingFloorStartsAtTheBlockedHop(t *testing.T) {
	for receiver, expected := range map[*registry.Ledger]int64{ledgerA: 1000, ledgerB: 900, ledgerC: 700} {
		floor := getRemainingFloor(testPath, func(hop *registry.Profile) bool { return hop.To == receiver })
		if floor.Milliseconds() != expected {
			t.Errorf("the floor from the hop into %s is %v, expected %d ms", receiver.Name, floor, expected)
		}
	}
}

func TestDrainTimeExcludesFloors(t *testing.T) {
	o := outage{isBlocked: func(hop *registry.Profile) bool { return hop.To == ledgerC }}
	for m, expected := range map[*bench.Message]int64{
		newMessage(0, 5000, 9000): 4300, newMessage(0, 9900, 600): 600,
		newMessage(1, 20_000, 600): 10_900, newMessage(1, 20_000, 200): 200,
	} {
		if waited := o.getDrainTime(m, 10*time.Second); waited.Milliseconds() != expected {
			t.Errorf("%+v waited %v, expected %d ms", *m, waited, expected)
		}
	}
}

func TestWithShareKeepsTheProportionsOfEachPart(t *testing.T) {
	var flows []flowmix.Flow
	for index, weight := range []float64{1, 3, 60} {
		flows = append(flows, flowmix.Flow{Flow: topology.Flow{Weight: weight}, Hops: testPath[:2-index/2]})
	}
	flows = flowmix.WithShare(flows, 0.8, path.HasWindow)
	for index, expected := range []float64{0.2, 0.6, 0.2} {
		if math.Abs(flows[index].Weight-expected) > 1e-9 {
			t.Errorf("flow %d has the weight %v, expected %v", index, flows[index].Weight, expected)
		}
	}
}
