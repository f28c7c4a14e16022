package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// congestionTimeout bounds the wait of FindCongestedQueues for a silent replica.
const congestionTimeout = 500 * time.Millisecond

// CongestedQueue is a queue anywhere in the network that is late, or for which a source refuses sends.
type CongestedQueue struct {
	// Stage is "commit", "apply" or "cpu" of Ledger, or "claim", "relay" or "rate_limit" of the Link from Ledger to To.
	Stage   string    `json:"stage"`
	Ledger  string    `json:"ledger"`
	Link    ir.LinkID `json:"link,omitempty"`
	To      string    `json:"to,omitempty"`
	DelayMs uint64    `json:"delay_ms"`
	// Limit is the messages per second that the source admits towards the queue, or 0 while it refuses none. Except for
	// "rate_limit", each KiB of payload counts as one more message.
	Limit uint64 `json:"limit,omitempty"`
}

// String names the queue and its delay.
func (q CongestedQueue) String() string {
	subject := q.Ledger
	if q.Link != 0 {
		subject += "->" + q.To
	}
	if q.Stage == "rate_limit" {
		return subject + " is at its rate limit"
	}
	if q.DelayMs == 0 { // A limit outlasts the delay that has started it.
		return fmt.Sprintf("the %s stage of %s was congested", q.Stage, subject)
	}
	return fmt.Sprintf("the %s stage of %s is %d ms late", q.Stage, subject, q.DelayMs)
}

func convertCongestedQueues(queues []*hopgatev1.CongestedQueue) (converted []CongestedQueue) {
	for _, queue := range queues {
		converted = append(converted, CongestedQueue{
			Stage: queue.Stage, Ledger: queue.Ledger, Link: ir.LinkID(queue.Link.GetId()), To: queue.Link.GetTo(),
			DelayMs: queue.DelayMs, Limit: queue.Limit,
		})
	}
	return converted
}

// FindCongestedQueues returns the congested queues on the Hops of status, as far as its source's leader answers.
func (c *Client) FindCongestedQueues(ctx context.Context, status *Status) (queues []CongestedQueue) {
	if len(status.Hops) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, congestionTimeout)
	defer cancel()
	replicas, _ := c.ListReplicas(ctx, status.Hops[0].From) // It fails only for an unknown ledger.
	for _, replica := range replicas {
		for _, queue := range replica.CongestedQueues {
			if slices.ContainsFunc(status.Hops, func(hop Hop) bool {
				return hop.From == queue.Ledger && hop.To == queue.To || queue.Link == 0 && (hop.From == queue.Ledger || hop.To == queue.Ledger)
			}) {
				queues = append(queues, queue)
			}
		}
	}
	return queues
}
