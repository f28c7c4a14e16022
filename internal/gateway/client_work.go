package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/share"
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
	// pendingWorkSlack is the estimated work that a client may have in blocks that are final but not applied.
	pendingWorkSlack = 32 << 20
)

var (
	estimatedWorkRate = quota.RateLimit{PerSecond: 160 << 20, Burst: 64 << 20}
	extraWorkRate     = quota.RateLimit{PerSecond: 32 << 20, Burst: 8 << 20}
)

// estimateWork bounds the work of itemCount plain sends or packets in a transaction of size bytes.
func estimateWork(size, itemCount int) int {
	return transactionWork + size + itemCount*(operationWork+block.MessageWork+block.KeyWork)
}

// estimateComputation returns what the leader adds to estimateWork for the calls among operations.
func estimateComputation(operations []ir.Operation) (work int) {
	for _, operation := range operations {
		if call, ok := operation.(*ir.Call); ok {
			work += inputByteWork * len(call.Input)
		}
	}
	return work
}

// GetSubmitter implements statemachine.Machine.
func (*Gateway) GetSubmitter(transaction []byte) string { return ir.ReadClaimedSender(transaction) }

func newClientOverloadError(client string) *ir.Error {
	return ir.Errorf(ir.CodeOverloaded, "client %q has used its share of the ledger's work; retry later", client)
}

// clientAdmission is the leader's count of each client's estimated work.
type clientAdmission struct {
	rate quota.SharedRate
	// pending is the work that is admitted but not applied. Its limit stops a client whose transactions
	// delay Apply, before the delay makes the leader refuse all clients.
	pending share.Quota
}

// checkClientLoad says whether the leader may admit another transaction of client.
func (g *Gateway) checkClientLoad(client string, now ir.Time) *ir.Error {
	admitted := &g.admission.clients
	delay := g.block.Ledger.FinalityDelay + g.block.Ledger.BlockInterval
	maxPending := pendingWorkSlack + uint64(estimatedWorkRate.PerSecond*int64(delay)/int64(ir.Second))
	if admitted.pending.Used[client] >= maxPending || !admitted.rate.HasTokens(client, now, estimatedWorkRate) ||
		!g.state.Shares.ExtraWork.HasTokens(client, now, extraWorkRate) {
		return newClientOverloadError(client)
	}
	return nil
}

// applyWithinShare applies a client's transaction unless the client or the block has no budget left.
// The refusal uses no producer sequence, so the client carries the transaction over to a later block.
func (g *Gateway) applyWithinShare(
	transaction *ir.ClientTransaction, prepared *preparedTransaction,
) ([]byte, *ir.Error) {
	defer g.block.Work.SetClass(g.block.Work.SetClass(block.WorkClients))
	rate, client, now := &g.state.Shares.ExtraWork, transaction.Sender, g.block.Time
	switch {
	case !rate.HasTokens(client, now, extraWorkRate):
		return nil, newClientOverloadError(client)
	case g.block.Work.IsSpent():
		return nil, ir.Errorf(ir.CodeOverloaded, "block %d has no budget left for clients; retry later", g.block.Height)
	}
	start := g.block.Work.GetUsed()
	response, err := g.applyClientTransaction(transaction, prepared.operationsHash, prepared.payloadHashes)
	g.block.Work.AddWork(transactionWork + len(response))
	estimated := prepared.estimatedWork - estimateComputation(transaction.Operations)
	if extra := g.block.Work.GetUsed() - start - estimated; extra > 0 && !g.block.HasRulesV1() {
		rate.TakeTokens(client, int64(extra), now, extraWorkRate)
	}
	return response, err
}
