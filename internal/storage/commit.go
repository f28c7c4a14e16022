package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fallowmere/hopgate/internal/wire"
)

// maxOldestCount bounds queueChange.oldest.
const maxOldestCount = 1024

// commit writes frozen changes: first chunks to data files, then one atomic database batch.
type commit struct {
	state      *fileState
	position   Position
	pairs      *overlay
	changes    []queueChange
	groupSizes map[string]int64

	batch  *pebble.Batch
	reader chunkReader
	// releasedBefore maps the key prefix of a queue to its first index, if this commit raises it.
	releasedBefore map[string]uint64
	evictedFiles   []uint64
	// movedExtents maps the old extent of each moved chunk to its new one.
	movedExtents map[extent]extent
	key, value   []byte
}

func (s *fileState) BeginCommit(position Position) (write func() error, finish func()) {
	if s.isCommitting {
		return func() error { return errors.New("storage: the previous commit failed or has not finished") }, func() {}
	}
	position.Metadata = bytes.Clone(position.Metadata)
	c := &commit{state: s, position: position, pairs: s.dirtyPairs, changes: make([]queueChange, len(s.dirtyQueues))}
	s.commitCount++
	for position, queue := range s.dirtyQueues {
		c.changes[position] = queue.freeze()
	}
	c.groupSizes = s.sumGroupSizes()
	s.frozenPairs, s.dirtyPairs = s.dirtyPairs, new(overlay)
	s.dirtyQueues = s.dirtyQueues[:0]
	s.dirtyBytes = 0
	s.isCommitting = true
	return c.write, c.finish
}

func (s *fileState) commitNow(position Position) error {
	write, finish := s.BeginCommit(position)
	if err := write(); err != nil {
		return err
	}
	finish()
	return nil
}

// loadCommit reads the position and the data file table.
func (s *fileState) loadCommit() error {
	value, err := s.db.getValue([]byte{prefixCommit})
	if err != nil {
		return err
	}
	if value != nil {
		reader := wire.NewReader(value)
		s.position = readPosition(reader)
		s.table.readEncoding(reader)
		if err := reader.Finish(); err != nil {
			return newCorruptionError("%s: commit record: %v", s.db.directory, err)
		}
	}
	s.lastDataFile = s.table.getLastNumber()
	return nil
}

func (c *commit) write() error {
	s := c.state
	c.batch = s.db.NewBatch()
	c.reader = chunkReader{db: s.db, files: s.files}
	err := errors.Join(c.writeQueues(), s.table.closeOutput())
	c.reader.reset()
	if err == nil {
		err = c.writePairs()
	}
	if err == nil {
		err = c.flushBatch()
	}
	if err != nil {
		return fmt.Errorf("commit at index %d: %w", c.position.Index, err)
	}
	return nil
}

func (c *commit) writeQueues() error {
	// In key order, the index is read with short forward seeks.
	slices.SortFunc(c.changes, func(a, b queueChange) int {
		return cmp.Or(len(a.queue.name)-len(b.queue.name), cmp.Compare(a.queue.name, b.queue.name))
	})
	c.releasedBefore = map[string]uint64{}
	c.movedExtents = map[extent]extent{}
	var appendedBytes int64
	for position := range c.changes {
		change := &c.changes[position]
		appendedBytes += int64(change.current.nextByte - max(change.previous.nextByte, change.current.firstByte))
		if err := c.deleteReleased(change); err != nil {
			return err
		}
	}
	if err := c.state.table.selectClass(classMoved); err != nil {
		return err
	}
	for number, usage := range c.state.table.evictFiles(appendedBytes) {
		c.evictedFiles = append(c.evictedFiles, number)
		if err := c.moveLiveChunks(number, usage); err != nil {
			return err
		}
	}
	return c.writeGroups()
}

// writeGroups writes the appended records: those of small long-lived groups beside the moved chunks,
// which saves a sync for each, and those of every other group to its own file.
func (c *commit) writeGroups() error {
	table, groups := c.state.table, map[string][]queueChange{}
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
func (c *commit) deleteReleased(change *queueChange) error {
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
	for iterator := c.reader.iterator; isFound; isFound = iterator.Next() && bytes.HasPrefix(iterator.Key(), queuePrefix) {
		if _, last := splitChunkKey(iterator.Key()); last >= before {
			retained, err := decodeChunk(iterator.Value())
			if err != nil || change.group == "" || len(change.oldest) == maxOldestCount || retained.first > before+3*(before-change.previous.first) {
				return err
			}
			change.oldest = append(change.oldest, retained)
			continue
		}
		err := errors.Join(c.state.table.releaseExtent(readExtent(wire.NewReader(iterator.Value()))), c.batch.Delete(iterator.Key(), nil))
		if err != nil {
			return err
		}
	}
	return c.state.db.wrapError(c.reader.iterator.Error())
}

// moveLiveChunks copies the live chunks of an evicted data file to another file.
func (c *commit) moveLiveChunks(number uint64, usage dataFileUsage) error {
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
		if live.data, err = c.reader.readData(live); err != nil {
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

func (c *commit) readExtentHeader(number uint64, offset, fileSize int64) (key []byte, length int64, err error) {
	var header [extentHeaderSize]byte
	if err := c.reader.readAt(number, header[:], offset); err != nil {
		return nil, 0, err
	}
	keyLength := int64(binary.LittleEndian.Uint32(header[:]))
	length = extentHeaderSize + keyLength + int64(binary.LittleEndian.Uint32(header[4:]))
	if keyLength == 0 || offset+length > fileSize {
		return nil, 0, newCorruptionError("%s: invalid chunk header at offset %d", c.state.files.getPath(number), offset)
	}
	key = make([]byte, keyLength)
	return key, length, c.reader.readAt(number, key, offset+extentHeaderSize)
}

// findLiveChunk returns the chunk under key if it is retained and stored in location, else nil.
func (c *commit) findLiveChunk(key []byte, location extent) (*chunk, error) {
	if queuePrefix, last := splitChunkKey(key); last < c.releasedBefore[string(queuePrefix)] {
		return nil, nil
	}
	value, err := c.state.db.getValue(key)
	if value == nil || readExtent(wire.NewReader(value)) != location {
		return nil, err
	}
	return decodeChunk(value)
}

func (c *commit) writeAppended(change queueChange) error {
	for position, frozen := range change.chunks {
		retained := frozen.trimBefore(change.current.first)
		retained.checksum = computeChecksum(retained.data)
		c.key = appendChunkKey(c.key[:0], change.queue.name, retained.getNext()-1)
		if err := c.writeChunk(c.key, &retained); err != nil {
			return err
		}
		retained.data, change.chunks[position] = nil, &retained
	}
	c.key = append(append(c.key[:0], prefixQueue), change.queue.name...)
	c.value = appendQueueBounds(c.value[:0], change.current)
	return c.batch.Set(c.key, c.value, nil)
}

func (c *commit) writeChunk(key []byte, written *chunk) error {
	if err := c.state.table.writeChunk(key, written); err != nil {
		return err
	}
	c.value = appendChunk(c.value[:0], written)
	return c.batch.Set(key, c.value, nil)
}

func (c *commit) writePairs() (err error) {
	c.pairs.Scan(func(key string, value []byte) bool {
		c.key = append(append(c.key[:0], prefixPair), key...)
		if value == nil {
			err = c.batch.Delete(c.key, nil)
		} else {
			err = c.batch.Set(c.key, value, nil)
		}
		return err == nil
	})
	return errors.Join(err, c.batch.Set([]byte{prefixCommit}, c.state.table.appendEncoding(appendPosition(nil, c.position)), nil))
}

func (c *commit) flushBatch() error {
	s := c.state
	view, err := s.db.NewIter(nil)
	if err != nil {
		return s.db.wrapError(err)
	}
	s.mutex.Lock()
	s.durableView = view
	s.mutex.Unlock()
	if err := s.db.commitBatch(c.batch); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.position, s.lastDataFile = c.position, s.table.getLastNumber()
	s.releaseDurableView()
	return nil
}

func (s *fileState) releaseDurableView() {
	if s.durableView != nil {
		_ = s.durableView.Close() // It was never positioned.
		s.durableView = nil
	}
}

func (c *commit) finish() {
	s := c.state
	for _, change := range c.changes {
		change.queue.dropTail(change.current.next)
		for _, entry := range slices.Concat(change.oldest, change.chunks) {
			if entry.getNext() > change.queue.first && change.queue.located.findChunk(entry.first) == nil {
				s.indexCache.addChunk(&change.queue.located, entry)
			}
		}
	}
	s.indexCache.relocateChunks(c.movedExtents)
	s.reader.reset()
	// A job that is still running may return values from before this commit.
	s.collectPairs()
	s.pairJobs = nil
	s.pairCache.applyWrites(c.pairs)
	s.frozenPairs, s.isCommitting = new(overlay), false
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.obsoleteFiles = append(s.obsoleteFiles, c.evictedFiles...)
	s.removeObsoleteFiles()
}

// removeObsoleteFiles starts to delete the evicted data files that no snapshot stream may read.
// The caller holds the mutex.
func (s *fileState) removeObsoleteFiles() {
	var lastPinned uint64
	for _, number := range s.snapshots {
		lastPinned = max(lastPinned, number)
	}
	slices.Sort(s.obsoleteFiles)
	pinnedCount, _ := slices.BinarySearch(s.obsoleteFiles, lastPinned+1)
	if unpinned := slices.Clone(s.obsoleteFiles[pinnedCount:]); len(unpinned) > 0 {
		s.obsoleteFiles = s.obsoleteFiles[:pinnedCount]
		s.background.Go(func() {
			for _, number := range unpinned {
				s.files.removeObsolete(number)
			}
		})
	}
}
