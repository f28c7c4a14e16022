package breakdown

import (
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
)

// Delays sums the times of a ledger's blocks and transactions, or of batches, in each stage.
type Delays struct {
	sums   [stage.Count]time.Duration
	counts [stage.Count]int
	// BatchCount is 0 for a ledger. Otherwise it is the divisor of every stage, so the means add up to that of a batch.
	BatchCount int
	// Max is a ledger's longest single stage, or the longest total of a batch.
	Max time.Duration
}

// Add adds the times of other.
func (d *Delays) Add(other Delays) {
	for index := range stage.Count {
		d.sums[index] += other.sums[index]
		d.counts[index] += other.counts[index]
	}
	d.BatchCount, d.Max = d.BatchCount+other.BatchCount, max(d.Max, other.Max)
}

// GetMeans returns the mean milliseconds by stage name. It omits the stages without a measurement.
func (d *Delays) GetMeans() map[string]float64 {
	means := map[string]float64{}
	for index, count := range d.counts {
		if count > 0 {
			mean := d.sums[index] / time.Duration(max(count, d.BatchCount))
			means[stage.Stage(index).String()] = float64(mean.Microseconds()) / 1000
		}
	}
	return means
}

// addSpan counts BlockWait per transaction, and the other stages per block.
func (d *Delays) addSpan(span stage.Span) {
	d.sums[span.Stage] += span.Duration
	d.Max = max(d.Max, span.Duration)
	switch span.Stage {
	case stage.Commit, stage.Prepare: // A block has no span for these if they ended before its finality.
	case stage.Apply:
		d.counts[stage.Commit]++
		d.counts[stage.Prepare]++
		d.counts[stage.Apply]++
	default:
		d.counts[span.Stage]++
	}
}

func (d *Delays) addBatch(parts []part) {
	var total time.Duration
	for _, p := range parts {
		d.sums[p.stage] += p.duration
		d.counts[p.stage]++
		total += p.duration
	}
	d.BatchCount, d.Max = d.BatchCount+1, max(d.Max, total)
}

// LedgerInterval is what a ledger's leader recorded in an Interval.
type LedgerInterval struct {
	// Overhead has the messages that the ledger executed.
	Overhead stage.Histogram
	// Delays has the stages BlockWait and Commit to Signing.
	Delays Delays
}

// Interval is what the leaders recorded between two polls, or in several such periods.
type Interval struct {
	// Ledgers omits those whose leader did not answer both polls.
	Ledgers map[ir.LedgerID]LedgerInterval
	// Links has the batches that were admitted, from the finality of the sender's block to the receiver's block, without
	// the challenge window. Relay includes Claim. Without the sender's spans, Unknown replaces all but BlockWait.
	Links map[ir.LinkID]Delays
}

// NewInterval returns an empty interval.
func NewInterval() Interval {
	return Interval{Ledgers: map[ir.LedgerID]LedgerInterval{}, Links: map[ir.LinkID]Delays{}}
}

// Add adds the records of other.
func (i Interval) Add(other Interval) {
	for id, added := range other.Ledgers {
		ledger := i.Ledgers[id]
		ledger.Overhead.Add(added.Overhead)
		ledger.Delays.Add(added.Delays)
		i.Ledgers[id] = ledger
	}
	for id, added := range other.Links {
		link := i.Links[id]
		link.Add(added)
		i.Links[id] = link
	}
}
