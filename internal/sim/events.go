package sim

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// recordEvent checks an event of the first application of block.
func (s *simulation) recordEvent(machine *monitoredMachine, block *blockRecord, e *event.Event) {
	l := machine.ledger
	if s.logger.Handler() != slog.DiscardHandler {
		s.logger.Debug("event", "ledger", l.name, "height", block.height, "kind", e.Kind,
			"id", s.Registry.FormatMessageID(e.ID), "attempt", e.Attempt.Number, "attempt_kind", e.Attempt.Kind,
			"path", e.Attempt.Path.Links(), "channel", e.Message.Channel, "channel_sequence", e.Message.ChannelSequence,
			"verdict", e.Verdict, "refusal", e.Refusal)
	}
	if s.isExplainedByRollback(l, e) {
		s.audit.markAffectedID(e.ID)
	}
	switch e.Kind {
	case event.Saved:
		block.unsettledCount++
		s.count("saved/" + e.ID.Application)
		if earlier := s.truth.lastSaved[e.ID]; earlier != nil {
			s.checkRepeat(l, "saved", e.ID, earlier.savedIn)
		}
		status, _ := machine.GetSourceStatus(e.ID)
		s.truth.recordSave(block, e, status.Digest)
	case event.Attempted:
		s.count("retried/" + e.Attempt.Kind.String())
	case event.Forwarded:
		s.count("run/forwards")
	case event.Decided:
		s.recordDecision(l, block, e)
	case event.Settled:
		block.unsettledCount--
		s.count("settled/" + e.Verdict.String())
		if m := s.truth.lastSaved[e.ID]; m != nil {
			s.checkOutcome("a settlement", m, e.Verdict)
		} else {
			s.fail(CheckFalseOutcome, "%s has settled %s without saving it", l.name, s.Registry.FormatMessageID(e.ID))
		}
	case event.Resolved:
		s.count("run/resolutions")
	case event.Refused:
		s.count("refused/" + string(e.Refusal.Err.Code))
		if err := e.Refusal.Err; strings.Contains(err.Detail, "digest of the predecessor") && s.rollback == nil && s.theft == nil {
			s.fail(CheckPredecessor, "%s has refused %s: %s", l.name, s.Registry.FormatMessageID(e.ID), err.Detail)
		}
	case event.Claimed:
		l.clock.claims[*e.Claim] = block.admittedAt
	case event.Accepted:
		s.checkWindow(l, e.Claim)
	}
}

func (s *simulation) recordDecision(l *ledgerState, block *blockRecord, e *event.Event) {
	m := s.truth.getMessage(getMessageKey(e))
	if earlier, isRepeat := l.decisions[e.ID]; isRepeat {
		m.isDecidedTwice = s.checkRepeat(l, "decided", e.ID, earlier.block)
		earlier.message.isDecidedTwice = m.isDecidedTwice
	}
	l.decisions[e.ID] = decision{message: m, verdict: e.Verdict, block: block}
	l.decided = append(l.decided, l.decisions[e.ID])
	if m.isForged {
		s.checkForgedDecision(l, m, e.Verdict)
		return
	}
	s.count("verdict/" + e.Verdict.String())
	// The source cancels the successors of a failed message. That shows only if the destination lacks the failure.
	followsFailure := s.audit.hasExemptPredecessor(m) && m.previous.failureReporter != ""
	if e.Verdict == ir.VerdictCancelled && !s.workload.isCancelRequested[e.ID] && !followsFailure && !s.isCancelledByRetirement(e.ID) {
		s.fail(CheckCancellation, "%s is cancelled, and no client asked for that", s.formatMessage(m))
	}
	if e.Attempt.Kind != ir.KindExpire {
		s.checkPolicy(e)
	}
}

func (s *simulation) checkPolicy(e *event.Event) {
	links := e.Attempt.Path.Links()
	s.count(fmt.Sprint("decided_hops/", len(links)))
	var policy ir.Policy
	if e.ID.Application == inbox.Name {
		policy = s.workload.policies[e.Message.Payload]
	}
	for index, link := range links {
		profile := s.operator.registry.GetProfile(link)
		s.count("decided_over/" + profile.Link.Protocol)
		if profile.Link.ChallengeWindow == realWindow {
			s.count("decided_over/real_window")
		}
		if !policy.AcceptsHopCount(len(links)) || index > 0 && !policy.AcceptsTransit(profile.From.ID) ||
			!policy.AcceptsProfile(profile.Link.Protocol, profile.GetThreshold()) {
			s.fail(CheckPolicy, "%s was decided over %s in a path of %d hops, against the policy %+v",
				s.Registry.FormatMessageID(e.ID), s.operator.registry.FormatLink(link), len(links), policy)
		}
	}
}
