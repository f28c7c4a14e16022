package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const (
	// revisionPollInterval is the shortest time between two polls of one ledger's replicas.
	revisionPollInterval = 30 * time.Second
	// maxPollAge is the age of a ledger's last poll from which a request waits for the next one.
	maxPollAge = revisionPollInterval + 5*time.Second
	// maxPollTimeoutFactor times FailoverTimeout bounds the requests of a poll.
	maxPollTimeoutFactor = 8
)

// revisionPoll is the state of one ledger's polls. Client.mutex guards it.
type revisionPoll struct {
	startedAt time.Time
	// firstDone is closed when the first poll since the client was idle has ended.
	firstDone chan struct{}
}

// Connect does for every ledger what the first request to it would wait for: the TLS handshakes and the
// revision poll. It returns within twice FailoverTimeout and ignores ledgers that do not answer. A service
// may call it at its start; connections close after one minute without a request.
func (c *Client) Connect(ctx context.Context) {
	var group sync.WaitGroup
	for _, ledger := range c.Registry().Records().Ledgers {
		group.Go(func() { c.awaitReplicas(ctx, ledger.ID) })
	}
	group.Wait()
}

// awaitReplicas is getReplicas after a recent poll of ledger, or the end of ctx.
func (c *Client) awaitReplicas(ctx context.Context, ledger ir.LedgerID) replicaSet {
	select {
	case <-c.startPoll(ledger):
	case <-ctx.Done():
	}
	return c.getReplicas(ledger)
}

// startPoll starts a poll of ledger if one is due, and returns revisionPoll.firstDone.
func (c *Client) startPoll(ledger ir.LedgerID) <-chan struct{} {
	return c.startPollAfter(ledger, revisionPollInterval, maxPollAge)
}

// startPollAfter is startPoll with interval for revisionPollInterval and maxAge for maxPollAge.
func (c *Client) startPollAfter(ledger ir.LedgerID, interval, maxAge time.Duration) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	poll := c.polls[ledger]
	age := time.Since(poll.startedAt)
	if age < interval {
		return poll.firstDone
	}
	done := make(chan struct{})
	if poll.startedAt = time.Now(); age >= maxAge {
		poll.firstDone = done
	}
	c.polls[ledger] = poll
	go func() {
		defer close(done)
		// The replicas of a minority may all be revoked.
		if hasAnswer, isConfirmed := c.pollRevisions(ledger); hasAnswer && !isConfirmed {
			select {
			case <-c.startDiscovery():
			case <-time.After(c.config.FailoverTimeout):
			}
		}
	}()
	return poll.firstDone
}

// pollRevisions fetches revisions from every replica of ledger, so that a revoked one cannot hide
// its revocation. It returns when a majority has answered, all have finished, or FailoverTimeout has passed.
// Later answers still confirm the registry, so that a slow network makes progress.
func (c *Client) pollRevisions(ledger ir.LedgerID) (hasAnswer, isConfirmed bool) {
	ctx, cancel := context.WithTimeout(c.lifetime, maxPollTimeoutFactor*c.config.FailoverTimeout)
	replicas, startedAt := c.getReplicas(ledger), time.Now()
	endpoints := replicas.endpoints
	errs := make(chan error, len(endpoints))
	for _, replica := range endpoints {
		go func() {
			err := c.applyRevisionPages(func(request *hopgatev1.ListRevisionsRequest) (*hopgatev1.ListRevisionsResponse, error) {
				response, err := replica.service.ListRevisions(ctx, newReadRequest(c, request))
				if err != nil {
					return nil, err
				}
				c.recordReport(ledger, response.Msg)
				if index := replicas.findIndex(response.Header().Get(hopgatev1.LeaderHeader)); index >= 0 {
					replicas.leader.Store(int32(index)) // The first write then waits for no other replica.
				}
				return response.Msg, nil
			})
			replica.isForked.Store(ir.GetCode(err) == ir.CodeInvalidRevision)
			errs <- err
		}()
	}
	var answerCount atomic.Int64
	threshold := int64(getConfirmationThreshold(len(endpoints)))
	go func() {
		defer cancel()
		for range endpoints {
			if <-errs == nil && answerCount.Add(1) == threshold {
				c.recordConfirmation(startedAt)
			}
			if int(answerCount.Load()) > len(endpoints)/2 {
				return
			}
		}
	}()
	timeutil.Sleep(ctx, c.config.FailoverTimeout)
	return answerCount.Load() > 0, answerCount.Load() >= threshold
}
