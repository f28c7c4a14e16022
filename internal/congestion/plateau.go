package congestion

import (
	"math"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// plateauBand is how far, in seconds, a delay may vary and still count as constant.
	plateauBand = 0.4
	// deficitSlack is the relative fall of a rate that counts as noise, and deficitMargin covers the age of a hint.
	deficitSlack, deficitMargin = 0.03, 0.5
)

// plateau recognizes a delay that does not depend on the load, such as that of a machine with other work, or a false one.
// A queue's delay falls by one second for each second's worth of arrivals that is missing.
type plateau struct {
	// The delay has been within plateauBand of its mean from startedAt to sampledAt.
	startedAt, sampledAt ir.Time
	meanDelay, meanRate  float64
	// deficit is the seconds by which the arrivals have recently fallen behind meanRate.
	deficit float64
	// peakLimit is the source's highest limit since startedAt.
	peakLimit float64
}

// addSample reports whether a queue of delay would have drained by now.
func (p *plateau) addSample(delay, rate float64, now ir.Time) (isIndependent bool) {
	if now.Sub(p.sampledAt) > quietTimeout || math.Abs(delay-p.meanDelay) > plateauBand {
		*p = plateau{startedAt: now, sampledAt: now, meanDelay: delay, meanRate: rate}
		return false
	}
	interval := toSeconds(now.Sub(p.sampledAt))
	weight := interval / (toSeconds(now.Sub(p.startedAt)) + 0.5)
	p.deficit = max(p.deficit+(1-deficitSlack-(rate+1)/(p.meanRate+1))*interval, 0)
	p.meanDelay, p.meanRate, p.sampledAt = p.meanDelay+weight*(delay-p.meanDelay), p.meanRate+weight*(rate-p.meanRate), now
	return p.deficit > p.meanDelay+deficitMargin
}
