package clock

import (
	"time"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// correctionUnit is the resolution of an encoded correction.
	correctionUnit = 10 * time.Microsecond
	// maxCorrectionError is how far a correction may be outside its measured bounds. Beyond that, the
	// clock has jumped.
	maxCorrectionError = 2 * time.Millisecond
)

// Corrections has block time minus each member's wall clock, by member index. Every block
// stores them, so that a leader can continue the ledger's time from its own wall clock, without the
// error that the network delay adds to its samples. A missing correction is 0.
type Corrections []time.Duration

// Append appends the encoding of c.
func (c Corrections) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, len(c))
	for _, correction := range c {
		buffer = wire.AppendBool(wire.AppendUint(buffer, correction.Abs()/correctionUnit), correction < 0)
	}
	return buffer
}

// ReadCorrections decodes corrections.
func ReadCorrections(reader *wire.Reader) Corrections {
	corrections := make(Corrections, reader.Bounded(ir.MaxSigners))
	for index := range corrections {
		corrections[index] = time.Duration(reader.Bounded(uint64(MaxValue/correctionUnit))) * correctionUnit
		if reader.Bool() {
			corrections[index] = -corrections[index]
		}
	}
	return corrections
}

// fitToBounds clamps value to [low, high], and reports whether that moved it by at most maxCorrectionError.
func fitToBounds(value, low, high time.Duration) (time.Duration, bool) {
	return clampDuration(value, low, high), value >= low-maxCorrectionError && value <= high+maxCorrectionError
}

// updateClockCorrections makes the least change that agrees with the wall clocks sampled at or after
// minSampledAt. After a jump it starts from 0, which is exact for a clock that was synchronized again.
func (c *Clock) updateClockCorrections(minSampledAt time.Duration) {
	for index, m := range c.group.Members {
		if bounds := &c.members[m.Index].wall; bounds.isSampledSince(minSampledAt) {
			low := clampDuration(c.stampOffset-bounds.high, -MaxValue, MaxValue)
			high := clampDuration(c.stampOffset-bounds.low, low, MaxValue)
			correction, isValid := fitToBounds(c.corrections[index], low, high)
			if isValid {
				c.corrections[index] = correction
				continue
			}
			hadStep := c.corrections.hasStep(c.getMedianRank())
			c.corrections[index] = clampDuration(0, low, high)
			c.hasUnsavedStep = c.hasUnsavedStep || hadStep || c.corrections.hasStep(c.getMedianRank())
		}
	}
}

// Stamp is what a block stores for a later leader's time.
type Stamp struct {
	Time        ir.Time
	Corrections Corrections
}

// unpackStamp returns a copy of the corrections of last, one per member, and its time.
func (c *Clock) unpackStamp(last Stamp) (Corrections, ir.Time) {
	corrections := make(Corrections, len(c.members))
	copy(corrections, last.Corrections)
	return corrections, last.Time
}

// GetCorrections returns those of a leader's next block. The caller must not modify or keep them.
func (c *Clock) GetCorrections() Corrections { return c.corrections }
