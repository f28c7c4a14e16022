package persist

import "github.com/fallowmere/hopgate/internal/statemachine"

// OffsetQueue is a queue whose indices are higher by *offset than those of the stored one.
type OffsetQueue struct {
	statemachine.Queue
	Offset *uint64
}

func (q OffsetQueue) toStored(index uint64) uint64 { return index - min(index, *q.Offset) }

// Append implements statemachine.Queue.
func (q OffsetQueue) Append(record []byte) uint64 { return q.Queue.Append(record) + *q.Offset }

// Read implements statemachine.Queue.
func (q OffsetQueue) Read(index uint64) []byte { return q.Queue.Read(q.toStored(index)) }

// First implements statemachine.Queue.
func (q OffsetQueue) First() uint64 { return q.Queue.First() + *q.Offset }

// Next implements statemachine.Queue.
func (q OffsetQueue) Next() uint64 { return q.Queue.Next() + *q.Offset }

// Release implements statemachine.Queue.
func (q OffsetQueue) Release(before uint64) { q.Queue.Release(q.toStored(before)) }

// Prefetch implements statemachine.Queue.
func (q OffsetQueue) Prefetch(first, count uint64) { q.Queue.Prefetch(q.toStored(first), count) }

// AppendDerived implements statemachine.Queue.
func (q OffsetQueue) AppendDerived(record []byte, derivation statemachine.Derivation) uint64 {
	return q.Queue.AppendDerived(record, derivation) + *q.Offset
}

// NeedsLogRead implements statemachine.Queue.
func (q OffsetQueue) NeedsLogRead(index uint64) bool { return q.Queue.NeedsLogRead(q.toStored(index)) }

// Locate implements statemachine.Queue.
func (q OffsetQueue) Locate(index uint64) statemachine.RecordRange {
	return q.Queue.Locate(q.toStored(index))
}

// PrefetchSlack is added to the records that a release prefetches, for the variance of small counts.
const PrefetchSlack = 16

// ReleaseAndPrefetch releases the records below before, and prefetches those that the next release
// is expected to read: one and a half times as many.
func ReleaseAndPrefetch(queue statemachine.Queue, before uint64) {
	if first := queue.First(); before > first {
		queue.Release(before)
		queue.Prefetch(before, (before-first)*3/2+PrefetchSlack)
	}
}

// PayloadAppender is the memory of a statemachine.Derivation with one source.
type PayloadAppender [1][]byte

// AppendRecord appends a record that is read soon, and that may repeat a payload of the current block.
func (a *PayloadAppender) AppendRecord(queue statemachine.Queue, record, payload []byte) {
	a[0] = payload
	queue.AppendDerived(record, statemachine.Derivation{Sources: a[:], IsReadSoon: true})
	a[0] = nil
}
