// Package schedule decides when a leader closes blocks. It reads no clock: every time.Duration that is not
// a length is a value of the leader's monotonic clock.
//
// Most of a block's cost is its certificate and its batches. Blocks with output, the regular ones, therefore
// close on a grid of ticks, which the ledgers of one relayer share. New messages wait for a tick. Messages in
// transit get a subtick if the tick is too late for their budget. Transactions without output get an interim
// block, which needs no certificate. The interval follows the load. journal/decisions/block-schedule.md has the measurements.
package schedule

import (
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Never is a deadline that is not reached. Adding a clock value to it does not overflow.
const Never = time.Duration(math.MaxInt64 / 2)

const (
	// subtickCount is the number of subticks per interval.
	subtickCount = 2
	// The budgets of a message's overhead since its source's block, in percent of the interval: for its
	// certified blocks together, for the relay of each hop ahead, and until its destination's block.
	transitBudgetPercent = 135
	hopReservePercent    = 10
	arrivalBudgetPercent = 120
	// interimGapPercent of the interval is the least time from a block to an interim block for messages.
	interimGapPercent = 14
	// After idlePercent of the interval without a transaction, the next one does not wait for a tick.
	// Neither does a timer after that time without a block.
	idlePercent = 120
	// maxDeferral is how long a deferrable transaction waits for the block of another one.
	maxDeferral = 250 * time.Millisecond
	// lateSendFactor is how many times the work of a late batch exceeds that of the tick that it missed.
	lateSendFactor = 4
	// maxSendPause is the pause after which a producer no longer aims at a tick.
	maxSendPause = 500 * time.Millisecond
	// maxRequestedLevel bounds what another ledger can ask for. It sees the effect only a finality delay later, and so overshoots.
	maxRequestedLevel = 5
	// minTickDistance keeps a small correction of the ledger's clock from repeating a tick.
	minTickDistance = time.Millisecond
)

// Deadlines are the times at which a transaction needs a block. The earlier one suffices.
type Deadlines struct{ Regular, Interim time.Duration }

// Config describes a ledger.
type Config struct {
	// Interval is the configured time between ticks.
	Interval, FinalityDelay time.Duration
	// Group is the result of FindGroup.
	Group int
	// GetLoad returns the load of the ledger's machines.
	GetLoad func() Load
}

// Scheduler is the schedule of one leader.
type Scheduler struct {
	config   Config
	governor governor
	// minLevel becomes requestedLevel at the next regular block.
	minLevel, requestedLevel int
	// origin plus the group's phase is a tick.
	origin                                     time.Duration
	lastAdmittedAt, lastBlockAt, lastRegularAt time.Duration
	sends                                      sendHistory
	lastLateSendAt                             time.Duration
}

// NewScheduler returns the schedule of an idle ledger whose leader starts at now.
func NewScheduler(config Config, now time.Duration) Scheduler {
	return Scheduler{
		config: config, governor: newGovernor(config, config.GetLoad(), now),
		lastAdmittedAt: -Never, lastBlockAt: -Never, lastRegularAt: -Never, sends: sendHistory{dueAt: -Never},
	}
}

// SetOrigin aligns the grid. A block that closes at origin is final at the ledger time 0.
func (s *Scheduler) SetOrigin(origin time.Duration) { s.origin = origin }

// GetInterval returns the time between ticks: from 0.8 to 4 times the configured one, in whole milliseconds.
func (s *Scheduler) GetInterval() time.Duration {
	return (s.config.Interval * levels[max(s.governor.level, s.minLevel)].percent / 100).Round(time.Millisecond)
}

// GetSenderLevel returns the level that this ledger's own load asks of the ledgers that send to it, or 0.
func (s *Scheduler) GetSenderLevel() int {
	if s.governor.level <= baseLevel {
		return 0
	}
	return s.governor.level
}

// FollowReceivers lengthens the interval to the highest GetSenderLevel of the ledger's receivers. Each tick costs them a batch.
func (s *Scheduler) FollowReceivers(level int) { s.requestedLevel = min(level, maxRequestedLevel) }

// SetCongested says whether any queue of the network has a limit, or is late enough for one.
func (s *Scheduler) SetCongested(isCongested bool) { s.governor.isCongested = isCongested }

// RecordApplyLag reports the time from a block's finality to the start of its Apply.
func (s *Scheduler) RecordApplyLag(lag time.Duration) { s.governor.addLag(lag) }

// RecordPublication reports the time from a block's finality to its certificate.
func (s *Scheduler) RecordPublication(delay time.Duration) { s.governor.addPublication(delay) }

// RecordLogWrite reports the duration of a write of the leader's log.
func (s *Scheduler) RecordLogWrite(duration time.Duration) { s.governor.addLogWrite(duration) }

// RecordBlock reports that a block was closed, for its Interim deadline or else for its Regular one.
func (s *Scheduler) RecordBlock(now time.Duration, isInterim bool) {
	s.lastBlockAt = now
	if !isInterim {
		s.lastRegularAt = now
		s.governor.advance(s.config.GetLoad, now)
		s.minLevel = s.requestedLevel
	}
}

// GetNextTick returns the first unused tick at or after earliest.
func (s *Scheduler) GetNextTick(earliest time.Duration) time.Duration {
	return s.roundUp(earliest, s.GetInterval())
}

func (s *Scheduler) roundUp(earliest, period time.Duration) time.Duration {
	earliest = max(earliest, s.lastRegularAt+minTickDistance)
	return earliest + ((s.origin+GetPhase(s.config.Group, s.GetInterval())-earliest)%period+period)%period
}

func (s *Scheduler) scaleInterval(percent time.Duration) time.Duration {
	return s.GetInterval() * percent / 100
}

// GetTimerDeadline returns the time of the regular block for work that is due at dueAt and not urgent.
func (s *Scheduler) GetTimerDeadline(dueAt time.Duration) time.Duration {
	if dueAt >= Never || dueAt >= s.lastRegularAt+s.scaleInterval(idlePercent) {
		return dueAt
	}
	return s.GetNextTick(dueAt)
}

// GetContinuationDeadline returns the time of the next regular block while work is left over from the last one.
func (s *Scheduler) GetContinuationDeadline() time.Duration {
	return s.roundUp(max(s.lastRegularAt, 0), s.GetInterval()/2)
}

// AddTransaction returns the deadlines of a transaction that is admitted at now, which is blockTime.
func (s *Scheduler) AddTransaction(
	timing *statemachine.Timing, work int, now time.Duration, blockTime ir.Time,
) Deadlines {
	s.governor.addTransaction(timing.MessageCount)
	if timing.IsDeferrable {
		return Deadlines{Regular: s.GetTimerDeadline(now + maxDeferral), Interim: Never}
	}
	deadlines := Deadlines{Regular: s.GetNextTick(now), Interim: Never}
	if now >= s.lastAdmittedAt+s.scaleInterval(idlePercent) {
		deadlines.Regular = now
	}
	s.lastAdmittedAt = now
	if timing.StartsMessages {
		deadlines.Regular = s.addSend(work, now, deadlines.Regular)
	}
	for hopCount, floorTime := range timing.FloorTimes {
		if floorTime == 0 {
			continue
		}
		// floorTime is not verified. The bounds keep the arithmetic from overflowing.
		overhead := min(max(blockTime.Sub(floorTime), 0), ir.Minute).Std()
		if hopCount > 0 {
			hops := time.Duration(hopCount)
			slack := (s.scaleInterval(transitBudgetPercent)-overhead)/hops - s.scaleInterval(hopReservePercent)
			deadlines.Regular = min(deadlines.Regular, s.getLastSubtick(now, slack))
			continue
		}
		slack := s.scaleInterval(arrivalBudgetPercent) - overhead
		if !timing.HasNoOutput {
			deadlines.Regular = min(deadlines.Regular, s.getLastSubtick(now, slack))
		} else {
			deadlines.Interim = max(now+slack, s.lastBlockAt+s.scaleInterval(interimGapPercent))
		}
	}
	return deadlines
}

// sendHistory is the work of the transactions that start messages, for the last two ticks that had any.
type sendHistory struct {
	dueAt, previousDueAt time.Duration
	work, previousWork   int
}

func (h *sendHistory) addWork(dueAt time.Duration, work int, tolerance time.Duration) {
	if dueAt > h.dueAt+tolerance {
		*h = sendHistory{dueAt: dueAt, previousDueAt: h.dueAt, previousWork: h.work}
	}
	h.work += work
}

func (h *sendHistory) getWork(tick, tolerance time.Duration) int {
	switch {
	case (h.dueAt - tick).Abs() <= tolerance:
		return h.work
	case (h.previousDueAt - tick).Abs() <= tolerance:
		return h.previousWork
	}
	return 0
}

// addSend returns the deadline of a transaction that starts messages, which for any other would be dueAt.
//
// A busy producer sends one batch just before each tick. If a batch outweighs all that the last tick took, it has
// missed that tick, and does not wait for the next one. That happens at most once per tick.
func (s *Scheduler) addSend(work int, now, dueAt time.Duration) time.Duration {
	tick, tolerance := s.GetNextTick(now), s.GetInterval()/4
	previousTick := tick - s.GetInterval()
	switch {
	case tick <= now+tolerance && s.sends.dueAt > now-maxSendPause:
		dueAt = tick
	case work > lateSendFactor*s.sends.getWork(previousTick, tolerance) && s.lastLateSendAt < previousTick:
		s.lastLateSendAt = now
		s.sends.addWork(previousTick, 0, tolerance)
		return now
	}
	s.sends.addWork(dueAt, work, tolerance)
	return dueAt
}

// getLastSubtick returns the last subtick within slack of now, or else the next one.
func (s *Scheduler) getLastSubtick(now, slack time.Duration) time.Duration {
	period := s.GetInterval() / subtickCount
	return s.roundUp(max(now, now+slack-period+1), period)
}

// ChooseBlock returns the time and the kind of the block that meets deadlines. An interim block is not
// worth its cost just before a regular one.
func (s *Scheduler) ChooseBlock(deadlines Deadlines, now time.Duration) (closeAt time.Duration, isInterim bool) {
	if max(deadlines.Interim, now) < deadlines.Regular-s.scaleInterval(interimGapPercent)/2 {
		return deadlines.Interim, true
	}
	return deadlines.Regular, false
}
