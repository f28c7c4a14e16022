package storage

import (
	"bytes"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
)

// queueBounds is a queue's extent in indices and in the bytes that were ever appended to it.
type queueBounds struct{ first, next, firstByte, nextByte uint64 }

func appendQueueBounds(buffer []byte, bounds queueBounds) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, bounds.first), bounds.next)
	return wire.AppendUint(wire.AppendUint(buffer, bounds.firstByte), bounds.nextByte)
}

func decodeQueueBounds(value []byte) (queueBounds, error) {
	reader := wire.NewReader(value)
	bounds := queueBounds{first: reader.Uint(), next: reader.Uint(), firstByte: reader.Uint(), nextByte: reader.Uint()}
	if err := reader.Finish(); err != nil {
		return bounds, newCorruptionError("queue bounds: %v", err)
	}
	return bounds, nil
}

// fileQueue is a Queue whose newest records are in memory until a commit has written them.
type fileQueue struct {
	queueBounds
	state *fileState
	name  string
	// frozen holds the bounds at the last BeginCommit.
	frozen  queueBounds
	isDirty bool
	// tail holds the chunks that no finished commit has written.
	tail chunkList
	// loaded and located hold committed chunks with and without their data. A chunkCache manages each.
	loaded, located chunkList
	// prefetched holds consecutive committed chunks with their data. prefetchJob loads the next ones.
	prefetched  chunkList
	prefetchJob *prefetchJob[chunkList]
	// recentFirst is the lowest index that the queue's last commit may have written.
	recentFirst uint64
	// recentChunkSize is the length of the newest chunk, which predicts that of the next.
	recentChunkSize int
	lifetime        lifetimeProbe
}

func (q *fileQueue) First() uint64 { return q.first }
func (q *fileQueue) Next() uint64  { return q.next }
func (q *fileQueue) Size() uint64  { return q.nextByte - q.firstByte }

func (q *fileQueue) markDirty() {
	if !q.isDirty {
		q.isDirty = true
		q.state.dirtyQueues = append(q.state.dirtyQueues, q)
		q.state.dirtyBytes += overlayOverhead
	}
}

func (q *fileQueue) Append(record []byte) uint64 {
	requireNonEmpty("record", record)
	q.markDirty()
	limit := q.state.chunkBytes
	var last *chunk
	if len(q.tail) > 0 {
		last = q.tail[len(q.tail)-1]
	}
	if last == nil || last.isFrozen || len(last.data)+len(record) > limit {
		last = &chunk{first: q.next, precedingBytes: q.nextByte}
		q.tail = append(q.tail, last)
	} else {
		q.state.dirtyBytes -= last.getMemorySize()
	}
	switch size := len(last.data) + len(record); {
	case last.data == nil && size > limit/2:
		last.data = bytes.Clone(record)
	case size > cap(last.data):
		capacity := min(max(size, 2*cap(last.data), q.recentChunkSize), limit)
		last.data = append(append(make([]byte, 0, capacity), last.data...), record...)
	default:
		last.data = append(last.data, record...)
	}
	last.ends = append(last.ends, uint32(len(last.data)))
	q.recentChunkSize = len(last.data)
	q.state.dirtyBytes += last.getMemorySize()
	q.next++
	q.nextByte += uint64(len(record))
	return q.next - 1
}

func (q *fileQueue) Read(index uint64) []byte {
	if index < q.first || index >= q.next {
		return nil
	}
	found := q.findLoadedChunk(index)
	if found == nil {
		loaded := *q.locateChunk(index)
		var err error
		loaded.data, err = q.state.reader.readData(&loaded)
		raiseFault(err)
		found = &loaded
		q.state.dataCache.addChunk(&q.loaded, found)
	}
	return found.getRecord(index)
}

func (q *fileQueue) Locate(index uint64) statemachine.RecordRange {
	if found := q.findLoadedChunk(index); found != nil {
		return statemachine.NewLoadedRange(found.getRecord(index))
	}
	// The chunk is copied because a commit may change the extent of the cached one.
	located, files := *q.locateChunk(index), q.state.reader.files
	next := located.getNext()
	return statemachine.RecordRange{
		Count: int(next - index),
		Size:  int(located.getStart(next) - located.getStart(index)),
		Load:  func() ([][]byte, error) { return readRecords(files, located, index) },
	}
}

// findLoadedChunk returns the chunk that holds a retained record if its data is in memory, else nil.
func (q *fileQueue) findLoadedChunk(index uint64) *chunk {
	if len(q.tail) > 0 && q.tail[0].first <= index {
		return q.tail.findChunk(index)
	}
	q.collectPrefetched()
	if found := q.prefetched.findChunk(index); found != nil {
		return found
	}
	return q.loaded.findChunk(index)
}

// locateChunk returns the committed chunk that holds a retained record, without its data.
func (q *fileQueue) locateChunk(index uint64) *chunk {
	found := q.located.findChunk(index)
	if found == nil {
		var err error
		found, err = q.state.reader.findChunk(q.name, index)
		raiseFault(err)
		q.state.indexCache.addChunk(&q.located, found)
	}
	return found
}

func (q *fileQueue) Release(before uint64) {
	before = min(before, q.next)
	if before <= q.first {
		return
	}
	q.markDirty()
	q.first = before
	if before == q.next {
		q.firstByte = q.nextByte
	} else {
		found := q.findLoadedChunk(before)
		if found == nil {
			found = q.locateChunk(before)
		}
		q.firstByte = found.precedingBytes + uint64(found.getStart(before))
	}
	q.dropTail(before)
	q.dropPrefetched(before)
}

// dropTail removes the chunks that end at or below before from the tail.
func (q *fileQueue) dropTail(before uint64) {
	for len(q.tail) > 0 && q.tail[0].getNext() <= before {
		if !q.tail[0].isFrozen {
			q.state.dirtyBytes -= q.tail[0].getMemorySize()
		}
		q.tail[0], q.tail = nil, q.tail[1:]
	}
}

// queueChange is what a commit writes for one queue.
type queueChange struct {
	queue             *fileQueue
	previous, current queueBounds
	// chunks holds the frozen chunks, which the commit replaces with their index entries.
	chunks chunkList
	// oldest receives the index entries of the first retained chunks.
	oldest chunkList
	group  string
}

func (q *fileQueue) freeze() queueChange {
	for _, c := range q.tail {
		c.isFrozen = true
	}
	q.lifetime.observeCommit(q.state.commitCount, q.queueBounds)
	change := queueChange{queue: q, previous: q.frozen, current: q.queueBounds, chunks: slices.Clone(q.tail), group: q.getGroup()}
	q.recentFirst = q.frozen.next
	q.frozen, q.isDirty = q.queueBounds, false
	return change
}
