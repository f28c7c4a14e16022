package admission

import (
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// pendingWorkSlack is the estimated work that a client may have in blocks that are final but not applied.
const pendingWorkSlack = 32 << 20

var estimatedWorkRate = quota.RateLimit{PerSecond: 160 << 20, Burst: 64 << 20}

// clientAdmission is the leader's count of each client's estimated work.
type clientAdmission struct {
	rate quota.SharedRate
	// pending is the work that is admitted but not applied. Its limit stops a client whose transactions
	// delay Apply, before the delay makes the leader refuse all clients.
	pending share.Quota
}

// checkClientLoad says whether the leader may admit another transaction of client.
func (c *Controller) checkClientLoad(client string, now ir.Time) *ir.Error {
	admitted := &c.view.clients
	delay := c.parts.Block.Ledger.FinalityDelay + c.parts.Block.Ledger.BlockInterval
	maxPending := pendingWorkSlack + uint64(estimatedWorkRate.PerSecond*int64(delay)/int64(ir.Second))
	if admitted.pending.Used.Get(client) >= maxPending || !admitted.rate.HasTokens(client, now, estimatedWorkRate) ||
		!c.parts.Producers.HasWorkTokens(client, now) {
		return producers.NewOverloadError(client)
	}
	return nil
}

// admitClientTransaction adds transaction to the view. It skips the checks of the key's time, of a retirement and of queues if it isInLog.
func (c *Controller) admitClientTransaction(
	transaction *ir.ClientTransaction, work int, now ir.Time, isInLog bool,
) *ir.Error {
	key := producers.EncodeKey(transaction)
	last, ok := c.view.producers[string(key)]
	if !ok {
		if err := c.parts.Producers.CheckIncarnation(transaction, now); err != nil {
			return err
		}
		last = c.parts.Producers.GetLastSequence(key, transaction)
	}
	if err := producers.CheckTransaction(transaction, last, now); err != nil {
		return err
	}
	if transaction.Sequence > last && !isInLog && !c.parts.Block.HasRulesV4() {
		if err := restore.CheckKeyTime(transaction, now); err != nil {
			return err
		}
	}
	if transaction.Sequence > last && !isInLog && !c.parts.Block.HasRulesV5() {
		if err := c.checkRetiredCalls(transaction); err != nil {
			return err
		}
	}
	if transaction.Sequence > last {
		if err := c.admitLoads(transaction, now, isInLog); err != nil {
			return err
		}
	}
	c.view.clients.pending.Add(transaction.Sender, uint64(work))
	c.view.clients.rate.TakeTokens(transaction.Sender, int64(work), now, estimatedWorkRate)
	if transaction.Sequence > last { // a repeat is included too, so that Apply returns its stored response
		c.view.producers[string(key)] = transaction.Sequence
	}
	return nil
}

// checkRetiredCalls refuses transaction if it has a call that a retired ledger refuses in Apply from rules version 5 on.
// A retired ledger keeps its rules version.
func (c *Controller) checkRetiredCalls(transaction *ir.ClientTransaction) *ir.Error {
	admitted, id := c.getAdmittedRegistry(), c.parts.Block.LedgerID
	if admitted.GetPhase(id) != registry.PhaseRetired {
		return nil
	}
	for _, operation := range transaction.Operations {
		if call, isCall := operation.(*ir.Call); isCall {
			if application, err := c.parts.Host.GetApplication(call.Application); err == nil && !application.HasCursors() {
				return admitted.CheckActive(id)
			}
		}
	}
	return nil
}

// FinishClientTransaction removes an applied transaction, which was admitted with work and ended with response or err,
// from the view.
func (c *Controller) FinishClientTransaction(transaction *ir.ClientTransaction, work int, response []byte, err *ir.Error) {
	c.correctLoads(transaction, response)
	c.view.clients.pending.Release(transaction.Sender, uint64(work))
	if len(c.view.producers) == 0 {
		return
	}
	// A gap is the consequence of an earlier refusal, which has reset the producer already. A refused
	// repeat has no effect on the sequences that are pending behind it.
	isReset := err != nil && err.Code != ir.CodeSequenceGap && err.Code != ir.CodePruned &&
		err.Code != ir.CodeIdempotencyConflict
	key := string(producers.EncodeKey(transaction))
	if last, ok := c.view.producers[key]; ok && (last <= transaction.Sequence || isReset) {
		delete(c.view.producers, key)
	}
}
