package congestion

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

const (
	meterPeriod = ir.Second
	// sharedFraction is the part of a queue's arrivals that it can still serve at twice its capacity.
	sharedFraction = 0.5
)

// Meter measures each source's arrivals at one queue over the last one to two periods. The zero value is ready for use.
type Meter struct {
	current, previous map[ir.LedgerID]float64
	// startedAt is the start of current.
	startedAt ir.Time
}

func (m *Meter) advance(now ir.Time) {
	switch elapsed := now.Sub(m.startedAt); {
	case m.current == nil || elapsed >= 2*meterPeriod:
		m.current, m.previous, m.startedAt = map[ir.LedgerID]float64{}, map[ir.LedgerID]float64{}, now
	case elapsed >= meterPeriod:
		clear(m.previous)
		m.current, m.previous, m.startedAt = m.previous, m.current, m.startedAt.Add(meterPeriod)
	}
}

// AddCost counts an arrival from source.
func (m *Meter) AddCost(source ir.LedgerID, cost float64, now ir.Time) {
	m.advance(now)
	m.current[source] += cost
}

// Arrivals is the cost per second that enters a queue.
type Arrivals struct {
	Rate uint64
	// Share is what each source would get if sharedFraction of Rate were divided max-min fairly. A source below it is no
	// cause of the queue.
	Share uint64
}

// GetArrivals returns the recent rates. m may be nil.
func (m *Meter) GetArrivals(now ir.Time) Arrivals {
	if m == nil {
		return Arrivals{}
	}
	m.advance(now)
	costs, total := maps.Clone(m.previous), 0.0
	for source, cost := range m.current {
		costs[source] += cost
	}
	sorted := slices.Sorted(maps.Values(costs))
	for _, cost := range sorted {
		total += cost
	}
	duration := toSeconds(meterPeriod + max(now.Sub(m.startedAt), 0))
	return Arrivals{Rate: uint64(total / duration), Share: uint64(divideFairly(sorted, sharedFraction*total) / duration)}
}

// divideFairly returns the level at which the sorted demands, each cut to it, add up to total. If they add up to less,
// it returns the highest demand plus the rest.
func divideFairly(sorted []float64, total float64) float64 {
	level := total
	for index, demand := range sorted {
		if level = total / float64(len(sorted)-index); level <= demand {
			break
		}
		total -= demand
	}
	return level
}
