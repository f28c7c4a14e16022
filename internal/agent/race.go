package agent

import "time"

// A link's primary and standby, relayers or proposers, follow one rule: a passive one starts to work when the receiver lacks
// an item that is late, and an active one stops when the other keeps being first. Both facts come from the ledgers, so
// neither trusts the other. An item is a batch or a claim. journal/decisions/relayer-races.md has the measurements.
const (
	// LateThreshold is how long after an agent has seen an item at the sender that item is late.
	LateThreshold = 100 * time.Millisecond

	// Each yield adds minYieldCost and its lost races, up to maxYieldCost, to the tolerance. That falls by 1 per
	// itemsPerRepeat items of the link, which bounds the share of items that futile takeovers submit twice.
	itemsPerRepeat, minYieldCost, maxYieldCost = 16, 3, 12
	// The tolerance is at least minTolerance, and at most maxExtraTolerance above twice the number of late items.
	minTolerance, maxExtraTolerance = -6, 24

	// MaxRaceScore is the number of races that an agent may lose in a row after it has long been first.
	MaxRaceScore = 32
	// RaceWeight is the number of lost races that a won one outweighs.
	RaceWeight = 2
)

// Race is an agent's state for that rule on one link.
type Race struct {
	// Score rises with won races and falls with lost ones.
	Score int
	// LateCount is the number of late items at the last poll. A takeover needs more than tolerance.
	LateCount int
	tolerance float64
}

// NewRace returns the state of a link that has not been late.
func NewRace(score int) Race { return Race{Score: score, tolerance: minTolerance} }

// RecordPoll takes a poll that found lateCount late items, and advancedCount further items at the receiver.
func (r *Race) RecordPoll(lateCount, advancedCount int) {
	r.LateCount = lateCount
	r.tolerance = min(max(r.tolerance-float64(advancedCount)/itemsPerRepeat, minTolerance), float64(2*lateCount+maxExtraTolerance))
}

// Tolerate postpones the next takeover until the link is about twice as late as with lateCount items.
func (r *Race) Tolerate(lateCount int) {
	if lateCount > 0 {
		r.tolerance = max(r.tolerance, float64(2*lateCount))
	}
}

// IsTooLate reports whether a passive agent on host should take over. A starved one would be no faster than the other.
func (r *Race) IsTooLate(host *Host) bool {
	return float64(r.LateCount) > max(r.tolerance, 0) && host.getStarvationFactor() == 1
}

// AddScore reports whether the agent should yield after races that change its score by change.
func (r *Race) AddScore(change int, isLastLost bool) (shouldYield bool) {
	if r.Score += change; r.Score < 0 && isLastLost {
		return true
	}
	r.Score = min(max(r.Score, 0), MaxRaceScore)
	return false
}

// RecordYield charges the repeats of the work that has ended. Items that are late now were late with both agents.
func (r *Race) RecordYield() {
	r.tolerance += float64(min(minYieldCost+max(-r.Score, 0), maxYieldCost))
	r.Score = 0
	r.Tolerate(r.LateCount)
}

// RecentDurations has the round-trip times of the last two requests of one kind. A ledger that answers slowly also
// publishes and admits slowly, which is no fault of the other agent, so their sum is added to LateThreshold.
type RecentDurations [2]time.Duration

// AddSample replaces the older time.
func (d *RecentDurations) AddSample(duration time.Duration) { d[0], d[1] = d[1], duration }

// GetSum returns the sum of both times.
func (d *RecentDurations) GetSum() time.Duration { return d[0] + d[1] }
