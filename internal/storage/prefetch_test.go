package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPrefetchedRecordsAreReadWithoutTheirFilesAndFreedByRelease(t *testing.T) {
	disk, random := openSmallDisk(t, vfs.NewMem()), newRandom(1)
	defer disk.Close()
	state := disk.State().(*fileState)
	queue, records := state.Queue("a"), map[uint64][]byte{}
	for index := range uint64(2) {
		for range 500 {
			record := makeBytes(random, 50)
			records[queue.Append(record)] = record
		}
		requireNoError(t, commitState(state, Position{Index: index}))
	}
	// The ranges exceed the limit, move backwards, and overlap.
	for _, prefetched := range [][2]uint64{{200, 300}, {3, 10}, {8, 20}} {
		queue.Prefetch(prefetched[0], prefetched[1])
		state.background.Wait()
		requireEqual(t, "prefetchedBytes within the limit", state.prefetchedBytes.Load() < state.maxPrefetchedBytes/3, true)
	}
	requireNoError(t, state.files.fs.RemoveAll(state.files.directory))
	for index := uint64(8); index < 28; index++ {
		requireEqual(t, "equality with the appended record", bytes.Equal(queue.Read(index), records[index]), true)
	}
	queue.Prefetch(20, 30)
	state.background.Wait()
	requireEqual(t, "a read after a failed prefetch fails", catchFault(func() error { queue.Read(40); return nil }) != nil, true)
	queue.Release(queue.Next())
	requireEqual(t, "prefetchedBytes", state.prefetchedBytes.Load(), 0)
}

func TestGetReturnsTheLastWriteWithPrefetchesDuringCommits(t *testing.T) {
	t.Parallel()
	disk, model, random := openSmallDisk(t, vfs.NewMem()), NewMemoryStore(), newRandom(1)
	defer disk.Close()
	state := disk.State().(*fileState)
	runStep := func() {
		state.Prefetch(nil, nil, 20)
		if random.IntN(2) == 0 {
			state.background.Wait()
		}
		seed := random.Uint64()
		mutateStore(state, newRandom(seed))
		mutateStore(model, newRandom(seed))
		for range random.IntN(2) * 10 {
			key := []byte{byte(random.IntN(20))}
			requireEqual(t, fmt.Sprintf("value of key %x", key), string(state.Get(key)), string(model.Get(key)))
		}
	}
	for index := range uint64(300) {
		runStep()
		write, finish := state.BeginCommit(Position{Index: index})
		runStep()
		requireNoError(t, write())
		runStep()
		finish()
	}
}

func TestPrefetchThatEndsAfterACommitIsDiscarded(t *testing.T) {
	disk, key := openSmallDisk(t, vfs.NewMem()), []byte("key")
	defer disk.Close()
	state := disk.State().(*fileState)
	state.Set(key, []byte("old"))
	requireNoError(t, commitState(state, Position{Index: 1}))
	state.Prefetch(nil, nil, 1)
	state.background.Wait()
	job := state.pairJobs[0]
	requireEqual(t, "prefetched value", string(job.result[0].value), "old")
	job.isDone.Store(false)
	state.Delete(key)
	requireNoError(t, commitState(state, Position{Index: 2}))
	job.isDone.Store(true)
	requireEqual(t, "value of the deleted key", string(state.Get(key)), "")
}
