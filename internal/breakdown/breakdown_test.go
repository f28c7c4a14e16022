package breakdown

import (
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

const (
	testFinality, testWindow ir.Duration = 100, 2000
	testStart                ir.Time     = 1_800_000_000_000
)

// The links from a to c have the IDs 2 and 4.
const testTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: c, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [a, b], protocol: light_client}
  - {between: [b, c], protocol: optimistic, challenge_window_ms: 2000}
`

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var getTestRegistry = sync.OnceValue(func() *registry.Registry {
	options := topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})}
	built := requireValue(topology.Build(requireValue(topology.Parse([]byte(testTopology))), options))
	return requireValue(registry.New(built.Manifest))
})

func includesAll(*ir.Stream) bool { return true }

type testNetwork struct {
	journeys *Journeys
	spans    map[ir.LedgerID]*LedgerSpans
}

func newTestNetwork() *testNetwork {
	spans := map[ir.LedgerID]*LedgerSpans{1: NewLedgerSpans(), 2: NewLedgerSpans(), 3: NewLedgerSpans()}
	return &testNetwork{journeys: NewJourneys(includesAll), spans: spans}
}

// sendMessage records a message that spends 1 ms in every stage, plus the delay of each "stage location".
func (n *testNetwork) sendMessage(sequence uint64, delays map[string]ir.Duration) {
	scheduledAt := testStart.Add(ir.Duration(sequence) * ir.Second)
	now, path, names := scheduledAt, ir.Path{2, 4}, []string{"a", "b", "c"}
	passStage := func(name string) time.Duration {
		now = now.Add(1 + delays[name])
		return toUnixTime(now)
	}
	id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 3, Application: "inbox"}, Sequence: sequence}
	var blocks []event.Block
	logEvent := func(e event.Event) { blocks = append(blocks, event.Block{Time: now, Events: []event.Event{e}}) }
	var origin stage.Origin
	passStage("submit a")
	for position, name := range names {
		var recorder stage.Recorder
		admissions := []stage.Admission{{Origin: origin, AdmittedAt: toUnixTime(now)}}
		closedAt := passStage("block_wait " + name)
		recorder.RecordClose(now, closedAt, admissions)
		if position == 0 {
			logEvent(event.Event{Kind: event.Saved, ID: id, Attempt: event.Attempt{Number: 1}})
			passStage("retry a")
		} else {
			passStage("ordering " + name)
		}
		kind := []event.Kind{event.Attempted, event.Forwarded, event.Decided}[position]
		decided := event.Attempt{Number: 2, Path: path}
		logEvent(event.Event{Kind: kind, ID: id, HopCount: uint8(position), Attempt: decided})
		blockTime := now
		now = now.Add(testFinality)
		times := stage.BlockTimes{FinalAt: toUnixTime(now)}
		times.CommittedAt, times.PreparedAt = passStage("commit "+name), passStage("prepare "+name)
		times.AppliedAt = passStage("apply " + name)
		recorder.RecordApply(blockTime, times)
		if kind != event.Decided {
			recorder.RecordSigning(blockTime, passStage("signing "+name)-times.AppliedAt)
			origin = stage.Origin{Link: path[position], EarliestAt: blockTime.Add(testFinality)}
			if position == 1 {
				passStage("claim b->c")
				logEvent(event.Event{Kind: event.Claimed, Claim: &event.Claim{Link: origin.Link, Time: blockTime}})
				now, origin.EarliestAt = now.Add(testWindow), origin.EarliestAt.Add(testWindow)
			}
			passStage("relay " + name + "->" + names[position+1])
		}
		spans, _ := recorder.ListSpans(0)
		n.spans[ir.LedgerID(position+1)].AddSpans(spans)
	}
	floorEnd := scheduledAt.Add(3*testFinality + testWindow - delays["detour a"])
	n.journeys.RecordExecution(&id, Execution{
		toUnixTime(scheduledAt), toUnixTime(floorEnd), passStage("reading c"), int(sequence),
	})
	for index := range blocks { // The logs of different ledgers arrive in any order.
		n.journeys.RecordBlock(&blocks[len(blocks)-1-index])
	}
}

func (n *testNetwork) computeTotals(firstSequence int) Totals {
	return n.journeys.ComputeTotals(getTestRegistry(), n.spans, func(index int) bool { return index >= firstSequence })
}

// undelayedStages counts the stages of sendMessage.
var undelayedStages = map[string]float64{
	"submit": 1, "block_wait": 3, "retry": 1, "commit": 3, "prepare": 3, "apply": 3, "signing": 2,
	"claim": 1, "relay": 2, "ordering": 2, "reading": 1,
}

const undelayedOverhead = 22

func TestDelayAppearsInItsStageAndLocation(t *testing.T) {
	for _, expected := range []Cause{
		{"submit", "a", 501}, {"block_wait", "a", 501}, {"retry", "a", 501},
		{"commit", "b", 501}, {"prepare", "c", 501}, {"apply", "a", 501}, {"signing", "b", 501},
		{"relay", "a->b", 501}, {"block_wait", "b", 501}, {"claim", "b->c", 501}, {"relay", "b->c", 501},
		{"ordering", "c", 501}, {"reading", "c", 501}, {"detour", "a", 500},
	} {
		n := newTestNetwork()
		n.sendMessage(0, map[string]ir.Duration{"apply b": 900}) // in the warm-up
		n.sendMessage(1, map[string]ir.Duration{expected.Stage + " " + expected.Location: 500})
		for sequence := range uint64(99) {
			n.sendMessage(sequence+2, nil)
		}
		totals := n.computeTotals(1)
		report := totals.BuildReport()
		if report.Slowest.Causes[0] != expected || report.Slowest.Mean != undelayedOverhead+500 ||
			report.All.Mean != undelayedOverhead+5 || totals.Seconds[int64(testStart/1000)+1] != expected {
			t.Errorf("got %+v, expected the cause %v", report, expected)
		}
	}
}

func TestMissingSpansCountAsUnknown(t *testing.T) {
	for ledger := range ir.LedgerID(3) {
		n := newTestNetwork()
		n.sendMessage(1, map[string]ir.Duration{"commit " + getTestRegistry().GetLedgerName(ledger+1): 500})
		delete(n.spans, ledger+1)
		totals := n.computeTotals(0)
		if all := totals.BuildReport().All; all.Mean != undelayedOverhead+500 || all.ByStage["unknown"] < 500 {
			t.Errorf("without the spans of ledger %d: got %+v", ledger+1, all)
		}
	}
}

func TestShardsMergeByTheirSamplingRates(t *testing.T) {
	const messageCount = 4000
	var merged Totals
	for shift, delay := range []ir.Duration{0, 0, 300} {
		n := newTestNetwork()
		n.journeys.samplingShift = shift
		for sequence := range uint64(messageCount) {
			n.sendMessage(sequence, map[string]ir.Duration{"signing b": delay})
		}
		var decoded Totals
		if encoded, err := json.Marshal(n.computeTotals(0)); err != nil || json.Unmarshal(encoded, &decoded) != nil {
			t.Fatalf("the totals do not survive JSON: %v", err)
		}
		if merged.Add(decoded); delay == 0 && !maps.Equal(merged.BuildReport().All.ByStage, undelayedStages) {
			t.Errorf("got %v, expected %v", merged.BuildReport().All.ByStage, undelayedStages)
		}
	}
	all := merged.BuildReport().All
	if math.Abs(all.ByLedger["b"]["signing"]-101) > 1 || math.Abs(float64(all.Messages-3*messageCount)) > 50 {
		t.Errorf("got %+v, expected %d messages with 101 ms of signing on b", all, 3*messageCount)
	}
}

func TestSampleIsBounded(t *testing.T) {
	journeys := NewJourneys(includesAll)
	for sequence := range uint64(5 * maxJourneyCount) {
		journeys.RecordExecution(&ir.MessageID{Sequence: sequence}, Execution{})
	}
	if count := len(journeys.byKey); count > maxJourneyCount || count < maxJourneyCount/2 {
		t.Errorf("the sample has %d messages, expected half to all of %d", count, maxJourneyCount)
	}
}
