package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/stage"
)

const maxCauseCount = 10

// Cause is what one stage at one location adds to the mean overhead of a set of messages.
type Cause struct {
	Stage string `json:"stage"`
	// Location is a ledger's name, or "sender->receiver" for a link.
	Location     string  `json:"location"`
	Milliseconds float64 `json:"ms"`
}

// String returns the cause for a terminal, or "-" for the zero value.
func (c Cause) String() string {
	if c == (Cause{}) {
		return "-"
	}
	return fmt.Sprintf("%.1f ms in %q", c.Milliseconds, c.Stage+" "+c.Location)
}

// Summary divides the mean overhead of a set of messages. ByStage and ByLedger each add up to it.
type Summary struct {
	// Messages is estimated from the sample.
	Messages int64              `json:"messages"`
	Mean     float64            `json:"mean_overhead_ms"`
	ByStage  map[string]float64 `json:"by_stage_ms"`
	// ByLedger is keyed by ledger and stage. A link's stages belong to its sender.
	ByLedger map[string]map[string]float64 `json:"by_ledger_ms"`
	// Causes has the largest ones first.
	Causes []Cause `json:"causes"`
}

// Report is the breakdown of all executed messages and of the slowest ones, which are at least slowestShare.
type Report struct {
	SampleCount int64   `json:"sampled_messages"`
	All         Summary `json:"all"`
	Slowest     Summary `json:"slowest"`
}

// BuildReport summarises the totals.
func (t *Totals) BuildReport() Report {
	var all, slowest bucket
	for _, b := range t.Buckets {
		all.addBucket(b)
	}
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(t.Buckets))) {
		if float64(slowest.MessageCount) < slowestShare*float64(all.MessageCount) {
			slowest.addBucket(t.Buckets[index])
		}
	}
	return Report{SampleCount: t.SampleCount, All: all.buildSummary(), Slowest: slowest.buildSummary()}
}

// getMean returns a sum's milliseconds per message, with two decimals.
func (b *bucket) getMean(microseconds int64) float64 {
	return math.Round(float64(microseconds)/float64(max(b.MessageCount, 1))/10) / 100
}

func (b *bucket) getMeans(sums stageSums) map[string]float64 {
	means := map[string]float64{}
	for index, sum := range sums {
		if mean := b.getMean(sum); mean != 0 {
			means[stage.Stage(index).String()] = mean
		}
	}
	return means
}

func (b *bucket) listCauses() (causes []Cause) {
	for location, sums := range b.Sums {
		for name, mean := range b.getMeans(sums) {
			causes = append(causes, Cause{Stage: name, Location: location, Milliseconds: mean})
		}
	}
	slices.SortFunc(causes, func(a, b Cause) int {
		return cmp.Or(cmp.Compare(b.Milliseconds, a.Milliseconds), cmp.Compare(a.Location, b.Location),
			cmp.Compare(a.Stage, b.Stage))
	})
	return causes[:min(len(causes), maxCauseCount)]
}

func (b *bucket) buildSummary() Summary {
	var total int64
	var byStage stageSums
	var byLedger bucket
	for location, sums := range b.Sums {
		ledger, _, _ := strings.Cut(location, linkSeparator)
		for index, sum := range sums {
			total += sum
			byStage[index] += sum
			byLedger.addSum(ledger, stage.Stage(index), sum)
		}
	}
	summary := Summary{
		Messages: b.MessageCount, Mean: b.getMean(total), ByStage: b.getMeans(byStage),
		ByLedger: map[string]map[string]float64{}, Causes: b.listCauses(),
	}
	for ledger, sums := range byLedger.Sums {
		summary.ByLedger[ledger] = b.getMeans(sums)
	}
	return summary
}
