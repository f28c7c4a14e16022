package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxPostedBytes bounds a stream's transactions that wait for the actor. Each counts at least minPostedSize.
	maxPostedBytes = 4 << 20
	minPostedSize  = 32 << 10
	// submissionOverhead is the memory that a streamed transaction counts until its answer is sent. It
	// covers a refusal or a short response.
	submissionOverhead = 1 << 10
	// maxSubmissionWait bounds the wait for the actor of a streamed transaction with others behind it. Its client could not
	// see that queue otherwise, because answers take the finality delay.
	maxSubmissionWait = time.Second
	// maxElectionWait bounds waitForElection. It is far below a client's failover timeout.
	maxElectionWait = 250 * time.Millisecond
)

var errLateSubmission = ir.Errorf(ir.CodeOverloaded, "the client's transactions wait more than %s for this replica; retry later",
	maxSubmissionWait)

// errAnswerDropped replaces a final response that has no memory. The ledger has stored that response.
var errAnswerDropped = ir.Errorf(ir.CodeUnavailable,
	"the client's unread responses exceed its share of this replica's memory; submit the same bytes again")

// submission is the replica's answer to a transaction.
type submission struct {
	tag      uint64
	response []byte
	err      *ir.Error
	leader   string
	// isElecting is that of the replica's status, with err.
	isElecting bool
	registry   *registry.Registry
	// reservedBytes is the part of caller.answers that response holds.
	reservedBytes int
	// time is the ledger's time, in a heartbeat.
	time ir.Time
	// tick is the next one after the admission.
	tick nextTick
}

// submit runs on the actor.
func (s *server) submit(c *caller, transaction []byte, done func(submission)) {
	var current *registry.Registry
	var tick nextTick
	isLinkTransaction := ir.IsLinkTransaction(transaction)
	finish := func(response []byte, err *ir.Error) {
		answer := submission{response: response, err: err, registry: current}
		answer.tick = tick
		answer.reservedBytes = max(len(response)*c.response.expansion-submissionOverhead, 0)
		if !c.answers.tryAdd(answer.reservedBytes) {
			answer = submission{err: errAnswerDropped}
		}
		if err != nil {
			status := s.Replica.GetStatus()
			answer.leader, answer.isElecting = getLeaderHint(status), status.IsElecting
		}
		if err != nil && isLinkTransaction && s.OnRefusal != nil {
			s.OnRefusal(c.Identity, err.Code)
		}
		s.reportShareRefusals(c, response)
		done(answer)
	}
	var err *ir.Error
	current, err = s.checkLeader(c)
	if err == nil && (isLinkTransaction || ir.IsRevisionTransaction(transaction)) && c.Kind == keys.KindClient {
		// Evidence and revisions need no trusted submitter, but their checks and refusals count against no client's share.
		err = current.GetClient(c.Name).CheckRole(registry.ClientAdministrator)
	}
	if err == nil && !isLinkTransaction && !ir.IsRevisionTransaction(transaction) {
		err = s.checkRetirementInstalled(current)
	}
	if err != nil {
		finish(nil, err)
	} else {
		s.Replica.Submit(transaction, finish)
		tick = readNextTick(s.Replica)
	}
}

// checkRetirementInstalled fails while the ledger is retired and installed lacks a known revision. A transaction would be
// checked against replaced keys and roles, and could save a message that no link carries.
func (s *server) checkRetirementInstalled(installed *registry.Registry) *ir.Error {
	newest := s.findNewerRegistry(installed)
	if newest == nil || newest.GetPhase(s.Ledger) != registry.PhaseRetired {
		return nil
	}
	return ir.Errorf(ir.CodeOverloaded, "ledger %s is retired, and takes no write until it has installed revision %d; "+
		"if this lasts, see its leader's log", newest.GetLedgerName(s.Ledger), newest.Revision())
}

// checkLeader fails unless the replica leads and the caller is authorized. It runs on the actor.
func (s *server) checkLeader(c *caller) (current *registry.Registry, err *ir.Error) {
	status := s.Replica.GetStatus()
	isLeader := (status.Leader || status.AcceptsRevisions && c.isOperator()) && status.SuccessorName == ""
	if !isLeader && status.LeaderName == "" {
		return nil, ir.Errorf(ir.CodeNotLeader, "the ledger has no leader that this replica knows; retry shortly")
	} else if !isLeader {
		return nil, ir.Errorf(ir.CodeNotLeader, "this replica does not accept transactions; the leader is %s", getLeaderHint(status))
	}
	err = s.peek(c, func(gateway inspect.Gateway) *ir.Error {
		current = gateway.GetRegistry()
		return nil
	})
	return current, err
}

func getLeaderHint(status ledger.Status) string {
	return cmp.Or(status.SuccessorName, status.LeaderName)
}

// waitForElection returns once the replica serves as the leader or can name another one, if that is imminent. The client
// would otherwise poll the members, with a backoff.
func (s *server) waitForElection(ctx context.Context) {
	ended := make(chan struct{})
	s.scheduler.enqueue(&getCaller(ctx).heartbeats, func() {
		if !s.Replica.GetStatus().IsElecting {
			close(ended)
			return
		}
		var unwatch func()
		unwatch = s.Replica.WatchBlocks(func() {
			if !s.Replica.GetStatus().IsElecting {
				unwatch()
				close(ended)
			}
		})
	})
	select {
	case <-ended:
	case <-ctx.Done():
	case <-time.After(maxElectionWait):
	}
}

// awaitAnswer submits the transaction of request and waits until it is final or refused.
func (s *server) awaitAnswer(ctx context.Context, request *hopgatev1.SubmitRequest) submission {
	c, answers := getCaller(ctx), make(chan submission, 1)
	if err := s.checkResolutions(ctx, request.Transaction); err != nil {
		return submission{err: err}
	}
	trySubmit := func(finish func(isEarly bool, _ *ir.Error)) {
		isEarly := false
		s.submit(c, request.Transaction, func(answer submission) {
			isEarly = answer.isElecting && answer.err.Code == ir.CodeNotLeader
			answers <- answer
		})
		finish(isEarly, nil)
	}
	isEarly, err := awaitTask(ctx, s, &c.writes, trySubmit)
	if isEarly {
		<-answers
		s.waitForElection(ctx)
		_, err = awaitTask(ctx, s, &c.writes, trySubmit)
	}
	if err != nil {
		return submission{err: err}
	}
	// From here on the replica's own limits cover the transaction, which waits for finality on disk.
	request.Reset()
	c.memory.release(c.body.finishMessage())
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return submission{err: errTimeout}
	}
}

func (s *server) Submit(ctx context.Context, request *connect.Request[hopgatev1.SubmitRequest]) (*connect.Response[hopgatev1.SubmitResponse], error) {
	answer := s.awaitAnswer(ctx, request.Msg)
	if answer.err != nil {
		return nil, toRedirectingError(answer.err, answer.leader)
	}
	decoded, decodeErr := ir.DecodeResponse(answer.response)
	if decodeErr != nil {
		return nil, toRPCError(ir.AsError(decodeErr, ir.CodeInternal))
	}
	if decoded.Err != nil {
		return nil, toRPCError(decoded.Err)
	}
	current, err := s.getRegistryForResults(ctx, answer.registry, decoded.Results)
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(&hopgatev1.SubmitResponse{Results: convertAll(decoded.Results, converter{current}.convertResult)}), nil
}

// getRegistryForResults returns a registry that names the destinations in results. admitted, that of the
// transaction's admission, lacks a ledger that a block has added since.
func (s *server) getRegistryForResults(
	ctx context.Context, admitted *registry.Registry, results []ir.OperationResult,
) (*registry.Registry, *ir.Error) {
	isUnknown := func(id ir.MessageID) bool { return admitted.GetLedger(id.Destination) == nil }
	hasUnknown := func(result ir.OperationResult) bool { return slices.ContainsFunc(result.Sent, isUnknown) }
	if !slices.ContainsFunc(results, hasUnknown) {
		return admitted, nil
	}
	_, current, err := read(ctx, s, func(inspect.Gateway) (struct{}, *ir.Error) { return struct{}{}, nil })
	if err != nil {
		return nil, ir.Errorf(ir.CodeUnavailable,
			"the transaction is final, but its results cannot be formatted (%v); submit the same bytes again", err)
	}
	return current, nil
}

type submitStream = connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse]

// answerQueue passes answers from the actor to a stream without blocking the actor.
type answerQueue struct {
	// unsent has one unit for each received transaction whose answer has not been sent.
	unsent *semaphore.Weighted
	// posted has the bytes of the transactions that wait for the actor.
	posted *semaphore.Weighted
	// waitingCount is their number.
	waitingCount atomic.Int64
	// processedTag is that of the last transaction that has left them.
	processedTag atomic.Uint64
	// unansweredCount is the number of acquired units of unsent.
	unansweredCount atomic.Int64
	// outlastsLeadership is that of the last request.
	outlastsLeadership atomic.Bool
	caller             *caller
	ready              chan struct{}
	mutex              sync.Mutex
	answers            []submission
}

func (q *answerQueue) push(answer submission) {
	q.mutex.Lock()
	q.answers = append(q.answers, answer)
	q.mutex.Unlock()
	signalChannel(q.ready)
}

// flush sends the queued answers.
func (q *answerQueue) flush(stream *submitStream) error {
	q.mutex.Lock()
	answers := q.answers
	q.answers = nil
	q.mutex.Unlock()
	for index, answer := range answers {
		if err := stream.Send(answer.tick.addTo(&hopgatev1.SubmitStreamResponse{
			Tag:      answer.tag,
			Response: answer.response,
			Error:    convertError(answer.err, answer.leader),
		})); err != nil {
			return err
		}
		answers[index] = submission{}
		q.caller.memory.release(submissionOverhead)
		q.caller.answers.release(answer.reservedBytes)
	}
	q.unansweredCount.Add(-int64(len(answers)))
	q.unsent.Release(int64(len(answers)))
	return nil
}

// SubmitStream ends with ir.CodeUnavailable if a transaction that it has submitted has no answer, because every
// other code means that the stream's unanswered transactions have no effect.
func (s *server) SubmitStream(ctx context.Context, stream *submitStream) error {
	queue := &answerQueue{
		unsent: semaphore.NewWeighted(ir.MaxUnacknowledged), posted: semaphore.NewWeighted(maxPostedBytes),
		caller: getCaller(ctx), ready: make(chan struct{}, 1),
	}
	err := s.serveSubmitStream(ctx, stream, queue)
	if !queue.unsent.TryAcquire(ir.MaxUnacknowledged) {
		return toRPCError(ir.Errorf(ir.CodeUnavailable,
			"the stream ended (%.300v), and its unanswered transactions may become final; submit the same bytes again", err))
	}
	return err
}

func (s *server) serveSubmitStream(ctx context.Context, stream *submitStream, queue *answerQueue) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := pauseReading(ctx, func() error { return s.sendLeaderHeartbeat(ctx, stream, queue, true) }); err != nil {
		return err
	}
	received := make(chan error, 1)
	var receiver sync.WaitGroup
	receiver.Go(func() { received <- s.receiveTransactions(ctx, stream, queue) })
	defer func() { // net/http forbids reading the body once the handler has returned
		cancel()
		_ = getCaller(ctx).body.Close()
		receiver.Wait()
		// The queued transactions hold the stream's memory.
		drained, cancel := context.WithTimeout(context.WithoutCancel(ctx), actorTimeout)
		defer cancel()
		_ = queue.posted.Acquire(drained, maxPostedBytes) // It fails only if the actor has stopped.
	}()
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-queue.ready:
			err = queue.flush(stream)
		case <-ticker.C:
			err = s.sendLeaderHeartbeat(ctx, stream, queue, false)
		case err = <-received:
			return err
		}
		if err != nil {
			return err
		}
	}
}

// sendLeaderHeartbeat flushes queue and sends a heartbeat. It fails unless the replica leads, or the client still
// waits for its answers.
func (s *server) sendLeaderHeartbeat(ctx context.Context, stream *submitStream, queue *answerQueue, waitsForElection bool) error {
	c := getCaller(ctx)
	answer, err := awaitTask(ctx, s, &c.heartbeats, func(finish func(submission, *ir.Error)) {
		current, err := s.checkLeader(c)
		status := s.Replica.GetStatus()
		answer := submission{registry: current, leader: getLeaderHint(status), isElecting: status.IsElecting, time: status.MinBlockTime}
		answer.tick = readNextTick(s.Replica)
		finish(answer, err)
	})
	if err != nil && answer.isElecting && waitsForElection {
		s.waitForElection(ctx)
		return s.sendLeaderHeartbeat(ctx, stream, queue, false)
	}
	processedTag := queue.processedTag.Load() // Before the flush, which then has the refusals up to it.
	if flushErr := queue.flush(stream); flushErr != nil {
		return flushErr
	}
	if err != nil && err.Code == ir.CodeNotLeader && queue.outlastsLeadership.Load() && queue.unansweredCount.Load() > 0 {
		return stream.Send(&hopgatev1.SubmitStreamResponse{Error: convertError(err, answer.leader)})
	} else if err != nil {
		return toRedirectingError(err, answer.leader)
	}
	heartbeat := &hopgatev1.SubmitStreamResponse{Revision: answer.registry.Revision(), TimeMs: uint64(answer.time), ProcessedTag: &processedTag}
	heartbeat.Incarnation, heartbeat.RulesVersion = s.getIncarnationAndRules(answer.registry)
	return stream.Send(answer.tick.addTo(heartbeat))
}

func (s *server) getIncarnationAndRules(current *registry.Registry) (incarnation, rulesVersion uint32) {
	ledger := current.GetLedger(s.Ledger)
	return uint32(ledger.Incarnation), max(ledger.RulesVersion, registry.MinRulesVersion)
}

// receiveTransactions submits the stream's transactions in order. After the client's last one, or one
// without memory, it returns once every answer has been sent. So if a stream ends with
// ir.CodeOverloaded, its unanswered transactions have no effect.
func (s *server) receiveTransactions(ctx context.Context, stream *submitStream, queue *answerQueue) (err error) {
	for err == nil {
		err = s.receiveTransaction(ctx, stream, queue)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	} else if ir.GetCode(err) != ir.CodeOverloaded {
		return err
	}
	_ = getCaller(ctx).body.Close() // This discards what the client still sends.
	if waitErr := queue.unsent.Acquire(ctx, ir.MaxUnacknowledged); waitErr != nil {
		return waitErr
	}
	queue.unsent.Release(ir.MaxUnacknowledged)
	return err
}

func (s *server) receiveTransaction(ctx context.Context, stream *submitStream, queue *answerQueue) error {
	c := getCaller(ctx)
	request, err := stream.Receive()
	if err != nil {
		return err
	}
	tag, bodyBytes, receivedAt := request.Tag, c.body.finishMessage(), time.Now()
	if tag == 0 {
		return toRPCError(ir.Errorf(ir.CodeInvalidArgument, "tag is 0, which is reserved for heartbeats"))
	}
	if !c.memory.tryAdd(submissionOverhead) {
		return toRPCError(c.requestBytes.newOverloadedError())
	}
	size := int64(max(len(request.Transaction), minPostedSize))
	if err := acquireLimit(ctx, queue.posted, size); err != nil {
		return err
	}
	if err := acquireLimit(ctx, queue.unsent, 1); err != nil {
		queue.posted.Release(size)
		return err
	}
	queue.unansweredCount.Add(1)
	queue.outlastsLeadership.Store(request.OutlastsLeadership)
	refusal := c.checkRate()
	if refusal == nil {
		refusal = s.checkResolutions(ctx, request.Transaction)
	}
	queue.waitingCount.Add(1)
	s.scheduler.enqueue(&c.writes, func() {
		defer queue.posted.Release(size)
		defer c.memory.release(bodyBytes)
		defer queue.processedTag.Store(tag)
		if hasBacklog := queue.waitingCount.Add(-1) > 0; hasBacklog && refusal == nil && time.Since(receivedAt) > maxSubmissionWait {
			refusal = errLateSubmission
		}
		if refusal != nil {
			queue.push(submission{tag: tag, err: refusal})
			return
		}
		s.submit(c, request.Transaction, func(answer submission) {
			answer.tag = tag
			queue.push(answer)
		})
	})
	return nil
}

// acquireLimit acquires amount of a stream's limit.
func acquireLimit(ctx context.Context, limit *semaphore.Weighted, amount int64) error {
	if limit.TryAcquire(amount) {
		return nil
	}
	return pauseReading(ctx, func() error { return limit.Acquire(ctx, amount) })
}
