package ledger

import (
	"slices"
	"time"
)

// restoreClocks returns the clocks from which a leader without an inherited time starts. walls are the
// members' wall clocks, and corrections and lastBlockOffset come from the log's last block. isLowerBound
// says that the ledger's time before the restart may have been ahead of the result.
func (r *Replica) restoreClocks(
	walls sortedBounds, corrections clockCorrections, lastBlockOffset time.Duration,
) (clocks sortedBounds, isLowerBound bool) {
	rank, medianRank := r.getStartRank(walls.count), r.getMedianRank()
	isBefore := func(candidate *sortedBounds, offset time.Duration) bool {
		return candidate.highs[rank]+maxClockStep < offset
	}
	clocks = r.sortWallClocks(0, nil, corrections)
	medianLow, medianHigh := r.getMedianBounds(&walls)
	if isBehind := isBefore(&clocks, medianLow); isBehind || clocks.lows[rank] > medianHigh+maxClockStep {
		// Either a refused step still applies, or the clocks were set while the group was down. If both are
		// possible, the earlier time is safe: it shortens no window.
		isStepKept := corrections.hasStep(medianRank) && !isBefore(&clocks, lastBlockOffset) &&
			(isBehind || isBefore(&walls, lastBlockOffset))
		if !isStepKept {
			clocks = walls
		}
		isLowerBound = true
	}
	// A member that has not restarted has counted monotonic time, which no step affects.
	low, high, isKnown := r.findPeerTime()
	if isKnown && (isBefore(&clocks, low) || clocks.lows[rank] > high+maxClockStep) {
		clocks.setAll(low, high)
		isLowerBound = true
	}
	if isBefore(&clocks, lastBlockOffset) {
		clocks.setAll(lastBlockOffset, lastBlockOffset)
		isLowerBound = true
	}
	return clocks, isLowerBound
}

// findPeerTime returns the bounds of the latest ledger time that a peer has reported.
func (r *Replica) findPeerTime() (low, high time.Duration, isKnown bool) {
	for _, peer := range r.peers {
		if bounds := &peer.clock.ledger; bounds.isKnown && (!isKnown || bounds.low > low) {
			low, high, isKnown = bounds.low, bounds.high, true
		}
	}
	return low, high, isKnown
}

func (s *sortedBounds) setAll(low, high time.Duration) {
	for index := range s.count {
		s.lows[index], s.highs[index] = low, high
	}
}

// hasStep reports whether the wall clock with medianRank is more than maxClockStep from block time.
func (c clockCorrections) hasStep(medianRank int) bool {
	// The slowest clock has the highest correction.
	return slices.Sorted(slices.Values(c))[len(c)-1-medianRank].Abs() > maxClockStep
}
