package client

import (
	"container/heap"
	"iter"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// sendQueue holds a producer's operations that are in no transaction, in one FIFO per destination. A channel has one
// destination, so no choice among the FIFOs reorders it. The zero value is empty.
type sendQueue struct {
	byDestination map[ir.LedgerID]*destinationQueue
	// queues has the values of byDestination.
	queues       []*destinationQueue
	count, bytes int
	lastIndex    uint64
}

type destinationQueue struct {
	// destination is 0 for the operations that are no sends.
	destination ir.LedgerID
	operations  []*operation
	bytes       int
	// dueAt is when the limits of destination allow its next operations, or zero until that is known. The transactions of
	// other destinations do not postpone it, because two limits might otherwise never be due together.
	dueAt time.Time
	meter admissionMeter
}

func getDestination(value ir.Operation) ir.LedgerID {
	if send, isSend := value.(*ir.Send); isSend {
		return send.Destination
	}
	return 0
}

func (q *sendQueue) openQueue(destination ir.LedgerID) *destinationQueue {
	opened := q.byDestination[destination]
	if opened == nil {
		if q.byDestination == nil {
			q.byDestination = map[ir.LedgerID]*destinationQueue{}
		}
		opened = &destinationQueue{destination: destination}
		q.byDestination[destination], q.queues = opened, append(q.queues, opened)
	}
	return opened
}

// addToTotals counts changed as added to owner if sign is 1, and as removed if it is -1.
func (q *sendQueue) addToTotals(owner *destinationQueue, changed *operation, sign int) {
	q.count, q.bytes, owner.bytes = q.count+sign, q.bytes+sign*changed.size, owner.bytes+sign*changed.size
}

// pushOperation appends added, and reports whether it is the only one of its destination.
func (q *sendQueue) pushOperation(added *operation) (isFirst bool) {
	owner := q.openQueue(getDestination(added.value))
	q.lastIndex++
	owner.meter.acceptedCount++
	added.queueIndex, owner.operations = q.lastIndex, append(owner.operations, added)
	q.addToTotals(owner, added, 1)
	return len(owner.operations) == 1
}

// requeueOperations puts operations, which q has held before, ahead of the others of their destinations.
func (q *sendQueue) requeueOperations(operations []*operation) {
	prefixes := map[*destinationQueue][]*operation{}
	for _, requeued := range operations {
		owner := q.openQueue(getDestination(requeued.value))
		prefixes[owner] = append(prefixes[owner], requeued)
		q.addToTotals(owner, requeued, 1)
	}
	for _, owner := range q.queues {
		if owner.dueAt = (time.Time{}); len(prefixes[owner]) > 0 { // Their refusal may have changed any limit.
			owner.operations = append(prefixes[owner], owner.operations...)
		}
	}
}

// removeOperations calls isRemoved once for each operation, in order within a destination.
func (q *sendQueue) removeOperations(isRemoved func(*operation) bool) {
	for _, owner := range q.queues {
		owner.operations = slices.DeleteFunc(owner.operations, func(queued *operation) bool {
			if !isRemoved(queued) {
				return false
			}
			q.addToTotals(owner, queued, -1)
			return true
		})
	}
}

func (q *sendQueue) countOperations(destinations destinationSet) (count int) {
	if destinations == nil {
		return q.count
	}
	for destination := range destinations {
		count += len(q.openQueue(destination).operations)
	}
	return count
}

// iterateHeads yields the first operation of each destination.
func (q *sendQueue) iterateHeads() iter.Seq[*operation] {
	return func(yield func(*operation) bool) {
		for _, owner := range q.queues {
			if len(owner.operations) > 0 && !yield(owner.operations[0]) {
				return
			}
		}
	}
}

// takeOperations offers the operations to tryTake, oldest first, and removes them until it returns false. It skips the
// destinations that are not due at now, and those for which isHeld is true before or after tryTake.
func (q *sendQueue) takeOperations(now time.Time, isHeld func(ir.LedgerID) bool, tryTake func(*operation) bool) {
	remaining := make(queueHeap, 0, len(q.queues))
	for _, candidate := range q.queues {
		if candidate.dueAt.After(now) {
			continue
		}
		if candidate.dueAt = (time.Time{}); len(candidate.operations) > 0 {
			remaining = append(remaining, candidate)
		}
	}
	for heap.Init(&remaining); len(remaining) > 0; {
		oldest := remaining[0]
		if isHeld(oldest.destination) {
			heap.Pop(&remaining)
			continue
		}
		if !tryTake(oldest.operations[0]) {
			if isHeld(oldest.destination) {
				continue
			}
			return
		}
		q.addToTotals(oldest, oldest.operations[0], -1)
		oldest.operations[0] = nil
		if oldest.operations = oldest.operations[1:]; len(oldest.operations) == 0 {
			oldest.operations = nil
			heap.Pop(&remaining)
		} else {
			heap.Fix(&remaining, 0)
		}
	}
}

// queueHeap implements heap.Interface. It orders queues that are not empty by their first operations.
type queueHeap []*destinationQueue

func (h queueHeap) Len() int { return len(h) }
func (h queueHeap) Less(i, j int) bool {
	return h[i].operations[0].queueIndex < h[j].operations[0].queueIndex
}
func (h queueHeap) Swap(i, j int)   { h[i], h[j] = h[j], h[i] }
func (h *queueHeap) Push(added any) { *h = append(*h, added.(*destinationQueue)) }
func (h *queueHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
