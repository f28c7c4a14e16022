package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/schedule"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A transaction is refused when applying lags finality by its submitter's limit. Agents are refused
// last, because their transactions reduce the backlog of the whole network.
const (
	maxClientApplyLag = time.Second
	maxAgentApplyLag  = 3 * time.Second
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
	// position and the monotonic time loggedAt are set when the block enters the log.
	position logPosition
	loggedAt time.Duration
	// finalAt is the quorum's time at which the block is due to be final.
	finalAt time.Duration
	// uncommittedBytes becomes 0 when the block is committed and on the leader's disk.
	uncommittedBytes int
	transactionCount int
	waiters          []waiter
}

// proposer is a leader's block production.
type proposer struct {
	// isActive is set on a leader that is current and has the quorum's time.
	isActive  bool
	admitter  statemachine.Admitter
	scheduler schedule.Scheduler
	openBlock openBlock
	plan      blockPlan

	// The last len(openEntry.blocks) proposals are not in the log yet.
	proposals []proposal
	openEntry openEntry
	// uncommittedBytes includes the open block. uncommittedShares has each client's part of it.
	uncommittedBytes  int
	uncommittedShares share.Quota
	// lastRegularTime is the time of the last block that is not interim.
	lastBlockTime, lastRegularTime ir.Time
	// wake is the machine's GetNextWake after the last applied block that no pending regular block
	// supersedes, which has the time wakeReadAt.
	wake, wakeReadAt ir.Time
	// predictedWake is the machine's PredictWake, or 0.
	predictedWake ir.Time
	timer         deadline
	load          loadSampler

	witnesses    *witnessPoll
	loadReporter loadReporter
	// reportedBlockTime is lastBlockTime at the last call of advanceLoadReports.
	reportedBlockTime ir.Time
}

// Submit offers a client's transaction, which the caller must not modify afterwards. done gets the
// machine's response when the block is final, or an error. After ir.CodeUnavailable the
// transaction may or may not take effect; after any other code it does not.
func (r *Replica) Submit(transaction []byte, done func(response []byte, err *ir.Error)) {
	var refusal *ir.Error
	isAdmitted := false
	r.runEvent(func() {
		if r.isLeading() {
			refusal = r.admitTransaction(transaction, done)
		} else {
			refusal = r.newNotLeaderError()
		}
		isAdmitted = refusal == nil
	})
	if refusal != nil {
		done(nil, refusal)
	} else if !isAdmitted {
		done(nil, r.newUnavailableError("is stopping or reloading its state"))
	}
}

func (r *Replica) newNotLeaderError() *ir.Error {
	if r.leader == nil || r.leader == r.self {
		return ir.Errorf(ir.CodeNotLeader, "replica %s knows no serving leader of ledger %d; retry shortly", r.self.name, r.config.Ledger)
	}
	return ir.Errorf(ir.CodeNotLeader, "replica %s does not lead ledger %d; send the request to %s",
		r.self.name, r.config.Ledger, r.leader.name)
}

// admitTransaction adds a transaction to the open block or returns its refusal. done is nil for an
// agent's transaction.
func (r *Replica) admitTransaction(transaction []byte, done func([]byte, *ir.Error)) *ir.Error {
	p := &r.proposer
	if !p.isActive || r.handover.successor != nil {
		return r.newNotLeaderError()
	}
	if len(transaction) > ir.MaxTransactionSize {
		return ir.Errorf(ir.CodeTooLarge, "transaction of %d bytes exceeds the limit of %d", len(transaction), ir.MaxTransactionSize)
	}
	now := r.env.Elapsed()
	r.closeDueBlocks(now)
	maxBytes := r.config.MaxUncommittedBytes
	lag, maxLag := r.getApplyLag(), maxAgentApplyLag
	if done == nil {
		maxBytes *= 2
	} else {
		lag, maxLag = r.getBlockLag(), maxClientApplyLag
	}
	submitter := p.admitter.GetSubmitter(transaction)
	if p.uncommittedBytes >= maxBytes || lag > maxLag ||
		done != nil && !p.hasRoom(submitter, len(transaction), maxBytes) {
		r.counters.OverloadRefusals++
		err := ir.Errorf(ir.CodeOverloaded, "ledger %d has %d uncommitted bytes and applies blocks %d ms late; retry later",
			r.config.Ledger, p.uncommittedBytes, lag.Milliseconds())
		if err.RetryAfter = statemachine.MinRetryAfter; lag > maxLag {
			err.RetryAfter = ir.Duration((min(lag-maxLag, maxLag) + maxLag/4).Milliseconds())
		}
		return err
	}
	admission := p.admitter.Admit(transaction, r.getBlockTime(now))
	if admission.Include == nil {
		if admission.Err == nil && done != nil {
			return ir.Errorf(ir.CodeInternal, "the machine of ledger %d neither admitted nor refused the transaction", r.config.Ledger)
		}
		return admission.Err
	}
	if admission.Err != nil {
		done = nil
	}
	if !admission.Timing.IsImmediate { // The finality delay starts no earlier than the end of Admit.
		now = r.env.Elapsed()
		r.closeDueBlocks(now)
	}
	r.addTransaction(&admission, waiter{done: done, submitter: submitter}, now)
	return admission.Err
}

// addTransaction adds what the machine has admitted at the monotonic time now to the open block.
func (r *Replica) addTransaction(admission *statemachine.Admission, waiting waiter, now time.Duration) {
	p, timing, size := &r.proposer, &admission.Timing, getEncodedSize(admission.Include)
	if open := &p.openBlock; open.size+size > maxBlockSize ||
		open.work > 0 && open.work+admission.Work > statemachine.MaxBlockWork {
		r.closeBlock(now, false)
	}
	if waiting.done != nil {
		waiting.size = uint64(size)
		p.uncommittedShares.Add(waiting.submitter, waiting.size)
	}
	p.uncommittedBytes += size
	timing.HasNoOutput = timing.HasNoOutput && !p.openBlock.isKeyHeld(timing.OrderKey)
	p.openBlock.addTransaction(openTransaction{
		data: admission.Include, work: admission.Work, waiter: waiting, isHeld: !timing.HasNoOutput,
		hasMessages: admission.HasMessages, origin: admission.Origin, admittedAt: now,
	}, timing.OrderKey, p.scheduler.AddTransaction(timing, admission.Work, now, r.getBlockTime(now)))
	if timing.IsImmediate {
		r.closeBlock(now, true)
	}
	r.planBlock(now)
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

// getBlockLag is getApplyLag with the uncommitted blocks, which are the late ones if the disks are slow.
func (r *Replica) getBlockLag() time.Duration {
	if proposals := r.proposer.proposals; len(proposals) > 0 {
		return max(r.getApplyLag(), r.getQuorumTime()-proposals[0].finalAt)
	}
	return r.getApplyLag()
}

// hasRoom reports whether the share of submitter takes size more bytes. It always takes one transaction.
// A transaction without a submitter has no share, and is left to Admit.
func (p *proposer) hasRoom(submitter string, size, maxBytes int) bool {
	used := p.uncommittedShares.Used[submitter]
	return submitter == "" || used == 0 ||
		share.Allows(uint64(maxBytes), uint64(p.uncommittedBytes), used, uint64(size))
}

// releaseUncommitted gives the bytes of a committed block back. It is idempotent.
func (p *proposer) releaseUncommitted(committed *proposal, now time.Duration) {
	if committed.uncommittedBytes == 0 {
		return
	}
	for _, waiting := range committed.waiters {
		p.uncommittedShares.Release(waiting.submitter, waiting.size)
	}
	p.load.addCommit(committed, now)
	p.uncommittedBytes -= committed.uncommittedBytes
	committed.uncommittedBytes = 0
}

// advanceProposer proposes a block if one is due, and sets the timer for the next one.
func (r *Replica) advanceProposer() {
	p := &r.proposer
	if !p.isActive {
		if r.leader != r.self || !r.recovery.isCurrent || !r.clock.isMedian {
			return
		}
		// A new leader knows which entries are committed only once one of its own term is.
		if r.log.getTerm(r.hardState.Commit) != r.hardState.Term {
			return
		}
		r.startProposer()
	}
	for index := range p.proposals[:len(p.proposals)-len(p.openEntry.blocks)] {
		if proposed := &p.proposals[index]; proposed.position.index <= min(r.hardState.Commit, r.consensus.writtenIndex) {
			p.releaseUncommitted(proposed, r.env.Elapsed())
		}
	}
	r.sampleLoad()
	r.advanceBlockTimer()
}

// startProposer rebuilds the machine's admission state from the blocks that are not applied yet.
func (r *Replica) startProposer() {
	var blocks []statemachine.Block
	lastBlockTime, height := r.applied.time, r.applied.height-uint64(r.applied.entryOffset)
	for index := r.applied.index + 1; index <= r.log.last.index; {
		entries, err := r.log.Entries(index, r.log.last.index+1, maxBlockSize)
		checkError(err)
		for _, entry := range entries {
			decoded, _, err := decodeEntry(height, entry.GetData())
			checkError(err)
			blocks, height = append(blocks, decoded...), height+uint64(len(decoded))
		}
		index += uint64(len(entries))
	}
	blocks, lastRegularTime := blocks[r.applied.entryOffset:], lastBlockTime
	for _, block := range blocks {
		if lastBlockTime = block.Time; !block.IsInterim {
			lastRegularTime = block.Time
		}
	}
	r.proposer = proposer{
		admitter: r.machine.NewAdmitter(blocks),
		isActive: true, scheduler: schedule.NewScheduler(r.config.BlockInterval.Std()),
		plan: blockPlan{closeAt: never}, lastBlockTime: lastBlockTime, lastRegularTime: lastRegularTime,
		wake: r.machine.GetNextWake(), wakeReadAt: r.applied.time,
	}
	r.startWitnessPoll()
	r.notifyWatchers()
}

// closeBlock makes a block, which may be empty, of the open transactions. All were admitted by the monotonic time now.
func (r *Replica) closeBlock(now time.Duration, isInterim bool) {
	p, blockTime := &r.proposer, r.getBlockTime(now)
	p.plan.closeAt = never
	needsRegular := p.openBlock.hasHeld || len(p.openBlock.transactions) == 0 || r.getEmptyBlockDeadline() <= now
	p.scheduler.RecordBlock(now, isInterim)
	isInterim = isInterim || !needsRegular
	block := statemachine.Block{
		Time: blockTime, Transactions: make([][]byte, 0, len(p.openBlock.transactions)), IsInterim: isInterim,
		ClockStep: r.clock.skipped.getClockStep(p.lastBlockTime), PrecedesService: p.witnesses.isWaiting(),
	}
	closed := proposal{finalAt: toClockValue(blockTime.Add(r.config.FinalityDelay))}
	p.openBlock.takeTransactions(isInterim, func(taken *openTransaction) {
		if taken.waiter.done != nil {
			taken.waiter.position = len(block.Transactions)
			closed.waiters = append(closed.waiters, taken.waiter)
		}
		if taken.hasMessages {
			r.stages.RecordAdmission(taken.origin, taken.admittedAt)
		}
		block.Transactions = append(block.Transactions, taken.data)
		closed.transactionCount++
		closed.uncommittedBytes += getEncodedSize(taken.data)
	})
	if p.lastBlockTime = blockTime; !isInterim {
		p.lastRegularTime = blockTime
	}
	if p.openEntry.size+closed.uncommittedBytes > maxBlockSize {
		r.replicateBlocks()
	}
	p.openEntry.addBlock(block, closed.uncommittedBytes, now, r.config.EntrySpan)
	p.proposals = append(p.proposals, closed)
	r.stages.RecordClose(blockTime, now)
	r.counters.BlocksProposed++
	if r.clock.hasUnsavedStep || p.openEntry.isFull(r.config.MaxUncommittedBytes) {
		r.replicateBlocks()
	}
	r.clock.hasUnsavedStep = false
}

// takeWaiters returns the clients that wait for the next block of the committed entry at position.
func (p *proposer) takeWaiters(position logPosition, now time.Duration) []waiter {
	if len(p.proposals) == 0 || p.proposals[0].position != position {
		return nil
	}
	taken := p.proposals[0]
	p.proposals[0], p.proposals = proposal{}, p.proposals[1:]
	p.releaseUncommitted(&taken, now)
	return taken.waiters
}

func (r *Replica) stopProposer() {
	r.proposer.timer.stop()
	r.proposer.witnesses.stop()
	stopped := r.proposer
	r.proposer = proposer{}
	for _, proposed := range stopped.proposals {
		if proposed.position.index == 0 {
			failWaiters(proposed.waiters, r.newNotLeaderError())
		} else {
			failWaiters(proposed.waiters, r.newUnavailableError("stopped leading, so the transaction may or may not take effect"))
		}
	}
	for _, open := range stopped.openBlock.transactions {
		if open.waiter.done != nil {
			open.waiter.done(nil, r.newNotLeaderError())
		}
	}
}
