package metrics

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// The links from A to B have the IDs 2 and 4, and then 6 directly.
const overheadTopology = `
ledgers:
  - {name: A, replicas: 4, finality_delay_ms: 100}
  - {name: X, replicas: 4, finality_delay_ms: 200}
  - {name: B, replicas: 4, finality_delay_ms: 400}
links:
  - {between: [A, X], protocol: light_client}
  - {between: [X, B], protocol: optimistic, challenge_window_ms: 5000}
  - {between: [A, B], protocol: light_client}
`

const decidedAt ir.Time = 100_000

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newRegistry() *registry.Registry {
	options := topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{}), Applications: []string{"inbox"}}
	return requireValue(registry.New(requireValue(topology.Build(requireValue(topology.Parse([]byte(overheadTopology))), options)).Manifest))
}

// newDecision returns a decision whose first checkpoint is elapsed before decidedAt.
func newDecision(verdict ir.Verdict, elapsed ir.Duration, links ...ir.LinkID) ir.Decision {
	packet := ir.NewPacket(ir.Hash{}, nil, nil, ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(links...)})
	for index, link := range links {
		deliveries := ir.NewDeliveries(link, 1, []*ir.Packet{packet})
		ir.SealCheckpoint(&ir.Checkpoint{Ledger: 1, Height: 1, Time: decidedAt.Add(ir.Duration(index) - elapsed)}, deliveries, nil)
		packet = requireValue(deliveries[0].Open(ir.Hash{}, decidedAt)).Packets[0]
	}
	return ir.Decision{Packet: packet, Outcome: ir.Outcome{Verdict: verdict}}
}

func TestOverheadExcludesDelaysAndWindows(t *testing.T) {
	var overhead Overhead
	overhead.ObserveHistory(newRegistry(), &ir.History{Checkpoint: ir.Checkpoint{Ledger: 3, Time: decidedAt}, Decisions: []ir.Decision{
		newDecision(ir.VerdictExecuted, 100+200+5000+25, 2, 4),
		newDecision(ir.VerdictApplicationError, 100+26, 6),
		newDecision(ir.VerdictExecuted, 100-3, 6), // The clocks differ.
		newDecision(ir.VerdictExpired, 9000, 6),
		newDecision(ir.VerdictExecuted, 100+200+5000+70_000, 2, 4),
	}})
	expected := overheadHistograms{{SumSeconds: 0.026}, {SumSeconds: 70.025}}
	expected[0].BucketCounts[0], expected[0].BucketCounts[4] = 1, 1
	expected[1].BucketCounts[3], expected[1].BucketCounts[len(stage.Bounds)] = 1, 1
	if overhead.histograms != expected {
		t.Errorf("got %v, expected %v", overhead.histograms, expected)
	}
}

// BenchmarkObserveHistory has the worst order: the path changes with every message.
func BenchmarkObserveHistory(b *testing.B) {
	current, history := newRegistry(), &ir.History{Checkpoint: ir.Checkpoint{Ledger: 3, Time: decidedAt}}
	for range 50 {
		history.Decisions = append(history.Decisions, newDecision(ir.VerdictExecuted, 5400, 2, 4), newDecision(ir.VerdictExecuted, 200, 6))
	}
	var overhead Overhead
	for b.Loop() {
		overhead.ObserveHistory(current, history)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(history.Decisions)), "ns/message")
}

func TestOverheadIncludesTheDestinationsApplyLag(t *testing.T) {
	overhead := Overhead{GetApplyLag: func() time.Duration { return 11 * time.Second }}
	overhead.ObserveHistory(newRegistry(), &ir.History{
		Checkpoint: ir.Checkpoint{Ledger: 3, Time: decidedAt}, Decisions: []ir.Decision{newDecision(ir.VerdictExecuted, 100+250, 6)},
	})
	if sum := overhead.histograms[0].SumSeconds; sum != 11.25 {
		t.Errorf("the overhead is %v s, expected 11.25 s", sum)
	}
}
