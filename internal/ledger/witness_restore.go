package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A ledger is down while the other ledgers install the revision that restores it. One that has restarted too cannot
// serve without that witness. So it lists and installs revisions for the operator, and serves nothing else.

// acceptsRevisions reports whether the leader waits only for the ledgers that the operator restores. One that
// awaits a restore may have lost a revision, and so takes revisions only from its witnesses and its own process.
func (p *witnessPoll) acceptsRevisions() bool {
	return p.isWaiting() && !p.replica.awaitsRestore() && len(p.wait.restoreRequest) > 0 && p.wait.isTimeChecked &&
		len(p.listStageBlockers(stageRegistryConfirmed)) == 0
}

// checkOperatorTime refuses a restore's request if the ledger's unchecked time is ahead of operatorTime. That request
// ends the comparison with a silent witness, so operatorTime replaces it unless a witness that serves has answered.
func (p *witnessPoll) checkOperatorTime(operatorTime ir.Time) *ir.Error {
	isServing := func(w *polledWitness) bool { return w.hasTimeAtStage(stageServing) }
	if !p.isCheckingTime() || slices.ContainsFunc(p.witnesses, isServing) {
		return nil
	}
	if lead := p.replica.getLedgerTime() - toClockValue(operatorTime); lead > maxWitnessTimeLead {
		return ir.Errorf(ir.CodeUnavailable, "after a reboot, its clocks are %s ahead of the operator's clock",
			lead.Round(time.Second))
	}
	return nil
}

// offerStoredAnswers finishes the check of the last answers of restored witnesses, which may have stopped since.
func (p *witnessPoll) offerStoredAnswers() {
	if !p.isBlocking() || p.isCheckingTime() {
		return
	}
	for _, witness := range p.witnesses {
		isUnchecked := witness.isSmall && !witness.isConfirmed && witness.pendingCount == 0
		if isUnchecked && slices.Contains(p.wait.restored, witness.Ledger) && !p.isSkipped(witness) {
			p.offerTransactions(witness, witness.transactions)
		}
	}
}

// ReadRevisions is Read for a caller that reads only the registry. A leader with Status.AcceptsRevisions confirms
// it too.
func (r *Replica) ReadRevisions(done func(machine statemachine.Machine, err *ir.Error)) {
	r.enqueueRead(&r.reads.revisionBatches, done)
}

// newRevisionReadContext is newReadContext with the incarnation 0, which no member has.
func (r *Replica) newRevisionReadContext() []byte {
	context := r.newReadContext()
	binary.LittleEndian.PutUint64(context, 0)
	return context
}

// mayConfirmRead reports whether this replica is a leader that confirms the reads with context.
func (r *Replica) mayConfirmRead(context []byte) bool {
	return r.isLeading() || binary.LittleEndian.Uint64(context) == 0 && r.proposer.witnesses.acceptsRevisions()
}
