package source

import (
	"crypto/sha256"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/ir"
)

// computeSentDigest hashes an unsettled message, which takes a read of its payload.
func (s *Source) computeSentDigest(stream *outStream, sequence uint64) ir.Hash {
	message := stream.LoadMessage(sequence)
	return ir.HashMessage(s.block.Network, message.Header, sha256.Sum256(message.Payload))
}

// storeUnboundDigests stores the digests that matching an acknowledgement needs of messages that were
// saved under rules version 1, as far as the budget allows. It reports whether all are stored.
func (s *Source) storeUnboundDigests(stream *outStream, packet *ir.Packet) bool {
	if stream == nil || stream.Settled.Watermark >= stream.UnboundThrough {
		return true
	}
	groups, err := ir.DecodeAcknowledgement(packet.Payload)
	if err != nil {
		return true // matchAcknowledgement refuses it
	}
	// The limit excludes the search for missing digests, so that each block makes progress.
	remaining := block.WorkLimits[block.WorkSettlement] - s.block.Work.GetUsed()
	for _, group := range groups {
		if group.Commitment == (ir.Hash{}) {
			continue
		}
		for _, sequence := range s.listMissingDigests(stream, group.Ranges) {
			if remaining <= 0 {
				return false
			}
			start := s.block.Work.GetUsed()
			stream.Digests.Add(seqset.DigestRecord{Sequence: sequence, Digest: s.computeSentDigest(stream, sequence)})
			remaining -= s.block.Work.GetUsed() - start
		}
	}
	return true
}

// listMissingDigests returns the unsettled sequences of ranges that have no stored digest.
func (s *Source) listMissingDigests(stream *outStream, ranges []ir.OutcomeRange) (sequences []uint64) {
	for _, outcomes := range ranges {
		end := min(outcomes.First+outcomes.Count, stream.UnboundThrough+1)
		for sequence := max(outcomes.First, stream.Settled.Watermark+1); sequence < end; sequence++ {
			s.block.Work.AddWork(block.KeyWork / 4)
			if stream.Settled.Get(sequence) == 0 && stream.Digests.FindRecord(sequence).Sequence == 0 {
				sequences = append(sequences, sequence)
			}
		}
	}
	return sequences
}

// MigrateSentMessages records which messages were saved under rules version 1.
func (s *Source) MigrateSentMessages() {
	for _, stream := range s.state.OutStreams {
		stream.UnboundThrough = stream.GetNextSequence() - 1
	}
}
