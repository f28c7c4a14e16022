package gateway

import (
	"errors"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// messageIDOverhead bounds an encoded message ID without its application's name.
const messageIDOverhead = 20

var errResponseBudget = ir.Errorf(ir.CodeTooLarge,
	ir.NotRunPrefix+"earlier results of the transaction exceed %d bytes; submit it again", ir.ResponseBudget)

var errTransactionWork = ir.Errorf(ir.CodeTooLarge,
	ir.NotRunPrefix+"the transaction would read, write and send more than %d bytes; submit fewer operations at once",
	maxTransactionWork)

// applyOperations runs operations in order until their results exceed ir.ResponseBudget, or their work
// reaches maxTransactionWork.
func (g *Gateway) applyOperations(
	transaction *ir.ClientTransaction, payloadHashes []ir.Hash, fences *channelFences,
) []ir.OperationResult {
	client, operations := g.block.Registry.GetClient(transaction.Sender), transaction.Operations
	results := make([]ir.OperationResult, len(operations))
	size := 0
	g.isProducerResending = transaction.Producer.IsResending()
	defer func() { g.isProducerResending = false }()
	g.block.Work.TransactionLimit = g.block.Work.GetUsed() + maxTransactionWork
	for index, operation := range operations {
		result := &results[index]
		switch result.Err = fences.checkOperation(operation); {
		case result.Err != nil:
			g.block.Work.AddWork(operationWork)
			continue
		case size > ir.ResponseBudget:
			result.Err = errResponseBudget
		case g.block.Work.HasReached(g.block.Work.TransactionLimit):
			result.Err = errTransactionWork
		default:
			g.block.Work.AddWork(operationWork)
			*result = g.applyOperation(client, operation, payloadHashes[index])
			size += getResultSize(result)
		}
		if result.Err != nil && g.block.HasRulesV3() {
			fences.recordRefusal(operation, transaction.Sequence, result.Err)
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

func (g *Gateway) applyOperation(client *registry.Client, operation ir.Operation, payloadHash ir.Hash) (result ir.OperationResult) {
	switch operation := operation.(type) {
	case *ir.Send:
		result.Sent, result.Err = g.sendForClient(client, operation, payloadHash)
	case *ir.Call:
		result = g.callApplication(client, operation)
	case *ir.Cancel:
		result.Err = g.cancelMessage(client, operation.ID)
	case *ir.Retry:
		result.Err = g.retryMessage(client, operation)
	case *ir.Archive:
		result.Err = g.history.MoveArchiveCursor(client, operation)
	case *ir.DeleteChannel:
		result.Err = g.deleteChannel(client, operation)
	case *ir.Reconcile:
		result.Err = g.restore.ReconcileOwner(client, operation)
	case *ir.DetachArchive:
		result.Err = g.history.RemoveArchiveCursor(client)
	case *ir.AdvanceStream:
		result.Err = g.advanceStream(client, operation)
	case *ir.Resolve:
		result.Err = g.resolveMessage(client, operation)
	}
	result.Digests = g.listSentDigests(result.Sent)
	return result
}

func (g *Gateway) sendForClient(client *registry.Client, send *ir.Send, payloadHash ir.Hash) ([]ir.MessageID, *ir.Error) {
	application, err := g.getApplication(send.Application)
	if err != nil {
		return nil, err
	}
	if _, ok := application.handlers.(app.ClientSendable); !ok {
		return nil, ir.Errorf(ir.CodeUnauthorized, "only application %q sends on its streams; use `hopgate call`", send.Application)
	}
	plan := sendPlan{owner: client.Name, sends: g.clientSends[:0]}
	if _, err := g.planSend(&plan, client.Name, send, payloadHash); err != nil {
		return nil, err
	}
	return g.commitSends(&plan), nil
}

func (g *Gateway) callApplication(client *registry.Client, call *ir.Call) ir.OperationResult {
	application, err := g.getApplication(call.Application)
	if err != nil {
		return ir.OperationResult{Err: err}
	}
	handler := func(ctx app.Context) ([]byte, error) {
		return application.handlers.OnCall(ctx, app.Call{Sender: client.Name, Administrator: client.Administrator, Input: call.Input})
	}
	output, sent, handlerErr := g.runHandler(application, client.Name, ir.MaxCallOutputSize, handler)
	if errors.Is(handlerErr, errHandlerWork) {
		return ir.OperationResult{Err: errTransactionWork}
	}
	if handlerErr != nil {
		return ir.OperationResult{Err: &ir.Error{Code: ir.CodeApplicationError, Detail: handlerErr.Error()}}
	}
	return ir.OperationResult{Sent: sent, Output: output}
}
