package api

import (
	"bytes"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// heartbeatInterval is the time without a message after which a stream sends a heartbeat.
const heartbeatInterval = 300 * time.Millisecond

// feed is the content of a server stream. poll and send never run at the same time.
type feed[T any] struct {
	// poll runs on the actor, and returns the next update if there is one.
	poll func(inspect.Gateway) (update T, found bool, err *ir.Error)
	send func(update T) error
	// heartbeat gets the ledger's registry revision.
	heartbeat func(revision uint64) error
}

// subscription is the actor's side of a server stream. It polls after a block only while the
// stream waits for an update, so a slow client costs the actor nothing.
type subscription[T any] struct {
	server    *server
	caller    caller
	poll      func(inspect.Gateway) (T, bool, *ir.Error)
	updates   chan result[T]
	isWaiting bool
	unwatch   func()
}

// check delivers an update inside peek, because the replica may apply a block, and so call check
// again, before peek returns.
func (u *subscription[T]) check() {
	if !u.isWaiting {
		return
	}
	err := u.server.peek(u.caller, func(gateway inspect.Gateway) *ir.Error {
		update, found, err := u.poll(gateway)
		if found || err != nil {
			u.deliver(result[T]{value: update, err: err})
		}
		return nil
	})
	if err != nil {
		u.deliver(result[T]{err: err})
	}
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
		u.unwatch = u.server.Replica.WatchBlocks(u.check)
	}
	u.isWaiting = true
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
	defer s.Post(u.close)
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
	for isRunning := s.Post(u.wait); isRunning; {
		select {
		case <-ctx.Done():
			return toRPCError(errTimeout)
		case <-timer.C:
			isRunning = isReading || s.Post(startBarrier)
			isReading = true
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
			if update.err != nil {
				return toRPCError(update.err)
			}
			if err := content.send(update.value); err != nil {
				return err
			}
			isRunning = s.Post(u.wait)
		}
		timer.Reset(heartbeatInterval)
	}
	return toRPCError(errStopped)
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
			page := gateway.LocateLog(log, after, maxPageBytes)
			return update{page: page, revision: gateway.GetRegistry().Revision()}, len(page.Ranges) > 0, nil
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

func (s *server) FollowQuery(ctx context.Context, request *connect.Request[hopgatev1.FollowQueryRequest], stream *connect.ServerStream[hopgatev1.FollowQueryResponse]) error {
	var last []byte
	return serveFeed(ctx, s, feed[[]byte]{
		poll: func(gateway inspect.Gateway) ([]byte, bool, *ir.Error) {
			answer, err := gateway.QueryApplication(request.Msg.Application, request.Msg.Request)
			return answer, last == nil || !bytes.Equal(answer, last), err
		},
		send: func(answer []byte) error {
			last = append([]byte{}, answer...)
			return stream.Send(&hopgatev1.FollowQueryResponse{Response: last})
		},
		heartbeat: func(uint64) error { return stream.Send(&hopgatev1.FollowQueryResponse{}) },
	})
}

func (s *server) FollowInbox(ctx context.Context, request *connect.Request[hopgatev1.FollowInboxRequest], stream *connect.ServerStream[hopgatev1.FollowInboxResponse]) error {
	after := request.Msg.After
	return serveFeed(ctx, s, feed[inbox.Page]{
		poll: func(gateway inspect.Gateway) (inbox.Page, bool, *ir.Error) {
			page, err := readInbox(gateway, after, maxPageLength)
			return page, len(page.Entries) > 0, err
		},
		send: func(page inbox.Page) error {
			after = page.Entries[len(page.Entries)-1].Cursor
			return stream.Send(&hopgatev1.FollowInboxResponse{Entries: convertAll(page.Entries, convertInboxEntry)})
		},
		heartbeat: func(uint64) error { return stream.Send(&hopgatev1.FollowInboxResponse{}) },
	})
}
