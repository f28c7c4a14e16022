package client

import (
	"context"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// pendingSends counts the ordered messages whose senders have no result yet. The zero value is empty.
type pendingSends struct {
	mutex sync.Mutex
	// latest counts a source's messages since the last watchEarlierSends, and 1 while an earlier one is pending.
	latest map[ir.LedgerID]*sync.WaitGroup
}

// addSend counts value until Done is called on the result, which is nil unless value is an ordered send.
func (s *pendingSends) addSend(source ir.LedgerID, value ir.Operation) *sync.WaitGroup {
	if !isOrderedSend(value) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest == nil {
		s.latest = map[ir.LedgerID]*sync.WaitGroup{}
	}
	if s.latest[source] == nil {
		s.latest[source] = &sync.WaitGroup{}
	}
	s.latest[source].Add(1)
	return s.latest[source]
}

// watchEarlierSends returns a channel that is closed once the messages that are now pending on source have results.
func (s *pendingSends) watchEarlierSends(source ir.LedgerID) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earlier, finished := s.latest[source], make(chan struct{})
	if earlier == nil {
		close(finished)
		return finished
	}
	s.latest[source] = &sync.WaitGroup{}
	s.latest[source].Go(func() {
		earlier.Wait()
		close(finished)
	})
	return finished
}

// awaitPendingSends waits for the results of the ordered messages from ledger that the client has accepted so far.
func (c *Client) awaitPendingSends(ctx context.Context, ledger ir.LedgerID) error {
	record := c.Registry().GetLedger(ledger)
	select {
	case <-c.pendingSends.watchEarlierSends(ledger):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.lifetime.Done():
		return errClosed
	case <-time.After(c.config.RequestTimeout + record.FinalityDelay.Std()):
		return ir.Errorf(ir.CodeUnavailable, "not sent, because an earlier ordered message from ledger %s has no result "+
			"within the request timeout; call Producer.Flush first, outside the producer's callbacks", record.Name)
	}
}
