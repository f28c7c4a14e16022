package source

import (
	"bytes"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// SkipLostMessages moves the outbound streams above offset.
func (s *Source) SkipLostMessages(offset uint64) {
	for _, stream := range s.state.OutStreams {
		if next := stream.GetNextSequence(); next <= offset {
			lost := inspect.SequenceRange{Stream: stream.Stream, First: next, Last: offset}
			s.restore.AddUnknownRange(lost)
			s.skipTo(stream, offset+1)
		}
	}
}

// GetStreamEnd returns the sequence of the next message of application to destination.
func (s *Source) GetStreamEnd(destination ir.LedgerID, application string) uint64 {
	id := ir.Stream{Source: s.block.LedgerID, Destination: destination, Application: application}
	if stream := s.outStreams.Get(id); stream != nil {
		return stream.GetNextSequence()
	}
	return s.block.Ledger.Incarnation.GetOffset() + 1
}

func (s *Source) recordStreamEnds(destination ir.LedgerID, incarnation ir.Incarnation) {
	recorded := ir.StreamEnds{Source: s.block.LedgerID, Destination: destination, Incarnation: incarnation}
	for _, record := range s.block.Registry.Records().Applications {
		if next := s.GetStreamEnd(destination, record.Name); next > 1 {
			recorded.Ends = append(recorded.Ends, ir.StreamEnd{Application: record.Name, Next: next})
		}
	}
	if s.state.StreamEnds == nil {
		s.state.StreamEnds = map[ir.LedgerID]ir.StreamEnds{}
	}
	s.state.StreamEnds[destination] = recorded
}

// GetStreamEnds implements the method of linkquery.Server.
func (s *Source) GetStreamEnds(destination ir.LedgerID) ir.StreamEnds {
	return s.state.StreamEnds[destination]
}

// UpdateStreamEnds records the ends of the streams to each ledger that was restored since the registry before.
func (s *Source) UpdateStreamEnds(before *registry.Registry) {
	for _, other := range s.block.Registry.Records().Ledgers {
		recorded := s.state.StreamEnds[other.ID].Incarnation
		if !s.block.HasRulesV3() {
			previous := before.GetLedger(other.ID)
			if previous == nil {
				continue
			}
			recorded = previous.Incarnation
		}
		// Ends that this ledger recorded before its own restore may lack the messages of lost blocks.
		if other.ID != s.block.LedgerID && (other.Incarnation > recorded || s.block.IsIncarnationEnded && other.Incarnation > 0) {
			s.recordStreamEnds(other.ID, other.Incarnation)
		}
	}
}

// AreStreamEndsTrue reports whether encoded is what this ledger has recorded for destination.
func (s *Source) AreStreamEndsTrue(destination ir.LedgerID, encoded []byte) bool {
	recorded, isRecorded := s.state.StreamEnds[destination]
	return isRecorded && bytes.Equal(recorded.Encode(), encoded)
}
