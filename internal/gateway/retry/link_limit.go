package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/ir"
)

// A link is FIFO, a hub forwards a packet in the block that accepts it, and a receiver takes or delays a whole batch. Only a
// source can therefore queue each client's excess separately. From rules version 5 on, it withholds a burst above the
// rate_limit of a link on the path, and paces it together with the resends (journal/decisions/link-rate-limits.md).

const (
	// burstDivisor divides a rate limit to give the number of new messages that a source sends at once.
	burstDivisor = 2
	// New messages may reach burstRefillFactor times a rate limit, and admission holds clients below that limit. The
	// overload of handlers, which nothing refuses, must make the link late, or no source avoids it.
	burstRefillFactor = 2
	// Other sources may have a backlog too, so a pace starts at 1/initialPaceDivisor of the limit, and may fall to 1/minPaceDivisor.
	initialPaceDivisor, minPaceDivisor = 4, 8
	// newMessagesSuffix makes an owner's new messages a separate user of a limitPace, which cannot starve its resends.
	newMessagesSuffix = "\x00"
)

// limitState is the tokens, in packets, of the links with a rate limit.
type limitState struct {
	// Bursts has the links that new messages have crossed, and Paces those that resends have needed within paceLifetime.
	Bursts map[ir.LinkID]*quota.SharedRate `json:",omitempty"`
	Paces  map[ir.LinkID]*limitPace        `json:",omitempty"`
	// Excess has, by the result of findBottleneck and by owner, the backlogs that a burst has started.
	Excess map[ir.LinkID]map[string]*excess `json:",omitempty"`
}

// limitPace bounds the resends over a link with a rate limit. Of the new messages, only those behind an excess use its linkPace.
type limitPace struct {
	linkPace
	// Capacity divides the result of getCapacity among the resends and the new messages.
	Capacity quota.SharedRate `json:",omitzero"`
}

// excess counts an owner's messages that were withheld without a burst token, less the resends that the pace has paid for
// since. The backlog of an outage is thus no excess.
type excess struct {
	// Bytes is an estimate.
	Count, Bytes uint64
	// Credits counts the burst tokens of new messages, with which older ones are sent in their place.
	Credits uint64 `json:",omitempty"`
}

// limitedBacklog identifies the waiting messages of owner whose paths have bottleneck.
type limitedBacklog struct {
	owner      string
	bottleneck ir.LinkID
}

// getRateLimit returns 0 for a link without a limit, and below rules version 5.
func (s *Scheduler) getRateLimit(id ir.LinkID) int64 {
	if profile := s.block.Registry.GetProfile(id); profile != nil && s.block.HasRulesV5() {
		return int64(profile.Link.RateLimit)
	}
	return 0
}

// listLimitedLinks returns the links of path that have a rate limit.
func (s *Scheduler) listLimitedLinks(path ir.Path) (ids []ir.LinkID) {
	for _, id := range path.Links() {
		if s.getRateLimit(id) > 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *Scheduler) getBurstRate(id ir.LinkID) quota.RateLimit {
	rateLimit := s.getRateLimit(id)
	perBlock := rateLimit * int64(s.block.Ledger.BlockInterval) / int64(ir.Second)
	return quota.RateLimit{PerSecond: burstRefillFactor * rateLimit, Burst: max(rateLimit/burstDivisor, perBlock, 1)}
}

// getCapacity leaves a sixteenth of the rate limit of id to acknowledgements.
func (s *Scheduler) getCapacity(id ir.LinkID) quota.RateLimit {
	rateLimit := s.getRateLimit(id)
	return s.newPaceLimit(rateLimit - rateLimit/16)
}

// findBottleneck returns the last link of path with its lowest rate limit, or 0 if it has no limit.
func (s *Scheduler) findBottleneck(path ir.Path) (bottleneck ir.LinkID) {
	for _, id := range s.listLimitedLinks(path) {
		if bottleneck == 0 || s.getRateLimit(id) <= s.getRateLimit(bottleneck) {
			bottleneck = id
		}
	}
	return bottleneck
}

// findExcess returns nil if owner has no excess at the bottleneck of path.
func (s *Scheduler) findExcess(owner string, path ir.Path) *excess {
	if byLink := s.state.Budget.Limits.Excess; len(byLink) > 0 {
		return byLink[s.findBottleneck(path)][owner]
	}
	return nil
}

// applyRateLimits charges owner for a new message, and reports whether that is withheld. It is if it exceeds a burst, if
// it would overtake the excess of one, or if it followsWithheld.
func (s *Scheduler) applyRateLimits(owner string, message *backlog.Message, followsWithheld bool) (isWithheld bool) {
	limits, path, now := &s.state.Budget.Limits, message.First.Path, s.block.Time
	ids := s.listLimitedLinks(path)
	if len(ids) == 0 {
		return followsWithheld
	}
	if slices.ContainsFunc(ids, func(id ir.LinkID) bool {
		return !collections.OpenEntry(&limits.Bursts, id).HasTokens(owner, now, s.getBurstRate(id))
	}) {
		waiting := s.openExcess(owner, path)
		waiting.Count, waiting.Bytes = waiting.Count+1, waiting.Bytes+message.GetSize()
		return true
	}
	hasExcess, user := s.findExcess(owner, path) != nil, owner+newMessagesSuffix
	for _, id := range ids {
		limits.Bursts[id].TakeTokens(owner, 1, now, s.getBurstRate(id))
		pace := limits.Paces[id]
		// New messages above the capacity are not charged, because their debt would outlast their overload.
		if pace != nil && pace.Capacity.HasTokens(user, now, s.getCapacity(id)) {
			pace.Capacity.TakeTokens(user, 1, now, s.getCapacity(id))
		}
		if pace != nil && hasExcess { // The next burst of an owner would otherwise come on top of the pace.
			pace.takeTokens(user, 1, now)
		}
	}
	if isWithheld = followsWithheld || hasExcess; isWithheld {
		s.openExcess(owner, path).Credits++
	}
	return isWithheld
}

func (s *Scheduler) openExcess(owner string, path ir.Path) *excess {
	limits, id := &s.state.Budget.Limits, s.findBottleneck(path)
	if limits.Excess == nil {
		limits.Excess = map[ir.LinkID]map[string]*excess{}
	}
	byOwner := limits.Excess[id]
	waiting := collections.OpenEntry(&byOwner, owner)
	limits.Excess[id] = byOwner
	return waiting
}

// reduceCount lowers Count to at most maxCount, and Bytes in proportion.
func (e *excess) reduceCount(maxCount uint64) {
	if maxCount < e.Count {
		e.Count, e.Bytes = maxCount, e.Bytes/e.Count*maxCount
	}
}

// GetExcessBytes returns the size of the messages of owner that wait for a rate limit of path. They would be in an outbox
// without that limit, so they count against its quota.
func (s *Scheduler) GetExcessBytes(owner string, path ir.Path) uint64 {
	if waiting := s.findExcess(owner, path); waiting != nil {
		return waiting.Bytes
	}
	return 0
}

// openLimitPace returns the current pace of the link of path at index, or nil if that has no rate limit.
func (s *Scheduler) openLimitPace(path ir.Path, index int) *limitPace {
	rateLimit := s.getRateLimit(path[index])
	if rateLimit == 0 {
		return nil
	}
	pace := collections.OpenEntry(&s.state.Budget.Limits.Paces, path[index])
	if pace.Height != s.block.Height || pace.Limit.PerSecond == 0 {
		load := ir.LoadBusy // The receiver's burst hides an overshoot for a second, so the pace grows slowly.
		if s.state.Load.IsLinkQueued(path[index]) {
			load = ir.LoadQueued
		}
		maxRate := s.getCapacity(path[index]).PerSecond
		pace.Rate.PerSecond = min(pace.Rate.PerSecond, maxRate) // A revision may have lowered the limit.
		s.adjustPace(&pace.linkPace, load, pacing.Limits{
			Initial: max(rateLimit/initialPaceDivisor, 1), Min: max(rateLimit/minPaceDivisor, 1), Max: maxRate,
			FeedbackDelay: s.getFeedbackDelay(path, index),
		})
	}
	return pace
}

func (e *excess) hasCredit() bool { return e != nil && e.Credits > 0 }

// hasLimitTokens reports whether the rate limits of path allow owner a resend.
func (s *Scheduler) hasLimitTokens(owner string, path ir.Path) bool {
	now, hasTokens, hasCredit := s.block.Time, true, s.findExcess(owner, path).hasCredit()
	for index, id := range path.Links() {
		if pace := s.openLimitPace(path, index); pace != nil && !hasCredit &&
			(!pace.Tokens.HasTokens(owner, now, pace.Limit) || !pace.Capacity.HasTokens(owner, now, s.getCapacity(id))) {
			hasTokens, s.state.Budget.PacedAt = false, now // The next token of a low limit needs a block too.
		}
	}
	return hasTokens
}

func (s *Scheduler) takeLimitTokens(owner string, path ir.Path) {
	if waiting := s.findExcess(owner, path); waiting.hasCredit() {
		waiting.Credits--
		return
	} else if waiting != nil {
		waiting.reduceCount(max(waiting.Count, 1) - 1)
	}
	for index, id := range path.Links() {
		if pace := s.openLimitPace(path, index); pace != nil {
			pace.takeTokens(owner, 1, s.block.Time)
			pace.Capacity.TakeTokens(owner, 1, s.block.Time, s.getCapacity(id))
		}
	}
}

// countBacklogs follows a block's resends. It limits Excess to the messages that still wait, and calls ObserveExcess.
func (s *Scheduler) countBacklogs() {
	limits := &s.state.Budget.Limits
	if len(limits.Excess) == 0 {
		return
	}
	counts := map[limitedBacklog]uint64{}
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			for _, f := range group.Flights {
				if group.needsResend(f) {
					counts[limitedBacklog{group.Owner, s.findBottleneck(group.ResendRoute.Path)}] += f.Sequences.GetCardinality()
				}
			}
		}
	}
	for id, byOwner := range limits.Excess {
		for owner, waiting := range byOwner {
			waiting.Credits = 0 // A credit lasts for one block, because saved ones would be a burst.
			if waiting.reduceCount(counts[limitedBacklog{owner, id}]); waiting.Count == 0 {
				delete(byOwner, owner)
			} else if s.ObserveExcess != nil {
				s.ObserveExcess(owner, id, waiting.Count)
			}
		}
		if len(byOwner) == 0 {
			delete(limits.Excess, id)
		}
	}
}
