package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

func TestNewLogHasOneFileWhateverItsSegmentSize(t *testing.T) {
	t.Parallel()
	for _, segmentBytes := range []int64{2 * diskfile.PageSize, 512 << 10} {
		fs := vfs.NewMem()
		log, err := Create(Options{FS: fs, Directory: tornDirectory, MinSegmentBytes: segmentBytes}, storage.Position{}, storage.HardState{})
		requireNoError(t, err)
		requireNoError(t, log.Close())
		names, err := fs.List(tornDirectory)
		requireNoError(t, err)
		if len(names) != 1 {
			t.Errorf("with MinSegmentBytes %d the new log has the files %v, expected one", segmentBytes, names)
		}
	}
}
