package sim

import (
	"crypto/sha256"
	"time"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Block time may gain maxFollowedStep, plus one part in driftDivisor, in any interval (docs/internals/ledger.md).
const (
	maxFollowedStep ir.Duration   = 250
	driftDivisor    time.Duration = 5000
)

// minCatchUpStep is the least step of a ledger that is behind its clocks and a witness (docs/internals/ledger.md).
const minCatchUpStep = ir.Second

// ledgerClock compares a ledger's block time with true time.
type ledgerClock struct {
	// admissions has the true time of each transaction's first admission, by its hash.
	admissions map[ir.Hash]time.Time
	// claims has a true time that is not after the start of each claim's window.
	claims map[event.Claim]time.Time
	// minOffset is the least difference between a leader's block time and true time since steppedUntil.
	minOffset ir.Duration
	// hasJumped is set once one clock has changed, and hasStepped once most have.
	hasJumped, hasStepped bool
	// steppedUntil is the true time by which the last step that the operator accepted has taken effect.
	steppedUntil time.Time
	// hasSteppedBack is set once most clocks were set back. Rebooted machines cannot tell their correction from a
	// longer outage, so block time may gain its lag behind true time. No challenge window may count that gain.
	hasSteppedBack bool
	step           clockStep
}

func newLedgerClock() ledgerClock {
	return ledgerClock{admissions: map[ir.Hash]time.Time{}, claims: map[event.Claim]time.Time{}, minOffset: ir.Hour}
}

// getMaxGain returns how much block time may gain on true time during interval.
func (c *ledgerClock) getMaxGain(interval time.Duration) ir.Duration {
	if !c.hasJumped && !c.hasStepped {
		return clockTolerance
	}
	return clockTolerance + maxFollowedStep + ir.Duration((interval / driftDivisor).Milliseconds())
}

// getClientTime returns true time, plus the small steps of most clocks that the ledger with id may have followed.
func (s *simulation) getClientTime(id ir.LedgerID) ir.Time {
	if s.getLedger(id).clock.hasStepped {
		return s.getTime().Add(maxFollowedStep)
	}
	return s.getTime()
}

// recordAdmission also checks that blockTime has not gained on true time, which would shorten
// challenge windows and deadlines.
func (s *simulation) recordAdmission(l *ledgerState, transaction []byte, blockTime ir.Time) {
	c := &l.clock
	if hash := sha256.Sum256(transaction); c.admissions[hash].IsZero() {
		c.admissions[hash] = s.World.Now()
	}
	offset := blockTime.Sub(s.getTime())
	hasCaughtUp := c.hasStepped && offset-c.minOffset >= minCatchUpStep && offset <= maxFollowedStep+s.plan.maxClockSkew
	if hasCaughtUp {
		s.count("exempt/caught_up_with_witness")
	}
	if offset < c.minOffset || hasCaughtUp || s.World.Now().Before(c.steppedUntil) {
		c.minOffset = offset
	}
	if gain := offset - c.minOffset; gain > c.getMaxGain(s.World.Elapsed()) {
		s.fail(CheckBlockTime, "the block time of %s has gained %d ms on true time", l.name, gain)
	}
}

// checkBlockTime checks a block's time and the true time of its first application, and sets record.admittedAt.
func (s *simulation) checkBlockTime(machine *monitoredMachine, block statemachine.Block, record *blockRecord) {
	l := machine.ledger
	finalityDelay := s.Registry.GetLedger(l.id).FinalityDelay
	if early := block.Time.Add(finalityDelay).Sub(s.getClientTime(l.id)); early > clockTolerance+s.plan.maxClockSkew {
		s.fail(CheckEarlyApply, "%s applied height %d %d ms before its finality", machine.replica, block.Height, early)
	}
	for _, transaction := range block.Transactions {
		if admittedAt := l.clock.admissions[sha256.Sum256(transaction)]; admittedAt.After(record.admittedAt) {
			record.admittedAt = admittedAt
		}
	}
	if age := s.World.Now().Sub(record.admittedAt); age < finalityDelay.Std() {
		s.fail(CheckEarlyApply, "%s applied height %d %s after a transaction's admission; the finality delay is %d ms",
			machine.replica, block.Height, age, finalityDelay)
	}
	if previous := l.getLastBlock().time; block.Time < previous {
		s.fail(CheckBlockTime, "height %d of %s has time %d, after time %d", block.Height, l.name, block.Time, previous)
	}
	s.trackClockStep(l, record)
}

// checkWindow requires a whole challenge window of true time between a claim and the block that accepts its batch.
func (s *simulation) checkWindow(l *ledgerState, claim *event.Claim) {
	window, claimedAt := s.operator.registry.GetProfile(claim.Link).Link.ChallengeWindow.Std(), l.clock.claims[*claim]
	elapsed := s.World.Now().Sub(claimedAt) - s.Registry.GetLedger(l.id).FinalityDelay.Std()
	s.count("run/checked_windows")
	tolerance := clockTolerance
	if version := s.options.RulesVersion; version != 0 && version < 5 { // Their blocks record no small step.
		tolerance = l.clock.getMaxGain(window)
	}
	if elapsed < window-tolerance.Std() {
		s.fail(CheckWindow, "%s accepted height %d %s after its claim; the challenge window is %s",
			s.operator.registry.FormatLink(claim.Link), claim.Height, elapsed, window)
	}
}
