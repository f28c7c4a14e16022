package breakdown

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// bucketsPerDoubling makes the overheads within one bucket differ by at most 9%.
	bucketsPerDoubling = 8
	// slowestShare is the share of the messages that make up the tail.
	slowestShare  = 0.01
	linkSeparator = "->"
)

// stageSums has a sum of microseconds for each stage.
type stageSums [stage.Count]int64

// bucket sums the parts of a set of messages. Counts and sums are scaled from the sample to all messages.
type bucket struct {
	MessageCount int64 `json:"messages"`
	// Sums is keyed by location: the name of a ledger, or those of a link's ends with linkSeparator.
	Sums map[string]stageSums `json:"sums"`
}

func (b *bucket) addSum(location string, added stage.Stage, microseconds int64) {
	if b.Sums == nil {
		b.Sums = map[string]stageSums{}
	}
	if microseconds != 0 {
		sums := b.Sums[location]
		sums[added] += microseconds
		b.Sums[location] = sums
	}
}

func (b *bucket) addParts(parts []part, weight int64) {
	b.MessageCount += weight
	for _, p := range parts {
		location := p.ledger.Name
		if p.receiver != nil {
			location += linkSeparator + p.receiver.Name
		}
		b.addSum(location, p.stage, weight*p.duration.Microseconds())
	}
}

func (b *bucket) addBucket(other bucket) {
	b.MessageCount += other.MessageCount
	for location, sums := range other.Sums {
		for index, sum := range sums {
			b.addSum(location, stage.Stage(index), sum)
		}
	}
}

// Totals are the mergeable results of the attribution. The zero value is empty.
type Totals struct {
	SampleCount int64 `json:"samples"`
	// Buckets is keyed by getBucketIndex of the overhead.
	Buckets map[int]bucket `json:"buckets"`
	// Seconds maps a Unix time to the largest cause among the slowest messages that were scheduled in it.
	Seconds map[int64]Cause `json:"seconds"`
}

func getBucketIndex(overhead time.Duration) int {
	return int(bucketsPerDoubling * math.Log2(max(float64(overhead)/float64(time.Millisecond), 1)))
}

// ComputeTotals attributes the sampled executions. Buckets has those whose Execution.Index is selected.
func (s *Journeys) ComputeTotals(
	current *registry.Registry, spans map[ir.LedgerID]*LedgerSpans, isSelected func(index int) bool,
) Totals {
	for _, ledgerSpans := range spans {
		ledgerSpans.sortAdmissions()
	}
	type execution struct {
		*journey
		source *registry.Ledger
	}
	bySecond := map[int64][]execution{}
	for key, j := range s.byKey {
		if j.SeenAt != 0 {
			second := int64(j.ScheduledAt / time.Second)
			bySecond[second] = append(bySecond[second], execution{journey: j, source: current.GetLedger(key.source)})
		}
	}
	totals := Totals{Buckets: map[int]bucket{}, Seconds: map[int64]Cause{}}
	a := attribution{registry: current, spans: spans, claims: s.claims}
	for second, executions := range bySecond {
		slices.SortFunc(executions, func(a, b execution) int {
			return cmp.Compare(b.SeenAt-b.FloorEnd, a.SeenAt-a.FloorEnd)
		})
		var slowest bucket
		for rank, e := range executions {
			isSlowest, isCounted := float64(rank) < slowestShare*float64(len(executions)), isSelected(e.Index)
			if !isSlowest && !isCounted {
				continue
			}
			parts := a.attributeJourney(e.source, e.journey)
			if isSlowest {
				slowest.addParts(parts, 1)
			}
			if isCounted {
				index := getBucketIndex(e.SeenAt - e.FloorEnd)
				b := totals.Buckets[index]
				b.addParts(parts, 1<<s.samplingShift)
				totals.Buckets[index] = b
				totals.SampleCount++
			}
		}
		if causes := slowest.listCauses(); len(causes) > 0 {
			totals.Seconds[second] = causes[0]
		}
	}
	return totals
}

// Add merges the totals of another shard.
func (t *Totals) Add(other Totals) {
	if t.Buckets == nil {
		t.Buckets, t.Seconds = map[int]bucket{}, map[int64]Cause{}
	}
	t.SampleCount += other.SampleCount
	for index, added := range other.Buckets {
		b := t.Buckets[index]
		b.addBucket(added)
		t.Buckets[index] = b
	}
	for second, cause := range other.Seconds {
		if cause.Milliseconds > t.Seconds[second].Milliseconds {
			t.Seconds[second] = cause
		}
	}
}
