package gateway

import (
	"bytes"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	maxProducers = 1 << 22
	// maxProducerExpiries bounds the producers that one block examines for expiry.
	maxProducerExpiries = 256
)

// producer is the ledger's record of a series of client transactions. The responses of the
// sequences in (acknowledged, last] are stored.
type producer struct {
	last, acknowledged, expiresAt uint64
	isKnown                       bool
}

func encodeProducer(transaction *ir.ClientTransaction) []byte {
	return append(wire.AppendBytes(make([]byte, 0, 32), transaction.Sender), transaction.Producer[:]...)
}

func getResponseKey(producerKey []byte, sequence uint64) []byte {
	return appendOrdered(addPrefix(prefixResponse, producerKey), sequence)
}

// loadProducer returns the stored producer, or one that starts where transaction says.
func (g *Gateway) loadProducer(key []byte, transaction *ir.ClientTransaction) producer {
	p := producer{last: transaction.Acknowledged, acknowledged: transaction.Acknowledged}
	p.isKnown = decodeFields(g.store.Get(addPrefix(prefixProducer, key)), &p.last, &p.acknowledged, &p.expiresAt)
	return p
}

// checkClientTransaction checks a transaction of a producer whose last sequence is last.
func checkClientTransaction(transaction *ir.ClientTransaction, last uint64, now ir.Time) *ir.Error {
	switch {
	case transaction.Sequence <= transaction.Acknowledged || transaction.Sequence-transaction.Acknowledged > ir.MaxUnacknowledged:
		return ir.Errorf(ir.CodeInvalidArgument, "sequence %d must be 1 to %d above acknowledged %d",
			transaction.Sequence, ir.MaxUnacknowledged, transaction.Acknowledged)
	case transaction.Sequence <= last:
		return nil
	case transaction.ValidUntil < now:
		return ir.Errorf(ir.CodeTransactionExpired, "the transaction was valid until %d, and the ledger's time is %d; check the client's clock",
			transaction.ValidUntil, now)
	case transaction.ValidUntil > now.Add(ir.MaxValidity):
		return ir.Errorf(ir.CodeInvalidArgument, "valid_until %d is more than %d ms after the ledger's time %d; check the client's clock",
			transaction.ValidUntil, ir.MaxValidity, now)
	case transaction.Sequence > last+1:
		return ir.Errorf(ir.CodeSequenceGap, "producer sequence %d is ahead; the next is %d", transaction.Sequence, last+1)
	}
	return nil
}

// applyClientTransaction runs a transaction's operations once, and answers a repeat from the store.
func (g *Gateway) applyClientTransaction(transaction *ir.ClientTransaction, operationsHash ir.Hash, payloadHashes []ir.Hash) ([]byte, *ir.Error) {
	key := encodeProducer(transaction)
	p := g.loadProducer(key, transaction)
	if err := checkClientTransaction(transaction, p.last, g.state.Time); err != nil {
		return nil, err
	}
	if transaction.Sequence <= p.last {
		return g.loadResponse(key, transaction.Sequence, operationsHash)
	}
	if !p.isKnown && g.state.ProducerCount >= maxProducers {
		return nil, ir.Errorf(ir.CodeBacklogFull, "the ledger remembers %d producers already; send through an existing one", maxProducers)
	}
	response := ir.Response{Results: g.applyOperations(g.registry.GetClient(transaction.Sender), transaction.Operations, payloadHashes)}
	encoded := response.Encode()
	g.store.Set(getResponseKey(key, transaction.Sequence), append(operationsHash[:], encoded...))
	for ; p.acknowledged < transaction.Acknowledged; p.acknowledged++ {
		g.store.Delete(getResponseKey(key, p.acknowledged+1))
	}
	expiresAt := max(p.expiresAt, uint64(transaction.ValidUntil.Add(ir.ProducerRetention)))
	g.store.Set(addPrefix(prefixProducer, key), encodeFields(transaction.Sequence, p.acknowledged, expiresAt))
	if !p.isKnown {
		g.state.ProducerCount++
		g.recordProducerIncarnation(key)
		g.producerExpiries.Append(append(encodeFields(expiresAt), key...))
	}
	return encoded, nil
}

func (g *Gateway) loadResponse(producerKey []byte, sequence uint64, operationsHash ir.Hash) ([]byte, *ir.Error) {
	stored := g.store.Get(getResponseKey(producerKey, sequence))
	if stored == nil {
		return nil, ir.Errorf(ir.CodePruned, "producer sequence %d was applied, and its response was acknowledged and dropped", sequence)
	}
	response, isSame := bytes.CutPrefix(stored, operationsHash[:])
	if !isSame {
		return nil, ir.Errorf(ir.CodeIdempotencyConflict, "the idempotency key or producer sequence %d was used for different operations; use a new key", sequence)
	}
	return response, nil
}

// expireProducers forgets the producers whose transactions can no longer be replayed.
func (g *Gateway) expireProducers() {
	for range min(maxProducerExpiries, g.producerExpiries.Next()-g.producerExpiries.First()) {
		reader := wire.NewReader(g.producerExpiries.Read(g.producerExpiries.First()))
		if ir.ReadTime(reader) > g.state.Time {
			return
		}
		key := reader.Rest()
		g.producerExpiries.Release(g.producerExpiries.First() + 1)
		p := g.loadProducer(key, &ir.ClientTransaction{})
		if ir.Time(p.expiresAt) > g.state.Time {
			g.producerExpiries.Append(append(encodeFields(p.expiresAt), key...))
			continue
		}
		for sequence := p.last; sequence > p.acknowledged; sequence-- {
			g.store.Delete(getResponseKey(key, sequence))
		}
		g.store.Delete(addPrefix(prefixProducer, key))
		g.deleteProducerIncarnation(key)
		g.state.ProducerCount--
	}
}
