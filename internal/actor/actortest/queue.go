package actortest

import "time"

type eventKind uint8

const (
	kindCallback eventKind = iota
	kindTimer
	kindFrame
	kindDisconnect
)

// event is a scheduled action. Every kind but kindTimer is recycled after it has run; a timer is
// not, because its owner may call Stop at any later time.
type event struct {
	kind     eventKind
	callback func()
	// target is the incarnation that handles the event. It is nil for a callback of the World and
	// for a frame that was sent while the receiver was down.
	target *incarnation
	// sender is the incarnation that sent a frame.
	sender *incarnation
	// peer is the receiver of a frame or the subject of a disconnect hint.
	peer  *process
	frame []byte
	// resetCount is that of a frame's link when it was sent.
	resetCount int
}

// Stop implements actor.Timer.
func (e *event) Stop() { e.callback = nil }

// entry orders an event by time, then by the order of scheduling.
type entry struct {
	time     time.Duration
	sequence uint64
	event    *event
}

func (e *entry) isBefore(other *entry) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a min-heap with queueArity children per node.
type eventQueue []entry

const queueArity = 4

func (q *eventQueue) push(added entry) {
	entries := append(*q, added)
	index := len(entries) - 1
	for index > 0 {
		parent := (index - 1) / queueArity
		if !added.isBefore(&entries[parent]) {
			break
		}
		entries[index], index = entries[parent], parent
	}
	entries[index], *q = added, entries
}

func (q *eventQueue) pop() entry {
	entries := *q
	size := len(entries) - 1
	first, moved := entries[0], entries[size]
	index := 0
	for child := 1; child < size; child = index*queueArity + 1 {
		earliest := child
		for sibling := child + 1; sibling < min(child+queueArity, size); sibling++ {
			if entries[sibling].isBefore(&entries[earliest]) {
				earliest = sibling
			}
		}
		if !entries[earliest].isBefore(&moved) {
			break
		}
		entries[index], index = entries[earliest], earliest
	}
	entries[index] = moved
	entries[size], *q = entry{}, entries[:size]
	return first
}
