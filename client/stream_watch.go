package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const (
	// watchIdleTimeout is how long a streamWatch without waiters keeps its subscriptions.
	watchIdleTimeout = 3 * time.Second
	// maxConcurrentWaitReads bounds the status reads of one stream's waits, which share connections with writes.
	maxConcurrentWaitReads = 32
)

// streamWatches holds a client's streamWatch of each stream with waits. The zero value is empty.
type streamWatches struct {
	// waitCount is the number of running calls of WaitForOutcome.
	waitCount atomic.Int64
	// mutex also guards the fields of every streamWatch.
	mutex    sync.Mutex
	byStream map[ir.Stream]*streamWatch
}

// streamWatch follows the sequences that have a verdict at either end of a stream, and wakes their waiters. A report
// is only a hint for when to read: no outcome comes from it.
type streamWatch struct {
	client      *Client
	readSlots   chan struct{}
	decisions   batchReader[hopgatev1.GetDestinationStatusResponse]
	settlements batchReader[hopgatev1.Settlement]

	source, destination sequenceView
	waiters             map[uint64][]*sequenceWaiter
	idleTimer           *time.Timer
}

// sequenceView is what one end has reported on its current connection.
type sequenceView struct {
	// next is as in FollowSequencesResponse, and 0 before the first report.
	next, watermark uint64
	above           roaring64.Bitmap
}

func (v *sequenceView) hasVerdict(sequence uint64) bool {
	return sequence <= v.watermark || v.above.Contains(sequence)
}

// sequenceWaiter is one wait's entry in a streamWatch.
type sequenceWaiter struct {
	watch    *streamWatch
	sequence uint64
	// isSaved is set if the message is known to exist, so that a report that precedes its send does not wake it.
	isSaved bool
	wake    chan struct{}
}

// addWaiter returns a waiter that is woken whenever an end reports a verdict for id, or that the source lacks it.
func (c *Client) addWaiter(id ir.MessageID, isSaved bool) *sequenceWaiter {
	c.watches.mutex.Lock()
	defer c.watches.mutex.Unlock()
	watch := c.watches.byStream[id.Stream]
	if watch == nil {
		watch = c.startWatch(id.Stream)
	}
	waiter := &sequenceWaiter{watch: watch, sequence: id.Sequence, isSaved: isSaved, wake: make(chan struct{}, 1)}
	watch.waiters[id.Sequence] = append(watch.waiters[id.Sequence], waiter)
	if waiter.hasVerdict() || waiter.isMissing() {
		waiter.signalWake()
	}
	return waiter
}

// startWatch needs the mutex.
func (c *Client) startWatch(stream ir.Stream) *streamWatch {
	ctx, cancel := context.WithCancel(c.lifetime)
	watch := &streamWatch{
		client: c, readSlots: make(chan struct{}, maxConcurrentWaitReads), waiters: map[uint64][]*sequenceWaiter{},
	}
	watch.decisions.readBatch = c.readDecisions
	watch.settlements.readBatch = func(queries []messageQuery) ([]*hopgatev1.Settlement, error) {
		return c.readSettlements(c.lifetime, queries)
	}
	watch.idleTimer = time.AfterFunc(watchIdleTimeout, func() {
		c.watches.mutex.Lock()
		defer c.watches.mutex.Unlock()
		if len(watch.waiters) == 0 && c.watches.byStream[stream] == watch {
			delete(c.watches.byStream, stream)
			cancel()
		}
	})
	if c.watches.byStream == nil {
		c.watches.byStream = map[ir.Stream]*streamWatch{}
	}
	c.watches.byStream[stream] = watch
	go watch.followEnd(ctx, stream, stream.Source, &watch.source)
	go watch.followEnd(ctx, stream, stream.Destination, &watch.destination)
	return watch
}

// followEnd keeps view, that of the ledger end, current until ctx ends.
func (w *streamWatch) followEnd(ctx context.Context, stream ir.Stream, end ir.LedgerID, view *sequenceView) {
	c := w.client
	newRequest := func() *hopgatev1.FollowSequencesRequest {
		c.watches.mutex.Lock()
		defer c.watches.mutex.Unlock()
		*view = sequenceView{}
		current := c.Registry()
		return &hopgatev1.FollowSequencesRequest{
			Source: current.GetLedgerName(stream.Source), Destination: current.GetLedgerName(stream.Destination),
			Application: stream.Application,
		}
	}
	for lastCode := ir.Code(""); ctx.Err() == nil; timeutil.Sleep(ctx, maxPollInterval) {
		err := follow(ctx, c, end, service.FollowSequences, newRequest, func(report *hopgatev1.FollowSequencesResponse) error {
			if lastCode = ""; report.Next > 0 {
				w.applyReport(view, report)
			}
			return nil
		})
		c.watches.mutex.Lock()
		*view = sequenceView{}
		if code := ir.GetCode(err); code != lastCode && !isUnreachable(err) { // Each read fails likewise, as after a revocation.
			lastCode = code
			w.wakeWaiters(func(*sequenceWaiter) bool { return true })
		}
		c.watches.mutex.Unlock()
	}
}

func (w *streamWatch) applyReport(view *sequenceView, report *hopgatev1.FollowSequencesResponse) {
	w.client.watches.mutex.Lock()
	defer w.client.watches.mutex.Unlock()
	isFirst := view.next == 0
	if view.next = report.Next; isFirst {
		w.wakeWaiters((*sequenceWaiter).isMissing)
	}
	if report.Watermark > view.watermark {
		w.wakeRange(view.watermark+1, report.Watermark-view.watermark)
		view.watermark = report.Watermark
		view.above.RemoveRange(0, view.watermark+1)
	}
	for pairs := report.Ranges; len(pairs) >= 2; pairs = pairs[2:] {
		// An operator can skip 2^32 sequences and more, which would take a container per 65,536.
		if first, count := pairs[0], pairs[1]; count < 1<<30 {
			view.above.AddRange(first, first+count)
		}
		w.wakeRange(pairs[0], pairs[1])
	}
}

// wakeRange takes time in proportion to count or to the number of waiters, whichever is less. It needs the mutex.
func (w *streamWatch) wakeRange(first, count uint64) {
	if count > uint64(len(w.waiters)) {
		w.wakeWaiters(func(waiter *sequenceWaiter) bool { return waiter.sequence >= first && waiter.sequence-first < count })
		return
	}
	for offset := range count {
		for _, waiter := range w.waiters[first+offset] {
			waiter.signalWake()
		}
	}
}

// wakeWaiters needs the mutex.
func (w *streamWatch) wakeWaiters(isSelected func(*sequenceWaiter) bool) {
	for _, waiters := range w.waiters {
		for _, waiter := range waiters {
			if isSelected(waiter) {
				waiter.signalWake()
			}
		}
	}
}

func (w *sequenceWaiter) signalWake() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// hasVerdict needs the mutex.
func (w *sequenceWaiter) hasVerdict() bool {
	return w.watch.destination.hasVerdict(w.sequence) || w.watch.source.hasVerdict(w.sequence)
}

// isMissing reports whether the source's last report lacks a message that may not exist. It needs the mutex.
func (w *sequenceWaiter) isMissing() bool {
	return !w.isSaved && w.watch.source.next > 0 && w.sequence >= w.watch.source.next
}

// getState reports whether both ends are reporting, and whether either has reported a verdict.
func (w *sequenceWaiter) getState() (isReliable, hasVerdict bool) {
	w.watch.client.watches.mutex.Lock()
	defer w.watch.client.watches.mutex.Unlock()
	return w.watch.source.next > 0 && w.watch.destination.next > 0, w.hasVerdict()
}

func (w *sequenceWaiter) remove() {
	watch := w.watch
	watch.client.watches.mutex.Lock()
	defer watch.client.watches.mutex.Unlock()
	others := slices.DeleteFunc(watch.waiters[w.sequence], func(other *sequenceWaiter) bool { return other == w })
	if watch.waiters[w.sequence] = others; len(others) == 0 {
		delete(watch.waiters, w.sequence)
	}
	if len(watch.waiters) == 0 {
		watch.idleTimer.Reset(watchIdleTimeout)
	}
}
