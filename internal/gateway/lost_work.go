package gateway

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

// A restored ledger must not save again, under a new ID, a message that a lost block has sent. Such a
// message came from a client's transaction, an outcome callback or an execution. Stream ends cover executions.

// checkProducerIncarnation refuses a new sequence of a producer that started before the restore. The SDKs
// then report their unanswered transactions and start another producer. Such a producer's record has expired
// after MaxValidity plus ProducerRetention, and so has every transaction that it signed before the restore.
func (g *Gateway) checkProducerIncarnation(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	if restoredAt := g.state.Restore.getMaxLostTime(); restoredAt == 0 ||
		now.Sub(restoredAt) > ir.MaxValidity+ir.ProducerRetention {
		return nil
	}
	key := encodeProducer(transaction)
	p, incarnation := g.loadProducer(key, transaction), uint64(0)
	decodeFields(g.store.Get(addPrefix(prefixProducerIncarnation, key)), &incarnation)
	isFirst, isRepeat := !p.isKnown && transaction.Acknowledged == 0, p.isKnown && transaction.Sequence <= p.last
	if isFirst {
		err := g.checkFirstTransaction(transaction, now)
		if err != nil && g.isBeforeRestoreWallTime() {
			// WallTime can still decrease, and the SDKs treat rolled_back as permanent.
			return ir.Errorf(ir.CodeRateLimited, "%s was restored with a block time that is behind its clocks; correct them "+
				"or, if they are right, run the `hopgate ledger accept-clock` that `hopgate health` prints", g.ledger.Name)
		}
		return err
	}
	if isRepeat || incarnation == uint64(g.ledger.Incarnation) {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"the producer started before %s was restored, and lost blocks may have applied "+
			"its transactions; reconcile them and use a new producer", g.ledger.Name)
}

// checkFirstTransaction refuses an unknown producer's transaction that a lost block may have applied. Such a
// block accepted any validity up to MaxValidity, so only a signed creation time shows that a shorter one is new.
func (g *Gateway) checkFirstTransaction(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	restore, validity := &g.state.Restore, ir.DefaultValidity
	if g.hasRulesV3() && transaction.KeyCreatedAt == 0 && restore.Unreconciled.Keys[transaction.Sender] {
		validity = ir.MaxValidity
	}
	keyErr, limit := g.checkUnknownKey(transaction, now), restore.getMaxLostTime().Add(validity)
	// An SDK dates a transaction without a key by its signing, and the error must not speak of a key then.
	hasKey := !g.hasRulesV3() || transaction.KeyCreatedAt.Add(ir.DefaultValidity) != transaction.ValidUntil
	if keyErr != nil && hasKey || transaction.ValidUntil > limit {
		return keyErr
	}
	if validity == ir.MaxValidity {
		return ir.Errorf(ir.CodeRolledBack, "the transaction has no creation time, so it may precede the restore of %s; "+
			"use an SDK that signs one, or run this release's `hopgate ledger reconcile %s --keys --sender %s`",
			g.ledger.Name, g.ledger.Name, transaction.Sender)
	}
	return ir.Errorf(ir.CodeRolledBack, "the transaction may precede the restore of %s, and a lost block may "+
		"have applied it; reconcile it and sign a new one, with valid_until above %d", g.ledger.Name, limit)
}

func (g *Gateway) recordProducerIncarnation(key []byte) {
	if g.ledger.Incarnation > 0 {
		g.store.Set(addPrefix(prefixProducerIncarnation, key), encodeFields(uint64(g.ledger.Incarnation)))
	}
}

func (g *Gateway) deleteProducerIncarnation(key []byte) {
	if g.ledger.Incarnation > 0 {
		g.store.Delete(addPrefix(prefixProducerIncarnation, key))
	}
}

// checkAttemptIncarnation refuses a verified attempt that source made before it was restored. The source
// repeats the messages that it kept. A lost one must not execute after its sender has found no outcome and
// sent it again, nor after a later message of its ordered channel. A ledger that lacks the restore's revision
// still accepts lost messages, so checkIncarnationKnown refuses those of the new incarnation there.
func (g *Gateway) checkAttemptIncarnation(packet *ir.Packet, source ir.LedgerID) *ir.Error {
	record, incarnation := g.registry.GetLedger(source), packet.Hops()[0].Checkpoint.GetIncarnation()
	if incarnation >= record.Incarnation {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"the attempt is from incarnation %d of %s, which was restored and resends the messages that it has kept",
		incarnation, record.Name)
}

// checkIncarnationKnown refuses a verified attempt that source made after a restore whose revision this ledger lacks.
func (g *Gateway) checkIncarnationKnown(packet *ir.Packet, source ir.LedgerID) *ir.Error {
	record, incarnation := g.registry.GetLedger(source), packet.Hops()[0].Checkpoint.GetIncarnation()
	if incarnation <= record.Incarnation || !g.hasRulesV3() {
		return nil
	}
	return ir.Errorf(ir.CodeSequenceGap,
		"the attempt is from incarnation %d of %s, and registry revision %d has only %d; the source will resend the message",
		incarnation, record.Name, g.registry.Revision(), record.Incarnation)
}

// restrictCallback returns the context for the outcome callback of the message with sequence.
func (g *Gateway) restrictCallback(ctx app.Context, sequence uint64) app.Context {
	if sequence <= g.ledger.Incarnation.GetOffset() {
		return repeatedCallbackContext{ctx}
	}
	return ctx
}

// repeatedCallbackContext is for a callback that a lost block may have run. Its writes were lost
// with that block and are needed again, but its messages may have executed.
type repeatedCallbackContext struct{ app.Context }

func (repeatedCallbackContext) Send(app.Send) (app.MessageID, error) {
	return app.MessageID{}, ir.Errorf(ir.CodeRolledBack,
		"the ledger was restored, and a lost block may have made this send")
}
