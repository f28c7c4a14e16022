package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// producerTable keeps each producer's next sequence and recent responses, so a repeated transaction has no effect.
type producerTable struct {
	*blockContext
	state    *producerState
	expiries statemachine.Queue
}

type producerState struct {
	ProducerCount uint64
	Shares        struct {
		// Producers counts each client's producers, and Responses the bytes of their stored responses.
		Producers, Responses share.Quota `json:",omitzero"`
	} `json:",omitzero"`
}

// maxProducerExpiries bounds the producers that one call of expireProducers examines.
const maxProducerExpiries = 256

// maxProducers bounds the producers that a ledger remembers. It is a variable for tests.
var maxProducers uint64 = 1 << 22

// producer is the ledger's record of a series of client transactions. The responses of the
// sequences in (acknowledged, last] are stored.
type producer struct {
	key                           []byte
	sender                        string
	last, acknowledged, expiresAt uint64
	// responseBytes is what the stored responses count against the sender's share.
	responseBytes uint64
	// isShared is set if the producer counts against its sender's shares, from its first transaction
	// after rules version 1.
	isKnown, isShared bool
}

func encodeProducer(transaction *ir.ClientTransaction) []byte {
	return append(wire.AppendBytes(make([]byte, 0, 32), transaction.Sender), transaction.Producer[:]...)
}

// loadProducer returns the stored producer, or one that starts where transaction says.
func (t *producerTable) loadProducer(key []byte, transaction *ir.ClientTransaction) producer {
	p := producer{key: key, sender: transaction.Sender, last: transaction.Acknowledged}
	p.acknowledged = p.last
	if stored := t.store.Get(addPrefix(prefixProducer, key)); stored != nil {
		reader := wire.NewReader(stored)
		p.isKnown, p.last, p.acknowledged, p.expiresAt = true, reader.Uint(), reader.Uint(), reader.Uint()
		if p.isShared = reader.Remaining() > 0; p.isShared {
			p.responseBytes = reader.Uint()
		}
		checkStored(reader.Finish())
	}
	return p
}

func (t *producerTable) saveProducer(p *producer) {
	value := encodeFields(p.last, p.acknowledged, p.expiresAt)
	if p.isShared {
		value = wire.AppendUint(value, p.responseBytes)
	}
	t.store.Set(addPrefix(prefixProducer, p.key), value)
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
	p := g.producers.loadProducer(key, transaction)
	if err := checkClientTransaction(transaction, p.last, g.state.Time); err != nil {
		return nil, err
	}
	if transaction.Sequence <= p.last {
		return g.producers.loadResponse(key, transaction.Sequence, operationsHash)
	}
	g.producers.releaseResponses(&p, transaction.Acknowledged)
	if err := g.producers.checkProducerShares(&p); err != nil {
		if p.isKnown {
			g.producers.saveProducer(&p)
		}
		return nil, err
	}
	response := ir.Response{Results: g.applyOperations(g.registry.GetClient(transaction.Sender), transaction.Operations, payloadHashes)}
	encoded := response.Encode()
	if !p.isShared && !g.hasRulesV1() {
		p.isShared = true
		g.state.Shares.Producers.Add(p.sender, 1)
	}
	p.last = transaction.Sequence
	p.expiresAt = max(p.expiresAt, uint64(transaction.ValidUntil.Add(ir.ProducerRetention)))
	hasRefusal := slices.ContainsFunc(response.Results, func(r ir.OperationResult) bool { return r.Err != nil })
	g.producers.storeResponse(&p, operationsHash, encoded, hasRefusal)
	g.producers.saveProducer(&p)
	if !p.isKnown {
		g.state.ProducerCount++
		g.producers.recordProducerIncarnation(key)
		g.producers.expiries.Append(append(encodeFields(p.expiresAt), key...))
	}
	return encoded, nil
}

// checkProducerShares says whether the sender's shares have room for p and for another response.
func (t *producerTable) checkProducerShares(p *producer) *ir.Error {
	shares := &t.state.Shares
	switch count := shares.Producers.Used[p.sender]; {
	case !p.isKnown && t.state.ProducerCount >= maxProducers:
		return ir.Errorf(ir.CodeBacklogFull,
			"the ledger remembers %d producers already; send through an existing one", maxProducers)
	case !p.isKnown && !share.Allows(maxProducers, t.state.ProducerCount, count, 1):
		return ir.Errorf(ir.CodeBacklogFull,
			"client %q has %d producers and idempotency keys, which is its share; send through an existing producer",
			p.sender, count)
	case !shares.Responses.Allows(p.sender, responseOverhead, maxResponseBytes):
		return ir.Errorf(ir.CodeBacklogFull,
			"client %q has %d bytes of stored responses, which is its share; acknowledge them or let them expire",
			p.sender, shares.Responses.Used[p.sender])
	}
	return nil
}

// expireProducers forgets the producers whose transactions can no longer be replayed.
func (t *producerTable) expireProducers() {
	defer t.work.setClass(t.work.setClass(workCleanup))
	for range min(maxProducerExpiries, t.expiries.Next()-t.expiries.First()) {
		reader := wire.NewReader(t.expiries.Read(t.expiries.First()))
		if ir.ReadTime(reader) > t.head.Time || t.work.isSpent() {
			return
		}
		key := reader.Rest()
		p := t.loadProducer(key, &ir.ClientTransaction{Sender: ir.ReadName(wire.NewReader(key))})
		isExpired := ir.Time(p.expiresAt) <= t.head.Time
		if isExpired {
			if t.releaseResponses(&p, p.last); p.acknowledged < p.last {
				t.saveProducer(&p)
				return
			}
		}
		t.expiries.Release(t.expiries.First() + 1)
		if !isExpired {
			t.expiries.Append(append(encodeFields(p.expiresAt), key...))
			continue
		}
		t.store.Delete(addPrefix(prefixProducer, key))
		t.deleteProducerIncarnation(key)
		t.state.ProducerCount--
		if p.isShared {
			t.state.Shares.Producers.Release(p.sender, 1)
		}
	}
}
