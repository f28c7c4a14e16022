package statemachine

import "sort"

// SearchQueue returns the first index in [first, next) at which isReached holds, or next. isReached
// must be monotonic.
func SearchQueue(first, next uint64, isReached func(index uint64) bool) uint64 {
	return first + uint64(sort.Search(int(next-first), func(offset int) bool { return isReached(first + uint64(offset)) }))
}

// SearchQueueFromStart is SearchQueue as an exponential search. If the result is near first, it
// reads only the oldest records.
func SearchQueueFromStart(first, next uint64, isReached func(index uint64) bool) uint64 {
	for step := uint64(1); step <= next-first; step *= 2 {
		if isReached(first + step - 1) {
			return SearchQueue(first, first+step-1, isReached)
		}
		first += step
	}
	return SearchQueue(first, next, isReached)
}

// SearchQueueFromEnd is SearchQueue as an exponential search. If the result is near next, it reads
// only the newest records, which are in memory.
func SearchQueueFromEnd(first, next uint64, isReached func(index uint64) bool) uint64 {
	for step := uint64(1); step <= next-first; step *= 2 {
		if !isReached(next - step) {
			return SearchQueue(next-step+1, next, isReached)
		}
		next -= step
	}
	return SearchQueue(first, next, isReached)
}

// PrefetchSlack is added to the records that a release prefetches, for the variance of small counts.
const PrefetchSlack = 16

// ReleaseAndPrefetch releases the records below before, and prefetches those that the next release
// is expected to read: one and a half times as many.
func ReleaseAndPrefetch(queue Queue, before uint64) {
	if first := queue.First(); before > first {
		queue.Release(before)
		queue.Prefetch(before, (before-first)*3/2+PrefetchSlack)
	}
}

// OffsetQueue is a queue whose indices are higher by *Offset than those of the stored one.
type OffsetQueue struct {
	Queue
	Offset *uint64
}

func (q OffsetQueue) toStored(index uint64) uint64 { return index - min(index, *q.Offset) }

// Append implements Queue.
func (q OffsetQueue) Append(record []byte) uint64 { return q.Queue.Append(record) + *q.Offset }

// AppendDerived implements Queue.
func (q OffsetQueue) AppendDerived(record []byte, derivation Derivation) uint64 {
	return q.Queue.AppendDerived(record, derivation) + *q.Offset
}

// Read implements Queue.
func (q OffsetQueue) Read(index uint64) []byte { return q.Queue.Read(q.toStored(index)) }

// First implements Queue.
func (q OffsetQueue) First() uint64 { return q.Queue.First() + *q.Offset }

// Next implements Queue.
func (q OffsetQueue) Next() uint64 { return q.Queue.Next() + *q.Offset }

// Release implements Queue.
func (q OffsetQueue) Release(before uint64) { q.Queue.Release(q.toStored(before)) }

// Prefetch implements Queue.
func (q OffsetQueue) Prefetch(first, count uint64) { q.Queue.Prefetch(q.toStored(first), count) }

// NeedsLogRead implements Queue.
func (q OffsetQueue) NeedsLogRead(index uint64) bool { return q.Queue.NeedsLogRead(q.toStored(index)) }

// Locate implements Queue.
func (q OffsetQueue) Locate(index uint64) RecordRange {
	return q.Queue.Locate(q.toStored(index))
}
