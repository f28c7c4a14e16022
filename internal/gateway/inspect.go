package gateway

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// GetRefusalBounds implements inspect.Gateway.
func (g *Gateway) GetRefusalBounds() (first, next uint64) { return g.block.GetRefusalBounds() }

// ListRefusals implements inspect.Gateway.
func (g *Gateway) ListRefusals(after uint64, limit int) []inspect.Refusal {
	return g.block.ListRefusals(after, limit)
}

// FindArrival implements inspect.Gateway.
func (g *Gateway) FindArrival(id ir.LinkID, senderHeight uint64) inspect.Arrival {
	return g.links.FindArrival(id, senderHeight)
}

// ListArrivals implements inspect.Gateway.
func (g *Gateway) ListArrivals(id ir.LinkID, limit int) inspect.ArrivalList {
	return g.links.ListArrivals(id, limit)
}

// LocateLog implements inspect.Gateway.
func (g *Gateway) LocateLog(log inspect.Log, after uint64, maxBytes int) inspect.Page {
	return g.history.LocateLog(log, after, maxBytes)
}

// ReadLog implements inspect.Gateway.
func (g *Gateway) ReadLog(log inspect.Log, after uint64, maxBytes int) inspect.Page {
	return g.history.ReadLog(log, after, maxBytes)
}

// GetPrunedCheckpoint implements inspect.Gateway.
func (g *Gateway) GetPrunedCheckpoint() ir.Checkpoint {
	return g.history.GetPrunedCheckpoint()
}

// OpenQuery implements inspect.Gateway.
func (g *Gateway) OpenQuery(name string, request []byte) (inspect.Query, *ir.Error) {
	return g.host.OpenQuery(name, request)
}

// QueryApplication implements inspect.Gateway.
func (g *Gateway) QueryApplication(name string, request []byte) ([]byte, *ir.Error) {
	return g.host.QueryApplication(name, request)
}

// LocateDecision implements inspect.Gateway.
func (g *Gateway) LocateDecision(id ir.MessageID, position uint64) inspect.Candidate {
	return g.destination.LocateDecision(id, position)
}

// GetDestinationStatus implements inspect.Gateway.
func (g *Gateway) GetDestinationStatus(id ir.MessageID) inspect.DestinationStatus {
	return g.destination.GetDestinationStatus(id)
}

// BuildProof implements inspect.Gateway.
func (g *Gateway) BuildProof(id ir.MessageID) (*ir.Proof, *ir.Error) {
	return g.destination.BuildProof(id)
}

// GetSourceStatus implements inspect.Gateway.
func (g *Gateway) GetSourceStatus(id ir.MessageID) (inspect.SourceStatus, *ir.Error) {
	return g.source.GetSourceStatus(id)
}

// ReadUnsettledPage implements inspect.Gateway.
func (g *Gateway) ReadUnsettledPage(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (page inspect.UnsettledPage) {
	return g.source.ReadUnsettledPage(after, limit, filter, now)
}

// ListUnsettled implements inspect.Gateway.
func (g *Gateway) ListUnsettled(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (statuses []inspect.SourceStatus) {
	return g.source.ListUnsettled(after, limit, filter, now)
}

// CheckRollback implements inspect.Gateway and linkquery.Server.
func (g *Gateway) CheckRollback() *ir.Error {
	return g.witness.CheckRollback()
}

// GetFenceTerm implements inspect.Gateway.
func (g *Gateway) GetFenceTerm() registry.Term {
	return g.revisions.GetFenceTerm()
}

// GetSettlement implements inspect.Gateway.
func (g *Gateway) GetSettlement(id ir.MessageID) inspect.Settlement {
	return g.source.GetSettlement(id)
}

// GetKeyResults implements inspect.Gateway.
func (g *Gateway) GetKeyResults(sender, key string) ([]ir.OperationResult, *ir.Error) {
	return g.producers.GetKeyResults(sender, key)
}

// GetSequences implements inspect.Gateway.
func (g *Gateway) GetSequences(stream ir.Stream, known *inspect.Sequences) (inspect.Sequences, bool) {
	verdicts, next := g.destination.GetDecided(stream), uint64(1)
	if stream.Source == g.block.LedgerID {
		verdicts, next = g.source.GetSettled(stream)
	}
	sequences := inspect.Sequences{Watermark: verdicts.Watermark, Count: verdicts.CountVerdicts(), Next: next}
	if sequences.Count == known.Count && sequences.Next == known.Next {
		return sequences, false
	}
	sequences.Above = verdicts.Above.GetBitmap().Clone()
	for _, unknown := range verdicts.Unknown {
		if unknown.First > verdicts.Watermark {
			sequences.Ranges = append(sequences.Ranges, unknown.First, unknown.End-unknown.First)
		}
	}
	return sequences, true
}
