package sim

import (
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/registry"
)

// The faults of the other phases are so many that nobody can say when a path worked. The deadline phase has one flow,
// and faults after which its permanent path is known to work from a known time on. Each message gets a deadline that
// leaves a fixed time to spare from then, so none may expire.

const (
	// deadlineRequestCount transactions are spread over the phase.
	deadlineRequestCount = 40
	// roundTripSlack is what a round trip takes beyond twice its floor until it counts as overdue.
	roundTripSlack = 5 * ir.Second
	// faultFreeSpareTime covers a path that is up to 4 s slower than the preferred one, and the blocks on it.
	faultFreeSpareTime = 6 * ir.Second
	// relapseWait is how long after its timeout a message with a distant deadline waits for a link that has stopped again.
	relapseWait = 15 * ir.Second
	// recoveryRoundTrips is the time to spare after a fault: one to wait for a timeout or a query, one for the answer to a
	// probe or that query, and one for a second round, because an attempt that follows a gap can be dropped.
	recoveryRoundTrips = 3
)

// deadlinePhase is the state of runDeadlinePhase.
type deadlinePhase struct {
	source, destination *ledgerState
	// floor and roundTrip are those of the permanent path.
	floor, roundTrip ir.Duration
	// The permanent path works from workingAt on. From then on, or from its send, a message has spareTime beyond floor.
	workingAt    ir.Time
	spareTime    ir.Duration
	channelCount int
	ids          []ir.MessageID
}

// runDeadlinePhase requires that no message expires, or stays unsettled, while its permanent path works.
func (s *simulation) runDeadlinePhase() {
	if s.plan.window == realWindow || len(s.result.Failures) > 0 {
		return
	}
	s.loadDeadlineFlow()
	s.liftFreezes()
	s.runFinalChecks(s.waitForSettlement())
}

func (s *simulation) loadDeadlineFlow() {
	p := &deadlinePhase{channelCount: drawElement(s, 1, 4, 20), workingAt: s.getTime()}
	p.source, p.destination = s.drawFlow()
	kind := drawElement(s, "no_fault", "full_application", "full_application", "lossy_hubs")
	if alternates := s.plan.topology.Links[len(s.ledgers)-1:]; len(alternates) > 0 && s.drawChance(40) {
		ends := requireValue(s.Registry.ResolveLedgers(drawPermutation(s, drawElement(s, alternates...).Between)))
		kind, p.source, p.destination = "halted_alternates", s.getLedger(ends[0]), s.getLedger(ends[1])
	}
	p.floor, p.roundTrip = s.measurePermanentPath(p.source.id, p.destination.id)
	duration := max(phaseDuration, 2*p.roundTrip.Std())
	s.count("deadline_phase/" + kind)
	s.logger.Info("the deadline phase starts", "kind", kind, "source", p.source.name, "destination", p.destination.name)
	switch p.spareTime = recoveryRoundTrips * p.roundTrip; kind {
	case "no_fault":
		p.spareTime = faultFreeSpareTime
	case "full_application":
		s.deferDeadlineFlow(p, drawElement(s, duration/2, duration, 4*duration))
	case "lossy_hubs":
		s.dropPackets(duration / 2)
		p.workingAt = s.getTime().Add(ir.Duration((duration / 2).Milliseconds()))
	default:
		defer s.haltAlternatesTwice(p)()
		p.workingAt, p.spareTime = s.getTime().Add(faultFreeSpareTime), p.roundTrip // A stop is reported once it holds a batch.
	}
	if limitedTime, isLimited := s.getLimitedTime(p.roundTrip); isLimited {
		p.spareTime = recoveryRoundTrips*p.roundTrip + limitedTime
	}
	for range deadlineRequestCount {
		s.World.After(s.drawDuration(duration), func() { s.sendWithSpareTime(p) })
	}
	s.World.RunFor(duration)
	s.checkDeadlinePhase(p, kind)
}

// measurePermanentPath returns the floor and the round trip of the permanent links from source to destination.
func (s *simulation) measurePermanentPath(source, destination ir.LedgerID) (floor, roundTrip ir.Duration) {
	ledgers := listPermanentPath(source, destination)
	var links []ir.LinkID
	for index, from := range ledgers[:len(ledgers)-1] {
		for _, profile := range s.operator.registry.GetOutbound(from) {
			if profile.To.ID == ledgers[index+1] && !profile.ID.IsSettlement() && !s.isAlternate(profile.ID) {
				links = append(links, profile.ID)
			}
		}
	}
	floor = routing.GetFloor(s.operator.registry, ir.NewPath(links...))
	return floor, 2*floor + roundTripSlack
}

// deferDeadlineFlow leaves the destination's inbox no room for duration. Meanwhile keys may end, which deletes waiting
// messages, and hubs may drop the notices of that.
func (s *simulation) deferDeadlineFlow(p *deadlinePhase, duration time.Duration) {
	setCapacity := func(capacity string) {
		s.submitOperations(s.getAdministrator(p.destination), newCapacityCall(inbox.Name, capacity))
	}
	setCapacity(drawElement(s, "0", "100"))
	s.World.After(duration, func() { setCapacity("") })
	p.workingAt = s.getTime().Add(ir.Duration(duration.Milliseconds()) + s.operator.registry.GetLedger(p.destination.id).FinalityDelay)
	if s.drawChance(60) {
		s.World.After(s.drawDuration(duration-duration/4), func() {
			if s.revokeFirstHopKeys(p); s.drawChance(50) {
				s.dropPackets(duration / 4)
			}
		})
	}
}

// revokeFirstHopKeys revokes the keys of the source's validators and of the attestors.
func (s *simulation) revokeFirstHopKeys(p *deadlinePhase) {
	keySets := []registry.KeySet{*s.operator.registry.GetValidators(p.source.id)}
	for _, profile := range s.operator.registry.GetOutbound(p.source.id) {
		if attestors := profile.KeySets[committee.RoleAttestor]; attestors != nil {
			keySets = append(keySets[:1], *attestors) // All committee links out of one ledger share them.
		}
	}
	for index := range keySets {
		keySets[index] = s.addEpoch(keySets[index])
		keySets[index].GetEpoch(keySets[index].Active - 1).Revoked = true
	}
	s.revise("revoke the keys of the first hops from "+p.source.name, registry.Records{KeySets: keySets})
}

// dropPackets makes every ledger drop, reorder and repeat packets for duration.
func (s *simulation) dropPackets(duration time.Duration) {
	for _, l := range s.ledgers {
		s.adversary.droppingHubs = append(s.adversary.droppingHubs, l.id)
	}
	s.World.After(duration, func() { s.adversary.droppingHubs = nil })
}

// haltAlternatesTwice halts the alternate links, lets them resume, and halts them until the returned function is called.
// A source takes that relapse for a sign of delay.
func (s *simulation) haltAlternatesTwice(p *deadlinePhase) (resume func()) {
	for _, isHalted := range []bool{true, false} {
		s.adversary.areAlternatesHalted = isHalted
		user := s.getUser(p.source) // An idle link is not reported.
		s.submitOperations(user, s.newAuditedSend(user, s.newInboxSend(p.destination.id, "")))
		s.World.RunFor(maxFaultDuration)
	}
	s.adversary.areAlternatesHalted = true
	return func() { s.adversary.areAlternatesHalted = false }
}

// sendWithSpareTime sends a few messages. Half have the default timeout, so that short ones follow them on a channel.
func (s *simulation) sendWithSpareTime(p *deadlinePhase) {
	user, operations := s.getUser(p.source), make([]operation, 1+s.random.IntN(4))
	for index := range operations {
		send := s.newInboxSend(p.destination.id, "")
		if send.Ordered = s.drawChance(80); send.Ordered {
			send.Channel = fmt.Sprint("deadline-", s.random.IntN(p.channelCount))
		}
		if s.drawChance(50) {
			send.Timeout = max(p.workingAt.Sub(s.getTime()), 0) + p.floor + p.spareTime
		}
		if s.drawChance(30) {
			send.Via = listPermanentPath(p.source.id, p.destination.id)
		}
		audited := s.newAuditedSend(user, send)
		operations[index] = operation{send, func(result ir.OperationResult) {
			audited.handleResult(result)
			p.ids = append(p.ids, result.Sent...)
		}}
	}
	s.submitOperations(user, operations...)
}

func (s *simulation) checkDeadlinePhase(p *deadlinePhase, kind string) {
	start := max(p.workingAt, s.getTime())
	bound := p.spareTime + p.roundTrip
	if s.adversary.areAlternatesHalted {
		bound += 2*s.plan.window + relapseWait
	}
	isSettled := func() bool { return s.workload.pendingCount == 0 && s.countUnsettled() == 0 }
	if !s.waitUntil((start.Sub(s.getTime()) + bound).Std(), isSettled) {
		s.fail(CheckSlowSettlement, "with %s, %d messages are unsettled after %d ms of a working path whose round trip is %d ms: %s",
			kind, s.countUnsettled(), bound, p.roundTrip, s.describeUnsettled())
	}
	for _, id := range p.ids {
		if decided, ok := p.destination.decisions[id]; ok && decided.verdict == ir.VerdictExpired {
			s.fail(CheckNeedlessExpiry, "with %s, %s has expired although a path with a floor of %d ms worked with %d ms to spare",
				kind, s.Registry.FormatMessageID(id), p.floor, p.spareTime)
		}
	}
}
