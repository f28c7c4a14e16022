package client

import (
	"context"
	"errors"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

const readRetryDelay = 100 * time.Millisecond

type service = hopgatev1connect.LedgerServiceClient

// unaryMethod is a method expression such as service.Query.
type unaryMethod[Request, Response any] func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

type readResult[Response any] struct {
	index    int
	response *connect.Response[Response]
	failure  *replicaError
}

func newReadRequest[Request any](c *Client, message *Request) *connect.Request[Request] {
	request := connect.NewRequest(message)
	if c.config.ClockReads {
		request.Header().Set(hopgatev1.ClientTimeHeader, strconv.FormatInt(time.Now().UnixMilli(), 10))
	}
	return request
}

// readByName is read for the ledger called ledgerName.
func readByName[Request, Response any](ctx context.Context, c *Client, ledgerName string, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return nil, err
	}
	return read(ctx, c, ledger, method, request)
}

// read returns the first answer of any replica of ledger. It asks one more replica whenever one
// fails or half of FailoverTimeout passes. It gives up early if no replica can be connected to and
// no other ledger knows newer addresses.
func read[Request, Response any](ctx context.Context, c *Client, ledger ir.LedgerID, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	return readHedged(ctx, c, ledger, nil, method, request)
}

// readHedged is read that asks the second replica after the delay of hedge, unless that is nil.
func readHedged[Request, Response any](ctx context.Context, c *Client, ledger ir.LedgerID, hedge *hedgeDelay, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RequestTimeout)
	defer cancel()
	replicas := c.awaitReplicas(ctx, ledger)
	count := len(replicas.endpoints)
	results := make(chan readResult[Response], count)
	running, disconnected := make([]bool, count), map[int]bool{}
	first, startedAt := c.selectReader(replicas), time.Now()
	next, failureCount := first, 0
	var last *replicaError
	startNext := func() {
		for range count {
			index := next % count
			next++
			if running[index] {
				continue
			}
			running[index] = true
			go func() {
				replica := replicas.endpoints[index]
				if response, err := method(replica.service, ctx, newReadRequest(c, request)); err != nil {
					results <- readResult[Response]{index: index, failure: convertError(replica, err)}
				} else {
					results <- readResult[Response]{index: index, response: response}
				}
			}()
			return
		}
	}
	failoverDelay := c.config.FailoverTimeout / 2
	timer := time.NewTimer(failoverDelay)
	defer timer.Stop()
	if hedge != nil {
		timer.Reset(min(hedge.getDelay(), failoverDelay))
	}
	startNext()
	for {
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return nil, ctx.Err()
			}
			return nil, newUnreachableError(replicas, last)
		case <-timer.C:
			if c.hasMoved(replicas) {
				return readHedged(ctx, c, ledger, hedge, method, request)
			}
			if next-first >= count && (last == nil || !last.answered) {
				c.startDiscovery() // The old addresses may drop packets instead of refusing connections.
			}
			startNext()
			timer.Reset(failoverDelay)
		case result := <-results:
			// A revoked client gets no answer to a poll, and must learn why.
			if result.failure == nil ||
				!result.failure.isRetryable() && result.failure.cause.Code != ir.CodeUnauthorized {
				if err := c.checkConfirmation(replicas.endpoints[result.index]); err != nil {
					result.failure = convertError(replicas.endpoints[result.index], err)
				}
			}
			if result.failure == nil || !result.failure.isRetryable() {
				latency := time.Since(startedAt)
				// A hedge that wins is no failover: later reads start on the same replica.
				if !running[first] || latency >= failoverDelay {
					replicas.reader.Store(int32(result.index))
				}
				if hedge != nil {
					hedge.recordLatency(latency)
				}
				if result.failure != nil {
					return nil, result.failure.cause
				}
				replicas.observeLeader(result.response.Header().Get(hopgatev1.LeaderHeader))
				return result.response.Msg, nil
			}
			if ctx.Err() != nil {
				continue
			}
			if c.lifetime.Err() != nil {
				return nil, errClosed
			}
			running[result.index] = false
			if last == nil || result.failure.answered {
				last = result.failure
			}
			if !result.failure.answered && !result.failure.silent {
				disconnected[result.index] = true
			}
			if len(disconnected) == count {
				if c.discoverMove(ctx, replicas) {
					return readHedged(ctx, c, ledger, hedge, method, request)
				}
				return nil, newUnreachableError(replicas, last)
			}
			failureCount++
			if failureCount < count {
				timer.Reset(0)
			} else {
				timer.Reset(readRetryDelay)
			}
		}
	}
}
