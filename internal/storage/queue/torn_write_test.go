package queue

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/storage"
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

func TestKnownIssueTornPageDamagesCommittedQueueRecords(t *testing.T) {
	store, random := newTestStore(t), rand.NewChaCha8([32]byte{1})
	index := store.Queue("a").Append(makeBytes(random, 100))
	commitStore(t, store)
	readCommitted := func() error {
		reopened := NewStore(store.db, Options{FS: store.files.FS, Directory: store.files.Directory, CacheBytes: 8 << 10})
		defer reopened.Close()
		return storage.CatchFault(func() error { reopened.Queue("a").Read(index); return nil })
	}
	requireEqual(t, "error of the read before the torn write", readCommitted(), nil)

	store.table.files.FS = tearingFS{store.files.FS}
	store.Queue("a").Append(makeBytes(random, 100))
	batch := store.db.NewBatch()
	_, err := store.BeginCommit().Write(batch, nil)
	requireEqual(t, "the commit fails with errPowerLoss", errors.Is(err, errPowerLoss), true)
	knownissue.Expect(t, errors.Is(readCommitted(), storage.ErrCorrupt), "a torn write of a commit corrupts a record of the previous commit")
}
