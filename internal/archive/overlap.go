package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// minRollbackDuration is less than a ledger needs to stop, start from old disks and finalize new records.
const minRollbackDuration = 500 * time.Millisecond

// fetchCheckpoint returns the checkpoint of the ledger's record at index, which is below bounds.Next. It is zero if the
// ledger no longer has it.
func (c *copier) fetchCheckpoint(ctx context.Context, bounds client.LogBounds, index uint64) (checkpoint ir.Checkpoint, err error) {
	switch {
	case index+1 == bounds.First:
		return bounds.PrunedCheckpoint, nil
	case index < bounds.First:
		return checkpoint, nil
	}
	readCtx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	err = c.Client.FollowLog(readCtx, c.ledger.Name, client.LogHistory, index-1, func(received uint64, encoded []byte) (err error) {
		if received != index {
			return ir.Errorf(ir.CodePruned, "history record %d is pruned", index)
		}
		checkpoint, err = ir.DecodeHistoryCheckpoint(encoded)
		return cmp.Or(err, errComplete)
	})
	switch {
	case errors.Is(err, errComplete):
		return checkpoint, nil
	case readCtx.Err() != nil && ctx.Err() == nil:
		return checkpoint, ir.Errorf(ir.CodeUnavailable, "history record %d has not arrived within %v", index, stallTimeout)
	}
	return checkpoint, err
}

// fetchBoundaryCheckpoints returns those that the ledger has of its last pruned record and its first retained one.
func (c *copier) fetchBoundaryCheckpoints(ctx context.Context, bounds client.LogBounds) (checkpointSet, error) {
	checkpoints := checkpointSet{}
	for index := bounds.First - 1; index <= bounds.First && index < bounds.Next; index++ {
		checkpoint, err := c.fetchCheckpoint(ctx, bounds, index)
		if err != nil {
			return nil, err
		}
		if checkpoint != (ir.Checkpoint{}) {
			checkpoints[index] = checkpoint
		}
	}
	return checkpoints, c.confirmIncarnation(ctx)
}

// checkOverlap fails if the ledger has no record at index, or one whose checkpoint differs from archived.
func (c *copier) checkOverlap(ctx context.Context, bounds client.LogBounds, index uint64, archived ir.Checkpoint) error {
	if index < bounds.Next {
		checkpoint, err := c.fetchCheckpoint(ctx, bounds, index)
		if err != nil || checkpoint == archived || checkpoint == (ir.Checkpoint{}) {
			return err
		}
	}
	if err := c.confirmIncarnation(ctx); err != nil {
		return err
	}
	return ir.Errorf(ir.CodeInvalidArgument,
		"record %d in %s differs from the ledger's: it has lost history; run `hopgate ledger restore`",
		index, c.getDirectory(c.incarnation))
}

// newRollbackCheck returns a function for each record of a stream, which reconnects without an error. After a pause, it
// calls checkOverlap for the previous record. That is at first the one with lastIndex and last.
func (c *copier) newRollbackCheck(ctx context.Context, lastIndex uint64, last ir.Checkpoint) func(uint64, []byte) error {
	receivedAt := time.Now()
	return func(index uint64, encoded []byte) (err error) {
		if time.Since(receivedAt) >= minRollbackDuration {
			bounds, err := c.Client.GetLogBounds(ctx, c.ledger.Name, client.LogHistory)
			if err == nil {
				err = c.checkOverlap(ctx, bounds, lastIndex, last)
			}
			if err != nil {
				return err
			}
		}
		lastIndex, receivedAt = index, time.Now()
		last, err = ir.DecodeHistoryCheckpoint(encoded)
		return err
	}
}

// confirmIncarnation fails if a fetched record may be that of a later incarnation: a restore under rules version 2
// reuses the indices.
func (c *copier) confirmIncarnation(ctx context.Context) error {
	restore, err := c.readRestore(ctx)
	if err != nil {
		return err
	}
	return checkIncarnation(ir.Incarnation(restore.GetIncarnation()), c.incarnation)
}

func checkIncarnation(current, expected ir.Incarnation) error {
	if current != expected {
		return ir.Errorf(ir.CodeRolledBack, "the ledger runs incarnation %d, expected %d", current, expected)
	}
	return nil
}
