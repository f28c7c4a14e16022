package producers

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// From rules version 5 on, a transient refusal that is stored for an idempotency key excludes the writes that were signed
// before it was reported, which may still be in flight. A write that is signed later replaces it.

// minRetryDelay covers the error in a client's estimate of the ledger's time, from which it derives ValidUntil.
const minRetryDelay = ir.Second

// isRetryOfRefusal reports whether p has only transient refusals, and transaction, which repeats them, was signed later.
func (t *Table) isRetryOfRefusal(p *producer, transaction *ir.ClientTransaction) bool {
	if !t.block.HasRulesV5() || !p.isShared || p.last != 1 || transaction.Sequence != 1 ||
		transaction.ValidUntil.Add(ir.ProducerRetention) < ir.Time(p.expiresAt).Add(minRetryDelay) {
		return false
	}
	stored := t.getStoredResponse(p, 1)
	return stored != nil && !slices.ContainsFunc(decodeResults(decompressResponse(stored[len(ir.Hash{}):])),
		func(result ir.OperationResult) bool { return !result.Err.IsTransientRefusal() })
}

// getLastSequence returns the last sequence of p that transaction cannot run again.
func (t *Table) getLastSequence(p *producer, transaction *ir.ClientTransaction) uint64 {
	if t.isRetryOfRefusal(p, transaction) {
		return 0
	}
	return p.last
}

// removeRefusal deletes the only response of p. The caller must store another one.
func (t *Table) removeRefusal(p *producer) {
	if p.keyResponse == nil {
		t.block.Store.Delete(getResponseKey(p.key, 1))
	}
	t.shares.Responses.Release(p.sender, p.responseBytes)
	p.responseBytes, p.keyResponse, p.fences = 0, nil, nil
}
