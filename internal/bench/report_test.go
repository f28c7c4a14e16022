package bench

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

var testStart = time.Unix(1_800_000_000, 0)

func getTime(milliseconds int) time.Time {
	return testStart.Add(time.Duration(milliseconds) * time.Millisecond)
}

func checkMilliseconds(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > expected/500 {
		t.Errorf("%s is %v ms, expected %v", name, actual, expected)
	}
}

func TestOverheadFollowsTheDefinitions(t *testing.T) {
	routes := buildRoutes(t, topology.PresetDemo)
	// The floors are 1,300 and 800 ms.
	slow, _ := routes.findRoute("alpha", "beta", []string{"alpha", "bypass", "beta"})
	fast, _ := routes.findRoute("alpha", "beta", nil)
	tracked := newTracker(audit.New(audit.Config{Registry: routes.registry}), Shard{}, 0)
	tracked.start = testStart
	answerSend := func(r *route, channel string, sequence uint64, err error) {
		send := &audit.Send{ID: ir.MessageID{Stream: r.getStream()}, Channel: channel, Ordered: channel != "", Order: sequence}
		sent := inFlight{floorEnd: r.floor, routeIndex: r.index, floor: r.floor}
		tracked.recordResult(send, sent, sequence, err, getTime(300))
	}
	decideMessage := func(sequence uint64, verdict ir.Verdict, at int) {
		decided := event.Event{Kind: event.Decided, ID: ir.MessageID{Stream: fast.getStream(), Sequence: sequence}, Verdict: verdict}
		tracked.recordBlock(&event.Block{Events: []event.Event{decided}}, getTime(at))
	}
	for range 7 {
		tracked.recordSent(tracked.getStream(fast.getStream()))
	}
	answerSend(slow, "orders", 1, nil)
	decideMessage(1, ir.VerdictExecuted, 1310)
	// Message 2 inherits its predecessor's floor, and its decision is seen before its ID is known.
	decideMessage(2, ir.VerdictExecuted, 1320)
	answerSend(fast, "orders", 2, nil)
	answerSend(fast, "", 3, nil)
	decideMessage(3, ir.VerdictExecuted, 830)
	answerSend(fast, "", 4, nil)
	decideMessage(4, ir.VerdictExecuted, 799)
	answerSend(fast, "", 5, nil)
	decideMessage(5, ir.VerdictExpired, 900)
	answerSend(fast, "", 6, nil)
	answerSend(fast, "", 0, ir.Errorf(ir.CodeBacklogFull, "full"))
	tracked.finishSamples()

	if c := tracked.counts; c.Executed != 4 || c.Failed != 1 || c.Unfinished != 1 || c.RefusedByCode[ir.CodeBacklogFull] != 1 {
		t.Errorf("the counts are %+v", c)
	}
	for index, expected := range []float32{10_000, 20_000, 30_000, 0, infiniteOverhead, infiniteOverhead, infiniteOverhead} {
		if actual := tracked.samples[0][index].overhead; actual != expected {
			t.Errorf("sample %d has the overhead %v, expected %v", index, actual, expected)
		}
	}
	if count := tracked.auditor.Finish(audit.ExpectNothing).ViolationsByRule[audit.RuleNegativeOverhead.Name]; count != 1 {
		t.Errorf("%d negative overheads, expected 1", count)
	}
}

func TestNegativeOverheadAllowsTheClockTolerance(t *testing.T) {
	routes := buildRoutes(t, topology.PresetDemo)
	r, _ := routes.findRoute("alpha", "beta", nil)
	for earlyMs, expectedCount := range map[int]uint64{50: 0, 51: 1} {
		tracked := newTracker(audit.New(audit.Config{Registry: routes.registry}), Shard{}, 50*time.Millisecond)
		tracked.start = testStart
		id := ir.MessageID{Stream: r.getStream(), Sequence: 1}
		tracked.recordSent(tracked.getStream(id.Stream))
		sent := inFlight{floorEnd: r.floor, routeIndex: r.index, floor: r.floor}
		tracked.recordResult(&audit.Send{ID: ir.MessageID{Stream: id.Stream}}, sent, 1, nil, getTime(300))
		decided := event.Event{Kind: event.Decided, ID: id, Verdict: ir.VerdictExecuted}
		tracked.recordBlock(&event.Block{Events: []event.Event{decided}}, getTime(int(r.floor.Milliseconds())-earlyMs))
		if count := tracked.auditor.Finish(audit.ExpectNothing).ViolationsByRule[audit.RuleNegativeOverhead.Name]; count != expectedCount {
			t.Errorf("an execution %d ms before its floor gives %d negative overheads, expected %d", earlyMs, count, expectedCount)
		}
	}
}

func TestMergedReportSeparatesAffectedMessages(t *testing.T) {
	routes, directory := buildRoutes(t, topology.PresetDemo), netdir.Directory(t.TempDir())
	viaHub, _ := routes.findRoute("alpha", "beta", nil)
	direct, _ := routes.findRoute("beta", "gamma", nil)
	for _, fault := range []Fault{
		{Name: "earlier", Ledgers: []string{"hub"}, Start: getTime(-9000), End: getTime(-8000)},
		{Name: "halt", Links: [][2]string{{"beta", "hub"}}, Start: getTime(5000)},
		{Name: "halt", Links: [][2]string{{"beta", "hub"}}, Start: getTime(5000), End: getTime(6000)},
	} {
		if err := RecordFault(directory, fault); err != nil {
			t.Fatal(err)
		}
	}
	faults, err := loadFaults(directory, testStart, getTime(20_000))
	if err != nil || len(faults) != 1 {
		t.Fatalf("got the faults %+v and the error %v", faults, err)
	}
	var parts []*Measurements
	for index, r := range []*route{viaHub, direct} {
		// Message i is sent at i * 10 ms, with an overhead of i ms. The last one never ends.
		var samples []sample
		for i := uint32(1); i <= 1000; i++ {
			floorEnd := 10*i + uint32(r.floor.Milliseconds())
			samples = append(samples, sample{
				routeIndex: r.index, scheduledAt: 10 * i, floorEnd: floorEnd, endedAt: floorEnd + i, overhead: float32(1000 * i),
			})
		}
		samples[999].endedAt, samples[999].overhead = neverEnded, infiniteOverhead
		part := newMeasurements(ir.Hash{})
		part.Shards, part.Counts.Executed = []string{Shard{Index: index + 1, Count: 2}.String()}, 999
		part.Processes["hub-1"] = processUsage{Role: "replica", CPUSeconds: 0.999}
		(&aggregator{testStart, 0, routes.routes, [][]sample{samples}}).fillMeasurements(part, faults)
		encoded, err := json.Marshal(part)
		if err != nil {
			t.Fatal(err)
		}
		if part, err = DecodeMeasurements(encoded); err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	for _, incomplete := range [][]*Measurements{parts[:1], {parts[0], parts[0]}} {
		if _, err := Merge(incomplete); err == nil {
			t.Error("Merge accepted measurements without shard 2/2")
		}
	}
	merged, err := Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	report := merged.BuildReport()
	checkMilliseconds(t, "p50", report.Overhead.P50, 500)
	checkMilliseconds(t, "p99", report.Overhead.P99, 990)
	checkMilliseconds(t, "2-hop latency p50", report.ByHops["2"].Latency.P50, 1300)
	checkMilliseconds(t, "affected max", report.Faults[0].AffectedOverhead.Max, 600)
	if report.Messages != 2000 || report.Overhead.Max != Infinite || report.CPUPerMessage != 500 || report.Timeline[len(report.Timeline)-1].Backlog != 2 {
		t.Error(report.FormatText())
	}
	if fault := report.Faults[0]; fault.Affected != 181 || fault.Unaffected != 161 {
		t.Errorf("%d affected and %d unaffected, expected 181 and 161", fault.Affected, fault.Unaffected)
	}
}
