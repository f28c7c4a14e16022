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

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	pollInterval = 10 * time.Millisecond
	// stallTimeout bounds the wait for the next block of a log that is known to have more.
	stallTimeout = 20 * time.Second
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
}

// position is the progress in one log.
type position struct {
	name string
	last atomic.Uint64
	// failure is why the log cannot be read to its end.
	failure atomic.Pointer[error]
}

// NewFollower returns a Follower with a new Auditor, whose registry settings it fills in.
func NewFollower(networkClient *client.Client, directory netdir.Directory, config audit.Config) *Follower {
	config.Registry = networkClient.Registry()
	config.ReloadRegistry = func() *registry.Registry {
		if current, err := directory.ApplyRevisions(networkClient.Registry()); err == nil {
			return current
		}
		return networkClient.Registry()
	}
	f := &Follower{Auditor: audit.New(config), client: networkClient, positions: map[ir.LedgerID]*position{}}
	f.lifetime, f.cancel = context.WithCancel(context.Background())
	return f
}

// FollowLog follows a ledger's log after the given index, until Stop.
func (f *Follower) FollowLog(ledger *registry.Ledger, after uint64) {
	p := &position{name: ledger.Name}
	p.last.Store(after)
	f.positions[ledger.ID] = p
	visit := func(block *event.Block) error {
		seenAt := time.Now()
		f.Mutex.Lock()
		defer f.Mutex.Unlock()
		if block.Index > p.last.Load() {
			f.Auditor.RecordBlock(ledger.ID, block)
			if f.OnBlock != nil {
				f.OnBlock(block, seenAt)
			}
			p.last.Store(block.Index)
		}
		return nil
	}
	f.running.Go(func() {
		err := f.client.FollowEvents(f.lifetime, ledger.Name, after, visit)
		for ir.GetCode(err) == ir.CodePruned {
			// The Auditor reports the jump to the oldest retained block as a gap.
			err = f.client.FollowEvents(f.lifetime, ledger.Name, 0, visit)
		}
		if f.lifetime.Err() == nil {
			p.failure.CompareAndSwap(nil, &err)
		}
	})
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

// Finish reads the logs up to a consistent cut, stops and returns the Auditor's report.
func (f *Follower) Finish(ctx context.Context, expectation audit.Expectation) *audit.Report {
	f.Mutex.Lock()
	f.Auditor.MarkCut()
	f.Mutex.Unlock()
	f.WaitForEnds(ctx)
	f.Stop()
	for _, ledger := range slices.Sorted(maps.Keys(f.positions)) {
		if failure := f.positions[ledger].failure.Load(); failure != nil {
			f.Auditor.RecordUnread(ledger, (*failure).Error())
		}
	}
	return f.Auditor.Finish(expectation)
}
