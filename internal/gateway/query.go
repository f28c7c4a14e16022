package gateway

import (
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

// Query implements statemachine.Machine.
func (g *Gateway) Query(request []byte) ([]byte, *ir.Error) { return linkquery.Serve(g, request) }

// GetInbound implements linkquery.Server.
func (g *Gateway) GetInbound(link ir.LinkID) linkquery.Inbound {
	cursor := g.getCursor(link)
	inbound := linkquery.Inbound{Final: cursor, Admitted: cursor}
	if admitted := g.admission.links[link]; admitted != nil {
		inbound.Admitted = max(cursor, admitted.cursor)
	}
	return inbound
}

// ListOutboxes implements linkquery.Server.
func (g *Gateway) ListOutboxes() (outboxes []linkquery.Outbox) {
	for _, link := range g.state.Outbound {
		if first, next := link.batches.First(), link.batches.Next(); first < next {
			outboxes = append(outboxes, linkquery.Outbox{Link: link.Link, First: first, Next: next})
		}
	}
	return outboxes
}

// ReadBatch implements linkquery.Server.
func (g *Gateway) ReadBatch(link ir.LinkID, sequence uint64) []byte {
	if outbound := g.outbound[link]; outbound != nil {
		return outbound.batches.Read(sequence)
	}
	return nil
}

// IsBatchCold implements linkquery.Server.
func (g *Gateway) IsBatchCold(link ir.LinkID, sequence uint64) bool {
	outbound := g.outbound[link]
	return outbound != nil && outbound.batches.NeedsLogRead(sequence)
}

// PrefetchBatches implements linkquery.Server.
func (g *Gateway) PrefetchBatches(link ir.LinkID, first, count uint64) {
	if outbound := g.outbound[link]; outbound != nil {
		outbound.batches.Prefetch(first, count)
	}
}

// QueryProtocol implements linkquery.Server.
func (g *Gateway) QueryProtocol(link ir.LinkID, request []byte) ([]byte, *ir.Error) {
	profile, err := getInboundProfile(g.block.Registry, g.block.LedgerID, link)
	if err != nil {
		return nil, err
	}
	return g.block.Protocols[profile.Link.Protocol].Query(g.speculate(link, max(g.block.Time, g.admission.now)), request)
}

// ListPendingSources implements linkquery.Server.
func (g *Gateway) ListPendingSources() []ir.LedgerID {
	return g.restore.ListPendingSources()
}
