package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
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

func newScheduler(r *Replica) schedule.Scheduler {
	return schedule.NewScheduler(schedule.Config{
		Interval: r.config.BlockInterval.Std(), FinalityDelay: r.config.FinalityDelay.Std(), Group: r.config.TickGroup,
		GetLoad: r.getScheduleLoad,
	}, r.env.Elapsed())
}

func (r *Replica) getScheduleLoad() schedule.Load {
	own, peerLoads := r.env.GetLoad(), r.loads.ListCurrent(r.env.Elapsed())
	load := combineLoads(own, peerLoads)
	load.IsAlone = load.FollowerCores == 0 && r.config.hasOwnHost(r.group.Self.Name)
	// A leader needs more CPU than most processes.
	processCount, coreCount := 0, own.Cores
	for _, member := range r.group.Members {
		processCount = max(processCount, r.config.countHostProcesses(member.Name))
	}
	for _, peerLoad := range peerLoads {
		coreCount = min(coreCount, cmp.Or(peerLoad.Cores, coreCount))
	}
	if coreCount > 0 {
		load.NetworkShare = own.OwnCores * float64(processCount) / coreCount
	}
	return load
}

// combineLoads returns own, with the values of the second-busiest peer's machine if that is busier than its own.
// Followers do most of a block's work, and the busiest machines make the tail. One of them alone does not count, because
// its roles move away, and its load may be none of the network's.
func combineLoads(own actor.Load, loads []actor.Load) schedule.Load {
	compareBusiestFirst := func(a, b actor.Load) int { return cmp.Compare(b.Utilization, a.Utilization) }
	for index := range loads {
		loads[index] = discountStolenTime(loads[index])
	}
	slices.SortStableFunc(loads, compareBusiestFirst)
	combined := schedule.Load{Load: own}
	if len(loads) > 1 {
		if loads[1].Utilization > own.Utilization {
			combined.Utilization, combined.RunQueueRatio = loads[1].Utilization, loads[1].RunQueueRatio
			combined.FollowerCores = loads[1].Cores
		}
		if own.Cores > 0 {
			loads = append(loads, discountStolenTime(own))
			slices.SortStableFunc(loads, compareBusiestFirst)
		}
		if median := loads[len(loads)/2]; median.RunQueueRatio >= minContendedRunQueueRatio {
			combined.MedianUtilization = median.Utilization
		}
	}
	return combined
}

// A busy machine's own frames cost it ownStolenFraction. More stolen time is a neighbour's, and says nothing about the
// network's other machines. It counts again as the idle time falls below minIdleFraction.
const ownStolenFraction, minIdleFraction = 0.1, 0.15

func discountStolenTime(load actor.Load) actor.Load {
	load.Utilization -= max(load.StolenFraction-ownStolenFraction, 0) * min((1-load.Utilization)/minIdleFraction, 1)
	return load
}

// A machine whose processes wait less than minContendedRunQueueRatio is busy only with programs of a low priority.
const minContendedRunQueueRatio = 1

// GetMedianUtilization returns schedule.Load.MedianUtilization of a leader, without its own machine.
func (r *Replica) GetMedianUtilization() float64 {
	return combineLoads(actor.Load{}, r.loads.ListCurrent(r.env.Elapsed())).MedianUtilization
}

// machineWake is the machine's GetNextWake after the block with the time readAt.
type machineWake struct {
	dueAt, readAt ir.Time
	// regularWork is the Result.Work of the last applied regular block.
	regularWork int
}

func (w *machineWake) isWorkLeftOver() bool { return w.dueAt <= w.readAt && w.readAt > 0 }

// estimateOwnWork returns what a regular block is expected to add to the work of its transactions.
func (w *machineWake) estimateOwnWork() int {
	if w.isWorkLeftOver() {
		return w.regularWork
	}
	return 0
}

// updateWake follows the Apply of block. GetNextWake scans the machine's timers, so an interim block skips it if a
// regular one is pending.
func (p *proposer) updateWake(block *statemachine.Block, work int) {
	if !block.IsInterim {
		p.wake.regularWork = work
	}
	if !block.IsInterim || p.lastRegularTime <= block.Time {
		p.wake.dueAt, p.wake.readAt = p.replica.machine.GetNextWake(), block.Time
	}
}

// planBlock chooses the next block as of the monotonic time now.
func (p *proposer) planBlock(now time.Duration) {
	deadlines := p.openBlock.getDeadlines()
	// A leader that was stalled makes one block for the timers, not one for each tick that it missed.
	deadlines.Regular = min(deadlines.Regular, max(p.getEmptyBlockDeadline(), p.replica.env.Elapsed()))
	closeAt, isInterim := p.scheduler.ChooseBlock(deadlines, now)
	p.plan = blockPlan{closeAt: max(closeAt, now), isInterim: isInterim}
}

func (p *proposer) closeDueBlocks(now time.Duration) {
	for plan := p.plan; plan.closeAt <= now; plan = p.plan {
		p.closeBlock(plan.closeAt, plan.isInterim)
		p.planBlock(plan.closeAt)
	}
}

// advanceBlockTimer closes and replicates the blocks that are due, and sets the timer for the next ones.
func (p *proposer) advanceBlockTimer() {
	r := p.replica
	p.closeDueBlocks(r.env.Elapsed())
	// Block times are rounded up, so small corrections of the clock leave a tick's time unchanged.
	p.scheduler.SetOrigin(-time.Millisecond/4 - r.config.FinalityDelay.Std() - r.clock.GetStampOffset())
	p.planBlock(r.env.Elapsed())
	p.closeDueBlocks(r.env.Elapsed())
	p.offloadChecks(p.openEntry.getDeadline(eventloop.Never, 0))
	entryDeadline := eventloop.Never // The end of the offloaded checks is an event.
	if p.checks.offloaded == nil {
		if p.openEntry.getDeadline(eventloop.Never, 0) <= r.env.Elapsed() {
			p.replicateBlocks()
		}
		entryDeadline = p.openEntry.getDeadline(p.plan.closeAt, p.getEntrySpan())
	}
	r.env.SetDeadline(&p.timer, min(entryDeadline, p.getEmptyBlockDeadline(), cmp.Or(p.reportsDueAt, eventloop.Never)), nil)
}

// getEmptyBlockDeadline returns the monotonic time of the next regular block that needs no transaction.
func (p *proposer) getEmptyBlockDeadline() time.Duration {
	switch r := p.replica; {
	case p.witnesses.IsCheckingTime() || r.proposer.witnesses.AwaitsWitnessTime() || p.handover.successor != nil:
	case r.clock.HasUnsavedStep() || p.witnesses.NeedsServiceBlock() || p.witnesses.HasUnannouncedMember():
		return p.scheduler.GetContinuationDeadline()
	case p.witnesses.IsWaiting():
	case p.wake.isWorkLeftOver():
		// More blocks do not help a replica that cannot keep up with them.
		if r.getApplyLag() > maxClientApplyLag {
			return eventloop.Never
		}
		return p.scheduler.GetContinuationDeadline()
	case p.wake.dueAt > p.lastRegularTime || p.lastBlockTime == 0:
		return p.scheduler.GetTimerDeadline(r.clock.ToDeadline(clock.ToValue(p.wake.dueAt)))
	}
	return eventloop.Never
}

// GetNextTick returns the time until a leader's next block for new messages, and between such blocks. Both
// are 0 on any other replica.
func (r *Replica) GetNextTick() (delay, interval time.Duration) {
	if !r.proposer.isActive {
		return 0, 0
	}
	scheduler, now := &r.proposer.scheduler, r.env.Elapsed()
	return scheduler.GetNextTick(now) - now, scheduler.GetInterval()
}

// getEntrySpan returns the span of the next entry. That of a busy log is short whatever the finality delay, so that the
// log can be steady, and a failover loses few blocks. Such an entry is still large enough to share its fixed costs.
func (p *proposer) getEntrySpan() time.Duration {
	span := p.replica.config.EntrySpan
	if p.replica.node.IsNearlyBusy() {
		return min(span, consensus.MaxBusyGap-p.scheduler.GetInterval())
	}
	return span
}

// ExchangeTickLevels passes receiverLevel to a leader's schedule.Scheduler.FollowReceivers, and returns its GetSenderLevel.
// isCongested is that of SetCongested.
func (r *Replica) ExchangeTickLevels(receiverLevel int, isCongested bool) (senderLevel int) {
	r.proposer.scheduler.SetCongested(isCongested)
	r.proposer.scheduler.FollowReceivers(receiverLevel)
	return r.proposer.scheduler.GetSenderLevel()
}
