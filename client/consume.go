package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// DefaultWorkerTimeout is the default of ConsumeOptions.WorkerTimeout.
	DefaultWorkerTimeout = 10 * time.Second

	minWorkerTimeout, maxWorkerTimeout = time.Second, time.Hour
	// A worker calls the ledger commitInterval after its last call if it has advanced, and otherwise after at most
	// maxRenewalInterval, which bounds how late it learns of a new or dead worker.
	commitInterval, maxRenewalInterval = 100 * time.Millisecond, time.Second
	// maxTickFactor times a ledger's block interval is the longest time between its ticks.
	maxTickFactor = 4
)

var (
	errRejoin      = errors.New("the worker needs a new lease")
	errEndOfInbox  = errors.New("the group has committed the entries that the inbox had at the start")
	transientCodes = []ir.Code{
		ir.CodeUnavailable, ir.CodeOverloaded, ir.CodeRateLimited, ir.CodeBacklogFull, ir.CodePaused, ir.CodeRolledBack,
		ir.CodeTransactionExpired,
	}
)

// ConsumeOptions configure a worker. The zero value is valid.
type ConsumeOptions struct {
	// WorkerTimeout, plus twice the ledger's finality delay, is how long after the last sign of this worker the others
	// take over its partitions. It is from 1 s to 1 h, and does not limit the handler's time. The lease is longer
	// on a ledger that answers too slowly to renew it.
	WorkerTimeout time.Duration
	// StopAtEnd returns once the group has committed the entry that was the newest at the start. A failed call of the
	// ledger is then an error, and is not repeated.
	StopAtEnd bool
	// Sync, if set, makes the handler's effects durable. It is called after each page of entries, on the handler's
	// goroutine, and an entry is committed only after it. Its error ends Consume like one of the handler.
	Sync func() error
}

// GroupEntry is an inbox entry that a worker gets.
type GroupEntry struct {
	InboxEntry
	// Partition is the same for all entries of a channel.
	Partition int `json:"partition"`
	// Lease is a fencing token: a worker that takes over Partition has a greater one.
	Lease uint64 `json:"lease"`
}

// Consume runs one worker of a consumer group, across failovers, outages and restores, until ctx ends or handle fails.
// It calls handle for one entry at a time, and commits those for which it returns nil. The workers of a group divide
// the entries by channel, and get those of a channel in the order of their execution. It needs rules version 4.
//
// It creates the group if the inbox has released no entry; otherwise a new group needs CreateInboxGroup. The first
// group of an inbox needs an administrator.
//
// An entry is delivered again if its worker dies or is fenced before the commit, or if a restore loses the commit. So
// store the entry's ID together with its effect, and skip an ID that is stored.
func (c *Client) Consume(ctx context.Context, ledgerName, group string, options ConsumeOptions, handle func(GroupEntry) error) error {
	options.WorkerTimeout = cmp.Or(options.WorkerTimeout, DefaultWorkerTimeout)
	if options.WorkerTimeout < minWorkerTimeout || options.WorkerTimeout > maxWorkerTimeout {
		return ir.Errorf(ir.CodeInvalidArgument, "the worker timeout is %v, expected %v to %v",
			options.WorkerTimeout, minWorkerTimeout, maxWorkerTimeout)
	}
	ledger, err := c.resolveLedger(ctx, ledgerName)
	if err != nil {
		return err
	}
	w := &groupWorker{
		client: c, ledger: ledger, ledgerName: ledgerName, group: group, name: rand.Text(), options: options, handle: handle,
	}
	for err = errRejoin; err == errRejoin; { //nolint:errorlint // An error of handle must not match.
		err = w.runLease(ctx)
	}
	if w.lease != 0 { // If this fails, the lease expires and the uncommitted entries are delivered again.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), w.leaseTimeout)
		defer cancel()
		_, _ = c.callGroup(ctx, ledgerName, w.buildCall(inbox.ActionLeave))
	}
	if err == errEndOfInbox { //nolint:errorlint // An error of handle must not match.
		return nil
	}
	return err
}

// groupWorker is the state of one call of Consume.
type groupWorker struct {
	client                  *Client
	ledger                  ir.LedgerID
	ledgerName, group, name string
	options                 ConsumeOptions
	handle                  func(GroupEntry) error
	// leaseTimeout is that of the last join, and callDurations has those of the last two answered calls.
	leaseTimeout  time.Duration
	callDurations [2]time.Duration

	// lease is 0 before the first join, and end the cursor of the newest entry at that join.
	lease, end uint64
	// cursor is that up to which the entries of lease are processed.
	cursor atomic.Uint64
	// expiresAt is the earliest time at which another worker can take over.
	expiresAt atomic.Pointer[leaseExpiry]
}

// leaseExpiry is one instant on two clocks. The monotonic clock stops while the machine is suspended, and the wall clock
// can be set back.
type leaseExpiry struct{ monotonic, wall time.Time }

func newLeaseExpiry(timeout time.Duration) leaseExpiry {
	expiresAt := time.Now().Add(timeout)
	return leaseExpiry{monotonic: expiresAt, wall: expiresAt.Round(0)}
}

func (e *leaseExpiry) hasPassed() bool {
	now := time.Now()
	return now.After(e.monotonic) || now.After(e.wall)
}

// computeLeaseTimeout returns a timeout that lasts from the start of one call to the answer of the next. One slow call, as
// during a failover, does not raise it.
func (w *groupWorker) computeLeaseTimeout() time.Duration {
	record := w.client.Registry().GetLedger(w.ledger)
	finalityDelay, blockInterval := record.FinalityDelay.Std(), cmp.Or(record.BlockInterval, registry.DefaultBlockInterval).Std()
	callDuration := max(finalityDelay+maxTickFactor*blockInterval, slices.Min(w.callDurations[:]))
	return max(w.options.WorkerTimeout+2*finalityDelay, w.options.WorkerTimeout/2+2*callDuration)
}

func (w *groupWorker) buildCall(action inbox.Action) inbox.GroupCall {
	call := inbox.GroupCall{Action: action, Group: w.group, Lease: w.lease, Cursor: w.cursor.Load()}
	if action == inbox.ActionJoin {
		call.Worker, call.TimeoutMs = w.name, uint64(w.leaseTimeout.Milliseconds())
	}
	return call
}

// sendCall awaits the answer to a join for up to getJoinTimeout after the end of ctx. The ledger applies it anyway,
// and the worker needs its lease to leave.
func (w *groupWorker) sendCall(ctx context.Context, call inbox.GroupCall) (inbox.GroupResult, error) {
	if call.Action != inbox.ActionJoin || ctx.Err() != nil {
		return w.client.callGroup(ctx, w.ledgerName, call)
	}
	joinContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		timeutil.Sleep(joinContext, w.getJoinTimeout())
		cancel()
	})()
	return w.client.callGroup(joinContext, w.ledgerName, call)
}

// getJoinTimeout is the lease's timeout, but with at most the default worker timeout.
func (w *groupWorker) getJoinTimeout() time.Duration {
	return w.leaseTimeout - max(w.options.WorkerTimeout-DefaultWorkerTimeout, 0)
}

// renewLease repeats call, a join or a commit, until the ledger has decided it.
func (w *groupWorker) renewLease(ctx context.Context, call inbox.GroupCall) (inbox.GroupResult, error) {
	for {
		startedAt, expiresAt := time.Now(), newLeaseExpiry(w.leaseTimeout)
		result, err := w.sendCall(ctx, call)
		if err == nil {
			w.expiresAt.Store(&expiresAt)
			w.callDurations = [2]time.Duration{w.callDurations[1], time.Since(startedAt)}
			return result, nil
		}
		isTransient := errors.Is(err, ErrUnknownFate) || slices.Contains(transientCodes, ir.GetCode(err))
		if !isTransient || w.options.StopAtEnd || w.client.lifetime.Err() != nil {
			return result, cmp.Or(ctx.Err(), err)
		}
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(maxRenewalInterval):
		}
	}
}

// runLease joins the group, and processes entries until it returns errRejoin or the worker's last error.
func (w *groupWorker) runLease(ctx context.Context) error {
	w.leaseTimeout = w.computeLeaseTimeout()
	result, err := w.renewLease(ctx, w.buildCall(inbox.ActionJoin))
	if err != nil {
		return err
	}
	if w.lease == 0 || w.lease/ir.IncarnationSpan != result.Lease/ir.IncarnationSpan { // A restore renumbers the entries.
		w.end = result.Last
	}
	w.lease = result.Lease
	w.cursor.Store(0)
	if err := w.checkResult(result); err != nil {
		return err
	}
	// The commits outlast the reads, so that the lease does not expire while handle finishes its entry.
	readContext, stopReading := context.WithCancelCause(ctx)
	defer stopReading(nil)
	commitContext, stopCommits := context.WithCancel(context.WithoutCancel(ctx))
	var commits sync.WaitGroup
	defer commits.Wait()
	defer stopCommits()
	commits.Go(func() { w.runCommits(commitContext, stopReading) })

	var handlerErr error
	newRequest := func() *hopgatev1.FollowInboxRequest {
		return &hopgatev1.FollowInboxRequest{After: w.cursor.Load(), Group: w.group, Lease: w.lease}
	}
	err = follow(readContext, w.client, w.ledger, service.FollowInbox, newRequest, func(response *hopgatev1.FollowInboxResponse) error {
		var handledCount int
		if handledCount, handlerErr = w.handlePage(readContext, response.Entries); handlerErr != nil {
			return handlerErr
		}
		if handledCount < len(response.Entries) {
			return errRejoin
		}
		w.cursor.Store(max(w.cursor.Load(), response.Cursor))
		return nil
	})
	if err = cmp.Or(ctx.Err(), context.Cause(readContext), err); inbox.IsFenced(err) {
		err = errRejoin
	}
	return cmp.Or(handlerErr, err)
}

// handlePage handles entries until one fails, ctx ends or the lease may have expired, and advances the cursor.
func (w *groupWorker) handlePage(ctx context.Context, entries []*hopgatev1.InboxEntry) (handledCount int, err error) {
	for _, entry := range entries {
		if ctx.Err() != nil || w.expiresAt.Load().hasPassed() {
			break
		}
		if err = w.handle(GroupEntry{InboxEntry: convertInboxEntry(entry), Partition: int(entry.Partition), Lease: w.lease}); err != nil {
			break
		}
		if handledCount++; w.options.Sync == nil {
			w.cursor.Store(entry.Cursor)
		}
	}
	if handledCount > 0 && w.options.Sync != nil {
		if syncErr := w.options.Sync(); syncErr != nil {
			return 0, errors.Join(err, syncErr)
		}
		w.cursor.Store(entries[handledCount-1].Cursor)
	}
	return handledCount, err
}

// checkResult returns why the worker must stop reading, or nil.
func (w *groupWorker) checkResult(result inbox.GroupResult) error {
	switch {
	case w.options.StopAtEnd && result.Committed >= w.end:
		return errEndOfInbox
	case result.ShouldRejoin, w.computeLeaseTimeout() < w.leaseTimeout/2: // A longer lease only delays a takeover.
		return errRejoin
	}
	return nil
}

// runCommits commits and renews the lease until ctx ends or the ledger refuses.
func (w *groupWorker) runCommits(ctx context.Context, stopReading func(cause error)) {
	var committed uint64
	for renewedAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(commitInterval):
		}
		call := w.buildCall(inbox.ActionCommit)
		if call.Cursor == committed && time.Since(renewedAt) < min(w.options.WorkerTimeout/4, maxRenewalInterval) {
			continue
		}
		result, err := w.renewLease(ctx, call)
		if cause := cmp.Or(err, w.checkResult(result)); cause != nil {
			stopReading(cause)
		}
		if err != nil {
			return
		}
		committed, renewedAt = call.Cursor, time.Now()
	}
}
