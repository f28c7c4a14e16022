package sim

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// drawBounds returns small values, in half of the seeds, for the bounds that a run of a few hundred messages cannot reach.
// A recorded run has none, because the gateway that replays it has none.
func (s *simulation) drawBounds() block.Bounds {
	if s.isRecording || s.drawChance(50) {
		return block.Bounds{}
	}
	s.count("run/small_bounds")
	bounds := block.Bounds{
		RetainedDigests: drawElement[uint64](s, 1, 1, 8), DroppedPerRound: drawElement(s, 0, 2),
		QueryLength: drawElement(s, 0, 3), DrainedPerBlock: drawElement(s, 0, 4),
	}
	if s.result.Seed%incidentSeedInterval == 2 { // See TestKnownIssueStolenKeysExecuteASuccessorWithoutItsPredecessor.
		bounds.RetainedDigests = 0
	}
	return bounds
}

const (
	// rateLimitedTime is twice what 100 messages take at the lowest rate limit of a link.
	rateLimitedTime = 40 * ir.Second
	// smallOutboxRoundTrips is what they take through a hub whose outbox holds four, and which drops the others.
	smallOutboxRoundTrips = 25
)

// getLimitedTime returns the time that the plan's limits may add to a phase's messages on a path with roundTrip.
// isLimited is also set by a small quota of waiting messages, at which one that overtakes its predecessor is dropped.
func (s *simulation) getLimitedTime(roundTrip ir.Duration) (added ir.Duration, isLimited bool) {
	if slices.ContainsFunc(s.plan.topology.Links, func(link topology.Link) bool { return link.RateLimit > 0 }) {
		added = rateLimitedTime
	}
	for _, l := range s.plan.topology.Ledgers {
		if isLimited = isLimited || l.Limits.EarlyBytes > 0; l.Limits.OutboxBytes > 0 {
			added = max(added, smallOutboxRoundTrips*roundTrip)
		}
	}
	return added, isLimited || added > 0
}

// isBeyondRetention reports whether so many later messages follow m in its stream that its digest need not be retained.
func (s *simulation) isBeyondRetention(m *messageRecord) bool {
	laterCount := uint64(0)
	for id := range s.truth.lastSaved {
		if id.Stream == m.id.Stream && id.Sequence > m.id.Sequence {
			laterCount++
		}
	}
	return laterCount >= cmp.Or(s.plan.bounds.RetainedDigests, seqset.RetainedDigests)
}

// hasPrunedHistory reports whether a replica of l lacks the first record of its history.
func (l *ledgerState) hasPrunedHistory() bool {
	return slices.ContainsFunc(l.replicas, func(name string) bool {
		page := l.machines[name].LocateLog(inspect.LogHistory, 0, 0)
		return page.First > page.GetOffset()+1
	})
}
