package storage

import (
	"bytes"
	"sync/atomic"
)

// prefetchJob is a background read. Its result belongs to the Store's goroutine once isDone is set.
// A job ends at its first error, which the read that needs the data reports.
type prefetchJob[T any] struct {
	result T
	isDone atomic.Bool
}

func startPrefetch[T any](s *fileState, load func() T) *prefetchJob[T] {
	job := new(prefetchJob[T])
	s.background.Go(func() {
		job.result = load()
		job.isDone.Store(true)
	})
	return job
}

func (q *fileQueue) Prefetch(first, count uint64) {
	// The records of the last commit are probably still in the page cache.
	if first < q.first || first >= q.recentFirst {
		return
	}
	end := first + min(count, q.recentFirst-first)
	q.dropPrefetched(first)
	if len(q.prefetched) > 0 && q.prefetched[0].first > first {
		q.dropPrefetched(q.next)
	}
	state, maxBytes := q.state, q.state.maxPrefetchedBytes/4
	for _, c := range q.prefetched {
		first, maxBytes = c.getNext(), maxBytes-int64(c.getMemorySize())
	}
	if q.prefetchJob == nil && first < end && state.canPrefetch(maxBytes) {
		q.prefetchJob = startPrefetch(state, func() chunkList { return state.loadChunks(q.name, first, end, maxBytes) })
	}
}

// canPrefetch reports whether a queue that is remainingBytes below its own limit may load a chunk.
func (s *fileState) canPrefetch(remainingBytes int64) bool {
	return remainingBytes > 0 && s.prefetchedBytes.Load() < s.maxPrefetchedBytes
}

// loadChunks reads, on any goroutine, about maxBytes of the chunks with the records in [first, end).
func (s *fileState) loadChunks(queueName string, first, end uint64, maxBytes int64) (chunks chunkList) {
	reader := chunkReader{db: s.db, files: s.files}
	defer reader.reset()
	for first < end && s.canPrefetch(maxBytes) {
		c, err := reader.findChunk(queueName, first)
		if err == nil {
			c.data, err = reader.readData(c)
		}
		if err != nil {
			break
		}
		size := int64(c.getMemorySize())
		s.prefetchedBytes.Add(size)
		chunks, first, maxBytes = append(chunks, c), c.getNext(), maxBytes-size
	}
	return chunks
}

// collectPrefetched adds the result of a finished job to the prefetched chunks.
func (q *fileQueue) collectPrefetched() {
	if job := q.prefetchJob; job != nil && job.isDone.Load() {
		q.prefetched, q.prefetchJob = append(q.prefetched, job.result...), nil
	}
}

// dropPrefetched frees the prefetched chunks that end at or below before.
func (q *fileQueue) dropPrefetched(before uint64) {
	for q.collectPrefetched(); len(q.prefetched) > 0 && q.prefetched[0].getNext() <= before; {
		q.state.prefetchedBytes.Add(-int64(q.prefetched[0].getMemorySize()))
		q.prefetched.removeChunk(q.prefetched[0])
	}
}

func (s *fileState) Prefetch(start, end []byte, count int) {
	if !isBefore(string(start), end) || len(s.pairJobs) >= maxPairJobCount {
		return
	}
	bounds := getPairBounds(start, end)
	s.pairJobs = append(s.pairJobs, startPrefetch(s, func() (pairs []storedPair) {
		stored, err := s.db.NewIter(bounds)
		if err != nil {
			return nil
		}
		defer stored.Close()
		for stored.First(); stored.Valid() && len(pairs) < count; stored.Next() {
			value, err := stored.ValueAndErr()
			if err != nil {
				break
			}
			pairs = append(pairs, storedPair{key: string(stored.Key()[1:]), value: bytes.Clone(value)})
		}
		return pairs
	}))
}

// collectPairs adds the results of the finished jobs to the cache.
func (s *fileState) collectPairs() {
	for len(s.pairJobs) > 0 && s.pairJobs[0].isDone.Load() {
		for _, pair := range s.pairJobs[0].result {
			s.pairCache.addPair(pair.key, pair.value)
		}
		s.pairJobs[0], s.pairJobs = nil, s.pairJobs[1:]
	}
}
