package producers

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
)

// A transaction's work has two parts. The leader can estimate the part that follows from its size. It
// limits that per client, and closes a block at statemachine.MaxBlockWork. The extra work of handlers,
// route searches and stored responses shows only in Apply, which limits it per client too. Thus one
// client's transactions cannot use up the budget of block.WorkClients.
const (
	// operationWork is the constant for an operation with its result.
	operationWork = 512
	// transactionWork is the constant for a transaction's signature and its producer.
	transactionWork = 8 << 10
	// inputByteWork estimates the computation of a handler, which Apply cannot count, per byte of its
	// call's input. It covers the decoding of JSON.
	inputByteWork = 48
	// maxTransactionWork bounds the operations of one transaction.
	maxTransactionWork = block.MaxHandlerWork
)

var extraWorkRate = quota.RateLimit{PerSecond: 32 << 20, Burst: 8 << 20}

// EstimateWork bounds the work of itemCount plain sends or packets in a transaction of size bytes.
func EstimateWork(size, itemCount int) int {
	return transactionWork + size + itemCount*(operationWork+block.MessageWork+block.KeyWork)
}

// EstimateComputation returns what the leader adds to EstimateWork for the calls among operations.
func EstimateComputation(operations []ir.Operation) (work int) {
	for _, operation := range operations {
		if call, ok := operation.(*ir.Call); ok {
			work += inputByteWork * len(call.Input)
		}
	}
	return work
}

// NewOverloadError returns the refusal of a client that has used its share of the work.
func NewOverloadError(client string) *ir.Error {
	return ir.Errorf(ir.CodeOverloaded, "client %q has used its share of the ledger's work; retry later", client)
}

// ApplyTransaction applies a client's transaction unless the client or the block has no budget left.
// The refusal uses no producer sequence, so the client carries the transaction over to a later block.
func (t *Table) ApplyTransaction(
	transaction *ir.ClientTransaction, operationsHash ir.Hash, estimatedWork int, run RunOperation,
) ([]byte, *ir.Error) {
	defer t.block.Work.SetClass(t.block.Work.SetClass(block.WorkClients))
	rate, client, now := &t.shares.ExtraWork, transaction.Sender, t.block.Time
	switch {
	case !t.HasWorkTokens(client, now):
		return nil, NewOverloadError(client)
	case t.block.Work.IsSpent():
		return nil, ir.Errorf(ir.CodeOverloaded, "block %d has no budget left for clients; retry later", t.block.Height)
	}
	start := t.block.Work.GetUsed()
	response, err := t.applyClientTransaction(transaction, operationsHash, run)
	t.block.Work.AddWork(transactionWork + len(response))
	estimated := estimatedWork - EstimateComputation(transaction.Operations)
	if extra := t.block.Work.GetUsed() - start - estimated; extra > 0 && !t.block.HasRulesV1() {
		rate.TakeTokens(client, int64(extra), now, extraWorkRate)
	}
	return response, err
}

// HasWorkTokens reports whether client may cause more work than its transactions' estimates at now.
func (t *Table) HasWorkTokens(client string, now ir.Time) bool {
	return t.shares.ExtraWork.HasTokens(client, now, extraWorkRate)
}
