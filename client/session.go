package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// sessionIdleTimeout is how long a producer without operations keeps its stream.
const sessionIdleTimeout = 10 * time.Second

// errSessionDone ends a session for a reason that is not the replica's fault.
var errSessionDone = errors.New("session is done")

// run opens one session after another while there are operations.
func (p *Producer) run() {
	defer close(p.stopped)
	policy := failover{client: p.client}
	index := -1
	for p.waitForOperations() {
		replicas := p.client.awaitReplicas(p.lifetime, p.ledger)
		if index < 0 {
			index = replicas.selectFrom(int(replicas.leader.Load()))
		}
		failure := p.runSession(policy.connect(p.lifetime, replicas, index), func() {
			replicas.leader.Store(int32(index))
			replicas.reader.Store(int32(index))
		})
		p.reportResults(nil)
		switch {
		case p.lifetime.Err() != nil:
		case failure == nil:
			p.finishRefused()
			index = -1
		case !failure.isRetryable():
			p.abandonAll(failure.cause)
		default:
			if p.isStalled() {
				p.abandonAll(newUnreachableError(replicas, failure))
			}
			index = policy.selectNext(p.lifetime, replicas, index, failure)
		}
	}
	p.refuseOperations()
	p.abandonAll(errClosed)
	if p.options.keepsChannelOrder {
		p.resumeChannels(math.MaxUint64) // This removes the producer from its channels.
	}
}

// waitForOperations returns false once the producer's lifetime has ended.
func (p *Producer) waitForOperations() bool {
	for p.lifetime.Err() == nil {
		p.mutex.Lock()
		idle := p.acceptedCount == p.finishedCount
		p.mutex.Unlock()
		if !idle {
			return true
		}
		select {
		case <-p.wake:
		case <-p.lifetime.Done():
		}
	}
	return false
}

func (p *Producer) isStalled() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.hasNoProgressFor(p.options.StallTimeout)
}

// recordProgress never decreases progressAt, which is in the future during the wait for a rate limit. It needs the mutex.
func (p *Producer) recordProgress(at time.Time) {
	if at.After(p.progressAt) {
		p.progressAt = at
	}
}

// hasNoProgressFor needs the mutex.
func (p *Producer) hasNoProgressFor(timeout time.Duration) bool {
	return p.acceptedCount > p.finishedCount && time.Since(p.progressAt) > timeout
}

// runSession transmits from the oldest unanswered transaction on, once the replica has confirmed
// that it leads. It returns nil if the session ended with errSessionDone.
func (p *Producer) runSession(current *connection, onLeader func()) *replicaError {
	s := &session{connection: current, stream: current.replica.service.SubmitStream(current.ctx), unanswered: map[uint64]*transaction{}}
	s.batches.fixedInterval = p.options.BatchInterval
	var transmitting context.Context
	transmitting, s.stopTransmitter = context.WithCancel(current.ctx)
	_ = s.stream.Send(nil) // This sends the headers. Receive reports the cause of a failure.
	response, err := s.stream.Receive()
	if err == nil {
		err = p.client.checkConfirmation(current.replica)
	}
	if err == nil {
		onLeader()
		p.recordHeartbeat(response)
		s.transmitter.Go(func() { p.transmit(transmitting, s) })
	}
	for ; err == nil; response, err = s.stream.Receive() {
		if err = p.handleMessage(s, response); err == nil {
			continue
		}
		failure, isFailure := errors.AsType[*replicaError](err)
		if isFailure && response.Tag != 0 && isLeadershipLoss(response) && p.keepFormerSession(s) {
			return failure
		}
		return p.closeSession(s, err, true)
	}
	return p.closeSession(s, err, false)
}

// closeSession ends s because of err, and makes the transactions that it has not answered wait for another transmission.
func (p *Producer) closeSession(s *session, err error, isEndedByClient bool) *replicaError {
	failure := s.connection.close(err)
	s.stopTransmitter()
	// The stream is cancelled already. CloseResponse ends a blocked Send, and Connect forbids
	// calling CloseRequest during one.
	_ = s.stream.CloseResponse()
	s.transmitter.Wait()
	_ = s.stream.CloseRequest()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isEndedByClient && failure.isOverloadRefusal() {
		for tag, refused := range s.unanswered {
			p.window.recordRefusal(refused, tag, failure.cause, p.client.Registry())
		}
	}
	if code := failure.cause.Code; !isEndedByClient && (code == ir.CodeOverloaded || code == ir.CodeRateLimited) {
		p.window.overload = failure // The replica can refuse the stream before its first transaction.
	}
	if oldest := s.findOldestAwaited(); oldest != nil {
		p.window.rewindTo(oldest)
	}
	p.busySince = time.Time{}
	p.wakeTransmitter()
	if errors.Is(err, errSessionDone) {
		return nil
	}
	return failure
}

// isLeadershipLoss reports whether response may come from a leader that has stepped down, and still applies its blocks.
func isLeadershipLoss(response *hopgatev1.SubmitStreamResponse) bool {
	code := ir.Code(response.Error.GetCode())
	return code == ir.CodeNotLeader || code == ir.CodeUnavailable
}

// handleMessage is handleResponse if the session's replica is not revoked.
func (p *Producer) handleMessage(s *session, response *hopgatev1.SubmitStreamResponse) error {
	if err := p.client.checkConfirmation(s.connection.replica); err != nil {
		return err
	}
	return s.connection.handle(func() error { return p.handleResponse(s, response) })
}

// decodeResponse returns the results of a transmission, or why it has none.
func decodeResponse(response *hopgatev1.SubmitStreamResponse) ([]ir.OperationResult, *replicaError) {
	if response.Error != nil {
		return nil, decodeError(response.Error)
	}
	decoded, err := ir.DecodeResponse(response.Response)
	if err != nil {
		return nil, &replicaError{cause: ir.Errorf(ir.CodeInternal, "the ledger's response: %v", err)}
	}
	if decoded.Err != nil {
		return nil, &replicaError{cause: decoded.Err, answered: true}
	}
	return decoded.Results, nil
}

// handleResponse returns an error if the session must end.
func (p *Producer) handleResponse(s *session, response *hopgatev1.SubmitStreamResponse) error {
	if response.Tag == 0 && response.Error != nil { // The replica no longer leads, and still answers.
		if p.checkFormerSession(s) != nil {
			return decodeError(response.Error)
		}
		return nil
	}
	if response.Tag == 0 {
		p.recordHeartbeat(response)
		p.mutex.Lock()
		s.batches.recordTick(decodeTick(response))
		p.window.paces.tickInterval = s.batches.tick.interval
		p.recordAdmissions(response.ProcessedTag, time.Now())
		p.mutex.Unlock()
		p.client.observeRevision(p.ledger, response.Revision)
		p.client.startPoll(p.ledger)
		p.reportResults(nil)
		return p.checkProgress(s)
	}
	results, failure := decodeResponse(response)
	p.mutex.Lock()
	transmitted := s.unanswered[response.Tag]
	if failure != nil && failure.mayBecomeFinal() {
		if delete(s.unanswered, response.Tag); transmitted != nil && transmitted.tag == response.Tag && transmitted.results == nil {
			p.window.rewindTo(transmitted)
		}
		p.mutex.Unlock()
		p.wakeTransmitter()
		return failure
	}
	if transmitted == nil || failure == nil && len(results) != len(transmitted.operations) {
		p.mutex.Unlock()
		return &replicaError{cause: ir.Errorf(ir.CodeInternal, "the response with tag %d and %d results matches no transaction",
			response.Tag, len(results))}
	}
	delete(s.unanswered, response.Tag)
	if failure != nil {
		p.window.recordRefusal(transmitted, response.Tag, failure.cause, p.client.Registry())
		if failure.isRateLimitWait() {
			p.recordProgress(time.Now().Add(failure.cause.RetryAfter.Std()))
		}
	} else {
		transmitted.results, transmitted.refusal = results, nil
		p.recordProgress(time.Now())
		if transmitted.tag == response.Tag {
			s.batches.recordAdmission(transmitted.transmittedAt, decodeTick(response))
		}
	}
	var finished []*operation
	// Under the same lock, because the next transaction acknowledges the refusals of the answered ones.
	for _, answered := range p.window.popAnswered() {
		finished = append(finished, p.recordAnswer(answered)...)
	}
	if len(finished) > 0 {
		p.requeueRateLimited()
		p.failQueuedOperations()
	}
	isRefused := p.window.isOldestRefused()
	p.mutex.Unlock()
	p.wakeTransmitter()
	p.reportResults(finished)
	if isRefused {
		return errSessionDone
	}
	if failure != nil && failure.cause.Code == ir.CodeNotLeader {
		return failure
	}
	return nil
}

// checkProgress ends a session that is idle or stalled, or whose oldest transaction a former leader has refused.
func (p *Producer) checkProgress(s *session) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordResendProgress()
	timeout := p.options.StallTimeout
	if p.window.overload != nil && len(s.unanswered) > 0 {
		// The ledger answers, and may have admitted the last transmissions.
		timeout += p.client.Registry().GetLedger(p.ledger).FinalityDelay.Std() + p.client.config.FailoverTimeout
	}
	if p.hasNoProgressFor(timeout) {
		return cmp.Or(p.window.overload, &replicaError{cause: ir.Errorf(ir.CodeUnavailable, "its leader finished no transaction for %v",
			p.options.StallTimeout)})
	}
	if p.window.isOldestRefused() || p.acceptedCount == p.finishedCount && time.Since(p.progressAt) > sessionIdleTimeout {
		return errSessionDone
	}
	return nil
}

// selectResult returns the arguments of the callback at index, which gets err if results is nil.
func selectResult(results []ir.OperationResult, index int, err error) (ir.OperationResult, error) {
	switch {
	case results == nil:
		return ir.OperationResult{}, err
	case results[index].Err != nil:
		return ir.OperationResult{Err: results[index].Err}, results[index].Err
	}
	return results[index], nil
}

// reportResults calls the callbacks of finished. With keepsChannelOrder, it instead calls all that are due, in the order
// of the calls of Send.
func (p *Producer) reportResults(finished []*operation) {
	p.callbackMutex.Lock()
	defer p.callbackMutex.Unlock()
	if p.options.keepsChannelOrder {
		p.mutex.Lock()
		finished = p.takeReportable()
		p.mutex.Unlock()
	}
	if len(finished) == 0 {
		return
	}
	p.wakeTransmitter() // Without fences, a message waits for this report.
	for _, final := range finished {
		if final.pendingGroup != nil {
			final.pendingGroup.Done() // Before the callbacks, which may call ReconcileRestore.
		}
	}
	for _, final := range finished {
		if final.err == nil {
			p.client.recordSent(&final.result)
		}
		final.done(final.result, final.err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishedCount += uint64(len(finished))
	p.recordProgress(time.Now())
	p.signalChange()
}

// resetWindow is window.reset after a failure with cause. A producer that has saved ordered messages stays in its
// incarnation until a restored ledger has refused it, because its sender must learn that they may be lost. It needs the mutex.
func (p *Producer) resetWindow(cause error) []*transaction {
	incarnation, startedAt := p.window.incarnation, p.window.startedAt
	keepsIncarnation := p.hasSavedOrdered && p.window.hasStarted() && ir.GetCode(cause) != ir.CodeRolledBack
	removed := p.window.reset()
	if keepsIncarnation {
		p.window.incarnation, p.window.startedAt, p.window.keepsIncarnation = incarnation, startedAt, true
	}
	return removed
}

// finishRefused fails the oldest transaction if the ledger refused it for good. Its sequence then
// stays unused, so no later transaction can be applied: their operations go back to the queue.
func (p *Producer) finishRefused() {
	p.formerSessions.closeAll()
	p.mutex.Lock()
	if !p.window.isOldestRefused() {
		p.mutex.Unlock()
		return
	}
	oldest := p.window.transactions[0]
	// A conflict excludes this transaction, but its sequence is used, so later ones may have been applied.
	mayBeApplied := oldest.unrefusedCount > 0
	if oldest.refusal.Code == ir.CodeIdempotencyConflict {
		mayBeApplied = len(p.window.transactions) > 1
	}
	if mayBeApplied {
		p.mutex.Unlock()
		p.abandonAll(oldest.refusal) // An earlier transmission may have been applied.
		return
	}
	var requeued []*operation
	for _, later := range p.resetWindow(oldest.refusal)[1:] {
		requeued = append(requeued, later.operations...)
	}
	p.queue.requeueOperations(requeued)
	p.requeueRateLimited()
	for _, refused := range oldest.operations {
		p.finishOperation(refused, ir.OperationResult{}, oldest.refusal)
	}
	p.failQueuedOperations()
	p.mutex.Unlock()
	p.reportResults(oldest.operations)
}

// abandonAll fails every unanswered operation with cause, between sessions.
func (p *Producer) abandonAll(cause error) {
	p.formerSessions.closeAll()
	p.mutex.Lock()
	finished, transactions := p.throttle.takeRefused(), p.resetWindow(cause)
	for _, refused := range finished {
		p.finishOperation(refused, ir.OperationResult{}, cause)
	}
	hasUnusedSequence := false // No transaction after an unused sequence can be applied.
	for _, abandoned := range transactions {
		isConflict := abandoned.refusal != nil && abandoned.refusal.Code == ir.CodeIdempotencyConflict
		hasUnusedSequence = hasUnusedSequence || abandoned.isExcluded() && !isConflict
		p.abandonTransaction(abandoned, cause, !hasUnusedSequence)
		finished = append(finished, abandoned.operations...)
	}
	p.queue.removeOperations(func(unsent *operation) bool {
		err := cause
		p.withChannel(unsent, func() {
			if unsent.channel.IsRecovering() {
				err = newRecoveringError(cause)
			}
		})
		p.finishOperation(unsent, ir.OperationResult{}, err)
		finished = append(finished, unsent)
		return true
	})
	if !p.isResubmission {
		p.startResubmission(transactions) // Under the mutex, so no later message is admitted first.
	}
	p.mutex.Unlock()
	p.reportResults(finished)
}

// abandonTransaction finishes the operations of abandoned, with cause if it has no results. It needs the mutex.
func (p *Producer) abandonTransaction(abandoned *transaction, cause error, isApplicable bool) {
	unknownFate := newUnknownFateError(cause)
	abandoned.hasKnownFate = map[int]bool{}
	for index, final := range abandoned.operations {
		result, err := selectResult(abandoned.results, index, cause)
		isKnown := abandoned.results != nil || abandoned.isExcluded() || !isApplicable
		p.withChannel(final, func() { isKnown = isKnown || final.message.IsFenced() })
		if abandoned.hasKnownFate[index] = isKnown; !isKnown {
			err = unknownFate
		}
		p.finishOperation(final, result, err)
	}
}
