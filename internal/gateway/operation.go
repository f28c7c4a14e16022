package gateway

import (
	"errors"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// applyForClient runs the operations of a verified transaction, or returns the response of its first application.
func (g *Gateway) applyForClient(transaction *ir.ClientTransaction, prepared *prepare.Transaction) ([]byte, *ir.Error) {
	client := g.block.Registry.GetClient(transaction.Sender)
	run := func(index int) ir.OperationResult {
		result := g.applyOperation(client, transaction, index, prepared.PayloadHashes[index])
		g.admission.ChargeRateLimits(transaction.Sender, result.Sent)
		return result
	}
	if prepared.KeyedHashes != nil {
		run = g.producers.DeduplicateKeys(transaction, prepared.KeyedHashes, run)
	}
	return g.producers.ApplyTransaction(transaction, prepared.OperationsHash, prepared.EstimatedWork, run)
}

// applyOperation dispatches the operation at index of transaction, which client has signed.
func (g *Gateway) applyOperation(
	client *registry.Client, transaction *ir.ClientTransaction, index int, payloadHash ir.Hash,
) (result ir.OperationResult) {
	switch operation := transaction.Operations[index].(type) {
	case *ir.Send:
		result = g.source.SendForClient(client, operation, payloadHash, transaction.Producer.IsResending())
	case *ir.Call:
		result = g.callApplication(client, operation, transaction.KeepsKeysUnused && len(transaction.Operations) == 1)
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

// callApplication runs call. If keepsKeyUnused is set, an error that satisfies app.IsDeferral gets ir.UnstoredPrefix.
func (g *Gateway) callApplication(client *registry.Client, call *ir.Call, keepsKeyUnused bool) ir.OperationResult {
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
	if keepsKeyUnused && app.IsDeferral(handlerErr) {
		return ir.OperationResult{Err: &ir.Error{Code: ir.CodeApplicationError, Detail: ir.UnstoredPrefix + handlerErr.Error()}}
	}
	if handlerErr != nil {
		return ir.OperationResult{Err: &ir.Error{Code: ir.CodeApplicationError, Detail: handlerErr.Error()}}
	}
	return ir.OperationResult{Sent: sent, Digests: g.source.ListSentDigests(sent), Output: output}
}
