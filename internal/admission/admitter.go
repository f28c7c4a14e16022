// Package admission decides which transactions a leader puts into its log. It reads the final state through
// State and owns the leader's view of the pending transactions. Apply checks everything that a promise rests
// on again and never reads this view, so a wrong decision here costs only time.
package admission

import (
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// delayReportInterval is the least time between the admitted reports of one sublink.
const delayReportInterval ir.Duration = 500

// Admitter implements statemachine.Admitter and statemachine.LoadReporter for one term of a leader.
type Admitter struct {
	state  State
	ledger ir.LedgerID

	inbound    inboundLinks
	clients    clients
	congestion congestion.Leader
	refusals   refusalReporter
	witnessed  witnessedCheckpoints
	// commitLag is that of the last ObserveLoad.
	commitLag ir.Duration
	// acknowledgementTimes has the last two results of predictAcknowledgement.
	acknowledgementTimes [2]ir.Time
	// registry has the admitted revisions, or is nil.
	registry *registry.Registry
	// delayReportedAt has the time of the last admitted report of each outbound sublink.
	delayReportedAt map[ir.SublinkID]ir.Time
}

// New returns the admitter of a leader whose log has the pending blocks, oldest first.
func New(state State, ledger ir.LedgerID, pending []statemachine.Block) *Admitter {
	a := &Admitter{
		state: state, ledger: ledger, inbound: newInboundLinks(state),
		clients:   clients{state: state, ledger: ledger, producers: map[producerKey]uint64{}},
		refusals:  refusalReporter{state: state, limits: map[reportKey]*reportLimit{}},
		witnessed: witnessedCheckpoints{}, delayReportedAt: map[ir.SublinkID]ir.Time{},
	}
	for _, block := range pending {
		batch := state.NewBatch(block.Time) // never verified: a leader admitted these transactions
		for _, encoded := range block.Transactions {
			// A refusal here only means that Apply will refuse the transaction too.
			switch checked := state.DecodeTransaction(batch, encoded); transaction := checked.Decoded.(type) {
			case *ir.ClientTransaction:
				_ = a.clients.admitTransaction(transaction, checked.Work, block.Time)
			case *ir.Delivery:
				a.inbound.getSublink(transaction.GetSublinkID()).addBatch(transaction.Sequence)
			case *ir.ProtocolTransaction:
				a.inbound.getLink(transaction.Link).addChange(checked.LinkChange, block.Time)
			case *ir.RevisionTransaction:
				_ = a.admitRevision(transaction.Revision)
			}
		}
	}
	return a
}

// Admit implements statemachine.Admitter.
func (a *Admitter) Admit(encoded []byte, now ir.Time) statemachine.Admission {
	a.inbound.now = now
	batch := a.state.NewBatch(now)
	checked := a.state.DecodeTransaction(batch, encoded)
	batch.Verify()
	admitted := statemachine.Admission{Include: encoded, Timing: getTiming(checked.Decoded), Work: checked.Work}
	err := a.state.CheckTransaction(checked, now)
	if err == nil {
		err = a.admitChecked(&admitted, batch, checked, now)
	}
	if err != nil {
		return statemachine.Admission{Include: a.refusals.reportRefusal(checked.Decoded, err, now), Err: err}
	}
	a.inbound.pacing.RecordTransaction(len(encoded))
	return admitted
}

// admitChecked compares a transaction that the final state allows with the pending ones, and adds it to them.
func (a *Admitter) admitChecked(
	admitted *statemachine.Admission, batch *verifier.Batch, checked Transaction, now ir.Time,
) *ir.Error {
	switch transaction := checked.Decoded.(type) {
	case *ir.ClientTransaction:
		admitted.HasMessages = true
		a.correctPrediction(transaction.Sender, now)
		return a.admitClientTransaction(transaction, checked.Work, now)
	case *ir.Delivery:
		if err := a.inbound.checkDelivery(batch, transaction, now); err != nil {
			return err
		}
		bundle, _ := ir.DecodeRawBundle(transaction.Body) // a malformed body costs what decoded of it
		a.inbound.addDelivery(admitted, transaction, &bundle, now)
		a.predictAcknowledgement(bundle.Packets, now)
		a.congestion.Monitor.AddBatch(
			a.state.GetRegistry(), transaction.GetSublinkID(), bundle.Packets, admitted.Origin.EarliestAt, now)
	case *ir.SkipTransaction:
		return checkPause(a.state.GetRegistry(), transaction.Start.Link)
	case *ir.ProtocolTransaction:
		return a.inbound.getLink(transaction.Link).admitChange(checked.LinkChange, now)
	case *ir.CheckpointTransaction:
		if transaction.Checkpoint.Ledger != a.ledger {
			admitted.Timing = statemachine.Timing{HasNoOutput: true, IsDeferrable: true}
			return a.witnessed.admitCheckpoint(transaction)
		}
	case *ir.RevisionTransaction:
		return a.admitRevision(transaction.Revision)
	case *ir.DelayReport:
		if now.Sub(a.delayReportedAt[transaction.Sublink]) < delayReportInterval {
			return ir.Errorf(ir.CodeDuplicateBatch, "the sublink was reported in the last %d ms", delayReportInterval)
		}
		a.delayReportedAt[transaction.Sublink] = now
	case *ir.CongestionNotice:
		return a.congestion.AdmitNotice(admitted.Include)
	case *ir.RefusalReport:
		return ir.Errorf(ir.CodeUnauthorized, "only a leader makes refusal reports")
	}
	return nil
}

func (a *Admitter) admitRevision(signed []byte) *ir.Error {
	current := a.state.GetRegistry()
	if a.registry != nil && a.registry.Revision() > current.Revision() {
		current = a.registry
	}
	next, err := a.state.ExtendRegistry(current, signed)
	if err == nil {
		a.registry = next
	}
	return err
}

// FinishBlock implements statemachine.Admitter.
func (a *Admitter) FinishBlock(blockTime ir.Time, result statemachine.Result) {
	for applied, err := range result.Applied.(AppliedBlock).ListTransactions() {
		switch transaction := applied.Decoded.(type) {
		case *ir.ClientTransaction:
			a.clients.finishTransaction(transaction, applied.Work, err)
		case *ir.Delivery:
			a.inbound.finishDelivery(transaction, applied, err, blockTime)
		case *ir.ProtocolTransaction:
			if link := a.inbound.links[transaction.Link]; link != nil {
				link.finishChange()
			}
		}
	}
	a.inbound.applyRegistry()
}

// GetSubmitter implements statemachine.Admitter.
func (*Admitter) GetSubmitter(transaction []byte) string { return ir.ReadClaimedSender(transaction) }

// GetInbound returns the progress of an inbound sublink.
func (a *Admitter) GetInbound(id ir.SublinkID) linkquery.Inbound { return a.inbound.GetInbound(id) }

// Query implements statemachine.Admitter.
func (a *Admitter) Query(request []byte) ([]byte, *ir.Error) {
	return linkquery.Serve(struct {
		linkquery.FinalState
		*inboundLinks
	}{a.state, &a.inbound}, request)
}
