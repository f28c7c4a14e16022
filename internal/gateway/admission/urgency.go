package admission

import "github.com/fallowmere/hopgate/ir"

// A message should reach its destination's block within overheadBudget of its floor, counted from its
// source's block. Each hop that is still ahead keeps hopReserve of that. A packet that is more than
// maxRecoverableDelay behind gains little from an early block (journal/cpu.md).
const overheadBudget, hopReserve, maxRecoverableDelay ir.Duration = 145, 25, 100

// getBatchDueTime returns the earliest block time at which a message of the batch exceeds its budget, or 0.
// The bundle is not verified, which is safe because the result only moves the end of a block.
func (c *Controller) getBatchDueTime(delivery *ir.Delivery, bundle *ir.RawBundle, now ir.Time) (dueAt ir.Time) {
	arrival := c.getEarliestArrival(delivery.Link, delivery.Checkpoint)
	for index := range bundle.Packets {
		packet := &bundle.Packets[index]
		if packet.Attempt.Kind != ir.KindDeliver {
			continue
		}
		slack := overheadBudget - hopReserve*ir.Duration(packet.Attempt.Path.Len()-len(packet.HopIndices)-1)
		for _, hopIndex := range packet.HopIndices {
			if hopIndex < len(bundle.Hops) {
				hop := &bundle.Hops[hopIndex]
				slack -= hop.ReceivedAt.Sub(c.getEarliestArrival(hop.Link, hop.Checkpoint))
			}
		}
		if due := arrival.Add(slack); now.Sub(due) <= maxRecoverableDelay && (dueAt == 0 || due < dueAt) {
			dueAt = due
		}
	}
	return dueAt
}

// getEarliestArrival returns the time at which a batch of checkpoint would pass link without overhead.
func (c *Controller) getEarliestArrival(link ir.LinkID, checkpoint ir.Checkpoint) ir.Time {
	profile := c.parts.Block.Registry.GetProfile(link)
	if profile == nil {
		return checkpoint.Time
	}
	return checkpoint.Time.Add(profile.From.FinalityDelay + profile.Link.ChallengeWindow)
}
