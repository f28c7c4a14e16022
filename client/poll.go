package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// revisionPollInterval is the shortest time between two polls of one ledger's replicas.
const revisionPollInterval = 30 * time.Second

// revisionPoll is the state of one ledger's polls. Client.mutex guards it.
type revisionPoll struct {
	startedAt time.Time
	// firstDone is closed when the first poll has ended.
	firstDone chan struct{}
}

// Connect does for every ledger what the first request to it would wait for: the TLS handshakes and the
// revision poll. It returns within FailoverTimeout and ignores ledgers that do not answer. A service
// may call it at its start; connections close after one minute without a request.
func (c *Client) Connect(ctx context.Context) {
	var group sync.WaitGroup
	for _, ledger := range c.Registry().Records().Ledgers {
		group.Go(func() { c.awaitReplicas(ctx, ledger.ID) })
	}
	group.Wait()
}

// awaitReplicas is getReplicas after the first poll of ledger, or the end of ctx. It starts a poll if one is due.
func (c *Client) awaitReplicas(ctx context.Context, ledger ir.LedgerID) replicaSet {
	c.mutex.Lock()
	poll := c.polls[ledger]
	if time.Since(poll.startedAt) >= revisionPollInterval {
		done := make(chan struct{})
		poll = revisionPoll{startedAt: time.Now(), firstDone: cmp.Or(poll.firstDone, done)}
		c.polls[ledger] = poll
		go func() {
			defer close(done)
			c.pollRevisions(ledger)
		}()
	}
	c.mutex.Unlock()
	select {
	case <-poll.firstDone:
	case <-ctx.Done():
	}
	return c.getReplicas(ledger)
}

// pollRevisions fetches revisions from every replica of ledger, so that a revoked one cannot hide
// its revocation. It returns when a majority has answered, all have finished, or FailoverTimeout has passed.
func (c *Client) pollRevisions(ledger ir.LedgerID) (hasAnswer bool) {
	ctx, cancel := context.WithTimeout(c.lifetime, c.config.FailoverTimeout)
	defer cancel()
	endpoints := c.getReplicas(ledger).endpoints
	errs := make(chan error, len(endpoints))
	for _, replica := range endpoints {
		go func() {
			errs <- c.applyRevisionPages(func(request *hopgatev1.ListRevisionsRequest) (*hopgatev1.ListRevisionsResponse, error) {
				response, err := replica.service.ListRevisions(ctx, newReadRequest(c, request))
				if err != nil {
					return nil, err
				}
				return response.Msg, nil
			})
		}()
	}
	answerCount := 0
	for finishedCount := 0; finishedCount < len(endpoints) && answerCount <= len(endpoints)/2; finishedCount++ {
		if <-errs == nil {
			answerCount++
		}
	}
	return answerCount > 0
}
