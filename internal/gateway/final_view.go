package gateway

import (
	"cmp"
	"iter"

	"github.com/fallowmere/hopgate/internal/admission"
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// NewAdmitter implements statemachine.Machine.
func (g *Gateway) NewAdmitter(pending []statemachine.Block) statemachine.Admitter {
	return admission.New(finalView{FinalState: g, gateway: g}, g.config.Ledger, pending)
}

// finalView implements admission.State. No method changes the gateway.
type finalView struct {
	linkquery.FinalState
	gateway *Gateway
}

func (v finalView) NewBatch(now ir.Time) *verifier.Batch {
	return v.gateway.newBatch(v.gateway.registry, now)
}

func (v finalView) DecodeTransaction(batch *verifier.Batch, encoded []byte) admission.Transaction {
	prepared := v.gateway.decodeTransaction(batch, encoded)
	return prepared.describeForAdmission()
}

func (t *preparedTransaction) describeForAdmission() admission.Transaction {
	return admission.Transaction{
		Decoded: t.decoded, Check: t.check, Work: t.estimatedWork, LinkChange: t.linkChange,
		ForgedSignatureCount: t.forgedSignatureCount, Hop: t.arrival.Hop,
	}
}

// ListTransactions implements admission.AppliedBlock.
func (b *preparedBlock) ListTransactions() iter.Seq2[admission.Transaction, *ir.Error] {
	return func(yield func(admission.Transaction, *ir.Error) bool) {
		for index := range b.transactions {
			if applied := &b.transactions[index]; !yield(applied.describeForAdmission(), applied.refusal) {
				return
			}
		}
	}
}

func (v finalView) CheckTransaction(checked admission.Transaction, now ir.Time) *ir.Error {
	g := v.gateway
	if err := cmp.Or(g.checkStopped(checked.Decoded), checked.Check.Err); err != nil {
		return err
	}
	switch transaction := checked.Decoded.(type) {
	case *ir.ClientTransaction:
		if !g.state.ExtraWork.HasTokens(transaction.Sender, now, extraWorkRate) {
			return newClientOverloadError(transaction.Sender)
		}
	case *ir.CursorTransaction:
		return g.checkCursor(transaction.Cursor, now)
	case *ir.SkipTransaction:
		return g.checkOutboxStart(transaction.Start, now)
	case *ir.StreamEndsTransaction:
		return g.checkStreamEnds(&transaction.StreamEnds)
	case *ir.CheckpointTransaction:
		if transaction.Checkpoint.Ledger == g.config.Ledger {
			return g.checkRollbackEvidence(transaction)
		}
		return g.state.Witness.checkNewer(transaction)
	case *ir.DelayReport:
		id := transaction.Sublink
		if outbox := g.links.outbound[id.Link()].FindOutbox(id.Index()); outbox == nil || outbox.OldestHeight == 0 {
			return ir.Errorf(ir.CodeDuplicateBatch, "sublink %d of link %d has no batch", id.Index(), id.Link())
		}
	}
	return nil
}

func (finalView) ClassifyRefusal(transaction ir.Transaction, err *ir.Error) (ir.LinkID, bool) {
	return getLink(transaction), isLogged(transaction, err)
}

func (v finalView) DescribeRefusal(transaction ir.Transaction, err *ir.Error) ir.Refusal {
	return v.gateway.describeRefusal(transaction, err)
}

func (finalView) EstimateWork(size, itemCount int) int { return estimateWork(size, itemCount) }

func (v finalView) GetCursor(id ir.SublinkID) uint64 { return v.gateway.GetCursor(id) }

func (v finalView) CheckInboundLink(id ir.LinkID) *ir.Error {
	_, err := getInboundProfile(v.gateway.registry, v.gateway.config.Ledger, id)
	return err
}

func (v finalView) NewLinkOverlay(id ir.LinkID) protocol.Store {
	return &overlayStore{base: v.gateway.links.getLinkState(id).Store}
}

func (v finalView) GetLink(id ir.LinkID) (protocol.Protocol, *protocol.Link) {
	g := v.gateway
	profile := g.registry.GetProfile(id)
	return g.config.Protocols[profile.Link.Protocol], &protocol.Link{
		Network: g.network, Profile: profile, Now: g.state.Time, ClockSteps: g.state.ClockSteps,
		Report: func(*ir.Error) {}, LogClaim: func(ir.Checkpoint) {},
	}
}

func (v finalView) GetProducerSequence(transaction *ir.ClientTransaction, now ir.Time) (uint64, *ir.Error) {
	if err := v.gateway.checkProducerIncarnation(transaction, now); err != nil {
		return 0, err
	}
	return v.gateway.producers.loadProducer(encodeProducer(transaction), transaction).last, nil
}

func (finalView) CheckProducerSequence(transaction *ir.ClientTransaction, last uint64, now ir.Time) *ir.Error {
	return checkClientTransaction(transaction, last, now)
}

func (v finalView) PredictLoads(transaction *ir.ClientTransaction) ([]congestion.PathLoad, *ir.Error) {
	return v.gateway.predictLoads(transaction)
}

func (v finalView) GetMaxBacklog(client string, bottleneck congestion.Bottleneck) int64 {
	return v.gateway.retrier.getMaxBacklog(client, bottleneck)
}

func (v finalView) GetAcknowledgementTime(now ir.Time) ir.Time {
	decidedBy := now.Add(timerInterval + v.gateway.ledger.BlockInterval)
	return roundUp(decidedBy, acknowledgementInterval, v.gateway.getPhase())
}

func (v finalView) ExtendRegistry(current *registry.Registry, signed []byte) (*registry.Registry, *ir.Error) {
	next, err := extendRegistry(current, signed)
	if err != nil {
		return nil, err
	}
	return next, v.gateway.checkSupport(next)
}
