package queue

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/delta"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A delta chunk keeps the log from its firstEntry on. The entries since the previous commit are in the log
// anyway. A queue may keep older ones within the bounds below; beyond them, a commit replaces its oldest
// deltas with their records.
const (
	// The older entries may take maxPinFactor times the records in the queue's deltaRange, plus one data file. Queues
	// that are not cold count their records together: a late ledger has a backlog in many, and they pin the same entries.
	maxPinFactor = 2
	// maxPinnedBytes and maxPinnedCount bound the log that a restart reads, and the memory of its index.
	maxPinnedBytes, maxPinnedCount = 512 << 20, 1 << 17
	// maxPinnedPadding is the space that the padding of small appends may take in addition.
	maxPinnedPadding = 16 << 20
	// maxDeltaExpansion bounds the records of a delta chunk, as a multiple of the chunk size.
	maxDeltaExpansion = 8
)

// Log is the Raft log. Its methods may run on any goroutine.
type Log interface {
	delta.Log
	// GetSize returns the bytes of the entries after index.
	GetSize(index uint64) uint64
	// GetFootprint also counts their padding.
	GetFootprint(index uint64) uint64
}

// AttachLog sets the log to which deltas refer. It precedes BeginEntry and every read of a delta.
func (s *Store) AttachLog(log Log) {
	s.log, s.reader.decoder = log, delta.Decoder{Log: log, Window: &s.window}
}

// BeginEntry implements storage.State.
func (s *Store) BeginEntry(entry storage.Entry) {
	if s.entryIndex == 0 { // From now on, each commit pins the window.
		s.pins.mutex.Lock()
		s.pins.durable.firstEntry = min(s.pins.durable.firstEntry, entry.Index)
		s.pins.mutex.Unlock()
		s.frozenEntryIndex, s.uncommittedFirstEntry = entry.Index-1, entry.Index
	}
	s.entryIndex = entry.Index
	s.window.AddEntry(entry)
}

// deltaRange includes all committed delta chunks of a queue.
type deltaRange struct {
	// first and next are indices of records.
	first, next uint64
	// nextByte is the total length of all records that the queue ever had before next.
	nextByte uint64
	// firstByte is at most that before first. It is not stored.
	firstByte uint64
	// firstEntry is at most that of any of the chunks.
	firstEntry uint64
}

// deltaRanges maps the names of the queues that may have committed delta chunks to their range.
type deltaRanges map[string]deltaRange

func (r deltaRanges) addChunk(queueName string, c *chunk) {
	current, isFound := r[queueName]
	if !isFound {
		current = deltaRange{first: c.first, firstByte: c.precedingBytes, firstEntry: c.firstEntry}
	}
	current.next, current.nextByte = c.getNext(), c.precedingBytes+uint64(c.ends.getTotal())
	r[queueName] = current
}

func (r deltaRanges) getFirstEntry() uint64 {
	index := uint64(math.MaxUint64)
	for _, current := range r {
		index = min(index, current.firstEntry)
	}
	return index
}

func (r deltaRanges) appendEncoding(buffer []byte) []byte {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		buffer = wire.AppendUint(wire.AppendBytes(buffer, name), r[name].first)
		buffer = wire.AppendUint(wire.AppendUint(buffer, r[name].next), r[name].nextByte)
		buffer = wire.AppendUint(buffer, r[name].firstEntry)
	}
	return buffer
}

func (r deltaRanges) readEncoding(reader *wire.Reader) {
	for reader.Remaining() > 0 {
		name := string(reader.Blob())
		r[name] = deltaRange{
			first: reader.Uint(), next: reader.Uint(), nextByte: reader.Uint(), firstEntry: reader.Uint(),
		}
	}
}

// advanceDeltaRanges moves each range to its first retained delta chunk that is within the bounds. It replaces
// up to about maxBytes of records on the way. It must precede the writes of the appended chunks.
func (c *Commit) advanceDeltaRanges(maxBytes int64) error {
	ranges := c.store.deltaRanges
	for _, name := range slices.Sorted(maps.Keys(ranges)) {
		current := ranges[name]
		// The firstEntry of a queue's delta chunks never decreases.
		for current.first = max(current.first, c.deltaQueueFirsts[name]); current.first < current.next; {
			found, err := c.reader.findChunk(name, current.first)
			if err != nil {
				return err
			}
			if found.isDelta() {
				current.firstEntry, current.firstByte = found.firstEntry, found.precedingBytes
				recordBytes := current.nextByte - found.precedingBytes
				if !isCold(name) {
					recordBytes = max(recordBytes, c.sharedDeltaBytes)
				}
				if maxBytes <= 0 || c.canPin(found.firstEntry, recordBytes) {
					break
				}
				if err := c.replaceDeltas(name, found, current.first); err != nil {
					return err
				}
				maxBytes -= int64(found.ends.getTotal())
			}
			current.first = found.getNext()
		}
		if ranges[name] = current; current.first >= current.next {
			delete(ranges, name)
		}
	}
	return nil
}

// canPin reports whether records of recordBytes may keep the log from firstEntry on.
func (c *Commit) canPin(firstEntry, recordBytes uint64) bool {
	if firstEntry > c.previousEntryIndex {
		return true
	}
	log := c.store.log
	allowance := min(maxPinFactor*recordBytes+uint64(c.store.table.maxFileBytes), maxPinnedBytes)
	return c.previousEntryIndex-firstEntry < maxPinnedCount &&
		log.GetSize(firstEntry-1) <= log.GetSize(c.previousEntryIndex)+allowance &&
		log.GetFootprint(firstEntry-1) <= log.GetFootprint(c.previousEntryIndex)+allowance+maxPinnedPadding
}

// replaceDeltas writes the records of a delta chunk from the index first on under the same key.
func (c *Commit) replaceDeltas(queueName string, found *chunk, first uint64) error {
	decoded, err := c.reader.loadRecords(found, first, found.getNext())
	if err != nil {
		return err
	}
	if err := c.store.table.releaseExtent(cmp.Or(c.movedExtents[found.extent], found.extent)); err != nil {
		return err
	}
	c.replacedBefore[queueName] = found.getNext()
	return c.writeNewChunk(queueName, decoded)
}

// finishReplacements forgets the replaced chunks. Their queues get no more deltas for one lifetime of a record,
// because those would probably be replaced too.
func (c *Commit) finishReplacements() {
	for name, before := range c.replacedBefore {
		queue := c.store.getQueue(name)
		queue.copiesUntil, queue.replacedBefore = queue.next, before
		queue.dropResident(before)
	}
}
