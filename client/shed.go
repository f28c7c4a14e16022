package client

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// shedOperations are operations that fail with err, once the callbacks of all earlier ones have run.
type shedOperations struct {
	operations []*operation
	err        *ir.Error
}

// removeRefused removes the last transactions, which the ledger cannot have applied, if the oldest of them
// would exceed maxAge. Their sequences are used again.
func (w *window) removeRefused(maxAge time.Duration) (operations []*operation) {
	first := len(w.transactions)
	for first > w.next && w.transactions[first-1].unrefusedCount == 0 {
		first--
	}
	if first == len(w.transactions) || w.resumeAt.Sub(w.transactions[first].createdAt) <= maxAge {
		return nil
	}
	for _, removed := range w.transactions[first:] {
		operations = append(append(operations, removed.operations...), removed.shed.operations...)
		w.bytes -= removed.size
		w.lastSequence--
	}
	clear(w.transactions[first:])
	w.transactions = w.transactions[:first]
	return operations
}

// shedRefused gives up the messages that the ledger has refused for too long, and those behind them. It
// returns the ones that no unanswered transaction precedes, which the caller must finish.
func (p *Producer) shedRefused() (shed shedOperations) {
	w := &p.window
	if p.options.RefusalTimeout <= 0 || w.overload == nil || w.overload.cause.RetryAfter == 0 {
		return shed
	}
	shed.err = w.overload.cause
	if shed.operations = w.removeRefused(p.options.RefusalTimeout); shed.operations == nil {
		return shed
	}
	shed.operations, p.queue, p.queueBytes = append(shed.operations, p.queue...), nil, 0
	if count := len(w.transactions); count > 0 {
		previous := &w.transactions[count-1].shed
		previous.operations, previous.err = append(previous.operations, shed.operations...), shed.err
		return shedOperations{}
	}
	return shed
}
