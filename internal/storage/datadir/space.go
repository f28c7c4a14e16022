package datadir

import (
	"fmt"
	"io"
	"time"

	"github.com/fallowmere/hopgate/internal/storage"
)

// Obsolete data may take half of the space that would be free without it. That needs no setting for the size of a
// volume, and holds for any number of replicas that share one.

const (
	// maxStreamPinBytes bounds the log that a restart reads after a crash during a stream.
	maxStreamPinBytes = 8 << 30
	pinCheckInterval  = 100 * time.Millisecond
)

// limitPins revokes stream once the open streams retain too much, unless isDone is closed before.
func (s *fileState) limitPins(stream *io.PipeWriter, isDone <-chan struct{}) {
	for {
		select {
		case <-isDone:
			return
		case <-time.After(pinCheckInterval):
		}
		pinnedBytes := s.queues.GetPinnedBytes(s.compactableIndex.Load()) + s.db.Metrics().Table.ZombieSize
		if freeBytes := s.getFreeBytes(); pinnedBytes > min(freeBytes, maxStreamPinBytes) {
			stream.CloseWithError(fmt.Errorf("%w: it has kept %d MiB of obsolete data on a disk with %d MiB free, and may keep "+
				"at most the free space and %d MiB", storage.ErrSnapshotRevoked, pinnedBytes>>20, freeBytes>>20, maxStreamPinBytes>>20))
			return
		}
	}
}

// releaseObsoleteData deletes what the directory no longer needs. It writes nothing, so it succeeds on a full disk.
// state is the read-only state of the generation at path, and the log's entries before neededIndex are obsolete.
func (d *fileDisk) releaseObsoleteData(path string, state *fileState, neededIndex uint64) error {
	if err := state.queues.RemoveUnusedFiles(); err != nil {
		return err
	}
	if err := d.removeUnusedGenerations(); err != nil {
		return err
	}
	// Otherwise the entries stay, for members that are behind.
	if d.log.GetObsoleteBytes(neededIndex-1) > d.log.GetFreeBytes() {
		d.options.Logger.Warn("the disk is nearly full; deleting the obsolete part of the log", "path", path)
		return d.log.DeleteObsoleteSegments(neededIndex - 1)
	}
	return nil
}
