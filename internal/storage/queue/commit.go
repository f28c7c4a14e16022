package queue

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/storage/keyvalue"
	"github.com/fallowmere/hopgate/internal/wire"
)

// maxOldestCount bounds queueChange.oldest.
const maxOldestCount = 1024

// Commit writes the frozen changes of all queues. Its steps are Write, MarkDurable and Finish.
type Commit struct {
	store      *Store
	changes    []queueChange
	groupSizes map[string]int64
	// deltaQueueFirsts has the first indices of the queues in Store.deltaRanges.
	deltaQueueFirsts map[string]uint64
	// sharedDeltaBytes is the size of the retained records in the ranges of the queues that are not cold.
	sharedDeltaBytes uint64
	// previousEntryIndex is the last log entry of the previous commit.
	previousEntryIndex uint64

	batch  *pebble.Batch
	reader chunkReader
	// releasedBefore maps the key prefix of a queue to its first index, if this commit raises it.
	releasedBefore map[string]uint64
	evictedFiles   []uint64
	// movedExtents maps the old extent of each moved chunk to its new one.
	movedExtents map[extent]extent
	// replacedBefore maps the name of a queue to the index below which this commit has replaced its deltas.
	replacedBefore                 map[string]uint64
	key, value, deltas, compressed []byte
}

// BeginCommit freezes the changes so far. The previous commit must have finished.
func (s *Store) BeginCommit() *Commit {
	c := &Commit{store: s, changes: make([]queueChange, len(s.dirtyQueues))}
	s.commitCount++
	for position, queue := range s.dirtyQueues {
		c.changes[position] = queue.freeze()
	}
	c.groupSizes, c.deltaQueueFirsts = s.sumGroupSizes(), map[string]uint64{}
	for name, deltas := range s.deltaRanges {
		queue := s.getQueue(name)
		if c.deltaQueueFirsts[name] = queue.first; !queue.isCold {
			c.sharedDeltaBytes += deltas.nextByte - min(deltas.nextByte, max(deltas.firstByte, queue.firstByte))
		}
	}
	c.previousEntryIndex, s.frozenEntryIndex = s.frozenEntryIndex, s.entryIndex
	s.uncommittedFirstEntry = cmp.Or(s.window.GetFirstIndex(), math.MaxUint64)
	s.dirtyQueues, s.dirtyBytes = s.dirtyQueues[:0], 0
	return c
}

// Write makes the chunks durable, adds their index entries to batch, and appends what Store.Load reads to
// commitRecord. It may run on any goroutine.
func (c *Commit) Write(batch *pebble.Batch, commitRecord []byte) ([]byte, error) {
	s := c.store
	c.batch, c.reader = batch, s.newReader()
	defer c.reader.reset()
	err := errors.Join(c.writeQueues(), s.table.closeOutput())
	return s.deltaRanges.appendEncoding(s.table.appendEncoding(commitRecord)), err
}

func (c *Commit) writeQueues() error {
	// In key order, the index is read with short forward seeks.
	slices.SortFunc(c.changes, func(a, b queueChange) int {
		return cmp.Or(len(a.queue.name)-len(b.queue.name), cmp.Compare(a.queue.name, b.queue.name))
	})
	c.releasedBefore = map[string]uint64{}
	c.movedExtents, c.replacedBefore = map[extent]extent{}, map[string]uint64{}
	var appendedBytes int64
	for position := range c.changes {
		change := &c.changes[position]
		for _, frozen := range change.chunks {
			appendedBytes += int64(len(frozen.data))
		}
		if err := c.deleteReleased(change); err != nil {
			return err
		}
	}
	if err := c.store.table.selectClass(classMoved); err != nil {
		return err
	}
	for number, usage := range c.store.table.evictFiles(appendedBytes) {
		c.evictedFiles = append(c.evictedFiles, number)
		if err := c.moveLiveChunks(number, usage); err != nil {
			return err
		}
	}
	if err := c.advanceDeltaRanges(c.store.table.maxFileBytes + appendedBytes); err != nil {
		return err
	}
	return c.writeGroups()
}

// writeGroups writes the appended records: those of small long-lived groups beside the moved chunks,
// which saves a sync for each, and those of every other group to its own file.
func (c *Commit) writeGroups() error {
	table, groups := c.store.table, map[string][]queueChange{}
	for _, change := range c.changes {
		if group := change.group; group == "" || isCold(group) || c.groupSizes[group] >= table.maxFileBytes/8 {
			groups[group] = append(groups[group], change)
		} else if err := c.writeAppended(change); err != nil {
			return err
		}
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		if err := table.selectGroup(group, c.groupSizes[group]); err != nil {
			return err
		}
		for _, change := range groups[group] {
			if err := c.writeAppended(change); err != nil {
				return err
			}
		}
		table.groupFiles[group] = table.outputNumber
	}
	return nil
}

// deleteReleased deletes the committed chunks that have no retained record left. For a queue in a
// group, it also reads the index entries that the releases up to the next commit are expected to need.
func (c *Commit) deleteReleased(change *queueChange) error {
	before := min(change.current.first, change.previous.next)
	if before <= change.previous.first {
		return nil
	}
	isFound, err := c.reader.seekChunk(change.queue.name, change.previous.first)
	if err != nil {
		return err
	}
	queuePrefix, _ := splitChunkKey(c.reader.key)
	c.releasedBefore[string(queuePrefix)] = before
	iterator := c.reader.iterator
	for ; isFound; isFound = iterator.Next() && bytes.HasPrefix(iterator.Key(), queuePrefix) {
		if _, last := splitChunkKey(iterator.Key()); last >= before {
			retained, err := decodeChunk(iterator.Value())
			if err != nil || change.group == "" || len(change.oldest) == maxOldestCount ||
				retained.first > before+3*(before-change.previous.first) {
				return err
			}
			change.oldest = append(change.oldest, retained)
			continue
		}
		err := errors.Join(
			c.store.table.releaseExtent(readExtent(wire.NewReader(iterator.Value()))),
			c.batch.Delete(iterator.Key(), nil),
		)
		if err != nil {
			return err
		}
	}
	return c.store.db.WrapError(c.reader.iterator.Error())
}

// moveLiveChunks copies the live chunks of an evicted data file to another file.
func (c *Commit) moveLiveChunks(number uint64, usage dataFileUsage) error {
	for offset := int64(0); usage.liveBytes > 0; {
		key, length, err := c.readExtentHeader(number, offset, usage.size)
		if err != nil {
			return err
		}
		live, err := c.findLiveChunk(key, extent{file: number, offset: offset, length: length})
		if err != nil {
			return err
		}
		offset += length
		if live == nil {
			continue
		}
		if live.data, err = c.reader.readStored(live); err != nil {
			return err
		}
		if err := c.writeChunk(key, live); err != nil {
			return err
		}
		usage.liveBytes -= length
		c.movedExtents[extent{file: number, offset: offset - length, length: length}] = live.extent
	}
	return nil
}

func (c *Commit) readExtentHeader(number uint64, offset, fileSize int64) (key []byte, length int64, err error) {
	var header [extentHeaderSize]byte
	if err := c.reader.readAt(number, header[:], offset); err != nil {
		return nil, 0, err
	}
	keyLength := int64(binary.LittleEndian.Uint32(header[:]))
	length = extentHeaderSize + keyLength + int64(binary.LittleEndian.Uint32(header[4:]))
	if keyLength == 0 || offset+length > fileSize {
		return nil, 0, storage.NewCorruptionError(
			"%s: invalid chunk header at offset %d",
			c.store.files.GetPath(number),
			offset,
		)
	}
	key = make([]byte, keyLength)
	return key, length, c.reader.readAt(number, key, offset+extentHeaderSize)
}

// findLiveChunk returns the chunk under key if it is retained and stored in location, else nil.
func (c *Commit) findLiveChunk(key []byte, location extent) (*chunk, error) {
	if queuePrefix, last := splitChunkKey(key); last < c.releasedBefore[string(queuePrefix)] {
		return nil, nil
	}
	value, err := c.store.db.GetValue(key)
	if value == nil || readExtent(wire.NewReader(value)) != location {
		return nil, err
	}
	return decodeChunk(value)
}

func (c *Commit) writeAppended(change queueChange) error {
	for position, frozen := range change.chunks {
		var retained chunk
		if frozen.copies == nil {
			retained = frozen.trimBefore(change.current.first)
		} else {
			retained = frozen.encodeDeltas(c.deltas, change.current.first)
			c.deltas = retained.data
		}
		if err := c.writeNewChunk(change.queue.name, &retained); err != nil {
			return err
		}
		if retained.isDelta() {
			c.store.deltaRanges.addChunk(change.queue.name, &retained)
		}
		retained.data, change.chunks[position] = nil, &retained
	}
	c.key = append(append(c.key[:0], keyvalue.PrefixQueue), change.queue.name...)
	c.value = appendQueueBounds(c.value[:0], change.current)
	return c.batch.Set(c.key, c.value, nil)
}

func (s *Store) getSampler(queueName string) *diskfile.CompressionSampler {
	kind := getKind(queueName)
	if s.samplers[kind] == nil {
		s.samplers[kind] = new(diskfile.CompressionSampler)
	}
	return s.samplers[kind]
}

// writeNewChunk replaces the data of written with its stored bytes, and writes them.
func (c *Commit) writeNewChunk(queueName string, written *chunk) error {
	if sampler, size := c.store.getSampler(queueName), len(written.data); sampler.ShouldCompress(size) {
		c.compressed = diskfile.AppendCompressed(c.compressed[:0], written.data)
		if sampler.RecordResult(size, len(c.compressed)); len(c.compressed) < size-size/16 {
			written.data, written.compressedSize = c.compressed, uint32(len(c.compressed))
		}
	}
	written.checksum = diskfile.ComputeChecksum(written.data)
	c.key = appendChunkKey(c.key[:0], queueName, written.getNext()-1)
	return c.writeChunk(c.key, written)
}

func (c *Commit) writeChunk(key []byte, written *chunk) error {
	if err := c.store.table.writeChunk(key, written); err != nil {
		return err
	}
	c.value = appendChunk(c.value[:0], written)
	return c.batch.Set(key, c.value, nil)
}

// MarkDurable makes this the commit that PinCommit pins, once the batch is durable. It may run on any goroutine.
func (c *Commit) MarkDurable() {
	s := c.store
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	s.pins.durable.lastDataFile = s.table.getLastNumber()
}

// Finish frees the memory of the written chunks, and deletes the files that only earlier commits needed.
func (c *Commit) Finish() {
	s := c.store
	for _, change := range c.changes {
		change.queue.dropTail(change.current.next)
		for _, entry := range slices.Concat(change.oldest, change.chunks) {
			if entry.getNext() > change.queue.first && change.queue.located.findChunk(entry.first) == nil {
				s.indexCache.addChunk(change.queue, &change.queue.located, entry)
			}
		}
	}
	c.finishReplacements()
	s.dataCache.removeObsolete()
	s.indexCache.removeObsolete()
	s.indexCache.relocateChunks(c.movedExtents)
	s.reader.reset()
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	// Until now, the Store could read deltas that this commit has replaced.
	s.pins.durable.firstEntry = min(s.deltaRanges.getFirstEntry(), s.uncommittedFirstEntry)
	s.pins.obsoleteFiles = append(s.pins.obsoleteFiles, c.evictedFiles...)
	s.removeObsoleteFiles()
}
