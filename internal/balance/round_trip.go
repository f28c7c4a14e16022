package balance

import "time"

const (
	roundTripWindow = 400 * time.Millisecond
	// MaxSampleAge is the time after which a report or a round trip is unknown.
	MaxSampleAge = 3 * time.Second
)

// RoundTrip is the least round-trip time to a peer in the last two windows, which a short stall does not change.
// The zero value is valid.
type RoundTrip struct {
	current, previous, latest time.Duration
	windowEnd, expireAt       time.Duration
}

// AddSample records a round trip that ended at the monotonic time now.
func (t *RoundTrip) AddSample(sample, now time.Duration) {
	switch {
	case now >= t.expireAt:
		t.current, t.previous, t.windowEnd = sample, sample, now+roundTripWindow
	case now >= t.windowEnd:
		t.current, t.previous, t.windowEnd = sample, t.current, now+roundTripWindow
	}
	t.current, t.latest, t.expireAt = min(t.current, sample), sample, now+MaxSampleAge
}

// GetDelay returns the round-trip time. Without a recent sample, it returns the longest delay that a report has.
func (t *RoundTrip) GetDelay(now time.Duration) time.Duration {
	if now >= t.expireAt {
		return maxDelay
	}
	return min(t.current, t.previous, maxDelay)
}

// GetLatestDelay is GetDelay without the filter of stalls.
func (t *RoundTrip) GetLatestDelay(now time.Duration) time.Duration {
	return max(t.GetDelay(now), min(t.latest, maxDelay))
}
