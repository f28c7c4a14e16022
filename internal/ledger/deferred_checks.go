package ledger

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// Signatures would be the largest part of a hub's admissions, and nothing observes a transaction before its entry is in
// the log. So a leader verifies its agents' transactions together, before it replicates them. An agent that has
// submitted an invalid signature is verified at once from then on. journal/decisions/deferred-checks.md has the measurements.
const (
	// A batch is offloaded at maxDeferredCount transactions, or at minOffloadedCount within deferredCheckLead of
	// its entry's deadline. What remains at the deadline is verified by the event loop.
	minOffloadedCount, maxDeferredCount = 12, 64
	deferredCheckLead                   = 30 * time.Millisecond
)

// uncheckedTransaction is an admitted transaction whose check is not finished.
type uncheckedTransaction struct {
	*statemachine.DeferredCheck
	submission
}

// deferredChecks is a leader's unfinished admissions, oldest first.
type deferredChecks struct {
	unchecked []uncheckedTransaction
	// finishedCount is the number of those that have left unchecked.
	finishedCount int
	// offloaded is the batch of the running job, or nil. A job may outlast its proposer.
	offloaded *[][]signature.Check
	// invalid has the first bytes of the transactions that have failed their checks and are not dropped yet.
	invalid          []*byte
	distrustedAgents []string
}

// admitSubmission is admitTransaction, except that a trusted agent may get its refusal in a later event.
func (p *proposer) admitSubmission(offered submission) *ir.Error {
	r, checks := p.replica, &p.checks
	machine, ok := r.machine.(statemachine.DeferringMachine)
	if !ok || offered.done != nil || slices.Contains(checks.distrustedAgents, offered.agent) {
		return r.admitTransaction(offered.transaction, offered.done)
	}
	return r.admitWith(func(transaction []byte, now ir.Time) statemachine.Admission {
		admission := machine.AdmitUnverified(transaction, now)
		if admission.Deferred != nil {
			checks.unchecked = append(checks.unchecked, uncheckedTransaction{admission.Deferred, offered})
		}
		return admission
	}, offered.transaction, nil)
}

// admitOrRecheck calls admit. No transaction is refused because of one that is invalid, such as a forgery with
// its sequence number.
func (p *proposer) admitOrRecheck(admit admitFunction, transaction []byte, now ir.Time) statemachine.Admission {
	admission := admit(transaction, now)
	if admission.Err != nil && admission.Err.Code == ir.CodeDuplicateBatch && !p.finishAllChecks() {
		return admit(transaction, now)
	}
	return admission
}

func (c *deferredChecks) listSignatures() [][]signature.Check {
	groups := make([][]signature.Check, len(c.unchecked))
	for index := range c.unchecked {
		groups[index] = c.unchecked[index].Signatures
	}
	return groups
}

// offloadChecks starts a batch if one is due. The open entry is due at the monotonic time entryDeadline.
func (p *proposer) offloadChecks(entryDeadline time.Duration) {
	r, checks := p.replica, &p.checks
	count, remainingTime := len(checks.unchecked), entryDeadline-r.env.Elapsed()
	isDue := count >= maxDeferredCount || count >= minOffloadedCount && remainingTime <= deferredCheckLead
	if !isDue || checks.offloaded != nil || remainingTime <= 0 {
		return
	}
	groups, endCount := checks.listSignatures(), checks.finishedCount+count
	checks.offloaded = &groups
	r.env.OffloadJob(func() { r.config.Verifier.RememberValid(groups) }, func() {
		if checks.offloaded == &groups {
			checks.offloaded = nil
			if !p.finishChecks(max(endCount-checks.finishedCount, 0)) {
				p.finishAllChecks() // The agent's other transactions must not outlast the undone one.
			}
		}
	})
}

// finishAllChecks reports whether all unchecked transactions were valid.
func (p *proposer) finishAllChecks() (areValid bool) {
	if len(p.checks.unchecked) > 1 {
		p.replica.config.Verifier.RememberValid(p.checks.listSignatures())
	}
	return p.finishChecks(len(p.checks.unchecked))
}

// finishChecks finishes the oldest count checks, and reports whether all were valid.
func (p *proposer) finishChecks(count int) (areValid bool) {
	checks, areValid := &p.checks, true
	for _, finished := range checks.unchecked[:count] {
		if err := finished.Finish(); err != nil {
			areValid, p.reportsDueAt = false, p.replica.env.Elapsed()
			checks.invalid = append(checks.invalid, &finished.transaction[0])
			if !slices.Contains(checks.distrustedAgents, finished.agent) {
				checks.distrustedAgents = append(checks.distrustedAgents, finished.agent)
			}
			finished.refuse(err)
		}
	}
	checks.unchecked, checks.finishedCount = slices.Delete(checks.unchecked, 0, count), checks.finishedCount+count
	return areValid
}

// dropInvalidTransactions finishes all checks, and removes the transactions that have failed from the open entry.
func (p *proposer) dropInvalidTransactions() {
	if p.finishAllChecks(); len(p.checks.invalid) == 0 {
		return
	}
	proposals := p.proposals[len(p.proposals)-len(p.openEntry.blocks):]
	for offset := range proposals {
		block, proposed := &p.openEntry.blocks[offset], &proposals[offset]
		for position, data := range slices.Backward(block.Transactions) {
			index := slices.IndexFunc(p.checks.invalid, func(first *byte) bool { return len(data) > 0 && first == &data[0] })
			if index < 0 {
				continue
			}
			p.checks.invalid = slices.Delete(p.checks.invalid, index, index+1)
			block.Transactions = slices.Delete(block.Transactions, position, position+1)
			proposed.removeTransaction(position, raftlog.GetEncodedSize(data))
			p.uncommittedBytes -= raftlog.GetEncodedSize(data)
		}
	}
}

// removeTransaction accounts for the removal of an agent's transaction from the block.
func (p *proposal) removeTransaction(position, size int) {
	p.uncommittedBytes -= size
	for index := range p.waiters {
		if p.waiters[index].position > position {
			p.waiters[index].position--
		}
	}
}
