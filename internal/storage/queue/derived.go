package queue

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage/delta"
)

func (q *fileQueue) AppendDerived(record []byte, derivation statemachine.Derivation) uint64 {
	s := q.store
	firstEntry := s.window.GetFirstIndex()
	if firstEntry == 0 || len(record) == 0 || q.first < q.copiesUntil {
		return q.Append(record)
	}
	// Only in a cold queue do most records reach the disk.
	s.copies = s.window.FindCopies(s.copies[:0], record, derivation.Sources, q.isCold)
	if !derivation.IsReadSoon {
		s.deltaBuffer, q.deltaNext = delta.Append(s.deltaBuffer[:0], record, s.copies, 0), q.next+1
		return q.appendPart(s.deltaBuffer, len(record), firstEntry)
	}
	// Most such records are released before a commit, so the commit encodes the others.
	index := q.Append(record)
	last := &q.open
	if last.copies == nil && len(s.copies) > 0 {
		last.copies = make([]delta.Copy, 0, cap(last.ends))
	}
	for _, found := range s.copies {
		found.Target += int32(len(last.data) - len(record))
		last.copies, last.copiesFirstEntry = append(last.copies, found), cmp.Or(last.copiesFirstEntry, firstEntry)
		s.dirtyBytes += copyMemorySize
	}
	return index
}

func (q *fileQueue) NeedsLogRead(index uint64) bool {
	if index < q.first || index >= q.next {
		return false
	}
	if found := q.findLoadedChunk(index); found != nil {
		return found.isDelta()
	}
	return q.locateChunk(index).isDelta()
}

// makeResident decides whether a frozen chunk with copies is written as deltas. Its records then stay in memory,
// because each would need its own read of the log.
func (q *fileQueue) makeResident(c *chunk) {
	copiedSize, s := 0, q.store
	for _, found := range c.copies {
		copiedSize += int(found.Size)
	}
	maxBytes := s.maxResidentBytes
	if q.lifetime.isLong { // An inbox without a consumer would take all of the memory, and keep it.
		maxBytes /= 4
	}
	if copiedSize <= len(c.data)/2 || s.residentBytes+c.getMemorySize() > maxBytes {
		c.copies = nil
		return
	}
	q.resident = append(q.resident, c)
	s.residentBytes += c.getMemorySize()
}

// dropResident frees the resident chunks that end at or below before.
func (q *fileQueue) dropResident(before uint64) {
	for len(q.resident) > 0 && q.resident[0].getNext() <= before {
		q.store.residentBytes -= q.resident[0].getMemorySize()
		q.resident.removeChunk(q.resident[0])
	}
}

// encodeDeltas returns a delta chunk with the records of c, which has copies, from the index first on.
func (c *chunk) encodeDeltas(buffer []byte, first uint64) chunk {
	encoded, copies := c.trimBefore(first), c.copies
	encoded.data, encoded.firstEntry, encoded.copies = buffer[:0], c.copiesFirstEntry, nil
	encoded.deltaEnds = make(offsetList, 0, len(encoded.ends))
	for index := c.first; index < c.getNext(); index++ {
		count := 0
		for count < len(copies) && uint32(copies[count].Target) < c.getStart(index+1) {
			count++
		}
		if index >= first {
			encoded.data = delta.Append(encoded.data, c.getPart(index), copies[:count], int32(c.getStart(index)))
			encoded.deltaEnds = append(encoded.deltaEnds, uint32(len(encoded.data)))
		}
		copies = copies[count:]
	}
	return encoded
}
