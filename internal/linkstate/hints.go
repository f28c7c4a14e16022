package linkstate

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// minOutageDuration is the time from which a reported stop is an outage. An overloaded ledger has shorter ones.
const minOutageDuration = 5 * ir.Second

// maxBacklogGrowth is how far the delay of an outage's backlog may rise again before it counts as an overload.
const maxBacklogGrowth = 5 * ir.Second

// Every leader verifies each advertisement, so hints about the ordinary delays of busy machines would saturate them. Those
// delays grow with the ticks, and the hint of a link needs minHintTickCount of them.
const minHintTickCount = 3

// measureQueues sets s.hints. A link that is stopped has an outage, and no hint.
func (s *session) measureQueues() {
	self, limits := s.monitor.config.Ledger, s.gateway.GetLimits()
	previous := s.hints
	s.hints = nil
	_, interval := s.monitor.GetNextTick()
	minLinkDelay := min(max(congestion.MinDelay, minHintTickCount*ir.Duration(interval.Milliseconds())), maxNormalDelay)
	addHint := func(hint congestion.Hint, minDelay ir.Duration) {
		if hint.Delay >= minDelay && len(s.hints) < maxReportCount {
			hint.Ledger, hint.Arrivals = self, s.gateway.GetArrivals(hint.Link, s.now)
			s.hints = append(s.hints, hint)
		}
	}
	addLag := func(kind congestion.Kind, lag statemachine.Lag, position *uint64) {
		addHint(congestion.Hint{Queue: congestion.Queue{Kind: kind}, Time: s.now, Delay: lag.Delay, IsBlocked: lag.Position == *position},
			congestion.MinDelay)
		*position = lag.Position
	}
	commit, apply := s.monitor.GetLags()
	addLag(congestion.KindCommit, commit, &s.commitPosition)
	addLag(congestion.KindApply, apply, &s.applyPosition)
	for _, peer := range s.neighbours {
		for _, link := range peer.links {
			switch {
			case link.detector.fault.IsStopped():
				if link.stoppedAt = cmp.Or(link.stoppedAt, s.now); s.now.Sub(link.stoppedAt) >= minOutageDuration {
					link.backlogDelay = ir.Duration(ir.Never)
				}
			case peer.heardAt > s.measuredAt:
				link.stoppedAt = 0
				link.updateBacklog()
				for queue, kind := range [queueCount]congestion.Kind{deliveryQueue: congestion.KindLink, claimQueue: congestion.KindClaim} {
					addHint(congestion.Hint{
						Queue: congestion.Queue{Kind: kind, Link: link.id}, Time: peer.heardAt, Delay: link.sample[queue].delay,
						IsBlocked: link.backlogDelay > 0 || link.sample[queue].position == link.hinted[queue].position,
					}, minLinkDelay)
				}
				link.hinted = link.sample
			case peer.silentTickCount < searchTickCount:
				s.hints = appendLinkHints(s.hints, previous, link.id)
			}
		}
	}
	s.measuredAt = s.now
	limits.SetHints(self, s.appendCPUHint(slices.Clip(s.hints)), s.now)
	for _, change := range limits.Advance(s.now) {
		s.logLimit(change)
	}
}

// updateBacklog ends the backlog of a stop once it has drained, or has grown by maxBacklogGrowth.
func (l *outboundLink) updateBacklog() {
	delay := l.sample.getDelay()
	if l.backlogDelay = min(l.backlogDelay, delay); delay < maxNormalDelay || delay > l.backlogDelay+maxBacklogGrowth {
		l.backlogDelay = 0
	}
}

// logLimit logs the start or the end of one of this source's limits.
func (s *session) logLimit(change congestion.Change) {
	if logger, queue := s.monitor.env.Logger(), change.Format(s.registry); change.Rate > 0 {
		logger.Info("started a congestion limit", "queue", queue, "delay_ms", int64(change.Delay), "rate", int64(change.Rate))
	} else {
		logger.Info("ended a congestion limit", "queue", queue, "duration_ms", int64(change.Duration), "refusal_count", change.RefusalCount)
	}
}

// appendLinkHints repeats the hints of link in previous.
func appendLinkHints(hints, previous []congestion.Hint, link ir.LinkID) []congestion.Hint {
	for _, hint := range previous {
		if hint.Link == link {
			hints = append(hints, hint)
		}
	}
	return hints
}

// acceptHints passes on another ledger's hints about its own queues.
func (s *session) acceptHints(advertised *advertisement) {
	isForeign := func(hint congestion.Hint) bool {
		profile := s.registry.GetProfile(hint.Link)
		return hint.Link != 0 && (profile == nil || profile.From.ID != hint.Ledger)
	}
	if advertised.ledger != s.monitor.config.Ledger {
		s.gateway.GetLimits().SetHints(advertised.ledger, slices.DeleteFunc(slices.Clone(advertised.hints), isForeign), s.now)
	}
}

// listStarvingLinks returns the links that the source should avoid because of its limits, so that a false hint or a rate
// limit refuses no messages that have another path.
func (s *session) listStarvingLinks() (profiles []*registry.Profile) {
	for _, queue := range s.gateway.GetLimits().ListQueues(s.now) {
		switch profile := s.registry.GetProfile(queue.Link); {
		case !queue.IsStarving:
		case profile != nil:
			profiles = append(profiles, profile)
		case queue.Ledger != s.monitor.config.Ledger:
			profiles = append(profiles, s.registry.GetOutbound(queue.Ledger)...)
		}
	}
	return profiles
}
