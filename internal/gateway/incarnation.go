package gateway

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// endIncarnation stops the rest of the block if next restores this ledger.
func (g *Gateway) endIncarnation(next *registry.Registry) {
	id := g.block.LedgerID
	if next.GetLedger(id).Incarnation == g.current.nextRegistry.GetLedger(id).Incarnation {
		return
	}
	g.block.IsIncarnationEnded = true
	g.restore.EndIncarnation(next, g.current.clockLag)
	g.skipLostMessages(next.GetLedger(id).Incarnation.GetOffset())
}

// startIncarnations handles each ledger whose incarnation has increased since the registry before.
func (g *Gateway) startIncarnations(before *registry.Registry) {
	g.dropRollbackEvidence()
	isRestored := g.block.IsIncarnationEnded
	if isRestored {
		g.restore.StartIncarnation(g.history.HasArchiveCursor())
		g.links.SkipLostBatches(g.block.Ledger.Incarnation.GetOffset())
		g.history.StartIncarnation()
	}
	g.links.FollowRestoredSenders()
	for _, other := range g.block.Registry.Records().Ledgers {
		recorded := g.state.StreamEnds[other.ID].Incarnation
		if !g.block.HasRulesV3() {
			previous := before.GetLedger(other.ID)
			if previous == nil {
				continue
			}
			recorded = previous.Incarnation
		}
		// Ends that this ledger recorded before its own restore may lack the messages of lost blocks.
		if other.ID != g.block.LedgerID && (other.Incarnation > recorded || isRestored && other.Incarnation > 0) {
			g.recordStreamEnds(other.ID, other.Incarnation)
		}
	}
}

// skipLostMessages moves the outbound streams above offset.
func (g *Gateway) skipLostMessages(offset uint64) {
	for _, stream := range g.state.OutStreams {
		if next := stream.GetNextSequence(); next <= offset {
			lost := inspect.SequenceRange{Stream: stream.Stream, First: next, Last: offset}
			g.restore.AddUnknownRange(lost)
			g.skipTo(stream, offset+1)
		}
	}
}

// getStreamEnd returns the sequence of the next message of application to destination.
func (g *Gateway) getStreamEnd(destination ir.LedgerID, application string) uint64 {
	id := ir.Stream{Source: g.block.LedgerID, Destination: destination, Application: application}
	if stream := g.outStreams[id]; stream != nil {
		return stream.GetNextSequence()
	}
	return g.block.Ledger.Incarnation.GetOffset() + 1
}

func (g *Gateway) recordStreamEnds(destination ir.LedgerID, incarnation ir.Incarnation) {
	recorded := ir.StreamEnds{Source: g.block.LedgerID, Destination: destination, Incarnation: incarnation}
	for _, record := range g.block.Registry.Records().Applications {
		if next := g.getStreamEnd(destination, record.Name); next > 1 {
			recorded.Ends = append(recorded.Ends, ir.StreamEnd{Application: record.Name, Next: next})
		}
	}
	if g.state.StreamEnds == nil {
		g.state.StreamEnds = map[ir.LedgerID]ir.StreamEnds{}
	}
	g.state.StreamEnds[destination] = recorded
}

// GetStreamEnds implements linkquery.Server.
func (g *Gateway) GetStreamEnds(destination ir.LedgerID) ir.StreamEnds {
	return g.state.StreamEnds[destination]
}
