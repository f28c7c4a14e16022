package admission

import (
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// getTiming returns the timing of a transaction that is not a delivery.
func getTiming(transaction ir.Transaction) statemachine.Timing {
	switch transaction := transaction.(type) {
	case *ir.ClientTransaction:
		return statemachine.Timing{StartsMessages: true}
	case *ir.CursorTransaction:
		return statemachine.Timing{HasNoOutput: true, IsDeferrable: true}
	case *ir.SkipTransaction:
		return statemachine.Timing{OrderKey: uint64(transaction.Start.Link)}
	case *ir.ProtocolTransaction:
		// A window starts at the time of its claim's block, which the leader's view must predict exactly.
		return statemachine.Timing{HasNoOutput: true, IsImmediate: true}
	}
	return statemachine.Timing{}
}

// getBatchTiming reads the timing from a bundle that is not verified, which can only move the end of a block.
func getBatchTiming(current *registry.Registry, delivery *ir.Delivery, bundle *ir.RawBundle) statemachine.Timing {
	timing := statemachine.Timing{HasNoOutput: true, OrderKey: uint64(delivery.Link)}
	arrival := links.GetEarliestArrival(current, delivery.Link, delivery.Checkpoint)
	for index := range bundle.Packets {
		packet := &bundle.Packets[index]
		remainingHopCount := max(packet.Attempt.Path.Len()-len(packet.HopIndices)-1, 0)
		timing.HasNoOutput = timing.HasNoOutput && remainingHopCount == 0
		if packet.Attempt.Kind != ir.KindDeliver {
			continue
		}
		floorTime := arrival
		for _, hopIndex := range packet.HopIndices {
			if hopIndex < len(bundle.Hops) {
				hop := &bundle.Hops[hopIndex]
				earliestAt := links.GetEarliestArrival(current, hop.Link, hop.Checkpoint)
				floorTime = floorTime.Add(earliestAt.Sub(hop.ReceivedAt))
			}
		}
		if earliest := &timing.FloorTimes[remainingHopCount]; *earliest == 0 || floorTime < *earliest {
			*earliest = floorTime
		}
	}
	return timing
}
