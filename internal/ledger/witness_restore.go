package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// A ledger is down while the other ledgers install the revision that restores it. One that has restarted too cannot
// serve without that witness. So it lists and installs revisions for the operator, and serves nothing else.

// acceptsRevisions reports whether the leader waits only for the ledgers that the operator restores.
func (p *witnessPoll) acceptsRevisions() bool {
	return p.isWaiting() && len(p.wait.restoreRequest) > 0 && p.wait.isTimeChecked &&
		len(p.listStageBlockers(stageRegistryConfirmed)) == 0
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
