package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A transaction is refused when applying lags finality by its submitter's limit. Agents are refused
// last, because their transactions reduce the backlog of the whole network. A light client is no
// cause of the lag, and is refused after the other clients.
const (
	maxClientApplyLag      = time.Second
	maxLightClientApplyLag = 2500 * time.Millisecond
	maxAgentApplyLag       = 3 * time.Second
)

// agentRetryDelay is how long an agent waits after such a refusal.
const agentRetryDelay ir.Duration = 100

// reportFlushDelay is the time from a refusal whose record is postponed to Machine.FlushReports.
const reportFlushDelay = time.Second

// Submit offers a client's transaction, which the caller must not modify afterwards. done gets the
// machine's response when the block is final, or an error. After ir.CodeUnavailable the
// transaction may or may not take effect; after any other code it does not.
func (r *Replica) Submit(transaction []byte, done func(response []byte, err *ir.Error)) {
	isOffered := false
	refuse := func(refusal *ir.Error) { done(nil, refusal) }
	r.env.RunEvent(func() {
		if r.isLeading() || ir.IsRevisionTransaction(transaction) && r.proposer.witnesses.AcceptsRevisions() {
			r.proposer.offerTransaction(submission{transaction: transaction, done: done, refuse: refuse})
		} else {
			refuse(r.newNotLeaderError())
		}
		isOffered = true
	})
	if !isOffered {
		refuse(r.group.NewUnavailableError("is stopping or reloading its state"))
	}
}

func (r *Replica) newNotLeaderError() *ir.Error {
	if r.node.GetLeader() == nil || r.node.IsLeader() {
		return ir.Errorf(ir.CodeNotLeader, "replica %s knows no serving leader of ledger %d; retry shortly", r.group.Self.Name, r.config.Ledger)
	}
	return ir.Errorf(ir.CodeNotLeader, "replica %s does not lead ledger %d; send the request to %s",
		r.group.Self.Name, r.config.Ledger, r.node.GetLeader().Name)
}

// admitTransaction adds a transaction to the open block or returns its refusal. done is nil for an
// agent's transaction.
func (r *Replica) admitTransaction(transaction []byte, done func([]byte, *ir.Error)) *ir.Error {
	return r.admitWith(r.machine.Admit, transaction, done)
}

// admitFunction is Machine.Admit or a variant of it.
type admitFunction func(transaction []byte, now ir.Time) statemachine.Admission

func (r *Replica) admitWith(admit admitFunction, transaction []byte, done func([]byte, *ir.Error)) *ir.Error {
	p := &r.proposer
	if !p.isActive {
		return r.newNotLeaderError()
	}
	if len(transaction) > ir.MaxTransactionSize {
		return ir.Errorf(ir.CodeTooLarge, "transaction of %d bytes exceeds the limit of %d", len(transaction), ir.MaxTransactionSize)
	}
	if r.scan.IsRunning() {
		return ir.Errorf(ir.CodeOverloaded, "the new leader of ledger %d has %d more pending log entries to read; retry later",
			r.config.Ledger, r.scan.GetRemainingCount())
	}
	if err := r.proposer.witnesses.CheckTimeLag(); err != nil {
		return err
	}
	now := r.env.Elapsed()
	p.closeDueBlocks(now)
	submitter := r.machine.GetSubmitter(transaction)
	if err := p.checkLoad(submitter, len(transaction), done != nil); err != nil {
		return err
	}
	admission := p.admitOrRecheck(admit, transaction, p.getBlockTime(now))
	if err := r.checkUnprovenBlocks(admission.Incarnation); err != nil {
		return err
	}
	if admission.IsReportPending && p.reportsDueAt == 0 {
		p.reportsDueAt = now + reportFlushDelay
	}
	if admission.Err != nil {
		done = nil
	}
	if admission.Include != nil {
		p.addTransaction(&admission, waiter{done: done, submitter: submitter}, now)
	} else if done != nil {
		return ir.Errorf(ir.CodeInternal, "the machine of ledger %d neither admitted nor refused the transaction", r.config.Ledger)
	}
	return admission.Err
}

// checkLoad refuses a transaction of size bytes while the leader is too far behind.
func (p *proposer) checkLoad(submitter string, size int, isClient bool) *ir.Error {
	r := p.replica
	maxBytes := r.config.MaxUncommittedBytes
	lag, maxLag := r.getLocalApplyLag(), maxClientApplyLag
	if !isClient {
		maxBytes, maxLag = 2*maxBytes, maxAgentApplyLag
	} else if len(p.proposals) > 0 {
		// With slow disks, the late blocks are uncommitted and so not in the pipeline.
		lag = max(lag, r.clock.GetQuorumTime()-p.proposals[0].finalAt)
	}
	if isClient && submitter != "" && p.recentBytes.IsLight(submitter) {
		maxLag = maxLightClientApplyLag
	}
	if p.uncommittedBytes >= maxBytes || lag > maxLag || isClient && !p.hasRoom(submitter, size, maxBytes) {
		r.counters.OverloadRefusals++
		err := ir.Errorf(ir.CodeOverloaded, "ledger %d has %d uncommitted bytes and applies blocks %d ms late; retry later",
			r.config.Ledger, p.uncommittedBytes, lag.Milliseconds())
		if !isClient {
			err.RetryAfter = agentRetryDelay
		}
		return err
	}
	return nil
}

// hasRoom reports whether the share of submitter takes size more bytes. It always takes one transaction.
// A transaction without a submitter has no share, and is left to Admit.
func (p *proposer) hasRoom(submitter string, size, maxBytes int) bool {
	used := p.uncommittedShares.Used.Get(submitter)
	return submitter == "" || used == 0 ||
		share.Allows(uint64(maxBytes), uint64(p.uncommittedBytes), used, uint64(size))
}

// flushReports adds the machine's postponed records of refusals to the open block when they are due.
func (p *proposer) flushReports() {
	now := p.replica.env.Elapsed()
	if p.reportsDueAt == 0 || p.reportsDueAt > now {
		return
	}
	reports, hasMore := p.replica.machine.FlushReports(p.getBlockTime(now))
	if p.reportsDueAt = 0; hasMore {
		p.reportsDueAt = now + reportFlushDelay
	}
	for _, report := range reports {
		p.includeOwnTransaction(report, statemachine.Timing{MayBeOvertaken: true}, nil)
	}
}

// includeOwnTransaction adds a transaction that needs no admission, unless it is nil, to the open block. done is optional.
func (p *proposer) includeOwnTransaction(transaction []byte, timing statemachine.Timing, done func([]byte, *ir.Error)) {
	if transaction != nil {
		now := p.replica.env.Elapsed()
		p.closeDueBlocks(now)
		p.addTransaction(&statemachine.Admission{Include: transaction, Timing: timing}, waiter{done: done}, now)
	}
}

// addTransaction adds what the machine has admitted at the monotonic time now to the open block. No block is due by then.
func (p *proposer) addTransaction(admission *statemachine.Admission, waiting waiter, now time.Duration) {
	r, timing, size := p.replica, &admission.Timing, raftlog.GetEncodedSize(admission.Include)
	if !timing.IsImmediate { // The finality delay starts no earlier than the end of Admit.
		now = r.env.Elapsed()
		p.closeDueBlocks(now)
	}
	if !p.openBlock.hasRoom(size, admission.Work) {
		p.closeBlock(now, false)
	}
	if waiting.done != nil {
		waiting.size = uint64(size)
		p.uncommittedShares.Add(waiting.submitter, waiting.size)
		p.recentBytes.Add(waiting.submitter, waiting.size, now)
	}
	p.uncommittedBytes += size
	added := openTransaction{data: admission.Include, work: admission.Work, waiter: waiting}
	if r.config.FindOrigin != nil {
		origin, hasMessages := r.config.FindOrigin(admission.Include)
		added.hasMessages, added.admission = hasMessages, stage.Admission{Origin: origin, AdmittedAt: now}
	}
	timing.HasNoOutput = timing.HasNoOutput && !admission.EndsBlock && p.openBlock.mayOvertake(timing.OrderKey) &&
		r.machine.HasRulesV4() && !p.witnesses.IsBlocking()
	p.openBlock.addTransaction(added, timing, p.scheduler.AddTransaction(timing, admission.Work, now, p.getBlockTime(now)))
	if timing.IsImmediate || admission.EndsBlock {
		p.closeBlock(now, timing.HasNoOutput)
	}
	p.planBlock(now)
}
