package producers

import (
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// keyedSendWork is the constant for the lookup and the record of a send's idempotency key.
	keyedSendWork = 2 * block.KeyWork
	// keyRecordMarker starts the record of a keyed send, which is a producer with its only response in one value. Any
	// other producer's record starts with its last sequence, which is above 0.
	keyRecordMarker = 0
)

func (t *Table) saveKeyRecord(p *producer, validUntil ir.Time, operationsHash ir.Hash, result ir.OperationResult) {
	response := (&ir.Response{Results: []ir.OperationResult{result}}).Encode()
	p.expiresAt = uint64(validUntil.Add(ir.ProducerRetention))
	record := append(wire.AppendUint(append(t.block.Record[:0], keyRecordMarker), p.expiresAt), operationsHash[:]...)
	t.block.Record = append(record, response...)
	t.block.Store.Set(persist.AddPrefix(persist.PrefixProducer, p.key), t.block.Record)
	t.shares.Producers.Add(p.sender, 1)
	t.shares.Responses.Add(p.sender, uint64(responseOverhead+len(response)))
	t.registerProducer(p)
}

func (p *producer) decodeKeyRecord(stored []byte) {
	reader := wire.NewReader(stored[1:])
	p.isKnown, p.isShared, p.last, p.acknowledged, p.expiresAt = true, true, 1, 0, reader.Uint()
	p.keyResponse = reader.Rest()
	p.responseBytes = uint64(responseOverhead + getResponseSize(p.keyResponse))
}

// EstimateKeyWork returns what the leader adds to EstimateWork for the keyed sends among operations.
func EstimateKeyWork(operations []ir.Operation) (work int) {
	for _, operation := range operations {
		if ir.GetSendKey(operation) != nil {
			work += keyedSendWork
		}
	}
	return work
}

// DeduplicateKeys returns run, except that a send with a key runs only if the ledger has no record of that key. hashes
// has the result of ir.Send.HashWithoutKey at the index of each such send.
func (t *Table) DeduplicateKeys(outer *ir.ClientTransaction, hashes []ir.Hash, run RunOperation) RunOperation {
	t.extendFilter(len(hashes))
	return func(index int) ir.OperationResult {
		sendKey := ir.GetSendKey(outer.Operations[index])
		if sendKey == nil {
			return run(index)
		}
		t.block.Work.AddWork(keyedSendWork)
		if sendKey.Producer == outer.Producer {
			return ir.OperationResult{Err: ir.Errorf(ir.CodeInvalidArgument, "the key's producer is that of its transaction")}
		}
		own := sendKey.BuildTransaction(outer)
		p := t.loadProducer(EncodeKey(&own), &own)
		if p.last >= own.Sequence {
			encoded, err := t.loadResponse(&p, own.Sequence, hashes[index])
			if err != nil {
				return ir.OperationResult{Err: err}
			}
			return t.markStoredRefusal(decodeResults(encoded)[0])
		}
		if err := t.checkNewKey(&p, &own); err != nil {
			return ir.OperationResult{Err: err}
		}
		result := run(index)
		// A producer sends a rate-limited message again, which a stored refusal would prevent.
		if result.Err != nil && result.Err.Code == ir.CodeRateLimited {
			return result
		}
		if outer.KeepsKeysUnused && result.Err.IsTransientRefusal() {
			return ir.OperationResult{Err: markUnstoredRefusal(result.Err)}
		}
		t.saveKeyRecord(&p, own.ValidUntil, hashes[index], result)
		return t.markStoredRefusal(result)
	}
}

// markStoredRefusal adds ir.StoredPrefix to the stored result of a key, if a refusal that is not stored can have its code.
func (t *Table) markStoredRefusal(result ir.OperationResult) ir.OperationResult {
	if result.Err != nil && (result.Err.Code == ir.CodeRateLimited || result.Err.Code == ir.CodeBacklogFull && t.block.HasRulesV5()) {
		marked := *result.Err
		marked.Detail = ir.StoredPrefix + marked.Detail
		result.Err = &marked
	}
	return result
}

func markUnstoredRefusal(refusal *ir.Error) *ir.Error {
	marked := *refusal
	marked.Detail = ir.UnstoredPrefix + marked.Detail
	return &marked
}

// findUnstoredRefusal returns the refusal of the whole transaction of a key if results, which are those of its operations,
// must leave that key unused: none is a success, and one is a transient refusal. Like any refusal of a whole transaction,
// it answers only this transmission, so a sender with an unanswered one reports an unknown fate.
func findUnstoredRefusal(transaction *ir.ClientTransaction, results []ir.OperationResult) *ir.Error {
	if !transaction.KeepsKeysUnused || transaction.HasSendKeys() ||
		slices.ContainsFunc(results, func(result ir.OperationResult) bool { return result.Err == nil }) {
		return nil
	}
	for _, result := range results {
		switch {
		case result.Err.IsUnstoredRefusal():
			return result.Err
		case result.Err.IsTransientRefusal() && !strings.HasPrefix(result.Err.Detail, ir.NotRunPrefix):
			return markUnstoredRefusal(result.Err)
		}
	}
	return nil
}

func (t *Table) checkNewKey(p *producer, own *ir.ClientTransaction) *ir.Error {
	if err := t.CheckIncarnation(own, t.block.Time); err != nil {
		return err
	}
	if err := CheckTransaction(own, p.last, t.block.Time); err != nil {
		return err
	}
	return t.checkProducerShares(p, keyReserveCount)
}

func decodeResults(encoded []byte) []ir.OperationResult {
	response, err := ir.DecodeResponse(encoded)
	persist.CheckStored(err)
	return response.Results
}

// GetKeyResults implements the method of inspect.Gateway.
func (t *Table) GetKeyResults(sender, key string) ([]ir.OperationResult, *ir.Error) {
	generated, err := ir.ParseGeneratedKey(key)
	if err != nil {
		return nil, ir.AsError(err, ir.CodeInvalidArgument)
	}
	sendKey, ledger := ir.SendKey{Producer: ir.DeriveProducerID(sender, key)}, t.block.Ledger
	if generated != nil {
		sendKey.HasIncarnation, sendKey.Incarnation, sendKey.Expiry = true, generated.Incarnation, generated.Expiry
	}
	own := sendKey.BuildTransaction(&ir.ClientTransaction{Sender: sender, Incarnation: ledger.Incarnation})
	p := t.loadProducer(EncodeKey(&own), &own)
	if stored := t.getStoredResponse(&p, own.Sequence); stored != nil {
		return decodeResults(decompressResponse(stored[len(ir.Hash{}):])), nil
	}
	switch refusal := t.CheckIncarnation(&own, t.block.Time); {
	case refusal != nil && refusal.Code == ir.CodeRolledBack:
		return nil, ir.Errorf(ir.CodeOutcomeUnknown,
			"%s has no record of the key %.80q, but it was restored, and a lost block may have applied that write", ledger.Name, key)
	case generated != nil && generated.Expiry < t.block.Time:
		return nil, ir.Errorf(ir.CodePruned, "the key %.80q has expired, and %s no longer has a record of it", key, ledger.Name)
	}
	return nil, ir.Errorf(ir.CodeUnknownMessage, "%s has no final write of client %s with the key %.80q from the last 24 hours",
		ledger.Name, sender, key)
}
