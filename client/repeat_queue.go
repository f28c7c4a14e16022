package client

import (
	"hash/maphash"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// maxUnsentPayloads bounds the recorded payloads, per channel, for which Producer.Send itself returned the error.
const maxUnsentPayloads = 4096

var payloadSeed = maphash.MakeSeed()

func hashPayload(send ir.Operation) uint64 {
	return maphash.Bytes(payloadSeed, send.(*ir.Send).Payload)
}

// failedPayload describes a message whose callback got an error.
type failedPayload struct {
	hash uint64
	// isRequired is false after a permanent refusal or an unknown fate, which the sender need not repeat.
	isRequired bool
}

// repeatQueue holds the payload hashes that a sender must repeat, in order, before a stopped channel accepts others.
// The zero value is empty.
type repeatQueue struct {
	required []uint64
	// firstIndex is the index of required[0]. It rises with each repeat, and falls if that fails again.
	firstIndex int
	// optional maps a hash that may be repeated to the lowest firstIndex at which that skips no message.
	optional map[uint64]int
	// known has each hash that has been in required.
	known map[uint64]bool
	// failed and unsent have the errors of callbacks and of Producer.Send since the last mergeFailures.
	failed []failedPayload
	unsent []uint64
	// unsentCounts counts the additions to unsent.
	unsentCounts map[uint64]int
}

// addUnsent records each hash twice at most, because further occurrences do not change the result of mergeFailures.
func (q *repeatQueue) addUnsent(hash uint64) {
	if q.unsentCounts == nil {
		q.unsentCounts = map[uint64]int{}
	}
	if len(q.unsentCounts) < maxUnsentPayloads && q.unsentCounts[hash] < 2 {
		q.unsentCounts[hash]++
		q.unsent = append(q.unsent, hash)
	}
}

// isFirstFailure reports whether hash is that of the first required entry of failed.
func (q *repeatQueue) isFirstFailure(hash uint64) bool {
	index := slices.IndexFunc(q.failed, func(entry failedPayload) bool { return entry.isRequired })
	return index >= 0 && q.failed[index].hash == hash
}

// mergeFailures inserts failed before required, and appends unsent. A known hash in unsent is optional, because it
// belongs either to a new message or to a premature repeat.
func (q *repeatQueue) mergeFailures() {
	if q.known == nil {
		q.known, q.optional = map[uint64]bool{}, map[uint64]int{}
	}
	var inserted []uint64
	for _, entry := range slices.Backward(q.failed) {
		if entry.isRequired {
			inserted, q.known[entry.hash] = append(inserted, entry.hash), true
			q.firstIndex--
		} else {
			q.optional[entry.hash] = q.firstIndex
		}
	}
	slices.Reverse(inserted)
	q.required = slices.Insert(q.required, 0, inserted...)
	for _, hash := range q.unsent {
		switch _, isOptional := q.optional[hash]; {
		case isOptional:
		case q.known[hash]:
			q.optional[hash] = q.firstIndex + len(q.required)
		default:
			q.required, q.known[hash] = append(q.required, hash), true
		}
	}
	q.failed, q.unsent = nil, nil
}

// acceptPayload reports whether a message with hash skips no entry of required, and removes the one that it repeats.
// required must not be empty.
func (q *repeatQueue) acceptPayload(hash uint64) bool {
	if q.required[0] == hash {
		q.required = q.required[1:]
		q.firstIndex++
		return true
	}
	minIndex, isOptional := q.optional[hash]
	return isOptional && minIndex <= q.firstIndex
}
