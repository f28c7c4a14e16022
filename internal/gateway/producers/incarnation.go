package producers

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/ir"
)

func (t *Table) recordProducerIncarnation(key []byte) {
	if t.block.Ledger.Incarnation > 0 {
		t.block.Store.Set(persist.AddPrefix(persist.PrefixProducerIncarnation, key),
			persist.EncodeFields(uint64(t.block.Ledger.Incarnation)))
	}
}

func (t *Table) deleteProducerIncarnation(key []byte) {
	if t.block.Ledger.Incarnation > 0 {
		t.block.Store.Delete(persist.AddPrefix(persist.PrefixProducerIncarnation, key))
	}
}

// CheckIncarnation refuses a transaction that a lost block may have applied.
func (t *Table) CheckIncarnation(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	return t.restore.CheckLostTransaction(transaction, now, func() restore.Producer {
		key := EncodeKey(transaction)
		p, startedIn := t.loadProducer(key, transaction), uint64(0)
		if p.isKnown {
			persist.DecodeFields(t.block.Store.Get(persist.AddPrefix(persist.PrefixProducerIncarnation, key)), &startedIn)
		}
		return restore.Producer{IsKnown: p.isKnown, LastSequence: p.last, StartedIn: ir.Incarnation(startedIn)}
	})
}
