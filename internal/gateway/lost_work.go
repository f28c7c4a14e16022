package gateway

import (
	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
)

// A restored ledger must not save again, under a new ID, a message that a lost block has sent. Such a
// message came from a client's transaction, an outcome callback or an execution. Stream ends cover executions.

// checkProducerIncarnation refuses a transaction that a lost block may have applied, and any new sequence of a producer
// that started before the restore. The SDKs then report their unanswered transactions and start another producer.
func (g *Gateway) checkProducerIncarnation(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	restore, current := &g.state.Restore, g.block.Ledger.Incarnation
	if transaction.IsScoped && transaction.Incarnation > current {
		// The ledger may yet install that restore, and the SDKs treat rolled_back as permanent.
		return ir.Errorf(ir.CodeRateLimited, "the transaction is for incarnation %d of %s, which is at incarnation %d",
			transaction.Incarnation, g.block.Ledger.Name, current)
	}
	isDated := !transaction.IsScoped && !restore.IsScoped
	if current == 0 || isDated && !restore.isRecent(now) {
		return nil
	}
	key := encodeProducer(transaction)
	p, startedIn := g.loadProducer(key, transaction), uint64(0)
	persist.DecodeFields(g.block.Store.Get(persist.AddPrefix(persist.PrefixProducerIncarnation, key)), &startedIn)
	switch {
	case p.isKnown && transaction.Sequence <= p.last:
		return nil
	case transaction.IsScoped && transaction.Incarnation < current:
		return ir.Errorf(ir.CodeRolledBack, "the write is for incarnation %d of %s, which was restored since, and a lost "+
			"block may have applied it; reconcile it and use a new producer or key", transaction.Incarnation, g.block.Ledger.Name)
	case p.isKnown:
		if startedIn == uint64(current) {
			return nil
		}
	case transaction.IsScoped:
		return nil
	case isDated:
		if transaction.Acknowledged == 0 {
			return g.checkTransactionDate(transaction, now)
		}
	case restore.Unreconciled.Keys[transaction.Sender]:
		return ir.Errorf(ir.CodeRolledBack, "%[1]s was restored, and a lost block may have applied this write, whose "+
			"idempotency key or SDK names no incarnation; use a generated key and a current SDK, or reconcile and run "+
			"`hopgate ledger reconcile %[1]s --keys --sender %[2]s`", g.block.Ledger.Name, transaction.Sender)
	case transaction.Acknowledged == 0:
		// A reconciliation does not cover what an SDK still resends by itself.
		return g.checkValidUntil(transaction, restore.Time.Add(ir.DefaultValidity))
	case !restore.isRecent(now):
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"the producer started before %s was restored, and lost blocks may have applied "+
			"its transactions; reconcile them and use a new producer", g.block.Ledger.Name)
}

// checkValidUntil refuses a transaction that expires no later than one that was signed at the restore, at limit.
func (g *Gateway) checkValidUntil(transaction *ir.ClientTransaction, limit ir.Time) *ir.Error {
	if transaction.ValidUntil > limit {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack, "the transaction may precede the restore of %s, and a lost block may "+
		"have applied it; reconcile it and sign a new one, with valid_until above %d", g.block.Ledger.Name, limit)
}

// isRecent reports whether the record or a transaction of a producer from before the restore can still be unexpired.
func (r *restoreState) isRecent(now ir.Time) bool {
	restoredAt := r.getMaxLostTime()
	return restoredAt > 0 && now.Sub(restoredAt) <= ir.MaxValidity+ir.ProducerRetention
}

func (g *Gateway) recordProducerIncarnation(key []byte) {
	if g.block.Ledger.Incarnation > 0 {
		g.block.Store.Set(persist.AddPrefix(persist.PrefixProducerIncarnation, key), persist.EncodeFields(uint64(g.block.Ledger.Incarnation)))
	}
}

func (g *Gateway) deleteProducerIncarnation(key []byte) {
	if g.block.Ledger.Incarnation > 0 {
		g.block.Store.Delete(persist.AddPrefix(persist.PrefixProducerIncarnation, key))
	}
}

// checkAttemptIncarnation refuses a verified attempt that source made before it was restored. The source
// repeats the messages that it kept. A lost one must not execute after its sender has found no outcome and
// sent it again, nor after a later message of its ordered channel. A ledger that lacks the restore's revision
// still accepts lost messages, so checkIncarnationKnown refuses those of the new incarnation there.
func (g *Gateway) checkAttemptIncarnation(packet *ir.Packet, source ir.LedgerID) *ir.Error {
	record, incarnation := g.block.Registry.GetLedger(source), packet.Hops()[0].Checkpoint.GetIncarnation()
	if incarnation >= record.Incarnation {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"the attempt is from incarnation %d of %s, which was restored and resends the messages that it has kept",
		incarnation, record.Name)
}

// checkIncarnationKnown refuses a verified attempt that source made after a restore whose revision this ledger lacks.
func (g *Gateway) checkIncarnationKnown(packet *ir.Packet, source ir.LedgerID) *ir.Error {
	record, incarnation := g.block.Registry.GetLedger(source), packet.Hops()[0].Checkpoint.GetIncarnation()
	if incarnation <= record.Incarnation || !g.block.HasRulesV3() {
		return nil
	}
	return ir.Errorf(ir.CodeSequenceGap,
		"the attempt is from incarnation %d of %s, and registry revision %d has only %d; the source will resend the message",
		incarnation, record.Name, g.block.Registry.Revision(), record.Incarnation)
}

// restrictCallback returns the context for the outcome callback of the message with sequence.
func (g *Gateway) restrictCallback(ctx app.Context, sequence uint64) app.Context {
	if sequence <= g.block.Ledger.Incarnation.GetOffset() {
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
