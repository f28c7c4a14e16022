package gateway

import (
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

// ListOutboxes implements linkquery.FinalState.
func (g *Gateway) ListOutboxes() (outboxes []linkquery.Outbox) {
	for _, link := range g.state.Outbound {
		for _, outbox := range link.ListOutboxes() {
			if first, next := outbox.GetRange(); first < next {
				id := link.Link.Sublink(outbox.Sublink)
				outboxes = append(outboxes, linkquery.Outbox{Sublink: id, First: first, Next: next})
			}
		}
	}
	return outboxes
}

// ReadBatch implements linkquery.FinalState.
func (g *Gateway) ReadBatch(id ir.SublinkID, sequence uint64) []byte {
	if outbox := g.links.outbound[id.Link()].FindOutbox(id.Index()); outbox != nil {
		return outbox.ReadBatch(sequence)
	}
	return nil
}

// IsBatchCold implements linkquery.FinalState.
func (g *Gateway) IsBatchCold(id ir.SublinkID, sequence uint64) bool {
	if outbox := g.links.outbound[id.Link()].FindOutbox(id.Index()); outbox != nil {
		return outbox.IsBatchCold(sequence)
	}
	return false
}

// PrefetchBatches implements linkquery.FinalState.
func (g *Gateway) PrefetchBatches(id ir.SublinkID, first, count uint64) {
	if outbox := g.links.outbound[id.Link()].FindOutbox(id.Index()); outbox != nil {
		outbox.PrefetchBatches(first, count)
	}
}
