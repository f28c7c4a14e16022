package storage

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

// memoryStore is a Store without a disk. Stored values and records are immutable, so clones share them.
type memoryStore struct {
	pairs      *btree.Map[string, []byte]
	queues     map[string]*memoryQueue
	dirtyBytes uint64
}

// NewMemoryStore returns an empty Store that lives in memory.
func NewMemoryStore() statemachine.Store { return newMemoryStore() }

func newMemoryStore() *memoryStore {
	return &memoryStore{pairs: new(btree.Map[string, []byte]), queues: map[string]*memoryQueue{}}
}

// clone returns an independent copy in time proportional to the number of queues.
func (s *memoryStore) clone() *memoryStore {
	clone := &memoryStore{pairs: s.pairs.Copy(), queues: make(map[string]*memoryQueue, len(s.queues))}
	for name, queue := range s.queues {
		clone.queues[name] = &memoryQueue{store: clone, first: queue.first, size: queue.size, records: slices.Clip(queue.records)}
	}
	return clone
}

func (s *memoryStore) Get(key []byte) []byte {
	value, _ := s.pairs.Get(string(key))
	return value
}

func (s *memoryStore) Set(key, value []byte) {
	requireNonEmpty("value", value)
	s.pairs.Set(string(key), slices.Clip(bytes.Clone(value)))
	s.dirtyBytes += uint64(len(key) + len(value))
}

func (s *memoryStore) Delete(key []byte) {
	s.pairs.Delete(string(key))
	s.dirtyBytes += uint64(len(key))
}

func (s *memoryStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.pairs.Ascend(string(start), func(key string, value []byte) bool {
		return isBefore(key, end) && visit([]byte(key), value)
	})
}

func (*memoryStore) Prefetch(_, _ []byte, _ int) {}

func (s *memoryStore) Queue(name string) statemachine.Queue { return s.getQueue(name) }

func (s *memoryStore) getQueue(name string) *memoryQueue {
	queue := s.queues[name]
	if queue == nil {
		queue = &memoryQueue{store: s, first: 1}
		s.queues[name] = queue
	}
	return queue
}

func (s *memoryStore) restoreQueue(name string, first uint64) statemachine.Queue {
	queue := s.getQueue(name)
	queue.first = first
	return queue
}

type memoryQueue struct {
	store       *memoryStore
	first, size uint64
	records     [][]byte
}

func (q *memoryQueue) Append(record []byte) uint64 {
	requireNonEmpty("record", record)
	q.records = append(q.records, slices.Clip(bytes.Clone(record)))
	q.size += uint64(len(record))
	q.store.dirtyBytes += uint64(len(record))
	return q.Next() - 1
}

func (q *memoryQueue) Read(index uint64) []byte {
	if index < q.first || index >= q.Next() {
		return nil
	}
	return q.records[index-q.first]
}

func (q *memoryQueue) Locate(index uint64) statemachine.RecordRange {
	return statemachine.NewLoadedRange(q.Read(index))
}

func (*memoryQueue) Prefetch(_, _ uint64) {}

func (q *memoryQueue) First() uint64 { return q.first }
func (q *memoryQueue) Next() uint64  { return q.first + uint64(len(q.records)) }
func (q *memoryQueue) Size() uint64  { return q.size }

func (q *memoryQueue) Release(before uint64) {
	for ; q.first < before && len(q.records) > 0; q.first++ {
		q.size -= uint64(len(q.records[0]))
		q.records = q.records[1:]
	}
	if len(q.records) == 0 {
		q.records = nil
	}
}
