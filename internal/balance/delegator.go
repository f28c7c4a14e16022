package balance

import "time"

// returnPersistence is how long a primary must be fit again before it takes its role back.
const returnPersistence = 30 * time.Second

// Delegator decides whether a standby holds the role of a primary. Unlike a Balancer's, that role has a preferred
// process: it does not leave a primary that is only busy, and returns. The zero value is valid.
type Delegator struct {
	balancer    Balancer
	recovery    persistence
	isDelegated bool
}

// Decide reports whether the standby should hold the role, which needs cost cores. The primary calls it at least once
// a second, with a nil standby if that does not answer.
func (d *Delegator) Decide(primary, standby *Report, cost float64, now time.Duration, random Random) (isDelegated bool) {
	switch {
	case standby == nil:
		d.isDelegated = false
	case !d.isDelegated:
		_, cause := d.balancer.Decide(primary, []Candidate{{Report: *standby, Cost: cost}}, now, random)
		if d.isDelegated = cause != CauseNone && cause != CauseBusy; d.isDelegated {
			d.balancer.RecordMove(now)
			d.recovery = persistence{observedAt: now}
		}
	default:
		candidate := Candidate{Report: *primary, Cost: cost}
		_, cause := d.balancer.Decide(standby, []Candidate{candidate}, now, random)
		isFit := !primary.mayBeSlowerThan(standby) && !primary.mayHaveMoreStolenTimeThan(standby) &&
			(primary.Cores == 0 || candidate.getExpectedPressure() < saturatedPressure-pressureMargin)
		d.isDelegated = cause == CauseNone && !d.recovery.addObservation(isFit, returnPersistence, now)
	}
	return d.isDelegated
}
