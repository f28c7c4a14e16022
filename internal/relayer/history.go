package relayer

import (
	"sort"
	"time"
)

// historyMargin is how much longer than a link's delivery delay its history is. It exceeds a scaled lagTimeout.
const historyMargin = 5 * lagTimeout

// outboxSample is the end of an outbox at the monotonic time at which a listing arrived.
type outboxSample struct {
	end      uint64
	listedAt time.Duration
}

// outboxHistory has the recent ends of an outbox, oldest first.
type outboxHistory []outboxSample

// addSample appends sample, and drops those that getOutboxEnd needs only for times before retainedFrom.
func (h *outboxHistory) addSample(sample outboxSample, retainedFrom time.Duration) {
	samples := *h
	switch count := len(samples); {
	case count > 0 && sample.end < samples[count-1].end: // The sender was restored.
		samples = nil
	case count > 1 && sample.end == samples[count-2].end:
		samples = samples[:count-1]
	}
	for len(samples) > 1 && samples[1].listedAt <= retainedFrom {
		samples = samples[1:]
	}
	*h = append(samples, sample)
}

// getOutboxEnd returns the outbox's end at the monotonic time at, interpolated and rounded down, or 0 before the first sample.
func (h *outboxHistory) getOutboxEnd(at time.Duration) uint64 {
	samples := *h
	index := sort.Search(len(samples), func(index int) bool { return samples[index].listedAt > at })
	switch {
	case index == 0:
		return 0
	case index == len(samples) || index == 1 || samples[index-2].end == samples[index-1].end: // A load may start at any time.
		return samples[index-1].end
	}
	before, after := samples[index-1], samples[index]
	return before.end + uint64(float64(after.end-before.end)*float64(at-before.listedAt)/float64(after.listedAt-before.listedAt))
}
