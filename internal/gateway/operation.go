package gateway

import (
	"errors"

	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// applyForClient runs the operations of a verified transaction, or returns the response of its first application.
func (g *Gateway) applyForClient(transaction *ir.ClientTransaction, prepared *prepare.Transaction) ([]byte, *ir.Error) {
	client, isResending := g.block.Registry.GetClient(transaction.Sender), transaction.Producer.IsResending()
	run := func(index int) ir.OperationResult {
		result := g.applyOperation(client, transaction.Operations[index], prepared.PayloadHashes[index], isResending)
		g.admission.ChargeRateLimits(transaction.Sender, result.Sent)
		return result
	}
	if prepared.KeyedHashes != nil {
		run = g.producers.DeduplicateKeys(transaction, prepared.KeyedHashes, run)
	}
	return g.producers.ApplyTransaction(transaction, prepared.OperationsHash, prepared.EstimatedWork, run)
}

// applyOperation dispatches one operation of client. isResending is ir.ProducerID.IsResending for its producer.
func (g *Gateway) applyOperation(
	client *registry.Client, operation ir.Operation, payloadHash ir.Hash, isResending bool,
) (result ir.OperationResult) {
	switch operation := operation.(type) {
	case *ir.Send:
		result = g.source.SendForClient(client, operation, payloadHash, isResending)
	case *ir.Call:
		result = g.callApplication(client, operation)
	case *ir.Cancel:
		result.Err = g.source.CancelMessage(client, operation.ID)
	case *ir.Retry:
		result.Err = g.source.RetryMessage(client, operation)
	case *ir.Archive:
		result.Err = g.history.MoveArchiveCursor(client, operation)
	case *ir.DeleteChannel:
		result.Err = g.source.DeleteChannel(client, operation)
	case *ir.Reconcile:
		result.Err = g.restore.ReconcileOwner(client, operation)
	case *ir.DetachArchive:
		result.Err = g.history.RemoveArchiveCursor(client)
	case *ir.AdvanceStream:
		result.Err = g.source.AdvanceStream(client, operation)
	case *ir.Resolve:
		result.Err = g.source.ResolveMessage(client, operation)
	}
	return result
}

func (g *Gateway) callApplication(client *registry.Client, call *ir.Call) ir.OperationResult {
	application, err := g.host.GetApplication(call.Application)
	if err != nil {
		return ir.OperationResult{Err: err}
	}
	// A retired ledger cannot be restored. Only the consumers of its queues may still finish.
	if g.block.HasRulesV5() && g.block.Ledger.Phase == registry.PhaseRetired && !application.HasCursors() {
		return ir.OperationResult{Err: g.block.Registry.CheckActive(g.block.LedgerID)}
	}
	output, sent, handlerErr := g.host.RunCall(application, client, call.Input)
	if errors.Is(handlerErr, apphost.ErrHandlerWork) {
		return ir.OperationResult{Err: producers.ErrTransactionWork}
	}
	if handlerErr != nil {
		return ir.OperationResult{Err: &ir.Error{Code: ir.CodeApplicationError, Detail: handlerErr.Error()}}
	}
	return ir.OperationResult{Sent: sent, Digests: g.source.ListSentDigests(sent), Output: output}
}
