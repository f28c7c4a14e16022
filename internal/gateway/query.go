package gateway

import (
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

// Query implements statemachine.Machine.
func (g *Gateway) Query(request []byte) ([]byte, *ir.Error) { return linkquery.Serve(g, request) }

// ListPendingSources implements linkquery.Server.
func (g *Gateway) ListPendingSources() []ir.LedgerID {
	return g.restore.ListPendingSources()
}

// ListOutboxes implements linkquery.Server.
func (g *Gateway) ListOutboxes() (outboxes []linkquery.Outbox) {
	return g.links.ListOutboxes()
}

// ReadBatch implements linkquery.Server.
func (g *Gateway) ReadBatch(link ir.LinkID, sequence uint64) []byte {
	return g.links.ReadBatch(link, sequence)
}

// IsBatchCold implements linkquery.Server.
func (g *Gateway) IsBatchCold(link ir.LinkID, sequence uint64) bool {
	return g.links.IsBatchCold(link, sequence)
}

// PrefetchBatches implements linkquery.Server.
func (g *Gateway) PrefetchBatches(link ir.LinkID, first, count uint64) {
	g.links.PrefetchBatches(link, first, count)
}

// GetCheckpoint implements linkquery.Server.
func (g *Gateway) GetCheckpoint(height uint64) (ir.Checkpoint, *ir.Error) {
	return g.history.GetCheckpoint(height)
}

// NeedsHistorySearch implements linkquery.Server.
func (g *Gateway) NeedsHistorySearch(height uint64) bool {
	return g.history.NeedsHistorySearch(height)
}

// GetStreamEnds implements linkquery.Server.
func (g *Gateway) GetStreamEnds(destination ir.LedgerID) ir.StreamEnds {
	return g.source.GetStreamEnds(destination)
}

// ListWitnessedCheckpoints implements linkquery.Server.
func (g *Gateway) ListWitnessedCheckpoints(id ir.LedgerID) [][]byte {
	verified := g.witness.ListWitnessedCheckpoints(id)
	if len(verified) == 0 {
		return nil // The first one stands for the newest.
	}
	return append(verified, g.witness.ListLateCertificates(id)...)
}

// GetInbound implements linkquery.Server.
func (g *Gateway) GetInbound(link ir.LinkID) linkquery.Inbound {
	return g.admission.GetInbound(link)
}

// QueryProtocol implements linkquery.Server.
func (g *Gateway) QueryProtocol(link ir.LinkID, request []byte) ([]byte, *ir.Error) {
	return g.admission.QueryProtocol(link, request)
}
