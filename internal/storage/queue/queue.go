package queue

import (
	"bytes"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/wire"
)

// dirtyQueueOverhead approximates what a commit needs for a changed queue apart from its chunks.
const dirtyQueueOverhead = 64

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
		return bounds, storage.NewCorruptionError("queue bounds: %v", err)
	}
	return bounds, nil
}

// fileQueue is a Queue whose newest records are in memory until a commit has written them.
type fileQueue struct {
	queueBounds
	store *Store
	// deltaNext follows the last record that was appended as a delta.
	deltaNext uint64
	// copiesUntil suspends deltas until the records below it are released.
	copiesUntil uint64
	// recentSize and recentCount are the bytes and the records of the newest chunk, which predict those of the next.
	recentSize, recentCount uint32
	isDirty, isCold         bool
	// open is the last chunk of tail, unless it has no record. The fields up to here are all that an append uses, so
	// it follows no pointer to another cache line before it writes.
	open chunk

	name string
	// frozen holds the bounds at the last BeginCommit.
	frozen queueBounds
	// tail holds the chunks that no finished commit has written.
	tail chunkList
	// resident holds the records of the delta chunks that are read soon.
	resident chunkList
	// loaded and located hold committed chunks with and without their data. A chunkCache manages each.
	loaded, located chunkList
	// prefetched holds consecutive committed chunks with their data. prefetchJob loads the next ones.
	prefetched  chunkList
	prefetchJob *diskfile.Job[chunkList]
	// recentFirst is the lowest index that the queue's last commit may have written.
	recentFirst uint64
	lifetime    lifetimeProbe
	// replacedBefore is the index below which finished commits have replaced the deltas.
	replacedBefore uint64
}

func (q *fileQueue) First() uint64 { return q.first }
func (q *fileQueue) Next() uint64  { return q.next }
func (q *fileQueue) Size() uint64  { return q.nextByte - q.firstByte }

func (q *fileQueue) markDirty() {
	if !q.isDirty {
		q.isDirty = true
		q.store.dirtyQueues = append(q.store.dirtyQueues, q)
		q.store.dirtyBytes += dirtyQueueOverhead
	}
}

func (q *fileQueue) Append(record []byte) uint64 {
	storage.RequireNonEmpty("record", record)
	return q.appendPart(record, len(record), 0)
}

// appendPart adds a record of recordSize bytes. part is its delta, or the record itself if firstEntry is 0.
func (q *fileQueue) appendPart(part []byte, recordSize int, firstEntry uint64) uint64 {
	q.markDirty()
	limit := q.store.chunkBytes
	last := &q.open
	if last.ends == nil || last.isDelta() != (firstEntry > 0) || len(last.data)+len(part) > limit ||
		int(q.nextByte-last.precedingBytes)+recordSize > maxDeltaExpansion*limit {
		q.closeChunk()
		last.first, last.precedingBytes, last.firstEntry = q.next, q.nextByte, firstEntry
		last.ends, q.tail = make(offsetList, 0, q.recentCount), append(q.tail, last)
	} else {
		q.store.dirtyBytes -= last.getMemorySize()
	}
	switch size := len(last.data) + len(part); {
	case last.data == nil && size > limit/2:
		last.data = bytes.Clone(part)
	case size > cap(last.data):
		capacity := min(max(size, 2*cap(last.data), int(q.recentSize)), limit)
		last.data = append(append(make([]byte, 0, capacity), last.data...), part...)
	default:
		last.data = append(last.data, part...)
	}
	last.ends = append(last.ends, uint32(q.nextByte-last.precedingBytes)+uint32(recordSize))
	if last.isDelta() {
		last.deltaEnds = append(last.deltaEnds, uint32(len(last.data)))
	}
	q.recentSize, q.recentCount = uint32(len(last.data)), uint32(len(last.ends))
	q.store.dirtyBytes += last.getMemorySize()
	q.next++
	q.nextByte += uint64(recordSize)
	return q.next - 1
}

// closeChunk moves the open chunk, if there is one, to its own memory.
func (q *fileQueue) closeChunk() {
	if q.open.ends != nil {
		q.tail[len(q.tail)-1], q.open = new(q.open), chunk{}
	}
}

func (q *fileQueue) Read(index uint64) []byte {
	if index < q.first || index >= q.next {
		return nil
	}
	found := q.findLoadedChunk(index)
	if found == nil {
		var err error
		found, err = q.store.reader.loadChunk(*q.locateChunk(index))
		storage.RaiseFault(err)
		q.store.dataCache.addChunk(q, &q.loaded, found)
	}
	if !found.isDelta() {
		return found.getPart(index)
	}
	record := make([]byte, found.getStart(index+1)-found.getStart(index))
	storage.RaiseFault(q.store.reader.decoder.Decode(record, found.getPart(index)))
	return record
}

func (q *fileQueue) Locate(index uint64) statemachine.RecordRange {
	found := q.findLoadedChunk(index)
	if found == nil {
		found = q.locateChunk(index)
	} else if !found.isDelta() {
		return statemachine.NewLoadedRange(found.getPart(index))
	}
	// The chunk is copied because a commit or an append may change the original.
	located, end := *found, found.getNext()
	if located.isDelta() { // Each record needs its own reads.
		end = index + 1
	}
	return statemachine.RecordRange{
		Count: int(end - index),
		Size:  int(located.getStart(end) - located.getStart(index)),
		Load:  func() ([][]byte, error) { return q.store.readRecords(&located, index, end) },
	}
}

// findLoadedChunk returns the chunk that holds a retained record if its data is in memory, else nil.
func (q *fileQueue) findLoadedChunk(index uint64) *chunk {
	if q.open.ends != nil && q.open.first <= index && !q.open.isDelta() {
		return &q.open
	}
	q.collectPrefetched()
	if found := q.prefetched.findChunk(index); found != nil {
		return found
	}
	if len(q.tail) > 0 && q.tail[0].first <= index {
		return q.tail.findChunk(index)
	}
	if found := q.resident.findChunk(index); found != nil {
		return found
	}
	return q.loaded.findChunk(index)
}

// locateChunk returns the committed chunk that holds a retained record, without its data.
func (q *fileQueue) locateChunk(index uint64) *chunk {
	found := q.located.findChunk(index)
	if found == nil {
		var err error
		found, err = q.store.reader.findChunk(q.name, index)
		storage.RaiseFault(err)
		q.store.indexCache.addChunk(q, &q.located, found)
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
	q.dropResident(before)
}

// dropTail removes the chunks that end at or below before from the tail.
func (q *fileQueue) dropTail(before uint64) {
	for len(q.tail) > 0 && q.tail[0].getNext() <= before {
		if !q.tail[0].isFrozen {
			q.store.dirtyBytes -= q.tail[0].getMemorySize()
		}
		if q.tail[0] == &q.open {
			q.open = chunk{}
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
	q.closeChunk()
	for _, c := range q.tail {
		c.isFrozen = true
		q.makeResident(c)
	}
	q.lifetime.observeCommit(q.store.commitCount, q.queueBounds)
	change := queueChange{
		queue:    q,
		previous: q.frozen,
		current:  q.queueBounds,
		chunks:   slices.Clone(q.tail),
		group:    q.getGroup(),
	}
	q.recentFirst = q.frozen.next
	q.frozen, q.isDirty = q.queueBounds, false
	return change
}
