package queue

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

var errPowerLoss = errors.New("power loss")

// tearingFS fails each WriteAt after it has overwritten the written range with zeros.
type tearingFS struct{ vfs.FS }

type tearingFile struct{ vfs.File }

func (fs tearingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return tearingFile{file}, err
}

func (f tearingFile) WriteAt(data []byte, offset int64) (int, error) {
	_, err := f.File.WriteAt(make([]byte, len(data)), offset)
	return 0, errors.Join(errPowerLoss, err)
}

// requireRecordAfterTornCommit tears the write of another commit, and reads the committed record at index of queue "a".
func requireRecordAfterTornCommit(t *testing.T, store *Store, index uint64) {
	t.Helper()
	readCommitted := func() error {
		reopened := NewStore(store.db, Options{FS: store.files.FS, Directory: store.files.Directory, CacheBytes: 8 << 10})
		defer reopened.Close()
		return storage.CatchFault(func() error { reopened.Queue("a").Read(index); return nil })
	}
	requireEqual(t, "error of the read before the torn write", readCommitted(), nil)

	store.table.files.FS = tearingFS{store.files.FS}
	store.Queue("a").Append(make([]byte, 100))
	_, err := store.BeginCommit().Write(store.db.NewBatch(), nil)
	requireEqual(t, "the commit fails with errPowerLoss", errors.Is(err, errPowerLoss), true)
	requireEqual(t, "error of the read after the torn write", readCommitted(), nil)
}

func TestTornWriteDamagesNoCommittedRecord(t *testing.T) {
	// The larger chunks end just before, at and after a page boundary.
	sizes := []int{100}
	for size := diskfile.PageSize - 32; size < diskfile.PageSize; size++ {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		store := newScaledStore(t, pageScale)
		index := store.Queue("a").Append(makeBytes(rand.NewChaCha8([32]byte{1}), size))
		commitStore(t, store)
		requireRecordAfterTornCommit(t, store, index)
	}
}

func TestFileWithoutPaddingIsNotContinued(t *testing.T) {
	store := newScaledStore(t, pageScale)
	index := store.Queue("a").Append(makeBytes(rand.NewChaCha8([32]byte{1}), 100))
	commitStore(t, store)
	for _, usage := range store.table.usage {
		usage.size = usage.liveBytes
	}
	requireRecordAfterTornCommit(t, store, index)
}
