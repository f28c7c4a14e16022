package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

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
	// fences is empty below rules version 3.
	fences channelFences
}

func encodeProducer(transaction *ir.ClientTransaction) []byte {
	return append(wire.AppendBytes(make([]byte, 0, 32), transaction.Sender), transaction.Producer[:]...)
}

// loadProducer returns the stored producer, or one that starts where transaction says.
func (g *Gateway) loadProducer(key []byte, transaction *ir.ClientTransaction) producer {
	p := producer{key: key, sender: transaction.Sender, last: transaction.Acknowledged}
	p.acknowledged = p.last
	if stored := g.block.Store.Get(persist.AddPrefix(persist.PrefixProducer, key)); stored != nil {
		reader := wire.NewReader(stored)
		p.isKnown, p.last, p.acknowledged, p.expiresAt = true, reader.Uint(), reader.Uint(), reader.Uint()
		if p.isShared = reader.Remaining() > 0; p.isShared {
			p.responseBytes = reader.Uint()
			p.fences = readChannelFences(reader)
		}
		persist.CheckStored(reader.Finish())
	}
	return p
}

func (g *Gateway) saveProducer(p *producer) {
	value := persist.EncodeFields(p.last, p.acknowledged, p.expiresAt)
	if p.isShared {
		value = appendChannelFences(wire.AppendUint(value, p.responseBytes), p.fences)
	}
	g.block.Store.Set(persist.AddPrefix(persist.PrefixProducer, p.key), value)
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
	if err := checkClientTransaction(transaction, p.last, g.block.Time); err != nil {
		return nil, err
	}
	if transaction.Sequence <= p.last {
		return g.loadResponse(key, transaction.Sequence, operationsHash)
	}
	g.releaseResponses(&p, transaction.Acknowledged)
	if err := g.checkProducerShares(&p); err != nil {
		if p.isKnown {
			g.saveProducer(&p)
		}
		return nil, err
	}
	p.fences.removeAcknowledged(transaction.Acknowledged)
	response := ir.Response{Results: g.applyOperations(transaction, payloadHashes, &p.fences)}
	encoded := response.Encode()
	if !p.isShared && !g.block.HasRulesV1() {
		p.isShared = true
		g.state.Shares.Producers.Add(p.sender, 1)
	}
	p.last = transaction.Sequence
	p.expiresAt = max(p.expiresAt, uint64(transaction.ValidUntil.Add(ir.ProducerRetention)))
	hasRefusal := slices.ContainsFunc(response.Results, func(r ir.OperationResult) bool { return r.Err != nil })
	g.storeResponse(&p, operationsHash, encoded, hasRefusal)
	g.saveProducer(&p)
	if !p.isKnown {
		g.state.ProducerCount++
		g.recordProducerIncarnation(key)
		g.producerExpiries.Append(append(persist.EncodeFields(p.expiresAt), key...))
	}
	return encoded, nil
}

// checkProducerShares says whether the sender's shares have room for p and for another response.
func (g *Gateway) checkProducerShares(p *producer) *ir.Error {
	shares := &g.state.Shares
	switch count := shares.Producers.Used[p.sender]; {
	case !p.isKnown && g.state.ProducerCount >= maxProducers:
		return ir.Errorf(ir.CodeBacklogFull,
			"the ledger remembers %d producers already; send through an existing one", maxProducers)
	case !p.isKnown && !share.Allows(maxProducers, g.state.ProducerCount, count, 1):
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
func (g *Gateway) expireProducers() {
	defer g.block.Work.SetClass(g.block.Work.SetClass(block.WorkCleanup))
	for range min(maxProducerExpiries, g.producerExpiries.Next()-g.producerExpiries.First()) {
		reader := wire.NewReader(g.producerExpiries.Read(g.producerExpiries.First()))
		if ir.ReadTime(reader) > g.block.Time || g.block.Work.IsSpent() {
			return
		}
		key := reader.Rest()
		p := g.loadProducer(key, &ir.ClientTransaction{Sender: ir.ReadName(wire.NewReader(key))})
		isExpired := ir.Time(p.expiresAt) <= g.block.Time
		if isExpired {
			if g.releaseResponses(&p, p.last); p.acknowledged < p.last {
				g.saveProducer(&p)
				return
			}
		}
		g.producerExpiries.Release(g.producerExpiries.First() + 1)
		if !isExpired {
			g.producerExpiries.Append(append(persist.EncodeFields(p.expiresAt), key...))
			continue
		}
		g.block.Store.Delete(persist.AddPrefix(persist.PrefixProducer, key))
		g.deleteProducerIncarnation(key)
		g.state.ProducerCount--
		if p.isShared {
			g.state.Shares.Producers.Release(p.sender, 1)
		}
	}
}
