package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

const readRetryDelay = 100 * time.Millisecond

type service = hopgatev1connect.LedgerServiceClient

// unaryMethod is a method expression such as service.Query.
type unaryMethod[Request, Response any] func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

type readResult[Response any] struct {
	index    int
	response *Response
	failure  *replicaError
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
// fails or half of FailoverTimeout passes. It gives up at once if no replica can be connected to.
func read[Request, Response any](ctx context.Context, c *Client, ledger ir.LedgerID, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RequestTimeout)
	defer cancel()
	replicas := c.awaitReplicas(ctx, ledger)
	count := len(replicas.endpoints)
	results := make(chan readResult[Response], count)
	running, disconnected := make([]bool, count), map[int]bool{}
	next := c.selectReader(replicas)
	failureCount := 0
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
				if response, err := method(replica.service, ctx, connect.NewRequest(request)); err != nil {
					results <- readResult[Response]{index: index, failure: convertError(replica, err)}
				} else {
					results <- readResult[Response]{index: index, response: response.Msg}
				}
			}()
			return
		}
	}
	timer := time.NewTimer(c.config.FailoverTimeout / 2)
	defer timer.Stop()
	startNext()
	for {
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return nil, ctx.Err()
			}
			return nil, newUnreachableError(replicas.ledgerName, last)
		case <-timer.C:
			startNext()
			timer.Reset(c.config.FailoverTimeout / 2)
		case result := <-results:
			if result.failure == nil || !result.failure.isRetryable() {
				replicas.reader.Store(int32(result.index))
				if result.failure != nil {
					return nil, result.failure.cause
				}
				return result.response, nil
			}
			if ctx.Err() != nil {
				continue
			}
			running[result.index] = false
			if last == nil || result.failure.answered {
				last = result.failure
			}
			if !result.failure.answered {
				disconnected[result.index] = true
			}
			if len(disconnected) == count {
				return nil, newUnreachableError(replicas.ledgerName, last)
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
