package keyvalue

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// haltingFS knows Pebble's private file names, and the listener of background errors sleeps under Pebble's mutex.
// An upgrade of Pebble that changes either makes this test hang, panic or miss its file.
func TestFailedWriteOfEachKindOfFileIsReturnedAndReadsContinue(t *testing.T) {
	for _, failure := range []struct {
		name string
		kind errorfs.OpKind
	}{
		{".sst", errorfs.OpCreate},
		{".sst", errorfs.OpFileWrite},
		{"MANIFEST", errorfs.OpCreate},
		{"MANIFEST", errorfs.OpFileWrite},
		{"MANIFEST", errorfs.OpFileSync},
		{"marker", errorfs.OpCreate},
		{"keys", errorfs.OpFileSync},
	} {
		t.Run(failure.name, func(t *testing.T) {
			var isFull atomic.Bool
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == failure.kind &&
					strings.Contains(filepath.Base(operation.Path), failure.name) {
					return syscall.ENOSPC
				}
				return nil
			}))
			db, err := Open(Options{FS: fs, Directory: "/keys", CacheBytes: 1 << 20})
			if err != nil {
				t.Fatal(err)
			}
			// Pebble's manifest has each table's bounds, so long keys soon make it start a new one.
			makeKey := func(number byte) []byte { return bytes.Repeat([]byte{number}, 16<<10) }
			for number := byte(0); number < 100 && err == nil; number++ {
				batch := db.NewBatch()
				err = errors.Join(batch.Set(makeKey(number), []byte("value"), nil), db.CommitBatch(batch))
				isFull.Store(true)
			}
			if !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("CommitBatch returned %v, expected ENOSPC", err)
			}
			if value, err := db.GetValue(makeKey(0)); string(value) != "value" {
				t.Errorf("GetValue returned %q and %v, expected the committed value", value, err)
			}
			isFull.Store(false)
			_ = db.Close() // It may repeat the error, but must return.
		})
	}
}
