package api

import (
	"context"
	"math"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// listCongestedQueues reads a leader's table, which is not replicated. A replica that has begun to recover has none.
func (s *server) listCongestedQueues(ctx context.Context) []*hopgatev1.CongestedQueue {
	queues, _ := awaitWithTimeout(ctx, s, func(finish func([]*hopgatev1.CongestedQueue, *ir.Error)) {
		var converted []*hopgatev1.CongestedQueue
		err := s.peek(getCaller(ctx), func(gateway inspect.Gateway) *ir.Error {
			converted = convertAll(gateway.ListCongestedQueues(s.getLedgerTime()), converter{gateway.GetRegistry()}.convertCongestedQueue)
			return nil
		})
		finish(converted, err)
	})
	return queues
}

func (c converter) convertCongestedQueue(queue inspect.CongestedQueue) *hopgatev1.CongestedQueue {
	converted := &hopgatev1.CongestedQueue{
		Stage: queue.Kind.String(), Ledger: c.GetLedgerName(queue.Ledger), DelayMs: uint64(queue.Delay), Limit: uint64(math.Ceil(queue.Rate)),
	}
	if queue.Link != 0 {
		converted.Link = c.convertLink(queue.Link)
	}
	return converted
}
