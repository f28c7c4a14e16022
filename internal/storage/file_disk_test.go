package storage

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

func TestDirectoryLifecycle(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "ledger", "replica")
	requireNoError(t, Format(directory, Identity{}))
	requireEqual(t, "second Format fails", Format(directory, Identity{}) != nil, true)
	disk, err := Open(directory, Options{})
	requireNoError(t, err)
	requireEqual(t, "genesis", disk.IsGenesis(), true)
	if _, err := Open(directory, Options{}); err == nil || errors.Is(err, ErrCorrupt) ||
		Erase(directory, Identity{}) == nil {
		t.Fatalf("a locked directory was not refused: %v", err)
	}
	large := makeBytes(newRandom(1), 2<<20)
	disk.State().Queue("a").Append(large)
	requireNoError(t, disk.Log().Append(HardState{}, []Entry{{Index: 1, Data: large}}, true))
	_, err = runSteps(disk, makeRounds(2))
	requireNoError(t, errors.Join(err, disk.ClearGenesis()))
	expected := describeDisk(disk)
	requireNoError(t, disk.Close())

	disk, err = Open(directory, Options{})
	requireNoError(t, err)
	requireEqual(t, "reopened disk", describeDisk(disk), expected)
	requireNoError(t, errors.Join(disk.Close(), Erase(directory, Identity{})))
	for _, empty := range []string{directory, directory + "-missing"} {
		disk, err = Open(empty, Options{})
		requireNoError(t, err)
		requireEqual(t, "empty disk", describeDisk(disk), describeDisk(NewMemoryDisk(false)))
		requireNoError(t, disk.Close())
	}
}

func sumFileSizes(t *testing.T, fs vfs.FS, suffix string) (size int) {
	contents := map[string][]byte{}
	for _, path := range readFiles(t, fs, testDirectory, contents) {
		if strings.HasSuffix(path, suffix) {
			size += len(contents[path])
		}
	}
	return size
}

func TestReleasedRecordsNeverReachTheDisk(t *testing.T) {
	fs := vfs.NewMem()
	disk := openSmallDisk(t, fs)
	queue := disk.State().Queue("a")
	for range 1000 {
		queue.Release(queue.Append(make([]byte, 100)))
	}
	requireEqual(t, "dirty bytes below 1000", disk.State().GetDirtyBytes() < 1000, true)
	requireNoError(t, errors.Join(commitState(disk.State(), Position{}), disk.Close()))
	requireEqual(t, "bytes in data files", sumFileSizes(t, fs, ".data"), extentHeaderSize+len(appendChunkKey(nil, "a", 0))+100)
}

func TestSlowQueueDoesNotPinDiskSpace(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	disk := openSmallDisk(t, fs)
	slow, fast := disk.State().Queue("history"), disk.State().Queue("a")
	for index := uint64(1); index <= 200; index++ {
		slow.Append([]byte{byte(index)})
		fast.Release(fast.Append(make([]byte, 3000)))
		requireNoError(t, disk.Log().Append(HardState{}, []Entry{{Index: index, Data: make([]byte, 3000)}}, true))
		requireNoError(t, errors.Join(commitState(disk.State(), Position{Index: index}), disk.Log().Compact(index)))
	}
	for index := uint64(1); index <= 200; index++ {
		requireEqual(t, "moved record", slow.Read(index)[0], byte(index))
	}
	requireNoError(t, disk.Close())
	for _, suffix := range []string{".data", ".log"} {
		if size := sumFileSizes(t, fs, suffix); size > 40_000 {
			t.Fatalf("%s files hold %d bytes after 600,000 were written, expected at most 40,000", suffix, size)
		}
	}
}

func TestColdQueuesAreNotCopied(t *testing.T) {
	disk := openSmallDisk(t, vfs.NewMem())
	for index := uint64(1); index <= 200; index++ {
		for name, retainedCount := range map[string]uint64{"short": 4, "long": 40} {
			queue := disk.State().Queue(statemachine.ColdPrefix + name)
			queue.Release(max(queue.Append(make([]byte, 200)), retainedCount) - retainedCount)
		}
		requireNoError(t, commitState(disk.State(), Position{Index: index}))
	}
	requireEqual(t, "the newest file of moved chunks", disk.State().(*fileState).table.newest[classMoved], 0)
	requireNoError(t, disk.Close())
}

// The Store, a commit and a snapshot stream run on three goroutines, as in a replica.
func TestConcurrentCommitsAndSnapshots(t *testing.T) {
	t.Parallel()
	disk, model := openSmallDisk(t, vfs.NewMem()), NewMemoryDisk(false)
	streams := map[uint64][]byte{0: readSnapshot(t, model)}
	for index := uint64(1); index <= 60; index++ {
		write, finish := disk.State().BeginCommit(Position{Index: index})
		requireNoError(t, commitState(model.State(), Position{Index: index}))
		streams[index] = readSnapshot(t, model)
		written := make(chan error)
		go func() { written <- write() }()
		mutateStore(disk.State(), newRandom(index))
		mutateStore(model.State(), newRandom(index))
		position, reader, err := disk.OpenSnapshot()
		requireNoError(t, err)
		requireEqual(t, "store", describeStore(disk.State()), describeStore(model.State()))
		requireNoError(t, <-written)
		finish()
		stream, err := io.ReadAll(reader)
		requireNoError(t, err)
		requireEqual(t, "snapshot matches its position", bytes.Equal(stream, streams[position.Index]), true)
	}
	_, reader, err := disk.OpenSnapshot()
	requireNoError(t, errors.Join(err, disk.Close()))
	_, err = io.ReadAll(reader)
	requireEqual(t, "reading a closed disk's snapshot fails", err != nil, true)
}

func TestSnapshotSurvivesEvictionOfItsFiles(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	disk, random := openSmallDisk(t, fs), newRandom(1)
	queue := disk.State().Queue("a")
	for range 100 {
		queue.Append(makeBytes(random, 5000))
	}
	requireNoError(t, commitState(disk.State(), Position{Index: 1}))
	expected := readSnapshot(t, disk)
	_, reader, err := disk.OpenSnapshot()
	requireNoError(t, err)
	queue.Release(queue.Next())
	requireNoError(t, commitState(disk.State(), Position{Index: 2}))
	stream, err := io.ReadAll(reader)
	requireNoError(t, errors.Join(err, disk.Close()))
	requireEqual(t, "stream is unchanged", bytes.Equal(stream, expected), true)
	requireEqual(t, "bytes in data files", sumFileSizes(t, fs, ".data"), 0)
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	for _, disk := range []Disk{NewMemoryDisk(false), openSmallDisk(t, vfs.NewMem())} {
		expected := describeDisk(disk)
		writer, err := disk.ReceiveSnapshot()
		requireNoError(t, err)
		for name, operation := range map[string]func() error{
			"gap before entries": func() error { return disk.Log().Append(HardState{Term: 1}, []Entry{{Index: 2}}, true) },
			"gap within entries": func() error { return disk.Log().Append(HardState{Term: 1}, []Entry{{Index: 1}, {Index: 3}}, true) },
			"read past the end":  func() error { _, err := disk.Log().Read(1, 2, 0); return err },
			"empty value":        func() error { disk.State().Set([]byte("key"), nil); return nil },
			"empty record":       func() error { disk.State().Queue("a").Append(nil); return nil },
			"unsealed install":   func() error { return writer.Install(HardState{}) },
		} {
			requireEqual(t, name+" fails", catchFault(operation) != nil, true)
		}
		requireEqual(t, "disk after refusals", describeDisk(disk), expected)
		requireNoError(t, disk.Close())
	}
}

func TestLongLivedQueuesAreNotCopiedAndLeaveLittleGarbage(t *testing.T) {
	t.Parallel()
	disk := openSmallDisk(t, vfs.NewMem())
	defer disk.Close()
	state := disk.State().(*fileState)
	var movedFile uint64
	for index := uint64(1); index <= 300; index++ {
		for name, retainedCount := range map[string]uint64{"a/1": 1, "a/2": 2, "a/3": 30, "b/1": 60} {
			queue := state.Queue(name)
			queue.Release(max(queue.Append(make([]byte, 200)), retainedCount) - retainedCount)
		}
		requireNoError(t, commitState(state, Position{Index: index}))
		if index == 100 {
			movedFile = state.table.newest[classMoved]
		}
	}
	requireEqual(t, "the newest file of moved chunks", state.table.newest[classMoved], movedFile)
	requireEqual(t, "the usage of that file", state.table.usage[movedFile], nil)
	var size, liveBytes int64
	for _, usage := range state.table.usage {
		size, liveBytes = size+usage.size, liveBytes+usage.liveBytes
	}
	if size > liveBytes*4/3 {
		t.Fatalf("data files hold %d bytes, expected at most a third more than the %d live bytes", size, liveBytes)
	}
}
