package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const (
	// pipelineDepth bounds one ledger's records that wait for their certificates.
	pipelineDepth = 16
	// syncInterval is the time between syncs, and so between moves of the archive cursor.
	syncInterval  = 2 * time.Second
	retryInterval = time.Second
	// stallTimeout ends a run without Follow that gets no record from a ledger.
	stallTimeout = time.Minute
)

// errComplete ends a stream after the last record that its reader needs.
var errComplete = errors.New("every record is fetched")

// transientCodes are the errors that a run with Follow outlasts.
var transientCodes = []ir.Code{ir.CodeUnavailable, ir.CodeOverloaded, ir.CodeRateLimited, ir.CodeRolledBack}

// copier archives one ledger.
type copier struct {
	Options
	archive    *Archive
	ledger     *registry.Ledger
	signatures *signature.Verifier
	writer     *writer
	result     Result
	// incarnation is that of writer's directory.
	incarnation ir.Incarnation

	registryMutex sync.Mutex
	registry      *registry.Registry
}

// pendingRecord yields a record once its certificate has arrived.
type pendingRecord func() (*record, error)

func (c *copier) warn(format string, arguments ...any) {
	c.Logf("warning: ledger %s: "+format, append([]any{c.ledger.Name}, arguments...)...)
}

// run repeats copyRecords after pruning and, with Follow, during outages.
func (c *copier) run(ctx context.Context) (err error) {
	defer func() {
		if c.writer != nil {
			c.result.LastIndex = c.writer.nextIndex - 1
			err = errors.Join(err, c.writer.sync(), c.writer.Close())
		}
	}()
	for {
		overview, err := c.Client.GetOverview(ctx, c.ledger.Name)
		restore := overview.GetRestore()
		if err == nil {
			c.result.IsSkipped = false
			err = c.copyRecords(ctx, restore)
		}
		switch code := ir.GetCode(err); {
		case ctx.Err() != nil && c.Follow:
			return nil
		case err == nil || ctx.Err() != nil:
			return err
		case code == ir.CodePruned:
			continue // The next round reports the gap.
		case code == ir.CodeUnavailable && (c.Follow || len(c.Ledgers) == 0) &&
			c.Client.RefreshRegistry(ctx).GetPhase(c.ledger.ID) == registry.PhaseRetired:
			if !c.result.IsSkipped {
				c.warn("it is retired and does not answer, so the archive may lack the end of its history")
			}
			if c.result.IsSkipped = true; !c.Follow {
				return nil
			}
			timeutil.Sleep(ctx, retryInterval)
			continue
		case !c.Follow:
			return err
		case code == ir.CodeUnauthorized && overview != nil && overview.Revision < c.Client.Registry().Revision():
			// The ledger may lack the revision that has the client's key.
		case !slices.Contains(transientCodes, code) && !errors.Is(err, client.ErrUnknownFate):
			// A restore during the copy can make the cursor or a certificate invalid.
			if current, readErr := c.readRestore(ctx); readErr != nil ||
				current.GetIncarnation() == restore.GetIncarnation() {
				return err
			}
		}
		c.warn("retrying: %v", err)
		timeutil.Sleep(ctx, retryInterval)
	}
}

// readRestore returns nil for a ledger that was never restored.
func (c *copier) readRestore(ctx context.Context) (*hopgatev1.Restore, error) {
	overview, err := c.Client.GetOverview(ctx, c.ledger.Name)
	return overview.GetRestore(), err
}

// selectIncarnation closes the writer if the ledger was restored, and saves the revision that tells
// a reader of the new directory.
func (c *copier) selectIncarnation(ctx context.Context, current ir.Incarnation) error {
	known := c.Client.Registry()
	if known.GetLedger(c.ledger.ID).Incarnation < current {
		known = c.Client.RefreshRegistry(ctx, c.ledger.ID)
	}
	if err := checkIncarnation(current, known.GetLedger(c.ledger.ID).Incarnation); err != nil {
		return err
	}
	if current != c.incarnation && c.writer != nil {
		if err := c.writer.sealSegment(); err != nil {
			return err
		}
		c.writer = nil
	}
	c.incarnation = current
	return c.archive.saveRevisions(known)
}

func (c *copier) getDirectory(incarnation ir.Incarnation) string {
	return getLedgerDirectory(string(c.archive.directory), c.ledger, incarnation)
}

// resumeWriter makes the writer's next record one that the ledger retains or will have. It calls fetchCheckpoints if
// that skips records.
func (c *copier) resumeWriter(bounds client.LogBounds, fetchCheckpoints func() (checkpointSet, error)) (err error) {
	directory := c.getDirectory(c.incarnation)
	if c.writer == nil {
		if err := atomicfile.CreateDirectory(directory); err != nil {
			return err
		}
		if c.writer, err = openWriter(directory, defaultSegmentSize, bounds.First, c.warn); err != nil {
			return err
		}
		c.rebuildEarlierIndexes()
	}
	switch next := max(c.writer.nextIndex, getFirstIndex(bounds.First)); {
	case next > bounds.Next:
		return ir.Errorf(ir.CodeInvalidArgument,
			"%s has records up to %d, but the ledger's last is %d: it has lost history; run `hopgate ledger restore`",
			directory, next-1, bounds.Next-1)
	case next < bounds.First:
		err = c.skipPrunedRecords(Gap{First: next, Last: bounds.First - 1}, fetchCheckpoints)
	case next > c.writer.nextIndex, next == 1 && c.writer.file == nil:
		// An empty history gets a segment too, so that the segment marker precedes the first record.
		err = c.writer.skipTo(next)
	}
	if err != nil {
		return err
	}
	return c.saveSegmentMarkers()
}

// skipPrunedRecords starts a segment after pruned, and reports the records that the other directories do not cover.
func (c *copier) skipPrunedRecords(pruned Gap, fetchCheckpoints func() (checkpointSet, error)) error {
	checkpoints, err := fetchCheckpoints()
	if err == nil {
		err = checkpoints.save(c.getDirectory(c.incarnation))
	}
	if err != nil {
		return err
	}
	var directories []*incarnationDirectory
	for incarnation := range c.incarnation {
		directories = append(directories, openIncarnationDirectory(c.getDirectory(incarnation), nil))
	}
	absent := removePositions([]Gap{pruned}, c.writer.tailRanges...)
	directories = append(directories, openIncarnationDirectory(c.getDirectory(c.incarnation), absent))
	for _, gap := range findGaps(directories)[c.incarnation] {
		if gap.IsUnverified {
			c.warn("%v: they are pruned, and no comparison shows that an earlier incarnation's directory has them", gap)
		} else {
			c.warn("records %d to %d were pruned before they were archived; their messages have only status proofs",
				gap.First, gap.Last)
		}
		c.result.Gaps = append(c.result.Gaps, gap)
	}
	return c.writer.skipTo(pruned.Last + 1)
}

// rebuildEarlierIndexes only warns of a failure, because a lookup scans a segment that has no index.
func (c *copier) rebuildEarlierIndexes() {
	for incarnation := range c.incarnation {
		segments, err := listSegments(c.getDirectory(incarnation))
		if err = errors.Join(err, rebuildIndexes(segments[:max(len(segments)-1, 0)], c.warn)); err != nil {
			c.warn("cannot rebuild an index of incarnation %d: %v", incarnation, err)
		}
	}
}

// copyRecords fetches, writes and commits concurrently, until an error or, without Follow, the
// record that is the last at its start.
func (c *copier) copyRecords(ctx context.Context, restore *hopgatev1.Restore) error {
	if err := c.selectIncarnation(ctx, ir.Incarnation(restore.GetIncarnation())); err != nil {
		return err
	}
	bounds, err := c.Client.GetLogBounds(ctx, c.ledger.Name, client.LogHistory)
	if err != nil {
		return err
	}
	if bounds.Next/ir.IncarnationSpan > uint64(c.incarnation) {
		return ir.Errorf(ir.CodeRolledBack, "the history's bounds follow a restore")
	}
	last, lastPosition := openIncarnationDirectory(c.getDirectory(c.incarnation), nil).findLastCheckpoint(getPosition(bounds.Next) - 1)
	lastIndex := getFirstIndex(bounds.First) - 1 + lastPosition
	if err := c.checkOverlap(ctx, bounds, lastIndex, last); err != nil {
		return err
	}
	err = c.resumeWriter(bounds, func() (checkpointSet, error) { return c.fetchBoundaryCheckpoints(ctx, bounds) })
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	pending := make(chan pendingRecord, pipelineDepth)
	synced := make(chan struct{}, 1)
	firstIndex := c.writer.nextIndex
	var syncedIndex atomic.Uint64
	group.Go(func() error {
		defer close(pending)
		return c.fetchRecords(ctx, firstIndex, bounds.Next, c.newRollbackCheck(ctx, lastIndex, last), pending)
	})
	group.Go(func() error {
		defer close(synced)
		return c.writeRecords(pending, func(index uint64) {
			syncedIndex.Store(index)
			select {
			case synced <- struct{}{}:
			default:
			}
		})
	})
	// A commit waits for the ledger's finality, which must not delay the writes.
	group.Go(func() error {
		for range synced {
			_, wasOwner := c.archive.ownedLedgers.Load(c.ledger.ID)
			commit := ir.Archive{
				Index: syncedIndex.Load(), ID: c.archive.id, ReplacesOwner: c.ReplacesOwner && !wasOwner,
			}
			if err := c.Client.MoveArchiveCursor(ctx, c.ledger.Name, commit); err != nil {
				return err
			}
			c.archive.ownedLedgers.Store(c.ledger.ID, true) // Two running archivers must not take the cursor in turns.
		}
		return nil
	})
	return group.Wait()
}

func (c *copier) fetchRecords(
	ctx context.Context, nextIndex, endIndex uint64, checkRollback func(uint64, []byte) error, pending chan<- pendingRecord,
) error {
	if !c.Follow && nextIndex == endIndex {
		return nil
	}
	err := c.Client.FollowLog(ctx, c.ledger.Name, client.LogHistory, nextIndex-1, func(index uint64, encoded []byte) error {
		if index != nextIndex {
			return ir.Errorf(ir.CodePruned, "history record %d is pruned", nextIndex)
		}
		if err := checkRollback(index, encoded); err != nil {
			return err
		}
		certify := sync.OnceValues(func() (*record, error) { return c.certifyRecord(ctx, index, encoded) })
		select {
		case pending <- certify:
			go func() { _, _ = certify() }() // writeRecords gets the result.
		case <-ctx.Done():
			return ctx.Err()
		}
		nextIndex++
		if !c.Follow && nextIndex == endIndex {
			return errComplete
		}
		return nil
	})
	if errors.Is(err, errComplete) {
		return nil
	}
	return err
}

// writeRecords appends the pending records in order. It calls onSync with the index of the last
// durable record: at the start, which creates a missing cursor, and whenever that has changed.
func (c *copier) writeRecords(pending <-chan pendingRecord, onSync func(index uint64)) error {
	var syncedNext uint64
	syncRecords := func() error {
		// Later revisions let a verifier warn of keys that were revoked since.
		if err := c.archive.saveRevisions(c.Client.Registry()); err != nil || syncedNext == c.writer.nextIndex {
			return err
		}
		if err := c.writer.sync(); err != nil {
			return err
		}
		syncedNext = c.writer.nextIndex
		onSync(syncedNext - 1)
		return nil
	}
	ticker := time.NewTicker(syncInterval)
	defer ticker.Stop()
	err := syncRecords()
	for writtenAt := time.Now(); err == nil; {
		select {
		case certify, isOpen := <-pending:
			if !isOpen {
				return syncRecords()
			}
			err, writtenAt = c.writeRecord(certify), time.Now()
		case <-ticker.C:
			if !c.Follow && time.Since(writtenAt) > stallTimeout {
				return ir.Errorf(ir.CodeUnavailable, "no record has arrived for %v; `hopgate health` shows why", stallTimeout)
			}
			err = syncRecords()
		}
	}
	return err
}

func (c *copier) writeRecord(certify pendingRecord) error {
	next, err := certify()
	if err != nil {
		return err
	}
	checkpoint, err := ir.DecodeHistoryCheckpoint(next.history)
	if err != nil {
		return err
	}
	if checkpoint.GetIncarnation() > c.incarnation {
		return ir.Errorf(ir.CodeRolledBack, "history record %d follows a restore", next.index)
	}
	if err := c.writer.appendRecord(next); err != nil {
		return err
	}
	var messageCount uint64
	for _, r := range next.ranges {
		messageCount += r.lastSequence - r.first.Sequence + 1
	}
	c.result.RecordCount++
	c.result.MessageCount += messageCount
	c.archive.messageCount.Add(messageCount)
	return nil
}
