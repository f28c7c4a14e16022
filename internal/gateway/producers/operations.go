package producers

import "github.com/fallowmere/hopgate/ir"

// messageIDOverhead bounds an encoded message ID without its application's name.
const messageIDOverhead = 20

var errResponseBudget = ir.Errorf(ir.CodeTooLarge,
	ir.NotRunPrefix+"earlier results of the transaction exceed %d bytes; submit it again", ir.ResponseBudget)

// ErrTransactionWork is the result of an operation that the transaction has no budget left for.
var ErrTransactionWork = ir.Errorf(ir.CodeTooLarge,
	ir.NotRunPrefix+"the transaction would read, write and send more than %d bytes; submit fewer operations at once",
	maxTransactionWork)

// RunOperation applies the operation at index of the current transaction.
type RunOperation func(index int) ir.OperationResult

// applyOperations runs operations in order until their results exceed ir.ResponseBudget, or their work
// reaches maxTransactionWork. The results are valid until its next call.
func (t *Table) applyOperations(
	transaction *ir.ClientTransaction, run RunOperation, fences *transactionFences,
) []ir.OperationResult {
	operations := transaction.Operations
	t.results.Reset()
	results := t.results.Allocate(len(operations))
	size := 0
	t.block.Work.TransactionLimit = t.block.Work.GetUsed() + maxTransactionWork
	for index, operation := range operations {
		result := &results[index]
		switch result.Err = fences.checkOperation(operation); {
		case result.Err != nil:
			t.block.Work.AddWork(operationWork)
			continue
		case size > ir.ResponseBudget:
			result.Err = errResponseBudget
		case t.block.Work.HasReached(t.block.Work.TransactionLimit):
			result.Err = ErrTransactionWork
		default:
			t.block.Work.AddWork(operationWork)
			*result = run(index)
			size += getResultSize(result)
		}
		fencesEveryRefusal := t.block.HasRulesV4() && !transaction.ContinuesAfterRefusal
		if result.Err != nil && (fencesEveryRefusal || t.block.HasRulesV3() && result.Err.StopsOrderedChannel()) {
			fences.recordRefusal(operation, result.Err)
		}
	}
	return results
}

// getResultSize returns the bytes that result counts against ir.ResponseBudget.
func getResultSize(result *ir.OperationResult) int {
	size := len(result.Output) + len(result.Digests)*len(ir.Hash{})
	if result.Err != nil {
		size += min(len(result.Err.Detail), ir.MaxResultSize)
	}
	for _, id := range result.Sent {
		size += len(id.Application) + messageIDOverhead
	}
	return size
}
