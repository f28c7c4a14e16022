package destination

import (
	"math"

	"github.com/fallowmere/hopgate/ir"
)

// releaseBound limits the release of a stream's digests to those that no undecided message names as its predecessor.
//
// A message's predecessor is above the watermark that its source had when it saved the message. So once every message
// that was saved before an attempt is decided, no other needs a digest up to that attempt's watermark. The latest
// watermark proves nothing of the kind: a fast path overtakes a slow one, and a stored message waits for any time.
type releaseBound struct {
	// Through is the watermark of the last candidate whose earlier messages were decided.
	Through   uint64           `json:",omitempty"`
	Candidate releaseCandidate `json:",omitzero"`
}

// releaseCandidate is the watermark of an attempt. The messages that were saved before that attempt have at most
// LastSequence, and are past their deadlines at ExpiresAt. The zero value is no candidate.
type releaseCandidate struct {
	Settled, LastSequence uint64
	ExpiresAt             ir.Time
}

// addAttempt follows an attempt of sequence, once no sequence up to decidedThrough can execute any more.
// A lower LastSequence replaces the candidate, so a forged one does not stop the release.
func (b *releaseBound) addAttempt(attempt *ir.Attempt, sequence, decidedThrough uint64, now ir.Time) {
	next := releaseCandidate{Settled: attempt.Settled, LastSequence: math.MaxUint64, ExpiresAt: now.Add(ir.MaxTimeout)}
	if attempt.Number == 1 { // A first attempt is made when its message is saved.
		next.LastSequence = sequence - 1
	}
	if b.advance(decidedThrough, now); b.Candidate.ExpiresAt == 0 || next.LastSequence < b.Candidate.LastSequence {
		b.Candidate = next
	}
}

// advance returns Through, after it has accepted a candidate that is due.
func (b *releaseBound) advance(decidedThrough uint64, now ir.Time) uint64 {
	if c := b.Candidate; c.ExpiresAt != 0 && (c.LastSequence <= decidedThrough || c.ExpiresAt < now) {
		*b = releaseBound{Through: c.Settled}
	}
	return b.Through
}

// getDecidedThrough returns a sequence up to which each message has a verdict at one end of the stream.
func (s *inStream) getDecidedThrough() uint64 { return max(s.Decided.Watermark, s.SourceSettled) }

// getReleaseWatermark returns the watermark by which the digests of stream are released.
func (d *Destination) getReleaseWatermark(stream *inStream) uint64 {
	if !d.block.HasRulesV5() {
		return stream.SourceSettled
	}
	return min(stream.SourceSettled, stream.Release.advance(stream.getDecidedThrough(), d.block.Time))
}
