package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/schedule"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// waiter is a client that waits for the response to the transaction at position in its block.
type waiter struct {
	position int
	done     func(response []byte, err *ir.Error)
	// The transaction counts size bytes against submitter until it is committed.
	submitter string
	size      uint64
}

func failWaiters(waiters []waiter, err *ir.Error) {
	for _, waiting := range waiters {
		waiting.done(nil, err)
	}
}

// proposal is a block that this leader has closed and that is not in the pipeline yet.
type proposal struct {
	// position is set when the block enters the log.
	position raftlog.Position
	// finalAt is the quorum's time at which the block is due to be final.
	finalAt time.Duration
	// uncommittedBytes becomes 0 when the block is committed and on the leader's disk.
	uncommittedBytes int
	waiters          []waiter
}

// proposer is a leader's block production.
type proposer struct {
	// isActive is set on a leader that is current and has the quorum's time.
	isActive bool
	// replica is set with isActive.
	replica   *Replica
	scheduler schedule.Scheduler
	openBlock openBlock
	plan      blockPlan
	checks    deferredChecks

	// The last len(openEntry.blocks) proposals are not in the log yet.
	proposals []proposal
	openEntry openEntry
	// uncommittedBytes includes the open block. uncommittedShares has each client's part of it.
	uncommittedBytes  int
	uncommittedShares share.Quota
	// recentBytes has what each client was admitted.
	recentBytes share.Meter
	// lastRegularTime is at most the time of the last block that is not interim, or else that of an applied one.
	lastBlockTime, lastRegularTime ir.Time
	wake                           machineWake
	timer                          eventloop.Deadline
	// reportsDueAt is the monotonic time of the next Machine.FlushReports, or 0.
	reportsDueAt time.Duration

	witnesses *witness.Poll
	handover  handover
	held      heldTransactions
	// truncationTimer is set by checkUnprovenBlocks.
	truncationTimer eventloop.Deadline
}

// releaseUncommitted gives the bytes of a committed block back. It is idempotent.
func (p *proposer) releaseUncommitted(committed *proposal) {
	if committed.uncommittedBytes == 0 {
		return
	}
	for _, waiting := range committed.waiters {
		p.uncommittedShares.Release(waiting.submitter, waiting.size)
	}
	p.uncommittedBytes -= committed.uncommittedBytes
	committed.uncommittedBytes = 0
}

// advanceProposer proposes a block if one is due, and sets the timer for the next one.
func (r *Replica) advanceProposer() {
	p := &r.proposer
	if !p.isActive {
		if !r.node.IsLeader() || !r.recovery.IsCurrent() || !r.clock.IsMedian() {
			return
		}
		// A new leader knows which entries are committed only once one of its own term is.
		if r.log.GetTerm(r.node.GetCommitIndex()) != r.node.GetTerm() {
			return
		}
		r.startProposer()
	}
	for index := range p.proposals[:len(p.proposals)-len(p.openEntry.blocks)] {
		if proposed := &p.proposals[index]; proposed.position.Index <= min(r.node.GetCommitIndex(), r.node.GetWrittenIndex()) {
			p.releaseUncommitted(proposed)
		}
	}
	p.admitHeldTransactions()
	p.flushReports()
	p.advanceBlockTimer()
	p.advanceHandover()
}

func (r *Replica) startProposer() {
	if machine, ok := r.machine.(statemachine.Restorable); ok {
		machine.SetRestoreCheck(r.permits.CheckRestorePermit)
	}
	last, _ := r.log.ReadLastBlock(&r.applied)
	r.proposer = proposer{
		isActive: true, replica: r, scheduler: newScheduler(r),
		plan: blockPlan{closeAt: eventloop.Never}, lastBlockTime: last.Time, lastRegularTime: last.Time,
		wake: machineWake{dueAt: r.machine.GetNextWake(), readAt: r.applied.Time},
	}
	if last.IsInterim {
		r.proposer.lastRegularTime = r.applied.Time
	}
	r.scan.Start()
	r.startWitnessPoll()
	r.notifyWatchers()
}

// getBlockTime returns the time of a block that closes at the monotonic time now.
func (p *proposer) getBlockTime(now time.Duration) ir.Time {
	return p.replica.clock.GetBlockTime(now, p.lastBlockTime)
}

// closeBlock makes a block, which may be empty, of the open transactions. All were admitted by the monotonic time now.
func (p *proposer) closeBlock(now time.Duration, isInterim bool) {
	r := p.replica
	p.plan.closeAt = eventloop.Never
	needsRegular := p.openBlock.hasHeld || len(p.openBlock.transactions) == 0 || p.getEmptyBlockDeadline() <= now
	p.scheduler.RecordBlock(now, isInterim)
	closed := closedBlock{Block: statemachine.Block{
		Time: p.getBlockTime(now), IsInterim: isInterim || !needsRegular, PrecedesService: p.witnesses.IsBlocking(),
		ClockStep: r.clock.TakeClockStep(p.lastBlockTime, r.machine.HasRulesV5()), ClockLag: r.clock.GetCorrections().GetClockLag(),
	}}
	waiters := p.takeTransactions(&closed, now)
	if p.lastBlockTime = closed.Time; !closed.IsInterim {
		p.lastRegularTime = closed.Time
		closed.work += p.wake.estimateOwnWork()
	}
	if !p.openEntry.acceptsBlock(&closed) {
		p.replicateBlocks()
	}
	p.openEntry.addBlock(&closed, r.clock.GetCorrections(), now, p.getEntrySpan())
	p.proposals = append(p.proposals, proposal{
		finalAt: clock.ToValue(closed.Time.Add(r.config.FinalityDelay)), uncommittedBytes: closed.size, waiters: waiters,
	})
	r.counters.BlocksProposed++
	// A restart needs a step of the clocks, and the service of this leader may wait for the commit of its first block.
	if r.clock.HasUnsavedStep() || p.witnesses.NeedsServiceBlock() || p.openEntry.isFull(r.config.MaxUncommittedBytes) {
		p.replicateBlocks()
	}
	r.clock.MarkStepSaved()
	p.witnesses.AnnounceMembers()
}

// takeTransactions moves the open transactions that belong into closed there, and returns their clients.
func (p *proposer) takeTransactions(closed *closedBlock, now time.Duration) (waiters []waiter) {
	admissions := make([]stage.Admission, 0, 32)
	closed.Transactions = make([][]byte, 0, len(p.openBlock.transactions))
	p.openBlock.takeTransactions(closed.IsInterim, func(taken *openTransaction) {
		if taken.waiter.done != nil {
			taken.waiter.position = len(closed.Transactions)
			waiters = append(waiters, taken.waiter)
		}
		if taken.hasMessages {
			admissions = append(admissions, taken.admission)
		}
		closed.Transactions = append(closed.Transactions, taken.data)
		closed.size += raftlog.GetEncodedSize(taken.data)
		closed.work += taken.work
	})
	p.replica.stages.RecordClose(closed.Time, now, admissions)
	return waiters
}

// replicateBlocks puts the open entry into the log.
func (p *proposer) replicateBlocks() {
	r, blockCount := p.replica, len(p.openEntry.blocks)
	if blockCount == 0 {
		return
	}
	p.dropInvalidTransactions()
	entries := p.openEntry.encodeEntries(r.machine.HasRulesV4())
	firstIndex := r.node.ProposeEntries(entries...)
	held := p.proposals[len(p.proposals)-blockCount:]
	for offset := range held {
		held[offset].position = raftlog.Position{Term: r.node.GetTerm(), Index: firstIndex + uint64(min(offset, len(entries)-1))}
	}
	p.openEntry = newOpenEntry(r.env.Elapsed(), r.config.EntrySpan)
}

// flushProposals puts every admitted transaction into the log.
func (p *proposer) flushProposals() {
	if len(p.openBlock.transactions) > 0 {
		p.closeBlock(p.replica.env.Elapsed(), false)
	}
	p.replicateBlocks()
}

// takeWaiters returns the clients that wait for the next block of the committed entry at position.
func (p *proposer) takeWaiters(position raftlog.Position) []waiter {
	if len(p.proposals) == 0 || p.proposals[0].position != position {
		return nil
	}
	taken := p.proposals[0]
	p.proposals[0], p.proposals = proposal{}, p.proposals[1:]
	p.releaseUncommitted(&taken)
	return taken.waiters
}

func (r *Replica) stopProposer() {
	r.proposer.timer.Stop()
	r.scan.Stop()
	r.proposer.handover.timer.Stop()
	r.proposer.witnesses.Stop()
	stopped, unproven := r.proposer, r.takeUnprovenWaiters()
	r.proposer = proposer{}
	r.proof.StopReplication()
	r.permits.StopLeading()
	unknownFate := r.group.NewUnavailableError("stopped leading, so the transaction may or may not take effect")
	failWaiters(unproven, unknownFate)
	for _, proposed := range stopped.proposals {
		if proposed.position.Index == 0 {
			failWaiters(proposed.waiters, r.newNotLeaderError())
		} else {
			failWaiters(proposed.waiters, unknownFate)
		}
	}
	for _, open := range stopped.openBlock.transactions {
		if open.waiter.done != nil {
			open.waiter.done(nil, r.newNotLeaderError())
		}
	}
	stopped.held.failClients(r.newNotLeaderError())
}
