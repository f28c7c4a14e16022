package ledger

import (
	"cmp"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/schedule"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// blockPlan is the next block of a leader. Nothing observes a block before its entry is replicated, so it needs
// no timer of its own: the first event at or after closeAt closes it with that time, before any admission.
type blockPlan struct {
	// closeAt is a monotonic time, and not before the admission of any open transaction or the start of the term.
	closeAt   time.Duration
	isInterim bool
}

// planBlock chooses the next block as of the monotonic time now.
func (r *Replica) planBlock(now time.Duration) {
	p := &r.proposer
	deadlines := p.openBlock.getDeadlines()
	// A leader that was stalled makes one block for the timers, not one for each tick that it missed.
	deadlines.Regular = min(deadlines.Regular, max(r.getEmptyBlockDeadline(), r.env.Elapsed()))
	closeAt, isInterim := p.scheduler.ChooseBlock(deadlines, now)
	p.plan = blockPlan{closeAt: max(closeAt, now), isInterim: isInterim}
}

func (r *Replica) closeDueBlocks(now time.Duration) {
	for plan := r.proposer.plan; plan.closeAt <= now; plan = r.proposer.plan {
		r.closeBlock(plan.closeAt, plan.isInterim)
		r.planBlock(plan.closeAt)
	}
}

// advanceBlockTimer closes and replicates the blocks that are due, and sets the timer for the next ones.
func (r *Replica) advanceBlockTimer() {
	p := &r.proposer
	if r.handover.successor != nil {
		p.plan = blockPlan{closeAt: never}
		return
	}
	r.closeDueBlocks(r.env.Elapsed())
	// Block times are rounded up, so small corrections of the clock leave a tick's time unchanged.
	phase := schedule.GetPhase(r.config.TickGroup, r.config.BlockInterval.Std()) - time.Millisecond/4
	p.scheduler.SetOrigin(phase - r.config.FinalityDelay.Std() - r.clock.stampOffset)
	r.planBlock(r.env.Elapsed())
	r.closeDueBlocks(r.env.Elapsed())
	if p.reportedBlockTime != p.lastBlockTime {
		p.reportedBlockTime = p.lastBlockTime
		r.advanceLoadReports()
	}
	if p.openEntry.getDeadline(never, 0) <= r.env.Elapsed() {
		r.replicateBlocks()
	}
	wake := min(p.openEntry.getDeadline(p.plan.closeAt, r.config.EntrySpan), r.getEmptyBlockDeadline())
	r.setDeadline(&p.timer, wake, nil)
}

// updateWake reads the machine's next wake after the Apply of block. The call scans the machine's timers.
func (p *proposer) updateWake(machine statemachine.Machine, block *statemachine.Block) {
	if !block.IsInterim || p.lastRegularTime <= block.Time {
		p.wake, p.wakeReadAt = machine.GetNextWake(), block.Time
	}
}

func (r *Replica) getEmptyBlockDeadline() time.Duration {
	p := &r.proposer
	predictedWake := cmp.Or(p.predictedWake, ir.Never)
	switch {
	case r.clock.hasUnsavedStep:
		return p.scheduler.GetContinuationDeadline()
	case p.witnesses.isWaiting():
	case p.wake <= p.wakeReadAt && r.applied.height > 0, predictedWake <= p.lastRegularTime:
		// Work is left over. More blocks do not help a replica that cannot keep up with them.
		if r.getApplyLag() > maxClientApplyLag {
			return never
		}
		return p.scheduler.GetContinuationDeadline()
	case p.wake > p.lastRegularTime || p.lastBlockTime == 0:
		return p.scheduler.GetTimerDeadline(r.toDeadline(toClockValue(min(p.wake, predictedWake))))
	case predictedWake != ir.Never:
		return p.scheduler.GetTimerDeadline(r.toDeadline(toClockValue(predictedWake)))
	}
	return never
}
