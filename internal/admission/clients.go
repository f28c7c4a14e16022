package admission

import (
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// pendingWorkSlack is the estimated work that a client may have in blocks that are final but not applied.
const pendingWorkSlack = 32 << 20

var estimatedWorkRate = share.RateLimit{PerSecond: 160 << 20, Burst: 64 << 20}

type producerKey struct {
	sender   string
	producer ir.ProducerID
}

// clients is the pending client transactions.
type clients struct {
	state  State
	ledger ir.LedgerID
	// producers has the last admitted sequence of each producer with a pending transaction.
	producers map[producerKey]uint64
	workRate  share.Rate
	// pendingWork is limited so that a client whose transactions delay Apply is stopped before the delay
	// makes the leader refuse all clients.
	pendingWork share.Quota
}

// checkWork says whether the leader may admit another transaction of client.
func (c *clients) checkWork(client string, now ir.Time) *ir.Error {
	record := c.state.GetRegistry().GetLedger(c.ledger)
	delay := record.FinalityDelay + record.BlockInterval
	maxPending := pendingWorkSlack + uint64(estimatedWorkRate.PerSecond*int64(delay)/int64(ir.Second))
	if c.pendingWork.Used[client] >= maxPending || !c.workRate.HasTokens(client, now, estimatedWorkRate) {
		err := ir.Errorf(ir.CodeOverloaded, "client %q has used its share of the ledger's work; retry later", client)
		err.RetryAfter = statemachine.MinRetryAfter
		return err
	}
	return nil
}

func (c *clients) admitTransaction(transaction *ir.ClientTransaction, work int, now ir.Time) (err *ir.Error) {
	isRepeat, err := c.checkSequence(transaction, now)
	if err == nil {
		c.addTransaction(transaction, isRepeat, work, now)
	}
	return err
}

// checkSequence refuses a transaction that cannot follow its producer's admitted ones.
func (c *clients) checkSequence(transaction *ir.ClientTransaction, now ir.Time) (isRepeat bool, err *ir.Error) {
	last, isPending := c.producers[producerKey{sender: transaction.Sender, producer: transaction.Producer}]
	if !isPending {
		if last, err = c.state.GetProducerSequence(transaction, now); err != nil {
			return false, err
		}
	}
	return transaction.Sequence <= last, c.state.CheckProducerSequence(transaction, last, now)
}

func (c *clients) addTransaction(transaction *ir.ClientTransaction, isRepeat bool, work int, now ir.Time) {
	c.pendingWork.Add(transaction.Sender, uint64(work))
	c.workRate.TakeTokens(transaction.Sender, int64(work), now, estimatedWorkRate)
	if !isRepeat { // a repeat is included too, so that Apply returns its stored response
		c.producers[producerKey{sender: transaction.Sender, producer: transaction.Producer}] = transaction.Sequence
	}
}

func (c *clients) finishTransaction(transaction *ir.ClientTransaction, work int, err *ir.Error) {
	c.pendingWork.Release(transaction.Sender, uint64(work))
	// A gap is the consequence of an earlier refusal, which has reset the producer already. A refused
	// repeat has no effect on the sequences that are pending behind it.
	isReset := err != nil &&
		err.Code != ir.CodeSequenceGap && err.Code != ir.CodePruned && err.Code != ir.CodeIdempotencyConflict
	key := producerKey{sender: transaction.Sender, producer: transaction.Producer}
	if last, ok := c.producers[key]; ok && (last <= transaction.Sequence || isReset) {
		delete(c.producers, key)
	}
}
