package timeutil

import "time"

const (
	// hedgeFactor is the ratio of a hedge's delay to the median duration.
	hedgeFactor = 4
	// medianStepDivisor is the inverse of the relative change of the median per sample.
	medianStepDivisor = 8
	// The bounds of the delay. A process that reads its frames late would only add to its work by a shorter one.
	minHedgeDelay, maxHedgeDelay = 20 * time.Millisecond, 100 * time.Millisecond
)

// HedgeDelay is the time after which a collection of signatures also asks the spare signers. The zero value is valid.
type HedgeDelay struct{ median time.Duration }

// Get returns the delay.
func (h *HedgeDelay) Get() time.Duration { return max(hedgeFactor*h.median, minHedgeDelay) }

// AddSample takes the duration of a completed collection.
func (h *HedgeDelay) AddSample(duration time.Duration) {
	h.median = max(h.median, minHedgeDelay/hedgeFactor)
	if step := h.median / medianStepDivisor; duration < h.median {
		h.median -= step
	} else {
		h.median = min(h.median+step, maxHedgeDelay/hedgeFactor)
	}
}
