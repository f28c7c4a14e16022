package client

import (
	"context"
	"errors"
	"sync"
	"time"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// A former leader still answers the transactions that it has committed, as their blocks become final. So a producer
// keeps that session for the answers, and continues on the successor behind those transactions. Their repeats would
// delay the new messages, and be answered only after another finality delay. Order does not depend on this: the successor
// refuses a transaction whose predecessor it lacks, and the producer then repeats all.

// errAnswerOverdue ends a session whose replica no longer leads, and has not answered in time.
var errAnswerOverdue = errors.New("the former leader's answer is overdue")

// formerSessions has the sessions that only wait for answers. Only the goroutine of Producer.run uses it.
type formerSessions struct {
	group sync.WaitGroup
	// ctx is nil until the first session after the last closeAll.
	ctx    context.Context
	cancel context.CancelFunc
}

// closeAll returns once no session can change the producer or call a callback.
func (f *formerSessions) closeAll() {
	if f.ctx != nil {
		f.cancel()
		f.group.Wait()
		f.ctx = nil
	}
}

// keepFormerSession stops the transmissions of s, and handles its remaining answers in the background. It returns
// false if s has none to wait for.
func (p *Producer) keepFormerSession(s *session) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.stopTransmitter() // Under the mutex, so that it selects no further transaction, whose fate would be unknown.
	if s.findOldestAwaited() == nil {
		return false
	}
	p.busySince = time.Time{}
	s.connection.detachFromFailover()
	f := &p.formerSessions
	if f.ctx == nil {
		f.ctx, f.cancel = context.WithCancel(p.lifetime)
	}
	stopWatching := context.AfterFunc(f.ctx, func() { s.connection.cancel(nil) })
	f.group.Go(func() {
		defer stopWatching()
		var err error
		isEndedByClient := false
		for err == nil {
			var response *hopgatev1.SubmitStreamResponse
			if response, err = s.stream.Receive(); err == nil {
				if err = p.handleMessage(s, response); err == nil || isLeadershipLoss(response) {
					err = p.checkFormerSession(s)
				}
				isEndedByClient = err != nil
			}
		}
		_ = p.closeSession(s, err, isEndedByClient) // The current session repeats what s has not answered.
	})
	return true
}

// checkFormerSession returns an error if s, whose replica no longer leads, has no answer left to wait for, or a late one.
func (p *Producer) checkFormerSession(s *session) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timeout := p.client.Registry().GetLedger(p.ledger).FinalityDelay.Std() + p.client.config.FailoverTimeout
	switch oldest := s.findOldestAwaited(); {
	case oldest == nil:
		return errSessionDone
	case time.Since(oldest.transmittedAt) > timeout:
		return errAnswerOverdue
	}
	return nil
}

// findOldestAwaited returns the oldest transaction without results whose latest transmission is unanswered in s, or nil.
// It needs the producer's mutex.
func (s *session) findOldestAwaited() (oldest *transaction) {
	for tag, candidate := range s.unanswered {
		if candidate.tag == tag && candidate.results == nil && (oldest == nil || candidate.Sequence < oldest.Sequence) {
			oldest = candidate
		}
	}
	return oldest
}
