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

// BurstDivisor divides a rate limit to give the number of new messages that a source sends at once.
const BurstDivisor = 2

const (
	// New messages may reach burstRefillFactor times a rate limit, and admission holds clients below that limit. The
	// overload of handlers, which nothing refuses, must make the link late, or no source avoids it.
	burstRefillFactor = 2
	// Other sources may have a backlog too, so a pace starts at 1/initialPaceDivisor of the limit, and may fall to 1/minPaceDivisor.
	initialPaceDivisor, minPaceDivisor = 4, 8
	// newMessagesSuffix makes an owner's new messages a separate user of a pace, which cannot starve its resends.
	newMessagesSuffix = "\x00"
)

// limitState is the tokens, in packets, of the links with a rate limit.
type limitState struct {
	// Bursts has the links that new messages have crossed, and Paces those that resends have needed within paceLifetime.
	Bursts map[ir.LinkID]*quota.SharedRate `json:",omitempty"`
	Paces  map[ir.LinkID]*linkPace         `json:",omitempty"`
	// Excess has, by link and owner, the backlogs that a burst has started.
	Excess map[ir.LinkID]map[string]*excess `json:",omitempty"`
}

// excess is an owner's messages that wait for one link.
type excess struct {
	// Bytes is an estimate.
	Count, Bytes uint64
	// Credits counts the burst tokens of new messages, with which older ones are sent in their place.
	Credits uint64 `json:",omitempty"`
}

// LimitedBacklog identifies the messages of Owner that wait for the pace of Link, which has a rate limit.
type LimitedBacklog struct {
	Owner string
	Link  ir.LinkID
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
	return quota.RateLimit{PerSecond: burstRefillFactor * rateLimit, Burst: max(rateLimit/BurstDivisor, perBlock, 1)}
}

// applyRateLimits charges owner for a new message, and reports whether that is withheld. It is if it exceeds a burst, if
// it would overtake the excess of one, or if it followsWithheld.
func (s *Scheduler) applyRateLimits(owner string, message *backlog.Message, followsWithheld bool) (isWithheld bool) {
	limits, ids, now := &s.state.Budget.Limits, s.listLimitedLinks(message.First.Path), s.block.Time
	hasTokens := !slices.ContainsFunc(ids, func(id ir.LinkID) bool {
		return !collections.OpenEntry(&limits.Bursts, id).HasTokens(owner, now, s.getBurstRate(id))
	})
	isWithheld = followsWithheld || !hasTokens || slices.ContainsFunc(ids, func(id ir.LinkID) bool { return limits.Excess[id][owner] != nil })
	for _, id := range ids {
		if hasTokens {
			limits.Bursts[id].TakeTokens(owner, 1, now, s.getBurstRate(id))
			if pace := limits.Paces[id]; pace != nil {
				pace.takeTokens(owner+newMessagesSuffix, 1, now)
			}
		}
		if isWithheld {
			limits.addExcess(id, owner, message.GetSize(), hasTokens)
		}
	}
	return isWithheld
}

func (l *limitState) addExcess(id ir.LinkID, owner string, size uint64, hasCredit bool) {
	if l.Excess == nil {
		l.Excess = map[ir.LinkID]map[string]*excess{}
	}
	byOwner := l.Excess[id]
	waiting := collections.OpenEntry(&byOwner, owner)
	if l.Excess[id], waiting.Count, waiting.Bytes = byOwner, waiting.Count+1, waiting.Bytes+size; hasCredit {
		waiting.Credits++
	}
}

// GetExcessBytes returns the size of the messages of owner that wait for a rate limit of path. They would be in an outbox
// without that limit, so they count against its quota.
func (s *Scheduler) GetExcessBytes(owner string, path ir.Path) (size uint64) {
	for _, id := range path.Links() {
		if waiting := s.state.Budget.Limits.Excess[id][owner]; waiting != nil {
			size = max(size, waiting.Bytes)
		}
	}
	return size
}

// openLimitPace returns the current pace of the link of path at index, or nil if that has no rate limit.
func (s *Scheduler) openLimitPace(path ir.Path, index int) *linkPace {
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
		s.adjustPace(pace, load, pacing.Limits{
			Initial: max(rateLimit/initialPaceDivisor, 1), Min: max(rateLimit/minPaceDivisor, 1), Max: rateLimit - rateLimit/16,
			FeedbackDelay: s.getFeedbackDelay(path, index),
		})
	}
	return pace
}

func (e *excess) hasCredit() bool { return e != nil && e.Credits > 0 }

// hasLimitTokens reports whether the rate limits of path allow owner a resend.
func (s *Scheduler) hasLimitTokens(owner string, path ir.Path) bool {
	budget, hasTokens := &s.state.Budget, true
	for index, id := range path.Links() {
		pace := s.openLimitPace(path, index)
		if pace != nil && !budget.Limits.Excess[id][owner].hasCredit() && !pace.Tokens.HasTokens(owner, s.block.Time, pace.Limit) {
			hasTokens, budget.PacedAt = false, s.block.Time // The next token of a low limit needs a block too.
		}
	}
	return hasTokens
}

func (s *Scheduler) takeLimitTokens(owner string, path ir.Path) {
	for index, id := range path.Links() {
		if waiting := s.state.Budget.Limits.Excess[id][owner]; waiting.hasCredit() {
			waiting.Credits--
		} else if pace := s.openLimitPace(path, index); pace != nil {
			pace.takeTokens(owner, 1, s.block.Time)
		}
	}
}

// countBacklogs follows a block's resends. It updates Excess, and calls ObserveBacklogs.
func (s *Scheduler) countBacklogs() {
	limits := &s.state.Budget.Limits
	if len(limits.Excess) == 0 && (len(limits.Paces) == 0 || s.state.ResendAt == 0) {
		return
	}
	counts := map[LimitedBacklog]uint64{}
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			for _, f := range group.Flights {
				if group.needsResend(f) {
					for _, id := range s.listLimitedLinks(group.ResendRoute.Path) {
						counts[LimitedBacklog{Owner: group.Owner, Link: id}] += f.Sequences.GetCardinality()
					}
				}
			}
		}
	}
	for id, byOwner := range limits.Excess {
		for owner, waiting := range byOwner {
			count := min(counts[LimitedBacklog{Owner: owner, Link: id}], waiting.Count)
			// A credit lasts for one block, because saved ones would be a burst.
			if *waiting = (excess{Count: count, Bytes: waiting.Bytes / waiting.Count * count}); count == 0 {
				delete(byOwner, owner)
			}
		}
		if len(byOwner) == 0 {
			delete(limits.Excess, id)
		}
	}
	if s.ObserveBacklogs != nil {
		s.ObserveBacklogs(counts)
	}
}
