package witness

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

// offerTransactions sets isConfirmed and refusal of the witness that has answered with transactions.
func (p *Poll) offerTransactions(witness *polledWitness, transactions [][]byte) {
	var inactive [][]byte
	witness.checkedIncarnation, _ = p.parts.GetIncarnations()
	witness.refusal = nil
	for _, transaction := range transactions {
		if slices.ContainsFunc(witness.inactive, func(known []byte) bool { return bytes.Equal(known, transaction) }) {
			inactive = append(inactive, transaction)
			continue
		}
		switch refusal := p.leader.Admit(transaction, func([]byte, *ir.Error) { witness.pendingCount-- }); {
		case refusal == nil:
			witness.pendingCount++
		case refusal.Code == ir.CodeInactiveProfile:
			inactive = append(inactive, transaction)
		case witness.refusal == nil && refusal.Code != ir.CodeDuplicateBatch:
			witness.refusal = refusal
		}
	}
	witness.inactive = inactive
	if witness.pendingCount > 0 {
		witness.refusal = nil // A transaction may be refused only because a pending one is not final yet.
	} else if witness.refusal == nil {
		witness.refusal = cmp.Or(p.machine.CheckWitnessAnswer(transactions), p.checkStatements(witness))
		if witness == p.witnesses[0] {
			witness.refusal = cmp.Or(witness.refusal, p.checkTermIncarnation())
		}
	}
	if witness.pendingCount == 0 && (p.wait == nil || witness.refusal == nil && len(p.wait.overridden) == 0) {
		p.reportLostDelivery(witness)
	}
	// A stopped machine takes its evidence for a duplicate, and a revocation may end the stop.
	witness.isConfirmed = witness.pendingCount == 0 && witness.refusal == nil && !p.machine.IsStopped()
}

// reportLostDelivery stops the machine if the last answer of witness has a batch that an earlier restart lost.
func (p *Poll) reportLostDelivery(witness *polledWitness) {
	if report := p.machine.ReportLostDelivery(witness.Ledger, witness.report.deliveries); report != nil {
		witness.pendingCount++
		p.leader.Include(report, func([]byte, *ir.Error) { witness.pendingCount-- })
	}
}

// checkStatements reports a missing block only once the blocks of earlier terms are applied.
func (p *Poll) checkStatements(witness *polledWitness) *ir.Error {
	err := p.machine.CheckWitnessedStatements(witness.Ledger, witness.report.statements)
	if err != nil && p.parts.Applied.Index < p.parts.Node.GetTermStartIndex() {
		return ir.Errorf(ir.CodeUnavailable, "the log is applied up to index %d of %d",
			p.parts.Applied.Index, p.parts.Node.GetTermStartIndex())
	}
	return err
}

// checkTermIncarnation fails while the term shows a restore that the machine has not applied.
func (p *Poll) checkTermIncarnation() *ir.Error {
	if applied, _ := p.parts.GetIncarnations(); p.parts.Node.GetTerm() >= (applied + 1).GetOffset() {
		return ir.Errorf(ir.CodeInvalidRevision, "a replica has started incarnation %d, and the leader lacks the "+
			"revision of that restore; start a neighbour and run `hopgate registry resume`",
			p.parts.Node.GetTerm()/ir.IncarnationSpan)
	}
	return nil
}

func (p *Poll) handleAnswer(witness *polledWitness, report *witnessReport, transactions [][]byte) {
	env := p.parts.Env
	witness.report, witness.timeOffset = report, report.time-env.Elapsed()
	p.followWitnessTime(witness)
	if p.isChecked(witness) && p.isPollingDeliveries() && witness != p.witnesses[0] {
		p.reportLostDelivery(witness)
		return
	}
	if p.IsCheckingTime() { // No block can install a retirement of the witness for whose time the leader waits.
		p.machine.PreviewRevisions(transactions)
		p.updateWitnesses()
	}
	if p.wait != nil {
		p.checkTime(witness)
	}
	if !p.IsCheckingTime() && witness.pendingCount == 0 {
		p.offerTransactions(witness, transactions)
	}
	if p.wait != nil {
		p.advanceWait(witness)
	}
	witness.isComplete = p.wait == nil && witness.isConfirmed && !witness.isFromDisk && env.Elapsed() >= p.transitEnd
}

func (p *Poll) receiveAnswer(from string, answer clientwire.WitnessFrame, frameSize int, isProxied bool) error {
	index := slices.IndexFunc(p.witnesses, func(w *polledWitness) bool { return slices.Contains(w.Replicas, from) })
	if index < 0 {
		return errors.New("the sender is not a replica of a witness")
	}
	witness := p.witnesses[index]
	witness.isFromDisk = answer.Kind == clientwire.KindWitnessDiskReport
	report, err := decodeWitnessReport(answer.Items[0])
	if err != nil {
		return err
	}
	answer.Items = answer.Items[1:]
	if witness.transactions, witness.isSmall = nil, frameSize <= maxSmallAnswerSize; witness.isSmall {
		witness.transactions = answer.Items
	}
	if witness.isProxied = isProxied; !isProxied {
		witness.lastDirectAt = p.parts.Env.Elapsed()
	}
	if p.disk != nil {
		p.disk.handleAnswer(witness, report, answer.Items)
		return nil
	}
	p.handleAnswer(witness, report, answer.Items)
	if witness.responder = from; witness.isComplete {
		p.releaseConnections(witness, from)
	}
	return nil
}
