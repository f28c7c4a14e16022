package datadir

import (
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/virtualtime"
)

// boundedFS refuses to create a file while the files in memory take its capacity.
type boundedFS struct {
	vfs.FS
	memory   *vfs.MemFS
	capacity atomic.Int64
}

func newBoundedFS(memory *vfs.MemFS, capacity int64) *boundedFS {
	fs := &boundedFS{memory: memory}
	fs.capacity.Store(capacity)
	fs.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && measureTree(memory, testDirectory) >= fs.capacity.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	return fs
}

// measureTree ignores the files that are deleted during the call.
func measureTree(fs vfs.FS, path string) (size int64) {
	if info, err := fs.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		size += measureTree(fs, filepath.Join(path, name))
	}
	return size
}

func (fs *boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	capacity := fs.capacity.Load()
	return vfs.DiskUsage{TotalBytes: uint64(capacity), AvailBytes: uint64(max(capacity-measureTree(fs.memory, testDirectory), 0))}, nil
}

// openStalledStream returns a load with deltas, and a stream of its state that nobody reads.
func openStalledStream(t *testing.T, fs vfs.FS) (*derivedLoad, io.ReadCloser) {
	t.Helper()
	load := &derivedLoad{disk: openSmallDisk(t, fs), recordSize: 900, retainedCount: 20}
	load.runEntries(t, 100)
	_, stream, err := load.disk.OpenSnapshot()
	requireNoError(t, err)
	return load, stream
}

func TestStreamThatWouldFillTheDiskIsRevoked(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const capacity = 1 << 20
		memory := vfs.NewMem()
		load, stream := openStalledStream(t, newBoundedFS(memory, capacity))
		defer load.disk.Close()
		for range 2 * capacity / (20 * derivedEntrySize) {
			load.runEntries(t, 20)
			time.Sleep(pinCheckInterval)
			if size := measureTree(memory, testDirectory); size > 3*capacity/4 {
				t.Fatalf("the directory has %d bytes, expected at most %d", size, 3*capacity/4)
			}
		}
		if _, err := io.ReadAll(stream); !errors.Is(err, storage.ErrSnapshotRevoked) {
			t.Fatalf("the stream's error is %v, expected storage.ErrSnapshotRevoked", err)
		}
		load.requireRecords(t)
		readSnapshot(t, load.disk)
	})
}

func TestLogThatIsKeptForAFollowerLeavesFreeSpace(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const capacity = 1 << 20
		memory := vfs.NewMem()
		disk := openSmallDisk(t, newBoundedFS(memory, capacity))
		defer disk.Close()
		for index := uint64(1); index <= 2*capacity/diskfile.PageSize; index++ {
			requireNoError(t, disk.Log().Append(storage.HardState{}, []storage.Entry{{Index: index, Data: makeEntryData(index)}}, true))
			if log := raftlog.Open(disk, 4); log.AdvanceBase(index, 0, 0, 1<<30) {
				requireNoError(t, log.Compact(log.GetBaseIndex()))
			}
			synctest.Wait() // Other goroutines create and delete the segments.
		}
		if size := measureTree(memory, testDirectory); size < capacity/4 || size > 3*capacity/4 {
			t.Fatalf("the directory has %d bytes, expected about half of %d", size, capacity)
		}
	})
}

func TestAppendAfterTheEndOfAStreamCompactsTheLog(t *testing.T) {
	t.Parallel()
	load, stream := openStalledStream(t, vfs.NewMem())
	defer load.disk.Close()
	load.runEntries(t, 200)
	requireNoError(t, stream.Close())
	load.disk.State().(renewingState).background.Wait()
	load.runEntries(t, 1) // It does not commit.
	if count := load.countLogEntries(); count > 40 {
		t.Fatalf("the log has %d entries, expected at most 40", count)
	}
}

func TestDiskThatIsFullOfObsoleteDataOpens(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	load, _ := openStalledStream(t, memory)
	load.runEntries(t, 500)
	expected, crashed := describeDisk(load.disk), memory.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, load.disk.Close())

	load.disk = openSmallDisk(t, newBoundedFS(crashed, measureTree(crashed, testDirectory)/2))
	defer load.disk.Close()
	requireEqual(t, "restarted disk", describeDisk(load.disk), expected)
	// No record says yet that the segments are deleted.
	afterPowerLoss := openSmallDisk(t, crashed.CrashClone(vfs.CrashCloneCfg{}))
	defer afterPowerLoss.Close()
	requireEqual(t, "disk after a power loss", describeDisk(afterPowerLoss), expected)
	load.runEntries(t, 100)
	load.requireRecords(t)
}

func TestLogWithoutASegmentThatTheStateNeedsIsCorrupt(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	load := derivedLoad{disk: openSmallDisk(t, fs), recordSize: 900, retainedCount: 40, commitInterval: 100}
	load.runEntries(t, 40)
	directory := filepath.Join(load.disk.(*fileDisk).generations.GetPath(load.disk.(*fileDisk).manifest.generation), logDirectoryName)
	requireNoError(t, load.disk.Close())
	for _, name := range []string{"00000001.log", "00000002.log"} {
		damaged := fs.CrashClone(vfs.CrashCloneCfg{})
		requireNoError(t, damaged.Remove(filepath.Join(directory, name)))
		if _, err := Open(testDirectory, makeSmallOptions(damaged)); !errors.Is(err, storage.ErrCorrupt) {
			t.Fatalf("without %s: error %v does not wrap storage.ErrCorrupt", name, err)
		}
	}
}
