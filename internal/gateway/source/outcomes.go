package source

import (
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/ir"
)

// logOutcome passes a settled message to OnOutcome. Replicas upgrade at different heights, so only a rules version
// gives their logs the same start.
func (s *Source) logOutcome(stream *outStream, header *ir.Header, caller string, outcome ir.Outcome) {
	if s.block.HasRulesV4() {
		s.OnOutcome(outcomelog.Entry{
			Origin:   outcomelog.Origin{Stream: stream.Stream, Sender: header.Sender, Caller: caller, Channel: header.Channel},
			Sequence: header.ID.Sequence, Outcome: outcome, IsResolved: stream.Resolved.Contains(header.ID.Sequence),
		})
	}
}

// GetSettled returns the verdicts of the stream with id, which later blocks change, and its next sequence.
func (s *Source) GetSettled(id ir.Stream) (verdicts *seqset.VerdictSet, next uint64) {
	if stream := s.outStreams.Get(id); stream != nil {
		return &stream.Settled, stream.GetNextSequence()
	}
	return &seqset.VerdictSet{}, 1
}

// GetSettlement implements the method of inspect.Gateway.
func (s *Source) GetSettlement(id ir.MessageID) inspect.Settlement {
	stream, err := s.findOutStream(id)
	if err != nil {
		return inspect.Settlement{}
	}
	digest, _ := s.findSentDigest(stream, id.Sequence)
	return inspect.Settlement{Digest: digest, Verdict: stream.Settled.Get(id.Sequence), IsResolved: stream.Resolved.Contains(id.Sequence)}
}
