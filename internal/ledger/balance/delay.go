package balance

import "time"

const (
	roundTripWindow = time.Second
	// maxSampleAge is the time after which a delay without a new sample is unknown.
	maxSampleAge = 3 * time.Second
)

// RoundTrip is the least round-trip time to a peer in the last two windows, which a short stall does not change.
// The zero value is valid.
type RoundTrip struct {
	current, previous   time.Duration
	windowEnd, expireAt time.Duration
}

// AddSample records a round trip that ended at now.
func (t *RoundTrip) AddSample(sample, now time.Duration) {
	switch {
	case now >= t.expireAt:
		t.current, t.previous, t.windowEnd = sample, sample, now+roundTripWindow
	case now >= t.windowEnd:
		t.current, t.previous, t.windowEnd = sample, t.current, now+roundTripWindow
	}
	t.current, t.expireAt = min(t.current, sample), now+maxSampleAge
}

// GetDelay returns the round-trip time, unless there is no recent sample.
func (t *RoundTrip) GetDelay(now time.Duration) (delay time.Duration, isKnown bool) {
	return min(t.current, t.previous), now < t.expireAt
}

// WriteTimer measures the writes of a disk, one at a time. The zero value is valid.
type WriteTimer struct {
	startedAt, endedAt, lastDuration time.Duration
	isWriting                        bool
}

// StartWrite records the start of a write.
func (t *WriteTimer) StartWrite(now time.Duration) { t.startedAt, t.isWriting = now, true }

// EndWrite records the end of the write.
func (t *WriteTimer) EndWrite(now time.Duration) {
	t.endedAt, t.lastDuration, t.isWriting = now, now-t.startedAt, false
}

// GetDelay returns the duration of the last write if that is recent, or of the unfinished one if that is longer.
func (t *WriteTimer) GetDelay(now time.Duration) (delay time.Duration) {
	if now-t.endedAt < maxSampleAge {
		delay = t.lastDuration
	}
	if t.isWriting {
		delay = max(delay, now-t.startedAt)
	}
	return delay
}
