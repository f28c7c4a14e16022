package sim

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// windowClockStep exceeds maxFollowedStep, but is below the gap between two transactions of a link that a
	// challenge window excludes as an outage. Only the ledger's handling of clock steps protects a window from it.
	windowClockStep = 2 * maxFollowedStep
	// prematureDeliveryInterval is the time between two submissions of the waiting batches.
	prematureDeliveryInterval = 50 * time.Millisecond
)

// runWindowClockStep steps all clocks of an optimistic link's receiver forward while a claim's window is open, and
// submits the waiting batches throughout the window. Random faults rarely coincide in this way.
func (s *simulation) runWindowClockStep() {
	if s.plan.window == realWindow || len(s.result.Failures) > 0 || s.rollback != nil || s.theft != nil {
		return
	}
	profile := s.drawOptimisticProfile()
	if profile == nil {
		return
	}
	sender, receiver := s.getLedger(profile.From.ID), s.getLedger(profile.To.ID)
	send, claimCount := s.newInboxSend(receiver.id, ""), len(receiver.clock.claims)
	send.Policy.Protocols = []string{optimistic.Name}
	isRefused := false
	s.submitOperations(s.getUser(sender), operation{send, func(result ir.OperationResult) {
		isRefused = result.Err != nil
	}})
	if !s.waitUntil(s.getSettlementBound(), func() bool { return isRefused || len(receiver.clock.claims) > claimCount }) {
		s.fail(CheckSettlement, "%s has no new claim %s after a send on %s",
			receiver.name, s.getSettlementBound(), sender.name)
		return
	}
	if isRefused {
		s.count("run/window_clock_step_send_refused")
		return
	}
	s.count("fault/clock_step_in_window")
	receiver.clock.hasStepped, receiver.clock.step = true, clockStep{processes: receiver.replicas}
	s.setClockStep(receiver, windowClockStep.Std())
	for end := s.World.Elapsed() + profile.Link.ChallengeWindow.Std(); s.World.Elapsed() < end; {
		s.deliverPrematurely()
		s.World.RunFor(prematureDeliveryInterval)
	}
	s.setClockStep(receiver, 0)
	receiver.clock.step = clockStep{}
	s.World.RunFor(repairInterval) // the leader samples the corrected clocks before acceptClocks reads its offset
	s.runFinalChecks(s.waitForSettlement())
}
