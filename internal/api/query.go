package api

import (
	"context"
	"hash/maphash"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// longQueryTimeout bounds the time for which a query holds its part of limiter.longQueryPool.
const longQueryTimeout = time.Minute

var errStateReplaced = ir.Errorf(ir.CodeUnavailable, "the replica replaced its state during the query; repeat it")

// queryAnswer is the answer of a query that ended within one step. Otherwise isLong is set.
type queryAnswer struct {
	response []byte
	isLong   bool
}

func (s *server) Query(
	ctx context.Context, request *connect.Request[hopgatev1.QueryRequest],
) (*connect.Response[hopgatev1.QueryResponse], error) {
	application, input, isLong := request.Msg.Application, request.Msg.Request, false
	response, err := serveRead(ctx, s, func(gateway inspect.Gateway) (queryAnswer, *ir.Error) {
		return s.runQuery(getCaller(ctx), gateway, application, input)
	}, func(answer queryAnswer, _ *registry.Registry) *hopgatev1.QueryResponse {
		isLong = answer.isLong
		return &hopgatev1.QueryResponse{Response: answer.response}
	})
	if err != nil || !isLong {
		return response, err
	}
	var refusal *ir.Error
	if response.Msg.Response, refusal = s.runLongQuery(ctx, application, input); refusal != nil {
		return nil, toRPCError(refusal)
	}
	return response, nil
}

func (s *server) FollowQuery(
	ctx context.Context, request *connect.Request[hopgatev1.FollowQueryRequest],
	stream *connect.ServerStream[hopgatev1.FollowQueryResponse],
) error {
	c, application, input := getCaller(ctx), request.Msg.Application, request.Msg.Request
	// An idle stream keeps only the hash of its last answer.
	seed, lastHash, hasAnswered := maphash.MakeSeed(), uint64(0), false
	isRepeat := func(response []byte) bool { return hasAnswered && maphash.Bytes(seed, response) == lastHash }
	// nextHeight is the height from which the answer of a long query can have changed.
	var nextHeight uint64
	return serveFeed(ctx, s, feed[queryAnswer]{
		poll: func(gateway inspect.Gateway) (queryAnswer, bool, *ir.Error) {
			height := s.Replica.GetStatus().AppliedHeight
			if height < nextHeight {
				return queryAnswer{}, false, nil
			}
			answer, err := s.runQuery(c, gateway, application, input)
			if answer.isLong {
				nextHeight = height + 1
			} else if err != nil || isRepeat(answer.response) {
				return queryAnswer{}, false, err
			}
			return answer, true, c.response.reserve(len(answer.response))
		},
		isPartial: func(answer queryAnswer) bool { return answer.isLong },
		complete: func(ctx context.Context) (queryAnswer, *ir.Error) {
			response, err := s.runLongQuery(ctx, application, input)
			return queryAnswer{response: response}, err
		},
		send: func(answer queryAnswer) error {
			if isRepeat(answer.response) {
				return errNothingSent
			}
			lastHash, hasAnswered = maphash.Bytes(seed, answer.response), true
			if answer.response == nil {
				answer.response = []byte{} // nil is a heartbeat
			}
			return stream.Send(&hopgatev1.FollowQueryResponse{Response: answer.response})
		},
		heartbeat: func(uint64) error { return stream.Send(&hopgatev1.FollowQueryResponse{}) },
	})
}

// runQuery runs the first step of a query on the actor.
func (s *server) runQuery(
	c *caller, gateway inspect.Gateway, application string, request []byte,
) (queryAnswer, *ir.Error) {
	if application == inbox.Name { // The inbox bounds its pages.
		response, err := queryApplication(gateway, application, request)
		return queryAnswer{response: response}, err
	}
	query, err := gateway.OpenQuery(application, request)
	if err != nil {
		return queryAnswer{}, err
	}
	defer query.Close()
	result, isDone := s.runQueryStep(c, query)
	return queryAnswer{response: result.Response, isLong: !isDone}, result.Err
}

// runQueryStep is query.RunStep, with its whole time charged to the caller.
func (s *server) runQueryStep(c *caller, query inspect.Query) (result inspect.QueryResult, isDone bool) {
	defer func(startedAt time.Time) { s.scheduler.chargeExcess(&c.reads, time.Since(startedAt)) }(time.Now())
	return query.RunStep()
}

// runLongQuery runs a query from its start, after the caller's earlier long ones, and reserves the response's memory.
func (s *server) runLongQuery(ctx context.Context, application string, request []byte) ([]byte, *ir.Error) {
	c := getCaller(ctx)
	slot := &reservation{account: &c.longQueries}
	defer slot.close()
	select {
	case <-slot.enqueue(1):
	case <-ctx.Done():
		return nil, errTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, longQueryTimeout)
	defer cancel()
	response, err := s.runQuerySteps(ctx, application, request)
	if err == nil && c.response.reserve(len(response)) != nil {
		err = c.response.waitFor(ctx, c.response.neededBytes)
	}
	return response, err
}

// runQuerySteps runs each step of a query as a task of its own. The request has passed a read barrier, and any
// state from then on is linearizable.
func (s *server) runQuerySteps(ctx context.Context, application string, request []byte) ([]byte, *ir.Error) {
	c := getCaller(ctx)
	var owner inspect.Gateway
	query, err := awaitWithTimeout(ctx, s, func(finish func(inspect.Query, *ir.Error)) {
		var opened inspect.Query
		err := s.peek(c, func(gateway inspect.Gateway) (err *ir.Error) {
			owner = gateway
			opened, err = gateway.OpenQuery(application, request)
			return err
		})
		finish(opened, err)
	})
	if err != nil {
		return nil, err
	}
	defer s.scheduler.enqueue(&c.reads, query.Close)
	for {
		result, err := awaitWithTimeout(ctx, s, func(finish func(*inspect.QueryResult, *ir.Error)) {
			var final *inspect.QueryResult
			err := s.peek(c, func(gateway inspect.Gateway) *ir.Error {
				if gateway != owner {
					return errStateReplaced
				}
				if result, isDone := s.runQueryStep(c, query); isDone {
					final = &result
				}
				return nil
			})
			finish(final, err)
		})
		if err != nil {
			return nil, err
		}
		if result != nil {
			return result.Response, result.Err
		}
	}
}
