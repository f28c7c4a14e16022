package client

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// A ledger's rate limit refuses single messages of an applied transaction, and a later block has new tokens. An ordered
// message that is in flight behind a refused one would thus skip it. So under a rate limit a producer has nothing in
// flight behind an ordered message, and sends the refused ones again. The functions of this file need Producer.mutex.

// getRateLimit returns 0 if the ledger has no limit, or if each sender of the producer waits for its own result.
func (p *Producer) getRateLimit() int {
	if !p.options.waitsForRateLimit {
		return 0
	}
	return int(p.client.Registry().GetLedger(p.ledger).RateLimit)
}

func isOrderedSend(value ir.Operation) bool {
	_, isOrdered := getChannelKey(0, value)
	return isOrdered
}

// awaitsOrderedResult reports whether the next transaction must wait for the answer to the last one.
func (p *Producer) awaitsOrderedResult() bool {
	transactions := p.window.transactions
	return p.getRateLimit() > 0 && len(transactions) > 0 &&
		slices.ContainsFunc(transactions[len(transactions)-1].Operations, isOrderedSend)
}

// requeueRateLimited moves the operations of final, the last transaction, back to the queue from the first ordered
// message on that the rate limit has refused.
func (p *Producer) requeueRateLimited(final *transaction) {
	first := -1
	for index, result := range final.results {
		if result.Err == nil {
			first = -1
		} else if first < 0 && result.Err.Code == ir.CodeRateLimited && isOrderedSend(final.Operations[index]) {
			first = index
		}
	}
	if first < 0 || !p.options.waitsForRateLimit {
		return
	}
	for _, refused := range final.operations[first:] {
		p.queueBytes += refused.size
	}
	p.queue = slices.Concat(final.operations[first:], p.queue)
	p.window.overload = &replicaError{cause: final.results[first].Err, answered: true}
	final.operations = final.operations[:first]
}
