package source

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/retry"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/ir"
)

// outStream is the source's side of a stream.
type outStream struct {
	// GroupedStream has the groups up to rules version 3, and Retry those of later versions.
	routegroup.GroupedStream
	Retry retry.Stream `json:",omitzero"`
	// Digests has those of the unsettled and the recently settled messages above UnboundThrough.
	Digests seqset.DigestLog
	// UnboundThrough is the last sequence that was saved under rules version 1.
	UnboundThrough uint64
	// Resolved holds the sequences whose verdict in Settled is an administrator's.
	Resolved seqset.Set
	// ConflictSequence is as in inspect.Stream.
	ConflictSequence uint64
	// HighestReported is the highest sequence that the destination acknowledged although it was not saved.
	HighestReported uint64 `json:",omitempty"`
	// Matched has the outcomes that are left of the acknowledgement that is being applied.
	Matched []ir.OutcomeRange `json:",omitempty"`
	// Restarts has the first sequence after each of the ledger's last restarts.
	Restarts []streamRestart `json:",omitempty"`

	// heightCache maps the sequences of large unsettled messages to the heights that saved them. Only reads fill it.
	heightCache map[uint64]uint64
}

func (s *Source) attachOutStream(stream *outStream) {
	stream.Attach(s.block, s.links)
	s.groupsV3.AddStream(&stream.GroupedStream)
	s.retry.AddStream(&stream.Retry, stream.Stream, &stream.SavedStream)
	stream.Digests.Attach(s.block.Store, stream.Stream)
	s.outStreams.Add(stream.Stream, stream)
}

func (s *Source) openOutStream(id ir.Stream) *outStream {
	stream := s.outStreams.Get(id)
	if stream == nil {
		stream = &outStream{GroupedStream: routegroup.GroupedStream{SavedStream: backlog.NewSavedStream(id)}}
		s.state.OutStreams = append(s.state.OutStreams, stream)
		s.attachOutStream(stream)
		s.skipTo(stream, s.block.Ledger.Incarnation.GetOffset()+1)
	}
	return stream
}

// findOutStream returns the stream of a message that this ledger saved.
func (s *Source) findOutStream(id ir.MessageID) (*outStream, *ir.Error) {
	stream := s.outStreams.Get(id.Stream)
	if stream == nil || id.Sequence == 0 || id.Sequence >= stream.GetNextSequence() ||
		stream.Settled.FindUnknown(id.Sequence) != nil {
		return nil, ir.Errorf(ir.CodeUnknownMessage, "%s has saved no message %s", s.block.Ledger.Name,
			s.block.Registry.FormatMessageID(id))
	}
	return stream, nil
}
