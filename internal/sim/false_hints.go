package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// A hub that reports the lowest rate passes throttledMessageCount messages in over twice throttlingBound.
	throttledMessageCount, throttlingBound = 2000, 40 * time.Second
	// holdingBound is the time in which a source must get around a hub that drops messages and reports a delay.
	holdingBound = 3 * time.Minute
)

// falseHint is what a hub reports about itself and each link into it, whatever its load.
type falseHint struct {
	delay ir.Duration
	rate  uint64
}

// ReportLoad replaces the report of a ledger that lies.
func (a monitoredAdmitter) ReportLoad(lag ir.Duration, now ir.Time) statemachine.LoadReport {
	m := a.machine
	output, id, current := a.Admitter.ReportLoad(lag, now), m.ledger.id, m.GetRegistry()
	lie := m.ledger.falseHint
	if lie == (falseHint{}) {
		return output
	}
	notice := ir.CongestionNotice{Hints: []ir.CongestionHint{{Ledger: id, Delay: lie.delay, Rate: lie.rate}}}
	for _, reverse := range current.GetOutbound(id) {
		notice.Hints = append(notice.Hints,
			ir.CongestionHint{Ledger: id, Link: reverse.ID.Reverse(), Delay: lie.delay, Rate: lie.rate})
	}
	output.Report, output.Recipients = notice.Encode(), nil
	for _, l := range m.simulation.ledgers {
		if l.id != id {
			output.Recipients = append(output.Recipients, statemachine.Recipient{Ledger: l.id, Replicas: l.replicas})
		}
	}
	return output
}

func (s *simulation) giveFalseHints() bool {
	l := s.drawLedger()
	l.falseHint = falseHint{
		delay: drawElement(s, 0, 3*ir.Second, ir.MaxHintDelay), rate: drawElement[uint64](s, 0, 1, 1, ir.MaxHintRate),
	}
	s.World.After(s.drawDuration(maxFaultDuration), func() { l.falseHint = falseHint{} })
	return l.falseHint != falseHint{}
}

// avoidableHub is an intermediate ledger on the preferred path of a pair that has a path without it.
type avoidableHub struct{ source, hub, destination *ledgerState }

func (s *simulation) listAvoidableHubs() (found []avoidableHub) {
	current := s.operator.registry
	for _, source := range s.ledgers {
		for _, destination := range s.ledgers {
			request := routing.Request{Source: source.id, Destination: destination.id}
			preferred, _ := routing.FindPreferred(current, request) // after an error the path is empty
			if preferred.Path.Len() < 2 {
				continue
			}
			hub := current.GetProfile(preferred.Path[0]).To.ID
			request.Policies = []*ir.Policy{{ExcludedLedgers: []ir.LedgerID{hub}}}
			if _, err := routing.Find(current, request); err == nil {
				found = append(found, avoidableHub{source, s.getLedger(hub), destination})
			}
		}
	}
	return found
}

// runLyingHub requires messages to settle while a hub that they can avoid keeps lying, and reports whether
// it ran. Quotas and rate limits would set the pace themselves, so a network with any is left out.
func (s *simulation) runLyingHub() bool {
	hasQuota := func(l topology.Ledger) bool { return l.RateLimit > 0 || l.Limits != topology.Limits{} }
	hasRateLimit := func(l topology.Link) bool { return l.RateLimit > 0 }
	candidates := s.listAvoidableHubs()
	if len(candidates) == 0 || slices.ContainsFunc(s.plan.topology.Ledgers, hasQuota) ||
		slices.ContainsFunc(s.plan.topology.Links, hasRateLimit) {
		return false
	}
	chosen := drawElement(s, candidates...)
	lie, messageCount, bound := falseHint{rate: 1}, throttledMessageCount, throttlingBound
	if s.drawChance(60) {
		lie, messageCount, bound = falseHint{delay: ir.MaxHintDelay}, 200, holdingBound
		s.adversary.haltedLedgers = []ir.LedgerID{chosen.hub.id}
	}
	s.count("fault/lasting_false_hints")
	s.logger.Info("a hub lies until every message has settled", "hub", chosen.hub.name, "hint", lie)
	chosen.hub.falseHint = lie
	for range messageCount / 50 {
		var operations []operation
		for range 50 {
			operations = append(operations, operation{Operation: s.newInboxSend(chosen.destination.id, "")})
		}
		s.submitOperations(s.getUser(chosen.source), operations...)
		s.World.RunFor(250 * time.Millisecond)
	}
	if !s.waitUntil(bound, func() bool { return s.workload.pendingCount == 0 && s.countUnsettled() == 0 }) {
		s.fail(CheckFalseHints,
			"after %s of the hint %+v from %s, %d transactions have no result and %d messages are unsettled",
			bound, lie, chosen.hub.name, s.workload.pendingCount, s.countUnsettled())
	}
	chosen.hub.falseHint, s.adversary.haltedLedgers = falseHint{}, nil
	return true
}

// reportFalseDelays makes senders move their new packets to other sublinks.
func (s *simulation) reportFalseDelays() (isInjected bool) {
	for range 4 {
		if batch := s.drawWaitingBatch(func(ir.LinkID) bool { return true }); batch != nil {
			report := ir.DelayReport{Sublink: batch.GetSublinkID(), IsCongested: s.drawChance(50)}
			s.submitOnLink(batch.Link.Reverse(), report.Encode())
			isInjected = true
		}
	}
	return isInjected
}
