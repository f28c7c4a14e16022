package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/ir"
)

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

// checkProducerIncarnation refuses a transaction that a lost block may have applied.
func (g *Gateway) checkProducerIncarnation(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	return g.restore.CheckLostTransaction(transaction, now, func() restore.Producer {
		key := encodeProducer(transaction)
		p, startedIn := g.loadProducer(key, transaction), uint64(0)
		persist.DecodeFields(g.block.Store.Get(persist.AddPrefix(persist.PrefixProducerIncarnation, key)), &startedIn)
		return restore.Producer{IsKnown: p.isKnown, LastSequence: p.last, StartedIn: ir.Incarnation(startedIn)}
	})
}
