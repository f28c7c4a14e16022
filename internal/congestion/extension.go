package congestion

import "github.com/fallowmere/hopgate/ir"

const (
	// minExtension is the reported delay below which the timeouts' own slack suffices.
	minExtension = ir.Second
	// extensionSlack is the part of an extension's limit that does not depend on the time already waited.
	extensionSlack = 10 * ir.Second
	// After an extension that ended in a timeout, hints are ignored for distrustFactor times its length.
	distrustFactor = 10
)

// Extension is what reported delays add to the timeout of a group of messages. A false report holds a message
// for at most extensionSlack plus twice the time that it would have waited anyway, and is then ignored for
// distrustFactor times as long. The zero value adds nothing.
type Extension struct {
	// Duration applies to the sequences up to Through, and cannot grow beyond Limit.
	Duration, Limit ir.Duration `json:",omitempty"`
	Through         uint64      `json:",omitempty"`
	DistrustedUntil ir.Time     `json:",omitempty"`
}

// Extend applies a reported delay to the unsettled sequences from first to last, and reports whether it is
// believed. roundTrip is their timeout, which the oldest has exceeded by overdue.
func (e *Extension) Extend(delay ir.Duration, first, last uint64, roundTrip, overdue ir.Duration, now ir.Time) bool {
	if delay < minExtension || now < e.DistrustedUntil {
		return false
	}
	baseLimit := extensionSlack + 2*min(roundTrip, maxReach)
	if e.GetDuration(first) == 0 {
		*e = Extension{Limit: baseLimit + 2*overdue, Through: last}
	}
	e.Duration = max(e.Duration, min(delay, e.Limit))
	// Later messages have not waited through the outage, and do not need the peak of a delay that has fallen.
	if e.Duration <= baseLimit && delay >= e.Duration/2 {
		e.Through = last
	}
	return true
}

// GetDuration returns what is added to the timeout of sequence.
func (e *Extension) GetDuration(sequence uint64) ir.Duration {
	if sequence > e.Through {
		return 0
	}
	return e.Duration
}

// RecordTimeout ends the extension, because sequence has timed out.
func (e *Extension) RecordTimeout(sequence uint64, now ir.Time) {
	if duration := e.GetDuration(sequence); duration > 0 {
		*e = Extension{DistrustedUntil: now.Add(distrustFactor * duration)}
	}
}
