package clock

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Deadlines count block time, so every forward step of it shortens them. The ledger therefore follows the wall clocks
// only as far as drift and errors of measurement require. A block's ClockStep keeps the steps out of challenge windows.
// journal/decisions/clock-steps.md has the options.

const (
	// MaxClockStep is the largest step of the ledger's time that needs no operator and no witness.
	MaxClockStep = 250 * time.Millisecond
	// acceptTolerance is how far the offset that an operator accepts may be from the measured one.
	acceptTolerance = time.Second
)

// stepLimit is a token bucket. Apart from allowances, the ledger's time gains at most MaxClockStep plus
// the drift on monotonic time in any interval, so many small steps are refused like a large one.
type stepLimit struct {
	// gain is the used part of MaxClockStep at the monotonic time updatedAt. The next leader inherits it.
	gain, updatedAt time.Duration
	// allowance permits further steps of this total size until allowanceEnd.
	allowance, allowanceEnd time.Duration
}

// allowStep permits a step of size until every member that runs has been sampled again.
func (l *stepLimit) allowStep(size, now time.Duration) {
	l.refill(now)
	l.allowance, l.allowanceEnd = max(l.allowance, size), now+MaxSampleAge
}

func (l *stepLimit) refill(now time.Duration) {
	l.gain, l.updatedAt = max(l.gain-max(now-l.updatedAt, 0)/DriftDivisor, 0), now
	if now >= l.allowanceEnd {
		l.allowance = 0
	}
}

// takeStep reports whether step is within the limit, and charges it if so.
func (l *stepLimit) takeStep(step, now time.Duration) bool {
	l.refill(now)
	allowed := clampDuration(step, -l.allowance, l.allowance)
	charged := step - allowed
	if charged < -MaxClockStep || charged > MaxClockStep-l.gain {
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
	if s.size == 0 || ToValue(lastBlockTime) > s.from {
		*s = skippedTime{from: ToValue(from)}
	}
	s.size = clampDuration(s.size+step, 0, MaxValue)
}

// getClockStep returns the large step before the block after one at lastBlockTime. Only stepTime, the
// steps after a suspension, and an unmeasured outage exceed MaxClockStep.
func (s *skippedTime) getClockStep(lastBlockTime ir.Time) ir.Duration {
	if s.size <= MaxClockStep || ToValue(lastBlockTime) > s.from {
		return 0
	}
	return ir.Duration((s.size + maxCorrectionError).Milliseconds())
}

// smallSteps separates the steps of at most MaxClockStep from drift, which is time that has passed.
type smallSteps struct {
	// excess is by how much the steps have exceeded the drift at the monotonic time updatedAt. unrecorded is the sum of
	// the steps since excess was 0, without the blocks' ClockSteps.
	excess, updatedAt, unrecorded time.Duration
}

// takeClockStep returns the ClockStep of a block that follows step, at the monotonic time now.
func (s *smallSteps) takeClockStep(step, now time.Duration) ir.Duration {
	// The upper limit of excess ends the recording 10 s after the last step.
	s.excess, s.updatedAt = clampDuration(s.excess-(now-s.updatedAt)/DriftDivisor, 0, 2*MaxClockLead), now
	if s.excess == 0 {
		s.unrecorded = 0
	}
	s.excess, s.unrecorded = s.excess+step, s.unrecorded+step
	if s.excess <= MaxClockLead || s.unrecorded <= 0 {
		return 0
	}
	recorded := ir.Duration((s.unrecorded + time.Millisecond - 1).Milliseconds())
	s.unrecorded -= recorded.Std()
	return recorded
}

// TakeClockStep returns the ClockStep of the block that a leader closes after one at lastBlockTime. Small steps
// need rules version 5: earlier rules add every recent step to each window that a later one falls into.
func (c *Clock) TakeClockStep(lastBlockTime ir.Time, hasRulesV5 bool) ir.Duration {
	if step := c.GetClockStep(lastBlockTime); step > 0 || !hasRulesV5 || ToValue(lastBlockTime) > c.skipped.from {
		return step
	}
	return c.smallSteps.takeClockStep(c.skipped.size, c.env.Elapsed())
}

// followMedian steps the time into the median's bounds, low and high, if the limit permits the whole step.
func (c *Clock) followMedian(low, high, now time.Duration) {
	step := clampDuration(c.stampOffset, low, high) - c.stampOffset
	c.refusedStep = 0
	if !c.limit.takeStep(step, now) {
		low, high = c.stampOffset, c.stampOffset
		if step.Abs() > MaxClockStep {
			c.refusedStep = step
		}
	}
	c.clampToMedian(low, high)
}

func (c *Clock) logRefusedStep(previous time.Duration) {
	switch current := c.refusedStep; {
	case current == 0 && previous != 0:
		c.env.Logger().Info("block time agrees with the clocks again", "ledger", c.group.Ledger)
	case (current - previous).Abs() > MaxClockStep:
		c.env.Logger().Error("block time does not follow a step of most clocks; "+
			"correct them, or run `hopgate ledger accept-clock` if they are right",
			"ledger", c.group.Ledger, "offset_ms", current.Milliseconds())
	}
}

// GetRefusedStep returns the distance to the median on a leader that does not follow it, or else 0.
func (c *Clock) GetRefusedStep() time.Duration { return c.refusedStep }

// GetClockStep returns the ClockStep of the block after one at lastBlockTime if that exceeds MaxClockStep, or else 0.
func (c *Clock) GetClockStep(lastBlockTime ir.Time) ir.Duration {
	return c.skipped.getClockStep(lastBlockTime)
}

// GetLastStepEnd returns the quorum's time after a leader's last forward step by more than MaxClockLead.
func (c *Clock) GetLastStepEnd() time.Duration { return c.steppedTo }

// HasUnsavedStep reports whether a restart would need a block with the current corrections to keep the time.
func (c *Clock) HasUnsavedStep() bool { return c.hasUnsavedStep }

// MarkStepSaved follows the close of a block.
func (c *Clock) MarkStepSaved() { c.hasUnsavedStep = false }

// AcceptOffset makes the refused step if offset is close to it. UpdateAsLeader must follow.
func (c *Clock) AcceptOffset(offset time.Duration, lastBlockTime ir.Time) *ir.Error {
	if c.refusedStep == 0 || offset < c.refusedStep-acceptTolerance || offset > c.refusedStep+acceptTolerance {
		return ir.Errorf(ir.CodeInvalidArgument, "offset is %s, but the clocks are %s from the block time",
			offset, c.refusedStep.Round(time.Millisecond))
	}
	c.env.Logger().Warn("stepping block time at an operator's request",
		"ledger", c.group.Ledger, "offset_ms", c.refusedStep.Milliseconds())
	c.stepTime(c.refusedStep, lastBlockTime)
	return nil
}

// stepTime moves a leader's time by step, which is refusedStep or a part of it, whatever stepLimit permits.
func (c *Clock) stepTime(step time.Duration, lastBlockTime ir.Time) {
	// No sample would update the corrections of silent members.
	for index := range c.corrections {
		c.corrections[index] = clampDuration(c.corrections[index]+step, -MaxValue, MaxValue)
	}
	c.hasUnsavedStep, c.limit = true, stepLimit{}
	if step == c.refusedStep {
		c.limit.allowStep(step.Abs()+maxCorrectionError, c.env.Elapsed()) // Later samples may add to the step.
	} else {
		c.recordStep(step, c.GetBlockTime(c.env.Elapsed(), lastBlockTime), lastBlockTime)
		c.clampToMedian(c.stampOffset+step, c.stampOffset+step)
	}
}

// recordStep accounts for a leader's step from the block time from.
func (c *Clock) recordStep(step time.Duration, from, lastBlockTime ir.Time) {
	if step != 0 && c.skipped.size > 0 && ToValue(lastBlockTime) > c.skipped.from {
		c.uncommittedSteps = append(c.uncommittedSteps, c.skipped)
	}
	c.skipped.addStep(step, from, lastBlockTime)
	c.lostTime = clampDuration(c.lostTime-step, 0, MaxValue)
}

// getUncommittedSkip returns the steps that a successor must record if its log ends before the last of them. That log
// may lack the blocks of uncommittedSteps too. If it has them, a window ends later by their size twice.
func (c *Clock) getUncommittedSkip() skippedTime {
	sum := c.skipped
	for _, earlier := range c.uncommittedSteps {
		sum.size = min(sum.size+earlier.size, MaxValue)
	}
	return sum
}
