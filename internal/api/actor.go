package api

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// actorTimeout bounds the wait for a callback that a storage fault interrupted.
const actorTimeout = 10 * time.Second

type result[T any] struct {
	value T
	err   *ir.Error
}

// awaitTask runs start on the actor as a task of queue, and waits until it or a later event calls finish,
// at most once. It also waits after the end of ctx, because the queued task holds the request's memory.
func awaitTask[T any](
	ctx context.Context, s *server, queue *taskQueue, start func(finish func(T, *ir.Error)),
) (none T, err *ir.Error) {
	finished := make(chan result[T], 1)
	s.scheduler.enqueue(queue, func() {
		if ctx.Err() != nil {
			finished <- result[T]{err: errTimeout}
			return
		}
		start(func(value T, err *ir.Error) { finished <- result[T]{value: value, err: err} })
	})
	select {
	case outcome := <-finished:
		return outcome.value, outcome.err
	case <-s.scheduler.stopped:
		return none, errStopped
	case <-time.After(actorTimeout):
		return none, errTimeout
	}
}

// awaitWithTimeout is awaitTask for the caller's reads.
func awaitWithTimeout[T any](ctx context.Context, s *server, start func(finish func(T, *ir.Error))) (T, *ir.Error) {
	return awaitTask(ctx, s, &getCaller(ctx).reads, start)
}

// startRead calls done with the gateway after a linearizable read barrier. It runs on the actor.
// One event ends the barriers of many requests, so done must be short.
func (s *server) startRead(c *caller, done func(inspect.Gateway, *ir.Error)) {
	if c.procedure.readsRevisions && c.isOperator() {
		s.Replica.ReadRevisions(c.addAuthorization(done))
	} else {
		s.Replica.Read(c.addAuthorization(done))
	}
}

func (c *caller) isOperator() bool {
	return c.Kind == keys.KindProcess && c.Name == netdir.OperatorTool
}

// addAuthorization returns the callback of a read that calls done with the result of authorize.
func (c *caller) addAuthorization(done func(inspect.Gateway, *ir.Error)) func(statemachine.Machine, *ir.Error) {
	return func(machine statemachine.Machine, err *ir.Error) {
		if err != nil {
			done(nil, err)
		} else {
			done(c.authorize(machine))
		}
	}
}

// peek calls visit with the possibly stale gateway. It runs on the actor.
func (s *server) peek(c *caller, visit func(inspect.Gateway) *ir.Error) (err *ir.Error) {
	isComplete := s.Replica.Inspect(func(machine statemachine.Machine) {
		var gateway inspect.Gateway
		if gateway, err = c.authorize(machine); err == nil {
			err = visit(gateway)
		}
	})
	if !isComplete {
		return errStopped
	}
	return err
}

// readResult is the value of a read, with the registry of the same state.
type readResult[T any] struct {
	value    T
	registry *registry.Registry
}

// read runs visit on the actor after a linearizable read barrier. It also returns the registry.
func read[T any](ctx context.Context, s *server, visit func(inspect.Gateway) (T, *ir.Error)) (T, *registry.Registry, *ir.Error) {
	return readMonotonic(ctx, s, visit, nil)
}

// readMonotonic is read, but uses ReadByClock if isTerminal accepts the value of the local state.
// isTerminal, unless nil, must accept only values that no later block changes. The barrier confirms
// every other value and every error.
func readMonotonic[T any](ctx context.Context, s *server, visit func(inspect.Gateway) (T, *ir.Error), isTerminal func(T) bool) (T, *registry.Registry, *ir.Error) {
	c := getCaller(ctx)
	taken, err := awaitWithTimeout(ctx, s, func(finish func(readResult[T], *ir.Error)) {
		var taken readResult[T]
		readGateway := func(gateway inspect.Gateway) (err *ir.Error) {
			taken.registry = gateway.GetRegistry()
			taken.value, err = visit(gateway)
			return err
		}
		if isTerminal != nil {
			// The end of this event applies the final blocks that a follower has deferred.
			s.Replica.Inspect(func(statemachine.Machine) {})
			if s.peek(c, readGateway) == nil && isTerminal(taken.value) {
				// The value cannot be stale, but the local state may lack the caller's revocation.
				s.Replica.ReadByClock(c.clientTime, c.addAuthorization(func(_ inspect.Gateway, err *ir.Error) { finish(taken, err) }))
				return
			}
		}
		s.startRead(c, func(_ inspect.Gateway, err *ir.Error) {
			if err != nil {
				finish(readResult[T]{}, err)
				return
			}
			// Any state from the barrier on is linearizable.
			s.scheduler.runOrEnqueue(&c.reads, func() {
				err := errTimeout
				if ctx.Err() == nil {
					err = s.peek(c, readGateway)
				}
				if err != nil {
					taken = readResult[T]{} // The value may have no reservation.
				}
				finish(taken, err)
			})
		})
	})
	return taken.value, taken.registry, err
}

// serveRead answers a unary request: visit runs as in read. convert runs on the actor too, because the
// response needs a reservation before the next one is made. The response names the leader, whose
// barrier takes one round trip less than a follower's.
func serveRead[T, Response any, Message interface {
	*Response
	proto.Message
}](
	ctx context.Context, s *server,
	visit func(inspect.Gateway) (T, *ir.Error), convert func(T, *registry.Registry) Message,
) (*connect.Response[Response], error) {
	c := getCaller(ctx)
	buildResponse := func(gateway inspect.Gateway) (*connect.Response[Response], *ir.Error) {
		if err := c.checkBacklog(); err != nil {
			return nil, err
		}
		value, err := visit(gateway)
		if err != nil {
			return nil, err
		}
		message := convert(value, gateway.GetRegistry())
		response := connect.NewResponse((*Response)(message))
		response.Header().Set(hopgatev1.LeaderHeader, s.Replica.GetStatus().LeaderName)
		return response, c.response.reserve(proto.Size(message))
	}
	response, err := retryWithMemory(ctx, func() (*connect.Response[Response], *ir.Error) {
		response, _, err := read(ctx, s, buildResponse)
		return response, err
	})
	if err != nil {
		return nil, toRPCError(err)
	}
	return response, nil
}

// getStatus returns the replica's status. A recovering replica may have missed a revocation, so it
// tells a client only that it recovers.
func (s *server) getStatus(ctx context.Context) (ledger.Status, *ir.Error) {
	c := getCaller(ctx)
	return awaitWithTimeout(ctx, s, func(finish func(ledger.Status, *ir.Error)) {
		switch err := s.peek(c, func(inspect.Gateway) *ir.Error { return nil }); {
		case err == nil || err == errRecovering && c.Kind == keys.KindProcess:
			finish(s.Replica.GetStatus(), nil)
		case err == errRecovering:
			finish(ledger.Status{Role: ledger.RoleRecovering, Recovering: true}, nil)
		default:
			finish(ledger.Status{}, err)
		}
	})
}
