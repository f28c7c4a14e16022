package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Challenge windows and deadlines count block time, so every forward step of it shortens them. The ledger
// therefore follows the wall clocks only as far as drift and errors of measurement require.
// journal/clock-steps.md has the options.

const (
	// maxClockStep is the largest step of the ledger's time that needs no operator and no witness.
	maxClockStep = 250 * time.Millisecond
	// acceptTolerance is how far the offset that an operator accepts may be from the measured one.
	acceptTolerance = time.Second
)

// stepLimit is a token bucket. Apart from allowances, the ledger's time gains at most maxClockStep plus
// the drift on monotonic time in any interval, so many small steps are refused like a large one.
type stepLimit struct {
	// gain is the used part of maxClockStep at the monotonic time updatedAt. The next leader inherits it.
	gain, updatedAt time.Duration
	// allowance permits further steps of this total size until allowanceEnd.
	allowance, allowanceEnd time.Duration
}

// allowStep permits a step of size until every member that runs has been sampled again.
func (l *stepLimit) allowStep(size, now time.Duration) {
	l.refill(now)
	l.allowance, l.allowanceEnd = max(l.allowance, size), now+maxSampleAge
}

func (l *stepLimit) refill(now time.Duration) {
	l.gain, l.updatedAt = max(l.gain-max(now-l.updatedAt, 0)/driftDivisor, 0), now
	if now >= l.allowanceEnd {
		l.allowance = 0
	}
}

// takeStep reports whether step is within the limit, and charges it if so.
func (l *stepLimit) takeStep(step, now time.Duration) bool {
	l.refill(now)
	allowed := clampDuration(step, -l.allowance, l.allowance)
	charged := step - allowed
	if charged < -maxClockStep || charged > maxClockStep-l.gain {
		return false
	}
	l.allowance -= allowed.Abs()
	l.gain = max(l.gain+charged, 0)
	return true
}

// skippedTime is the sum of the steps since a block. It passes to the next leader with the time, in case that
// leader closes the first block after them.
type skippedTime struct {
	// from is the block time just before the first of these steps.
	from, size time.Duration
}

// addStep records a step at the block time from. lastBlockTime is that of the last closed block.
func (s *skippedTime) addStep(step time.Duration, from, lastBlockTime ir.Time) {
	if step == 0 {
		return
	}
	if s.size == 0 || toClockValue(lastBlockTime) > s.from {
		*s = skippedTime{from: toClockValue(from)}
	}
	s.size = clampDuration(s.size+step, 0, maxClockValue)
}

// getClockStep returns the ClockStep of the block after one at lastBlockTime. Only stepTime, the
// steps after a suspension, and an unmeasured outage exceed maxClockStep.
func (s *skippedTime) getClockStep(lastBlockTime ir.Time) ir.Duration {
	if s.size <= maxClockStep || toClockValue(lastBlockTime) > s.from {
		return 0
	}
	return ir.Duration((s.size + maxCorrectionError).Milliseconds())
}

// followMedian steps the time into the median's bounds, low and high, if the limit permits the whole step.
func (c *quorumClock) followMedian(low, high, now time.Duration) {
	step := clampDuration(c.stampOffset, low, high) - c.stampOffset
	c.refusedStep = 0
	if !c.limit.takeStep(step, now) {
		low, high = c.stampOffset, c.stampOffset
		if step.Abs() > maxClockStep {
			c.refusedStep = step
		}
	}
	c.clampToMedian(low, high)
}

func (r *Replica) logRefusedStep(previous time.Duration) {
	switch current := r.clock.refusedStep; {
	case current == 0 && previous != 0:
		r.env.Logger().Info("block time agrees with the clocks again", "ledger", r.config.Ledger)
	case (current - previous).Abs() > maxClockStep:
		r.env.Logger().Error("block time does not follow a step of most clocks; "+
			"correct them, or run `hopgate ledger accept-clock` if they are right",
			"ledger", r.config.Ledger, "offset_ms", current.Milliseconds())
	}
}

// AcceptClockOffset makes a leader step the ledger's time to the median of the wall clocks, if that is
// offset ahead of it. The next block has a forward step as its ClockStep, and a backward
// step stops finality for its size.
func (r *Replica) AcceptClockOffset(offset time.Duration) (err *ir.Error) {
	err = r.newUnavailableError("is stopping or reloading its state")
	r.runEvent(func() {
		c := &r.clock
		switch {
		case !r.proposer.isActive:
			err = r.newNotLeaderError()
		case c.refusedStep == 0 || offset < c.refusedStep-acceptTolerance || offset > c.refusedStep+acceptTolerance:
			err = ir.Errorf(ir.CodeInvalidArgument, "offset is %s, but the clocks are %s from the block time",
				offset, c.refusedStep.Round(time.Millisecond))
		default:
			err = nil
			r.env.Logger().Warn("stepping block time at an operator's request",
				"ledger", r.config.Ledger, "offset_ms", c.refusedStep.Milliseconds())
			r.stepTime(c.refusedStep)
		}
	})
	return err
}

// stepTime moves a leader's time by step, which is refusedStep or a part of it, whatever stepLimit permits.
func (r *Replica) stepTime(step time.Duration) {
	c := &r.clock
	// No sample would update the corrections of silent members.
	for index := range c.corrections {
		c.corrections[index] = clampDuration(c.corrections[index]+step, -maxClockValue, maxClockValue)
	}
	c.hasUnsavedStep, c.limit = true, stepLimit{}
	if step == c.refusedStep {
		c.limit.allowStep(step.Abs()+maxCorrectionError, r.env.Elapsed()) // Later samples may add to the step.
	} else {
		r.recordStep(step, r.getNextBlockTime())
		c.clampToMedian(c.stampOffset+step, c.stampOffset+step)
	}
	r.updateLeaderClock()
}

// recordStep accounts for a leader's step from the block time from.
func (r *Replica) recordStep(step time.Duration, from ir.Time) {
	r.clock.skipped.addStep(step, from, r.proposer.lastBlockTime)
	r.clock.lostTime = clampDuration(r.clock.lostTime-step, 0, maxClockValue)
}
