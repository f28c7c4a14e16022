package links

import "github.com/fallowmere/hopgate/ir"

// getChain returns the chain that links the current block's checkpoint, or nil below rules version 4. A ledger starts
// to link in the block in which it starts to accept links, so no unlinked batch has a linked hop.
func (t *Table) getChain() *ir.Chain {
	if !t.block.HasRulesV4() {
		return nil
	}
	if t.state.Chain.GetGroupSpan == nil {
		t.state.Chain.GetGroupSpan = t.estimateEntrySpan
	}
	return &t.state.Chain
}

// estimateEntrySpan returns the longest time between two blocks of one log entry of the receiver of link.
func (t *Table) estimateEntrySpan(link ir.LinkID) ir.Duration {
	if profile := t.block.Registry.GetProfile(link); profile != nil {
		return profile.To.FinalityDelay * 2 / 5
	}
	return 0
}

// SealCheckpoint is ir.Chain.Seal for the current block, whose deliveries are from MakeBatches.
func (t *Table) SealCheckpoint(checkpoint *ir.Checkpoint, deliveries []*ir.Delivery, outcomeLeaves []ir.Hash) []byte {
	return t.getChain().Seal(checkpoint, deliveries, outcomeLeaves)
}
