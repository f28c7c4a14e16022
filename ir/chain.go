package ir

import (
	"crypto/sha256"
	"maps"
	"slices"
)

// maxSentGap bounds the gaps that a Chain bridges. Twice as much adds 20 to 40% to the ancestry's bytes, and saves
// 4% of the signature checks (journal/decisions/hash-linked-checkpoints.md).
const maxSentGap = 15

// Chain links a ledger's checkpoints that have batches. It also works out which skipped checkpoints a receiver or
// a destination needs in order to connect a batch to the previous one that it got; that affects only their cost.
//
// The zero value is an empty chain. The exported fields are replicated state, and their names are a disk format.
type Chain struct {
	Incarnation Incarnation
	// Count is the number of linked checkpoints, which are numbered from 1.
	Count uint64
	// BodyHashes and Times are those of the last maxSentGap checkpoints. Roots has their roots after one more.
	Roots      []Hash
	BodyHashes HashList
	Times      []Time
	// LastUses maps a route, which is a first and a last link, to the number of the last checkpoint with a packet on
	// it. It has only the routes of the last routeSweepInterval + maxSentGap checkpoints, and at most maxRouteCount.
	LastUses map[uint64]uint64

	// GetGroupSpan, unless nil, estimates the longest time between two batches that the receiver of link verifies
	// together. It must be deterministic.
	GetGroupSpan func(link LinkID) Duration `json:"-"`
}

const routeSweepInterval, maxRouteCount = 64, 1 << 13

// useRoute records that the next checkpoint has a packet on a route, and returns the gap to bridge for it.
func (c *Chain) useRoute(first, last LinkID) uint8 {
	route := uint64(first)<<32 | uint64(last)
	lastUse, isKnown := c.LastUses[route]
	if c.LastUses == nil {
		c.LastUses = map[uint64]uint64{}
	}
	if isKnown || len(c.LastUses) < maxRouteCount {
		c.LastUses[route] = c.Count + 1
	}
	if !isKnown || lastUse >= c.Count || c.Count-lastUse > uint64(len(c.Times)) {
		return 0
	}
	skippedTimes := c.Times[len(c.Times)-int(c.Count-lastUse):]
	if c.GetGroupSpan != nil && skippedTimes[len(skippedTimes)-1].Sub(skippedTimes[0]) > c.GetGroupSpan(last) {
		return 0
	}
	return uint8(len(skippedTimes))
}

// markGaps sets the gap of each of packets, which are sorted, for its hop on link. It returns the longest gap that
// they or the link's receiver need. A nil chain has no gaps.
func (c *Chain) markGaps(link LinkID, packets []*Packet) (maxGap uint8) {
	if c == nil {
		return 0
	}
	maxGap = c.useRoute(link, link)
	previousLast, gap := link, uint8(0)
	for _, packet := range packets {
		remaining := packet.getRemainingLinks()
		if len(remaining) == 0 { // A gateway puts no such packet on a link.
			continue
		}
		if last := remaining[len(remaining)-1]; last != previousLast {
			previousLast, gap = last, c.useRoute(link, last)
		}
		packet.gaps[packet.hopCount], maxGap = gap, max(maxGap, gap)
	}
	return maxGap
}

// Seal is SealCheckpoint, and links the checkpoint to the chain if it has deliveries. A nil chain links nothing.
func (c *Chain) Seal(checkpoint *Checkpoint, deliveries []*Delivery, outcomeLeaves []Hash) (outcomesProof []byte) {
	if c == nil || len(deliveries) == 0 {
		return SealCheckpoint(checkpoint, deliveries, outcomeLeaves)
	}
	// A certificate of a restored ledger must not authenticate a checkpoint from before the restore.
	if incarnation := checkpoint.GetIncarnation(); len(c.Roots) == 0 || incarnation != c.Incarnation {
		c.Incarnation, c.Roots, c.BodyHashes, c.Times = incarnation, []Hash{{}}, nil, nil
	}
	previous := ancestry{roots: c.Roots, skipped: c.BodyHashes}
	outcomesProof, bodyHash := sealCheckpoint(checkpoint, &previous, deliveries, outcomeLeaves)
	if len(c.Times) == maxSentGap {
		c.Roots, c.Times = slices.Delete(c.Roots, 0, 1), slices.Delete(c.Times, 0, 1)
		c.BodyHashes = slices.Delete(c.BodyHashes, 0, sha256.Size)
	}
	c.Roots, c.Times = append(c.Roots, checkpoint.Root), append(c.Times, checkpoint.Time)
	c.BodyHashes = append(c.BodyHashes, bodyHash[:]...)
	if c.Count++; c.Count%routeSweepInterval == 0 {
		maps.DeleteFunc(c.LastUses, func(_, lastUse uint64) bool { return lastUse+maxSentGap < c.Count })
	}
	return outcomesProof
}
