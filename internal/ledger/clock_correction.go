package ledger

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

// clockCorrections has block time minus each member's wall clock, by member index. Every block
// stores them, so that a leader can continue the ledger's time from its own wall clock, without the
// error that the network delay adds to its samples. A missing correction is 0.
type clockCorrections []time.Duration

func (c clockCorrections) append(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, len(c))
	for _, correction := range c {
		buffer = wire.AppendBool(wire.AppendUint(buffer, correction.Abs()/correctionUnit), correction < 0)
	}
	return buffer
}

func readClockCorrections(reader *wire.Reader) clockCorrections {
	corrections := make(clockCorrections, reader.Bounded(ir.MaxSigners))
	for index := range corrections {
		corrections[index] = time.Duration(reader.Bounded(uint64(maxClockValue/correctionUnit))) * correctionUnit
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

// loadClockCorrections returns a copy of the corrections of the log's last block, one per member, and
// that block's time.
func (r *Replica) loadClockCorrections() (clockCorrections, ir.Time) {
	last, stored := r.readLastBlock()
	corrections := make(clockCorrections, len(r.members))
	copy(corrections, stored)
	return corrections, last.Time
}

// updateClockCorrections makes the least change that agrees with the wall clocks sampled at or after
// minSampledAt. After a jump it starts from 0, which is exact for a clock that was synchronized again.
func (r *Replica) updateClockCorrections(minSampledAt time.Duration) {
	c := &r.clock
	for index, m := range r.members {
		if bounds := &m.clock.wall; bounds.isSampledSince(minSampledAt) {
			low := clampDuration(c.stampOffset-bounds.high, -maxClockValue, maxClockValue)
			high := clampDuration(c.stampOffset-bounds.low, low, maxClockValue)
			correction, isValid := fitToBounds(c.corrections[index], low, high)
			if isValid {
				c.corrections[index] = correction
				continue
			}
			hadStep := c.corrections.hasStep(r.getMedianRank())
			c.corrections[index] = clampDuration(0, low, high)
			c.hasUnsavedStep = c.hasUnsavedStep || hadStep || c.corrections.hasStep(r.getMedianRank())
		}
	}
}
