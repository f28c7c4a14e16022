package restore

import "github.com/fallowmere/hopgate/ir"

// A restored ledger must not save again, under a new ID, a message that a lost block has sent. Such a
// message came from a client's transaction, an outcome callback or an execution. Stream ends cover executions.

// Producer is the ledger's record of the producer of a transaction.
type Producer struct {
	IsKnown      bool
	LastSequence uint64
	StartedIn    ir.Incarnation
}

// CheckLostTransaction refuses a transaction that a lost block may have applied, and any new sequence of a producer
// that started before the restore. The SDKs then report their unanswered transactions and start another producer.
func (t *Tracker) CheckLostTransaction(transaction *ir.ClientTransaction, now ir.Time, loadProducer func() Producer) *ir.Error {
	restore, current := t.state, t.block.Ledger.Incarnation
	if transaction.IsScoped && transaction.Incarnation > current {
		// The ledger may yet install that restore, and the SDKs treat rolled_back as permanent.
		return ir.Errorf(ir.CodeRateLimited, "the transaction is for incarnation %d of %s, which is at incarnation %d",
			transaction.Incarnation, t.block.Ledger.Name, current)
	}
	isDated := !transaction.IsScoped && !restore.IsScoped
	if current == 0 || isDated && !restore.isRecent(now) {
		return nil
	}
	p := loadProducer()
	switch {
	case p.IsKnown && transaction.Sequence <= p.LastSequence:
		return nil
	case transaction.IsScoped && transaction.Incarnation < current:
		return ir.Errorf(ir.CodeRolledBack,
			"the write is for incarnation %d of %s, which was restored since, and a lost "+
				"block may have applied it; reconcile it and use a new producer or key", transaction.Incarnation,
			t.block.Ledger.Name)
	case p.IsKnown:
		if p.StartedIn == current {
			return nil
		}
	case transaction.IsScoped && (!transaction.HasEarlierKey || !t.refusesUnknownKeys(transaction.Sender, now)):
		return nil
	case isDated:
		if transaction.Acknowledged == 0 {
			return t.checkTransactionDate(transaction, now)
		}
	case !transaction.IsScoped && t.hasKeyOfRestore(transaction.Sender):
		// Only the signing key tells such an SDK's new write from one that it resends by itself.
		return ir.Errorf(ir.CodeRolledBack, "%[1]s was restored, and a lost block may have applied this write, whose "+
			"SDK names no incarnation; use a current SDK, or run `hopgate client rotate %[2]s`, reconcile, run "+
			"`hopgate ledger reconcile %[1]s --keys --sender %[2]s`, and restart the program with the new keys",
			t.block.Ledger.Name, transaction.Sender)
	case restore.Unreconciled.Keys[transaction.Sender]:
		return ir.Errorf(ir.CodeRolledBack, "%[1]s was restored, and a lost block may have applied this write, whose "+
			"idempotency key or SDK names no incarnation; use a generated key and a current SDK, or reconcile and run "+
			"`hopgate ledger reconcile %[1]s --keys --sender %[2]s`", t.block.Ledger.Name, transaction.Sender)
	default:
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"the producer started before %s was restored, and lost blocks may have applied "+
			"its transactions; reconcile them and use a new producer", t.block.Ledger.Name)
}

// refusesUnknownKeys reports whether a lost block may have applied a key of sender, who has not reconciled them.
func (t *Tracker) refusesUnknownKeys(sender string, now ir.Time) bool {
	return t.state.Unreconciled.Keys[sender] && (t.state.IsScoped || t.state.isRecent(now))
}

// hasKeyOfRestore reports whether sender still has the key with which it may have signed for a lost block.
func (t *Tracker) hasKeyOfRestore(sender string) bool {
	client := t.block.Registry.GetClient(sender)
	return client == nil || client.Key == t.state.ClientKeys[sender]
}
