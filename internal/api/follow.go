package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// heartbeatInterval is the time without a message after which a stream sends a heartbeat.
const heartbeatInterval = 300 * time.Millisecond

// errNothingSent is the result of feed.send for an update that it omits.
var errNothingSent = errors.New("the update was omitted")

// feed is the content of a server stream. poll and send never run at the same time.
type feed[T any] struct {
	// poll runs on the actor, and returns the next update if there is one. It reserves the update's memory.
	poll func(inspect.Gateway) (update T, found bool, err *ir.Error)
	// isPartial, unless nil, selects the updates that complete must replace. That runs on a goroutine of its own,
	// while the heartbeats continue, and reserves its result's memory.
	isPartial func(update T) bool
	complete  func(ctx context.Context) (T, *ir.Error)
	send      func(update T) error
	// heartbeat gets the ledger's registry revision.
	heartbeat func(revision uint64) error
}

// subscription is the actor's side of a server stream. It polls after a block only while the
// stream waits for an update, so a slow client costs the actor nothing.
type subscription[T any] struct {
	server    *server
	caller    *caller
	poll      func(inspect.Gateway) (T, bool, *ir.Error)
	updates   chan result[T]
	isWaiting bool
	// isQueued is set while the scheduler has a call of check.
	isQueued bool
	unwatch  func()
	// unpolledSince is when the first block after the last poll was applied, and unsentSince the same for the
	// update that the stream is sending. They are zero if there is none.
	unpolledSince, unsentSince time.Time
}

// notify runs after each block, in one event for all subscriptions.
func (u *subscription[T]) notify() {
	if u.unpolledSince.IsZero() {
		u.unpolledSince = time.Now()
	}
	if u.isWaiting && !u.isQueued {
		u.isQueued = true
		u.server.scheduler.runOrEnqueue(&u.caller.reads, func() {
			u.isQueued = false
			u.check()
		})
	}
}

// check delivers an update inside peek, because the replica may apply a block, and so call check
// again, before peek returns.
func (u *subscription[T]) check() {
	if !u.isWaiting {
		return
	}
	err := u.server.peek(u.caller, func(gateway inspect.Gateway) *ir.Error {
		if err := u.pollGateway(gateway); err != nil {
			u.deliver(result[T]{err: err})
		}
		return nil
	})
	if err != nil {
		u.deliver(result[T]{err: err})
	}
}

func (u *subscription[T]) pollGateway(gateway inspect.Gateway) *ir.Error {
	if err := u.caller.checkBacklog(); err != nil {
		return err
	}
	update, found, err := u.poll(gateway)
	if !found {
		u.unpolledSince = time.Time{}
		u.caller.response.tryResize(0)
	} else if err == nil {
		u.unpolledSince, u.unsentSince = time.Time{}, u.unpolledSince
		u.deliver(result[T]{value: update})
	}
	return err
}

// deliver passes at most one result per wait to the stream, so it never blocks.
func (u *subscription[T]) deliver(update result[T]) {
	if u.isWaiting {
		u.isWaiting = false
		u.updates <- update
	}
}

func (u *subscription[T]) wait() {
	if u.unwatch == nil {
		u.unwatch = u.server.Replica.WatchBlocks(u.notify)
	}
	if !u.unsentSince.IsZero() && u.server.OnStreamUpdate != nil {
		u.server.OnStreamUpdate(time.Since(u.unsentSince))
	}
	u.isWaiting, u.unsentSince = true, time.Time{}
	u.check()
}

func (u *subscription[T]) close() { u.unwatch() }

// serveFeed streams content until ctx ends. The stream starts, and each heartbeat is sent, only
// after a linearizable read, so a replica that is cut off from its quorum falls silent.
func serveFeed[T any](ctx context.Context, s *server, content feed[T]) error {
	_, current, err := read(ctx, s, func(inspect.Gateway) (struct{}, *ir.Error) { return struct{}{}, nil })
	if err != nil {
		return toRPCError(err)
	}
	if err := content.heartbeat(current.Revision()); err != nil {
		return err
	}
	u := &subscription[T]{server: s, caller: getCaller(ctx), poll: content.poll, updates: make(chan result[T], 1)}
	tasks, memory := &u.caller.reads, &u.caller.response
	// The subscription refers to the request, so the memory stays reserved until the actor has closed it.
	defer awaitWithTimeout(context.WithoutCancel(ctx), s, func(finish func(struct{}, *ir.Error)) { //nolint:errcheck
		u.close()
		finish(struct{}{}, nil)
	})
	var completion sync.WaitGroup
	defer completion.Wait()
	completionContext, cancelCompletion := context.WithCancel(ctx)
	defer cancelCompletion()
	barriers, isReading := make(chan result[uint64], 1), false
	startBarrier := func() {
		s.startRead(u.caller, func(gateway inspect.Gateway, err *ir.Error) {
			if err != nil {
				barriers <- result[uint64]{err: err}
			} else {
				barriers <- result[uint64]{value: gateway.GetRegistry().Revision()}
			}
		})
	}
	timer := time.NewTimer(heartbeatInterval)
	defer timer.Stop()
	// granted is set while the next update waits for memory. Heartbeats continue meanwhile.
	var granted <-chan struct{}
	for s.scheduler.enqueue(tasks, u.wait); ; {
		select {
		case <-ctx.Done():
			return toRPCError(errTimeout)
		case <-s.scheduler.stopped:
			return toRPCError(errStopped)
		case <-timer.C:
			if !isReading {
				s.scheduler.enqueue(tasks, startBarrier)
			}
			isReading = true
			continue
		case <-granted:
			granted = nil
			s.scheduler.enqueue(tasks, u.wait)
			continue
		case barrier := <-barriers:
			isReading = false
			if barrier.err != nil {
				return toRPCError(barrier.err)
			}
			if err := content.heartbeat(barrier.value); err != nil {
				return err
			}
		case update := <-u.updates:
			if update.err == errMemoryPending {
				granted = memory.enqueue(memory.neededBytes)
				continue
			}
			if update.err != nil {
				return toRPCError(update.err)
			}
			if content.isPartial != nil && content.isPartial(update.value) {
				completion.Go(func() {
					value, err := content.complete(completionContext)
					u.updates <- result[T]{value: value, err: err} // The subscription does not wait, so there is room.
				})
				continue
			}
			err := content.send(update.value)
			if err != nil && !errors.Is(err, errNothingSent) {
				return err
			}
			memory.tryResize(0)
			s.scheduler.enqueue(tasks, u.wait)
			if err != nil {
				continue // The next heartbeat stays due.
			}
		}
		timer.Reset(heartbeatInterval)
	}
}

func convertLog(log hopgatev1.Log) (inspect.Log, *ir.Error) {
	switch log {
	case hopgatev1.Log_LOG_EVENTS:
		return inspect.LogEvents, nil
	case hopgatev1.Log_LOG_HISTORY:
		return inspect.LogHistory, nil
	}
	return 0, ir.Errorf(ir.CodeInvalidArgument, "log is %v, expected LOG_EVENTS or LOG_HISTORY", log)
}

func (s *server) FollowLog(ctx context.Context, request *connect.Request[hopgatev1.FollowLogRequest], stream *connect.ServerStream[hopgatev1.FollowLogResponse]) error {
	log, err := convertLog(request.Msg.Log)
	if err != nil {
		return toRPCError(err)
	}
	after := request.Msg.After
	type update struct {
		page     inspect.Page
		revision uint64
	}
	return serveFeed(ctx, s, feed[update]{
		poll: func(gateway inspect.Gateway) (update, bool, *ir.Error) {
			page, err := locateLog(gateway, log, after)
			if err != nil || len(page.Ranges) == 0 {
				return update{}, false, err
			}
			return update{page: page, revision: gateway.GetRegistry().Revision()}, true, reservePage(ctx, page)
		},
		send: func(located update) error {
			page := &located.page
			if err := s.loadPage(ctx, log, page); err != nil {
				return toRPCError(err)
			}
			after = page.First + uint64(len(page.Records)) - 1
			return stream.Send(&hopgatev1.FollowLogResponse{First: page.First, Records: page.Records, Revision: located.revision})
		},
		heartbeat: func(revision uint64) error { return stream.Send(&hopgatev1.FollowLogResponse{Revision: revision}) },
	})
}
