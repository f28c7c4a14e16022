package api

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxPostedBytes bounds a stream's transactions that wait for the actor. Each counts at least minPostedSize.
	maxPostedBytes = 4 << 20
	minPostedSize  = 32 << 10
)

// submission is the replica's answer to a transaction.
type submission struct {
	tag      uint64
	response []byte
	err      *ir.Error
	leader   string
	registry *registry.Registry
}

// submit runs on the actor.
func (s *server) submit(c caller, transaction []byte, done func(submission)) {
	var current *registry.Registry
	finish := func(response []byte, err *ir.Error) {
		answer := submission{response: response, err: err, registry: current}
		if err != nil {
			answer.leader = s.Replica.GetStatus().LeaderName
		}
		done(answer)
	}
	var err *ir.Error
	if current, err = s.checkLeader(c); err != nil {
		finish(nil, err)
	} else {
		s.Replica.Submit(transaction, finish)
	}
}

// checkLeader fails unless the replica leads and the caller is authorized. It runs on the actor.
func (s *server) checkLeader(c caller) (current *registry.Registry, err *ir.Error) {
	if status := s.Replica.GetStatus(); !status.Leader && status.LeaderName == "" {
		return nil, ir.Errorf(ir.CodeNotLeader, "the ledger has no leader that this replica knows; retry shortly")
	} else if !status.Leader {
		return nil, ir.Errorf(ir.CodeNotLeader, "this replica does not accept transactions; the leader is %s", status.LeaderName)
	}
	err = s.peek(c, func(gateway inspect.Gateway) *ir.Error {
		current = gateway.GetRegistry()
		return nil
	})
	return current, err
}

func (s *server) Submit(ctx context.Context, request *connect.Request[hopgatev1.SubmitRequest]) (*connect.Response[hopgatev1.SubmitResponse], error) {
	c := getCaller(ctx)
	answer, err := await(ctx, s, func(finish func(submission, *ir.Error)) {
		s.submit(c, request.Msg.Transaction, func(answer submission) { finish(answer, answer.err) })
	})
	if err != nil {
		return nil, toRedirectingError(err, answer.leader)
	}
	decoded, decodeErr := ir.DecodeResponse(answer.response)
	if decodeErr != nil {
		return nil, toRPCError(ir.AsError(decodeErr, ir.CodeInternal))
	}
	if decoded.Err != nil {
		return nil, toRPCError(decoded.Err)
	}
	return connect.NewResponse(&hopgatev1.SubmitResponse{Results: convertAll(decoded.Results, func(operation ir.OperationResult) *hopgatev1.OperationResult {
		return &hopgatev1.OperationResult{
			Error:  convertError(operation.Err, ""),
			Output: operation.Output,
			Sent:   convertAll(operation.Sent, answer.registry.FormatMessageID),
		}
	})}), nil
}

type submitStream = connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse]

// answerQueue passes answers from the actor to a stream without blocking the actor.
type answerQueue struct {
	// unsent has one unit for each received transaction whose answer has not been sent.
	unsent  *semaphore.Weighted
	ready   chan struct{}
	mutex   sync.Mutex
	answers []submission
}

func (q *answerQueue) push(answer submission) {
	q.mutex.Lock()
	q.answers = append(q.answers, answer)
	q.mutex.Unlock()
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// flush sends the queued answers.
func (q *answerQueue) flush(stream *submitStream) error {
	q.mutex.Lock()
	answers := q.answers
	q.answers = nil
	q.mutex.Unlock()
	for _, answer := range answers {
		if err := stream.Send(&hopgatev1.SubmitStreamResponse{
			Tag:      answer.tag,
			Response: answer.response,
			Error:    convertError(answer.err, answer.leader),
		}); err != nil {
			return err
		}
	}
	q.unsent.Release(int64(len(answers)))
	return nil
}

func (s *server) SubmitStream(ctx context.Context, stream *submitStream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	queue := &answerQueue{unsent: semaphore.NewWeighted(ir.MaxUnacknowledged), ready: make(chan struct{}, 1)}
	if err := s.sendLeaderHeartbeat(ctx, stream, queue); err != nil {
		return err
	}
	received := make(chan error, 1)
	var receiver sync.WaitGroup
	receiver.Go(func() { received <- s.receiveTransactions(ctx, stream, queue) })
	defer func() { // net/http forbids reading the body once the handler has returned
		cancel()
		_ = getCaller(ctx).body.Close()
		receiver.Wait()
	}()
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-queue.ready:
			err = queue.flush(stream)
		case <-ticker.C:
			err = s.sendLeaderHeartbeat(ctx, stream, queue)
		case err = <-received:
			return err
		}
		if err != nil {
			return err
		}
	}
}

// sendLeaderHeartbeat flushes queue and sends a heartbeat. It fails unless the replica leads.
func (s *server) sendLeaderHeartbeat(ctx context.Context, stream *submitStream, queue *answerQueue) error {
	c := getCaller(ctx)
	answer, err := awaitWithTimeout(ctx, s, func(finish func(submission, *ir.Error)) {
		current, err := s.checkLeader(c)
		finish(submission{registry: current, leader: s.Replica.GetStatus().LeaderName}, err)
	})
	if flushErr := queue.flush(stream); flushErr != nil {
		return flushErr
	}
	if err != nil {
		return toRedirectingError(err, answer.leader)
	}
	return stream.Send(&hopgatev1.SubmitStreamResponse{Revision: answer.registry.Revision()})
}

// receiveTransactions submits the stream's transactions in order. After the client's last one it
// returns nil once every answer has been sent.
func (s *server) receiveTransactions(ctx context.Context, stream *submitStream, queue *answerQueue) error {
	c := getCaller(ctx)
	posted := semaphore.NewWeighted(maxPostedBytes)
	for {
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return queue.unsent.Acquire(ctx, ir.MaxUnacknowledged)
		}
		if err != nil {
			return err
		}
		if request.Tag == 0 {
			return toRPCError(ir.Errorf(ir.CodeInvalidArgument, "tag is 0, which is reserved for heartbeats"))
		}
		if err := queue.unsent.Acquire(ctx, 1); err != nil {
			return err
		}
		if refusal := c.checkRate(); refusal != nil {
			queue.push(submission{tag: request.Tag, err: refusal})
			continue
		}
		tag := request.Tag
		size := int64(max(len(request.Transaction), minPostedSize))
		if err := posted.Acquire(ctx, size); err != nil {
			return err
		}
		isPosted := s.Post(func() {
			posted.Release(size)
			s.submit(c, request.Transaction, func(answer submission) {
				answer.tag = tag
				queue.push(answer)
			})
		})
		if !isPosted {
			return toRPCError(errStopped)
		}
	}
}
