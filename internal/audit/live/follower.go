// Package live feeds the audit from a running network.
package live

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	pollInterval = 10 * time.Millisecond
	// auditInterval is the pause once all records are audited. Groups need fewer wake-ups and cache misses.
	auditInterval = 50 * time.Millisecond
	// stallTimeout bounds the wait for the next block of a log that is known to have more.
	stallTimeout = 20 * time.Second
	// maxQueuedBytes and maxQueuedCount bound the records that have arrived and are not audited yet.
	maxQueuedBytes = 256 << 20
	maxQueuedCount = 1 << 16
)

// Follower passes ledgers' event logs to an Auditor. Its methods are for one goroutine.
type Follower struct {
	// Mutex guards the Auditor while logs are followed.
	Mutex   sync.Mutex
	Auditor *audit.Auditor
	// OnBlock, if set, is called with Mutex held after the Auditor has a block that arrived at seenAt.
	OnBlock func(block *event.Block, seenAt time.Time)

	client    *client.Client
	lifetime  context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	positions map[ir.LedgerID]*position
	// The logs' readers only queue their records. If each took Mutex, the wait for it would delay the
	// next record's seenAt, by seconds on a busy machine.
	records     chan receivedRecord
	queuedBytes *semaphore.Weighted
}

// receivedRecord is an encoded event.Block.
type receivedRecord struct {
	position *position
	index    uint64
	encoded  []byte
	seenAt   time.Time
}

// position is the progress in one log.
type position struct {
	ledger ir.LedgerID
	name   string
	last   atomic.Uint64
	// failure is why the log cannot be read to its end.
	failure atomic.Pointer[error]
	// stopReader ends the log's stream.
	stopReader context.CancelFunc
	// isMalformed is set after a malformed record. Only auditRecord uses it.
	isMalformed bool
}

// NewFollower returns a Follower with a new Auditor, whose registry settings it fills in.
// The caller must call Stop or Finish.
func NewFollower(networkClient *client.Client, directory netdir.Directory, config audit.Config) *Follower {
	config.Registry = networkClient.Registry()
	f := &Follower{client: networkClient, positions: map[ir.LedgerID]*position{}}
	config.ReloadRegistry = func() *registry.Registry {
		if current, err := directory.ApplyRevisions(networkClient.RefreshRegistry(f.lifetime)); err == nil {
			return current
		}
		return networkClient.Registry()
	}
	f.Auditor = audit.New(config)
	f.lifetime, f.cancel = context.WithCancel(context.Background())
	f.records = make(chan receivedRecord, maxQueuedCount)
	f.queuedBytes = semaphore.NewWeighted(maxQueuedBytes)
	f.running.Go(f.auditRecords)
	return f
}

// FollowLog follows a ledger's log after the given index, until Stop or a malformed record.
func (f *Follower) FollowLog(ledger *registry.Ledger, after uint64) {
	ctx, cancel := context.WithCancel(f.lifetime)
	p := &position{ledger: ledger.ID, name: ledger.Name, stopReader: cancel}
	p.last.Store(after)
	f.positions[ledger.ID] = p
	// visit must not end with f.lifetime, which is cancelled just before ctx: that would count as a failure.
	visit := func(index uint64, encoded []byte) error {
		record := receivedRecord{position: p, index: index, encoded: encoded, seenAt: time.Now()}
		if err := f.queuedBytes.Acquire(ctx, int64(len(encoded))); err != nil {
			return err
		}
		select {
		case f.records <- record:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	f.running.Go(func() {
		err := f.client.FollowLog(ctx, ledger.Name, client.LogEvents, after, visit)
		for ir.GetCode(err) == ir.CodePruned {
			// The Auditor reports the jump to the oldest retained block as a gap.
			err = f.client.FollowLog(ctx, ledger.Name, client.LogEvents, 0, visit)
		}
		if ctx.Err() == nil {
			p.failure.CompareAndSwap(nil, &err)
		}
	})
}

func (f *Follower) auditRecords() {
	var block event.Block
	for {
		select {
		case record := <-f.records:
			f.auditRecord(record, &block)
			f.queuedBytes.Release(int64(len(record.encoded)))
			if len(f.records) == 0 {
				timeutil.Sleep(f.lifetime, auditInterval)
			}
		case <-f.lifetime.Done():
			return
		}
	}
}

// auditRecord decodes record into block, whose memory it reuses.
func (f *Follower) auditRecord(record receivedRecord, block *event.Block) {
	p := record.position
	if p.isMalformed {
		return
	}
	if err := client.DecodeEventRecord(block, p.name, record.index, record.encoded); err != nil {
		p.isMalformed = true
		p.failure.CompareAndSwap(nil, &err)
		p.stopReader()
		return
	}
	f.Mutex.Lock()
	defer f.Mutex.Unlock()
	if block.Index > p.last.Load() {
		f.Auditor.RecordBlock(p.ledger, block)
		if f.OnBlock != nil {
			f.OnBlock(block, record.seenAt)
		}
		p.last.Store(block.Index)
	}
}

// WaitForEnds waits until every log that has not failed is read up to its current end.
func (f *Follower) WaitForEnds(ctx context.Context) {
	var waiting sync.WaitGroup
	for _, p := range f.positions {
		waiting.Go(func() {
			if err := f.waitForEnd(ctx, p); err != nil {
				p.failure.CompareAndSwap(nil, &err)
			}
		})
	}
	waiting.Wait()
}

func (f *Follower) waitForEnd(ctx context.Context, p *position) error {
	if p.failure.Load() != nil {
		return nil
	}
	bounds, err := f.client.GetLogBounds(ctx, p.name, client.LogEvents)
	if err != nil {
		return err
	}
	last, progressAt := p.last.Load(), time.Now()
	for last+1 < bounds.Next && p.failure.Load() == nil && ctx.Err() == nil {
		time.Sleep(pollInterval)
		if current := p.last.Load(); current != last {
			last, progressAt = current, time.Now()
		} else if time.Since(progressAt) > stallTimeout {
			return fmt.Errorf("no block arrived for %v, and the log ends at %d", stallTimeout, bounds.Next-1)
		}
	}
	return ctx.Err()
}

// Stop stops following and waits for the last call of OnBlock.
func (f *Follower) Stop() {
	f.cancel()
	f.running.Wait()
}

// readAddedLogs reads the logs of the ledgers that were added after NewFollower and that the audit needs.
func (f *Follower) readAddedLogs(ctx context.Context) {
	ledgers := f.listUnfollowedLedgers()
	for _, ledger := range ledgers {
		f.FollowLog(ledger, 0)
	}
	if len(ledgers) > 0 {
		f.WaitForEnds(ctx)
	}
}

func (f *Follower) listUnfollowedLedgers() []*registry.Ledger {
	f.Mutex.Lock()
	defer f.Mutex.Unlock()
	isFollowed := func(ledger *registry.Ledger) bool { return f.positions[ledger.ID] != nil }
	return slices.DeleteFunc(f.Auditor.ListAddedLedgers(), isFollowed)
}

// Finish reads the logs up to a consistent cut, stops and returns the Auditor's report.
func (f *Follower) Finish(ctx context.Context, expectation audit.Expectation) *audit.Report {
	f.readAddedLogs(ctx)
	f.Mutex.Lock()
	f.Auditor.MarkCut()
	f.Mutex.Unlock()
	f.WaitForEnds(ctx)
	f.Stop()
	for _, ledger := range f.listUnfollowedLedgers() {
		f.Auditor.RecordUnread(ledger.ID, "the ledger was added at the end of the audit")
	}
	for _, ledger := range slices.Sorted(maps.Keys(f.positions)) {
		if failure := f.positions[ledger].failure.Load(); failure != nil {
			f.Auditor.RecordUnread(ledger, (*failure).Error())
		}
	}
	return f.Auditor.Finish(expectation)
}
