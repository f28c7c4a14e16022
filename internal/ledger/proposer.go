package ledger

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A transaction is refused when applying lags finality by its submitter's limit. Agents are refused
// last, because their transactions reduce the backlog of the whole network.
const (
	maxClientApplyLag = time.Second
	maxAgentApplyLag  = 3 * time.Second
)

// maxDeferral bounds the wait of a deferrable transaction for a block.
const maxDeferral = 250 * time.Millisecond

// reportFlushDelay is the time from a refusal whose record is postponed to Machine.FlushReports.
const reportFlushDelay = time.Second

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
	position logPosition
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
	// transactions, size, work, waiters and admissions are the open block.
	transactions [][]byte
	size, work   int
	waiters      []waiter
	admissions   []stage.Admission
	// deferredUntil is the monotonic time until which an open block of only deferrable transactions waits for others.
	deferredUntil time.Duration

	// The last len(heldEntries) proposals wait for the next replication.
	proposals   []proposal
	heldEntries []*pb.Entry
	// nextReplicationAt is the monotonic time until which closed blocks are held.
	nextReplicationAt time.Duration
	// uncommittedBytes includes the open block. uncommittedShares has each client's part of it.
	uncommittedBytes  int
	uncommittedShares share.Quota
	lastBlockTime     ir.Time
	// nextBlockAt is the monotonic time before which only a full block is closed.
	nextBlockAt time.Duration
	// lastBlockAt is the monotonic time at which the last block was closed.
	lastBlockAt time.Duration
	// meanApplyLag is the moving average of the time from a block's finality to the start of its Apply.
	meanApplyLag time.Duration
	// wake is the machine's GetNextWake after the last applied block.
	wake  ir.Time
	timer deadline
	// reportsDueAt is the monotonic time of the next Machine.FlushReports, or 0.
	reportsDueAt time.Duration

	witnesses *witnessPoll
	scan      admissionScan
	// truncationTimer is set by checkUnprovenBlocks.
	truncationTimer  deadline
	proofReplication proofReplication
}

// Submit offers a client's transaction, which the caller must not modify afterwards. done gets the
// machine's response when the block is final, or an error. After ir.CodeUnavailable the
// transaction may or may not take effect; after any other code it does not.
func (r *Replica) Submit(transaction []byte, done func(response []byte, err *ir.Error)) {
	var refusal *ir.Error
	isAdmitted := false
	r.runEvent(func() {
		if r.isLeading() || ir.IsRevisionTransaction(transaction) && r.proposer.witnesses.acceptsRevisions() {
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
	if !p.isActive {
		return r.newNotLeaderError()
	}
	if len(transaction) > ir.MaxTransactionSize {
		return ir.Errorf(ir.CodeTooLarge, "transaction of %d bytes exceeds the limit of %d", len(transaction), ir.MaxTransactionSize)
	}
	if p.scan.isRunning() {
		return ir.Errorf(ir.CodeOverloaded, "the new leader of ledger %d has %d more pending blocks to read; retry later",
			r.config.Ledger, p.scan.endIndex-p.scan.index)
	}
	if err := r.checkTimeLag(); err != nil {
		return err
	}
	maxBytes := r.config.MaxUncommittedBytes
	lag, maxLag := r.getLocalApplyLag(), maxClientApplyLag
	if done == nil {
		maxBytes, maxLag = 2*maxBytes, maxAgentApplyLag
	} else if len(p.proposals) > 0 {
		// With slow disks, the late blocks are uncommitted and so not in the pipeline.
		lag = max(lag, r.getQuorumTime()-p.proposals[0].finalAt)
	}
	submitter := r.machine.GetSubmitter(transaction)
	if p.uncommittedBytes >= maxBytes || lag > maxLag ||
		done != nil && !p.hasRoom(submitter, len(transaction), maxBytes) {
		r.counters.OverloadRefusals++
		return ir.Errorf(ir.CodeOverloaded, "ledger %d has %d uncommitted bytes and applies blocks %d ms late; retry later",
			r.config.Ledger, p.uncommittedBytes, lag.Milliseconds())
	}
	admission := r.machine.Admit(transaction, r.getNextBlockTime())
	if err := r.checkUnprovenBlocks(admission.Incarnation); err != nil {
		return err
	}
	return r.includeAdmission(admission, submitter, done)
}

// flushReports adds the machine's postponed records of refusals to the open block when they are due.
func (r *Replica) flushReports() {
	p := &r.proposer
	if p.reportsDueAt == 0 || p.reportsDueAt > r.env.Elapsed() {
		return
	}
	reports, hasMore := r.machine.FlushReports(r.getNextBlockTime())
	if p.reportsDueAt = 0; hasMore {
		p.reportsDueAt = r.env.Elapsed() + reportFlushDelay
	}
	for _, report := range reports {
		_ = r.includeAdmission(statemachine.Admission{Include: report}, "", nil) // It returns only Admission.Err.
	}
}

// includeAdmission is the part of admitTransaction that follows the machine's decision.
func (r *Replica) includeAdmission(
	admission statemachine.Admission, submitter string, done func([]byte, *ir.Error),
) *ir.Error {
	p := &r.proposer
	if admission.IsReportPending && p.reportsDueAt == 0 {
		p.reportsDueAt = r.env.Elapsed() + reportFlushDelay
	}
	if admission.Include == nil {
		if admission.Err == nil && done != nil {
			return ir.Errorf(ir.CodeInternal, "the machine of ledger %d neither admitted nor refused the transaction", r.config.Ledger)
		}
		return admission.Err
	}
	size := getEncodedSize(admission.Include)
	if p.size+size > maxBlockSize || p.work > 0 && p.work+admission.Work > statemachine.MaxBlockWork {
		r.closeBlock()
	}
	if admission.Err == nil && done != nil {
		p.waiters = append(p.waiters, waiter{
			position: len(p.transactions), done: done, submitter: submitter, size: uint64(size),
		})
		p.uncommittedShares.Add(submitter, uint64(size))
	}
	if !admission.IsDeferrable && !admission.Timing.IsDeferrable {
		p.deferredUntil = 0
	} else if len(p.transactions) == 0 {
		p.deferredUntil = r.env.Elapsed() + maxDeferral
	}
	if r.config.FindOrigin != nil {
		if origin, hasMessages := r.config.FindOrigin(admission.Include); hasMessages {
			p.admissions = append(p.admissions, stage.Admission{Origin: origin, AdmittedAt: r.env.Elapsed()})
		}
	}
	p.transactions = append(p.transactions, admission.Include)
	p.size += size
	p.work += admission.Work
	p.uncommittedBytes += size
	if admission.DueAt != 0 {
		r.advanceNextBlock(admission.DueAt)
	}
	if admission.EndsBlock {
		r.closeBlock()
	}
	return admission.Err
}

// hasRoom reports whether the share of submitter takes size more bytes. It always takes one transaction.
// A transaction without a submitter has no share, and is left to Admit.
func (p *proposer) hasRoom(submitter string, size, maxBytes int) bool {
	used := p.uncommittedShares.Used[submitter]
	return submitter == "" || used == 0 ||
		share.Allows(uint64(maxBytes), uint64(p.uncommittedBytes), used, uint64(size))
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
		if r.leader != r.self || !r.recovery.isCurrent || !r.clock.isMedian {
			return
		}
		// A new leader knows which entries are committed only once one of its own term is.
		if r.log.getTerm(r.hardState.Commit) != r.hardState.Term {
			return
		}
		r.startProposer()
	}
	for index := range p.proposals[:len(p.proposals)-len(p.heldEntries)] {
		if proposed := &p.proposals[index]; proposed.position.index <= min(r.hardState.Commit, r.consensus.writtenIndex) {
			p.releaseUncommitted(proposed)
		}
	}
	r.flushReports()
	if r.getProposalDeadline() <= r.env.Elapsed() {
		r.closeBlock()
	}
	if r.getReplicationDeadline() <= r.env.Elapsed() {
		r.replicateBlocks()
	}
	dueAt := min(r.getProposalDeadline(), r.getReplicationDeadline(), cmp.Or(p.reportsDueAt, never))
	r.setDeadline(&p.timer, dueAt, nil)
}

// getReplicationDeadline leaves time for the block that is due then to close and replicate first.
func (r *Replica) getReplicationDeadline() time.Duration {
	if len(r.proposer.heldEntries) == 0 {
		return never
	}
	return r.proposer.nextReplicationAt + r.getBlockInterval()/2
}

func (r *Replica) getProposalDeadline() time.Duration {
	if p := &r.proposer; len(p.transactions) > 0 {
		return min(max(p.nextBlockAt, p.deferredUntil), r.getEmptyBlockDeadline())
	}
	return r.getEmptyBlockDeadline()
}

func (r *Replica) getEmptyBlockDeadline() time.Duration {
	switch p := &r.proposer; {
	case p.witnesses.isCheckingTime() || r.awaitsWitnessTime():
	case r.clock.hasUnsavedStep || p.witnesses.needsServiceBlock() || p.witnesses.hasUnannouncedMember():
		return p.nextBlockAt
	case p.witnesses.isWaiting():
	case p.wake <= r.applied.time && r.applied.height > 0:
		// Work is left over. More blocks do not help a replica that cannot keep up with them.
		if r.getApplyLag() > maxClientApplyLag {
			return never
		}
		return p.nextBlockAt
	case p.wake > p.lastBlockTime || p.lastBlockTime == 0:
		return max(p.nextBlockAt, r.toDeadline(toClockValue(p.wake)))
	}
	return never
}

func (r *Replica) startProposer() {
	r.proposer = proposer{isActive: true, lastBlockTime: r.readLastBlockTime(), wake: r.machine.GetNextWake()}
	r.startAdmissionScan()
	r.startWitnessPoll()
	r.notifyWatchers()
}

// closeBlock gives the open block, which may be empty, its time.
func (r *Replica) closeBlock() {
	p := &r.proposer
	block := statemachine.Block{Time: r.getNextBlockTime(), Transactions: p.transactions}
	block.ClockStep = r.clock.skipped.getClockStep(p.lastBlockTime)
	block.PrecedesService = p.witnesses.isBlocking()
	p.witnesses.announceMembers()
	p.lastBlockTime = block.Time
	r.stages.RecordClose(block.Time, r.env.Elapsed(), p.admissions)
	p.heldEntries = append(p.heldEntries, &pb.Entry{Data: encodeBlock(block, r.clock.corrections, p.size)})
	p.proposals = append(p.proposals, proposal{
		finalAt:          toClockValue(p.lastBlockTime.Add(r.config.FinalityDelay)),
		uncommittedBytes: p.size,
		waiters:          p.waiters,
	})
	r.clock.hasUnsavedStep = false
	clear(p.transactions)
	p.transactions = p.transactions[:0]
	p.size, p.work = 0, 0
	p.waiters, p.admissions = nil, p.admissions[:0]
	p.lastBlockAt = r.env.Elapsed()
	p.nextBlockAt = p.lastBlockAt + r.getBlockInterval()
	r.counters.BlocksProposed++
	if r.env.Elapsed() >= p.nextReplicationAt || getDataSize(p.heldEntries) >= maxAppendBytes/2 {
		r.replicateBlocks()
	}
}

// replicateBlocks puts the held blocks into the log together.
func (r *Replica) replicateBlocks() {
	p := &r.proposer
	if len(p.heldEntries) == 0 {
		return
	}
	firstIndex := r.proposeEntries(p.heldEntries...)
	held := p.proposals[len(p.proposals)-len(p.heldEntries):]
	for offset := range held {
		held[offset].position = logPosition{term: r.hardState.Term, index: firstIndex + uint64(offset)}
	}
	p.heldEntries, p.nextReplicationAt = nil, r.env.Elapsed()+r.config.ReplicationInterval
}

// proposeEntries appends entries to a leader's log and returns the index of the first.
func (r *Replica) proposeEntries(entries ...*pb.Entry) uint64 {
	checkError(r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.self.getRaftID()), Entries: entries}))
	firstIndex := r.consensus.proposedIndex + 1
	r.consensus.proposedIndex += uint64(len(entries))
	return firstIndex
}

// takeWaiters returns the clients that wait for the committed entry at position.
func (p *proposer) takeWaiters(position logPosition) []waiter {
	if len(p.proposals) == 0 || p.proposals[0].position != position {
		return nil
	}
	taken := p.proposals[0]
	p.proposals[0], p.proposals = proposal{}, p.proposals[1:]
	p.releaseUncommitted(&taken)
	return taken.waiters
}

func (r *Replica) stopProposer() {
	r.proposer.timer.stop()
	r.proposer.scan.timer.stop()
	r.proposer.witnesses.stop()
	stopped, unproven := r.proposer, r.takeUnprovenWaiters()
	r.proposer = proposer{}
	unknownFate := r.newUnavailableError("stopped leading, so the transaction may or may not take effect")
	failWaiters(unproven, unknownFate)
	for _, proposed := range stopped.proposals {
		if proposed.position.index == 0 {
			failWaiters(proposed.waiters, r.newNotLeaderError())
		} else {
			failWaiters(proposed.waiters, unknownFate)
		}
	}
	if len(stopped.waiters) > 0 {
		failWaiters(stopped.waiters, r.newNotLeaderError())
	}
}
