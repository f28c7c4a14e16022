package witness

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/ir"
)

// A ledger is down while the other ledgers install the revision that restores it. One that has restarted too cannot
// serve without that witness. So it lists and installs revisions for the operator, and serves nothing else.

// AcceptsRevisions reports whether the leader waits only for the ledgers that the operator restores. One that
// awaits a restore may have lost a revision, and so takes revisions only from its witnesses and its own process.
func (p *Poll) AcceptsRevisions() bool {
	return p.IsWaiting() && !p.parts.Node.AwaitsRestore() && len(p.wait.restoreRequest) > 0 && p.wait.isTimeChecked &&
		len(p.listStageBlockers(stageRegistryConfirmed)) == 0
}

// checkOperatorTime refuses a restore's request if the ledger's unchecked time is ahead of operatorTime. That request
// ends the comparison with a silent witness, so operatorTime replaces it unless a witness that serves has answered.
func (p *Poll) checkOperatorTime(operatorTime ir.Time) *ir.Error {
	isServing := func(w *polledWitness) bool { return w.hasTimeAtStage(stageServing) }
	if !p.IsCheckingTime() || slices.ContainsFunc(p.witnesses, isServing) {
		return nil
	}
	if lead := p.parts.Clock.GetLedgerTime() - clock.ToValue(operatorTime); lead > clock.MaxWitnessTimeLead {
		return ir.Errorf(ir.CodeUnavailable, "after a reboot, its clocks are %s ahead of the operator's clock",
			lead.Round(time.Second))
	}
	return nil
}

// offerStoredAnswers finishes the check of the last answers of restored witnesses, which may have stopped since.
func (p *Poll) offerStoredAnswers() {
	if !p.IsBlocking() || p.IsCheckingTime() {
		return
	}
	for _, witness := range p.witnesses {
		isUnchecked := witness.isSmall && !witness.isConfirmed && witness.pendingCount == 0
		if isUnchecked && slices.Contains(p.wait.restored, witness.Ledger) && !p.isSkipped(witness) {
			p.offerTransactions(witness, witness.transactions)
		}
	}
}
