package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

func TestLoadsAreMergedInTimeOrder(t *testing.T) {
	flows := []flowmix.Flow{{Flow: topology.Flow{Source: "alpha", Destination: "beta", Weight: 1, Ordered: true}}}
	merged, err := newMergedWorkload(&Options{Loads: []Load{
		{Flows: flows, Rate: 1000, Duration: 4 * time.Second},
		{
			Client: "heavy", Flows: flows, Rate: 4000, Start: time.Second, Duration: time.Second, ChannelCount: 3000,
			DrawPayloadSize: func(*rand.Rand) int { return 7 },
		},
	}}, buildRoutes(t, topology.PresetDemo), 1)
	if err != nil {
		t.Fatal(err)
	}
	arrivals, _ := readArrivals(merged)
	if !slices.IsSortedFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.offset, b.offset) }) {
		t.Error("the arrivals are not sorted by time")
	}
	var counts [2]float64
	channels := [2]map[string]bool{{}, {}}
	for _, next := range arrivals {
		counts[next.loadIndex]++
		channels[next.loadIndex][next.channel] = true
		if next.loadIndex == 1 && (next.client != "heavy" || next.payloadSize != 7 || next.offset/time.Second != 1) {
			t.Fatalf("load 1 has the arrival %+v", next)
		}
	}
	if math.Abs(counts[0]-4000) > 300 || math.Abs(counts[1]-4000) > 300 ||
		len(channels[0]) != channelsPerPair || len(channels[1]) != 3000 {
		t.Errorf("the loads have %v arrivals on %d and %d channels", counts, len(channels[0]), len(channels[1]))
	}
}

func TestEachLedgerHasOneSendingShard(t *testing.T) {
	for ledger := ir.LedgerID(1); ledger <= 60; ledger++ {
		var owners []int
		for index := 1; index <= 100; index++ {
			if (Shard{Index: index, Count: 100, SenderCount: 8}).hasLedger(ledger) {
				owners = append(owners, index)
			}
		}
		if len(owners) != 1 || owners[0] > 8 {
			t.Errorf("ledger %d belongs to the shards %v, expected one of the first 8", ledger, owners)
		}
	}
}

func TestMessageLogHasFatesFloorsAndTakenPaths(t *testing.T) {
	routes := buildRoutes(t, topology.PresetDemo)
	slow, _ := routes.findRoute("alpha", "beta", []string{"alpha", "bypass", "beta"})
	fast, _ := routes.findRoute("alpha", "beta", nil)
	tracked := newTracker(audit.New(audit.Config{Registry: routes.registry}), Shard{}, 0)
	tracked.start = testStart
	answerSend := func(r *route, sender string, sequence uint64, err error) {
		tracked.recordSent(tracked.getStream(r.getStream()))
		send := &audit.Send{ID: ir.MessageID{Stream: r.getStream()}, Sender: sender, Channel: "orders", Ordered: true}
		tracked.recordResult(send, inFlight{floorEnd: r.floor, routeIndex: r.index}, sequence, err, getTime(300))
	}
	answerSend(fast, "a", 0, &ir.Error{Code: ir.CodeOverloaded})
	answerSend(fast, "a", 0, &ir.Error{Code: ir.CodeOverloaded})
	answerSend(slow, "a", 1, nil)
	answerSend(fast, "b", 2, nil) // Another client's channel has its own floor.
	tracked.recordBlock(&event.Block{Events: []event.Event{{
		Kind: event.Decided, ID: ir.MessageID{Stream: fast.getStream(), Sequence: 2}, Verdict: ir.VerdictExecuted,
		Attempt: event.Attempt{Path: ir.Path{slow.hops[0].ID, slow.hops[1].ID}},
	}}}, getTime(1400))
	tracked.finishSamples()

	var fates []Fate
	log := newMessageLog(routes.registry, routes.routes, tracked, nil)
	for m := range log.SelectMessages(func(*Message) bool { return true }) {
		fates = append(fates, m.Fate)
		if m.Fate == FateExecuted && (m.FloorEnd != fast.floor || m.EndedAt != 1400*time.Millisecond ||
			!slices.Equal(m.Hops, fast.hops) || !slices.Equal(m.TakenHops, slow.hops)) {
			t.Errorf("the executed message is %+v", *m)
		}
	}
	if !slices.Equal(fates, []Fate{FateRefused, FateRefused, FateExecuted, FateUnfinished}) {
		t.Errorf("the fates are %v", fates)
	}
	measured := newMeasurements(ir.Hash{})
	(&aggregator{start: testStart, routes: routes.routes, samples: tracked.samples}).fillMeasurements(measured, nil)
	report := measured.BuildReport()
	if row := report.Timeline[0]; report.Overhead.P50 != Infinite || math.Abs(report.AcceptedOverhead.P50-600) > 1 ||
		report.AcceptedOverhead.Max != Infinite || row.Refused != 2 || math.Abs(row.AcceptedOverhead.P50-600) > 6 {
		t.Error(report.FormatText())
	}
}
