package producers

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// maxProducerExpiries bounds the producers that one call of ExpireProducers examines.
const maxProducerExpiries = 256

// MaxProducers bounds the producers that a ledger remembers. It is a variable for tests.
var MaxProducers uint64 = 1 << 22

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
	// A fence lasts until a transaction acknowledges its sequence.
	fences channelFences
	// lastOverflowSequence is that of the last transaction with overflow fences. It may be 0 once that is released.
	lastOverflowSequence uint64
	// keyResponse is set if the record is that of a keyed send. It is the value that storeResponse would store.
	keyResponse []byte
}

// EncodeKey returns the key that identifies the producer of transaction.
func EncodeKey(transaction *ir.ClientTransaction) []byte {
	return append(wire.AppendBytes(make([]byte, 0, 32), transaction.Sender), transaction.Producer[:]...)
}

// loadProducer returns the stored producer, or one that starts where transaction says.
func (t *Table) loadProducer(key []byte, transaction *ir.ClientTransaction) producer {
	p := producer{key: key, sender: transaction.Sender, last: transaction.Acknowledged}
	p.acknowledged = p.last
	if t.filter.excludesKey(key) {
		return p
	}
	if stored := t.block.Store.Get(persist.AddPrefix(persist.PrefixProducer, key)); stored != nil {
		if stored[0] == keyRecordMarker {
			p.decodeKeyRecord(stored)
			return p
		}
		reader := wire.NewReader(stored)
		p.isKnown, p.last, p.acknowledged, p.expiresAt = true, reader.Uint(), reader.Uint(), reader.Uint()
		if p.isShared = reader.Remaining() > 0; p.isShared {
			p.responseBytes = reader.Uint()
			p.fences = readChannelFences(reader)
			if len(p.fences) > 0 && p.fences[0].code == overflowMarkerCode {
				p.lastOverflowSequence, p.fences = p.fences[0].sequence, p.fences[1:]
			}
		}
		persist.CheckStored(reader.Finish())
	}
	return p
}

func (t *Table) saveProducer(p *producer) {
	value := persist.EncodeFields(p.last, p.acknowledged, p.expiresAt)
	if p.isShared {
		if value = wire.AppendUint(value, p.responseBytes); p.lastOverflowSequence > p.acknowledged {
			value = appendChannelFences(value, channelFences{{sequence: p.lastOverflowSequence, code: overflowMarkerCode}})
		}
		value = appendChannelFences(value, p.fences)
	}
	t.block.Store.Set(persist.AddPrefix(persist.PrefixProducer, p.key), value)
}

// CheckTransaction checks a transaction of a producer whose last sequence is last.
func CheckTransaction(transaction *ir.ClientTransaction, last uint64, now ir.Time) *ir.Error {
	switch {
	case transaction.Sequence <= transaction.Acknowledged ||
		transaction.Sequence-transaction.Acknowledged > ir.MaxUnacknowledged:
		return ir.Errorf(ir.CodeInvalidArgument, "sequence %d must be 1 to %d above acknowledged %d",
			transaction.Sequence, ir.MaxUnacknowledged, transaction.Acknowledged)
	case transaction.Sequence <= last:
		return nil
	case transaction.ValidUntil < now:
		return ir.Errorf(ir.CodeTransactionExpired,
			"the transaction was valid until %d, and the ledger's time is %d; check the client's clock",
			transaction.ValidUntil, now)
	case transaction.ValidUntil > now.Add(ir.MaxValidity):
		return ir.Errorf(ir.CodeInvalidArgument,
			"valid_until %d is more than %d ms after the ledger's time %d; check the client's clock",
			transaction.ValidUntil, ir.MaxValidity, now)
	case transaction.Sequence > last+1:
		return ir.Errorf(ir.CodeSequenceGap, "producer sequence %d is ahead; the next is %d", transaction.Sequence,
			last+1)
	}
	return nil
}

// applyClientTransaction runs a transaction's operations once, and answers a repeat from the store.
func (t *Table) applyClientTransaction(
	transaction *ir.ClientTransaction, operationsHash ir.Hash, run RunOperation,
) ([]byte, *ir.Error) {
	key := EncodeKey(transaction)
	p := t.loadProducer(key, transaction)
	if err := CheckTransaction(transaction, p.last, t.block.Time); err != nil {
		return nil, err
	}
	if transaction.Sequence <= p.last {
		return t.loadResponse(&p, transaction.Sequence, operationsHash)
	}
	if p.keyResponse != nil { // A client may continue the producer of a key like any other.
		t.block.Store.Set(getResponseKey(key, p.last), p.keyResponse)
	}
	t.releaseResponses(&p, transaction.Acknowledged)
	if err := t.checkProducerShares(&p, getReserveCount(transaction)); err != nil {
		if p.isKnown {
			t.saveProducer(&p)
		}
		return nil, err
	}
	p.fences.removeAcknowledged(transaction.Acknowledged)
	fences := transactionFences{block: t.block, producer: &p, transaction: transaction}
	response := ir.Response{Results: t.applyOperations(transaction, run, &fences)}
	if err := findUnstoredRefusal(transaction, response.Results); err != nil && !p.isKnown {
		return nil, err
	}
	encoded := response.Encode()
	if !p.isShared && !t.block.HasRulesV1() {
		p.isShared = true
		t.shares.Producers.Add(p.sender, 1)
	}
	p.last = transaction.Sequence
	p.expiresAt = max(p.expiresAt, uint64(transaction.ValidUntil.Add(ir.ProducerRetention)))
	hasRefusal := slices.ContainsFunc(response.Results, func(r ir.OperationResult) bool { return r.Err != nil })
	t.storeResponse(&p, operationsHash, encoded, hasRefusal)
	t.storeOverflowFences(&p, fences.changed)
	t.saveProducer(&p)
	if !p.isKnown {
		t.registerProducer(&p)
	}
	return encoded, nil
}

func (t *Table) registerProducer(p *producer) {
	t.state.ProducerCount++
	t.filter.addKey(p.key)
	t.recordProducerIncarnation(p.key)
	t.expiries.Append(append(persist.EncodeFields(p.expiresAt), p.key...))
}

// checkProducerShares says whether the sender's shares have room for p and for another response, and for reserveCount
// reserves if p is new.
// No detail may contain " retry ", by which the SDKs recognize a stored refusal of rules version 4.
func (t *Table) checkProducerShares(p *producer, reserveCount uint64) *ir.Error {
	shares := t.shares
	if p.isKnown || !t.block.HasRulesV5() {
		reserveCount = 0
	}
	switch count := shares.Producers.Used.Get(p.sender); {
	case !p.isKnown && t.state.ProducerCount >= MaxProducers:
		return ir.Errorf(ir.CodeBacklogFull,
			"the ledger remembers %d producers already; send through an existing one", MaxProducers)
	case reserveCount > 0 && !share.Allows(MaxProducers, t.state.ProducerCount, count, 1+reserveCount*(MaxProducers/reserveDivisor)):
		return ir.Errorf(ir.CodeBacklogFull, "client %q has %d idempotency keys and producers, which is its share; each expires "+
			"after 24 to 72 hours, and until then send through a Producer or `send --batch` without new keys", p.sender, count)
	case !p.isKnown && !share.Allows(MaxProducers, t.state.ProducerCount, count, 1):
		return ir.Errorf(ir.CodeBacklogFull,
			"client %q has %d producers and idempotency keys, which is its share; send through an existing producer",
			p.sender, count)
	case !shares.Responses.Allows(p.sender, responseOverhead+reserveCount*(MaxResponseBytes/reserveDivisor), MaxResponseBytes):
		return ir.Errorf(ir.CodeBacklogFull,
			"client %q has %d bytes of stored responses, which is its share; acknowledge them or let them expire",
			p.sender, shares.Responses.Used.Get(p.sender))
	}
	return nil
}

// ExpireProducers forgets the producers whose transactions can no longer be replayed.
func (t *Table) ExpireProducers() {
	defer t.block.Work.SetClass(t.block.Work.SetClass(block.WorkCleanup))
	for range min(maxProducerExpiries, t.expiries.Next()-t.expiries.First()) {
		reader := wire.NewReader(t.expiries.Read(t.expiries.First()))
		if ir.ReadTime(reader) > t.block.Time || t.block.Work.IsSpent() {
			return
		}
		key := reader.Rest()
		p := t.loadProducer(key, &ir.ClientTransaction{Sender: ir.ReadName(wire.NewReader(key))})
		isExpired := ir.Time(p.expiresAt) <= t.block.Time
		if isExpired && p.keyResponse != nil {
			t.block.Work.AddWork(2 * block.KeyWork)
			t.shares.Responses.Release(p.sender, p.responseBytes)
		} else if isExpired {
			if t.releaseResponses(&p, p.last); p.acknowledged < p.last {
				t.saveProducer(&p)
				return
			}
		}
		t.expiries.Release(t.expiries.First() + 1)
		if !isExpired {
			t.expiries.Append(append(persist.EncodeFields(p.expiresAt), key...))
			continue
		}
		t.block.Store.Delete(persist.AddPrefix(persist.PrefixProducer, key))
		t.deleteProducerIncarnation(key)
		t.state.ProducerCount--
		if p.isShared {
			t.shares.Producers.Release(p.sender, 1)
		}
	}
}
