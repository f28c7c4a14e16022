package admission

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// getTiming returns the timing of a transaction that is not a delivery. The zero Timing is an ordering barrier, which
// revisions, fences and rollback evidence need: they can stop what is admitted after them. Rare kinds have it too.
func (c *Controller) getTiming(transaction ir.Transaction) statemachine.Timing {
	background := statemachine.Timing{HasNoOutput: true, MayBeOvertaken: true, IsDeferrable: true}
	switch transaction := transaction.(type) {
	case *ir.ClientTransaction:
		return statemachine.Timing{MayBeOvertaken: true, StartsMessages: true, MessageCount: len(transaction.Operations)}
	case *ir.CursorTransaction:
		return background
	case *ir.CheckpointTransaction:
		if transaction.Checkpoint.Ledger != c.parts.Block.LedgerID {
			return background
		}
	case *ir.ProtocolTransaction:
		// A window starts at the time of its claim's block, which the leader's view then predicts exactly. Without
		// interim blocks, each such block would need a certificate.
		return statemachine.Timing{HasNoOutput: true, IsImmediate: c.parts.Block.HasRulesV4()}
	}
	return statemachine.Timing{}
}

// getBatchTiming reads the timing from a bundle that is not verified, which can only move the end of a block.
func (c *Controller) getBatchTiming(delivery *ir.Delivery, bundle *ir.RawBundle) statemachine.Timing {
	timing := statemachine.Timing{HasNoOutput: true, MayBeOvertaken: true, OrderKey: uint64(delivery.Link)}
	arrival := c.getEarliestArrival(delivery.Link, delivery.Checkpoint)
	for index := range bundle.Packets {
		packet := &bundle.Packets[index]
		remainingHopCount := max(packet.Attempt.Path.Len()-len(packet.HopIndices)-1, 0)
		timing.HasNoOutput = timing.HasNoOutput && remainingHopCount == 0
		if packet.Attempt.Kind != ir.KindDeliver {
			continue
		}
		timing.MessageCount++
		floorTime := arrival
		for _, hopIndex := range packet.HopIndices {
			if hopIndex < len(bundle.Hops) {
				hop := &bundle.Hops[hopIndex]
				floorTime = floorTime.Add(c.getEarliestArrival(hop.Link, hop.Checkpoint).Sub(hop.ReceivedAt))
			}
		}
		if earliest := &timing.FloorTimes[remainingHopCount]; *earliest == 0 || floorTime < *earliest {
			*earliest = floorTime
		}
	}
	return timing
}

// getEarliestArrival returns the time at which a batch of checkpoint would pass link without overhead.
func (c *Controller) getEarliestArrival(link ir.LinkID, checkpoint ir.Checkpoint) ir.Time {
	profile := c.parts.Block.Registry.GetProfile(link)
	if profile == nil {
		return checkpoint.Time
	}
	return checkpoint.Time.Add(profile.From.FinalityDelay + profile.Link.ChallengeWindow)
}
