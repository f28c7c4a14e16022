package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// An attempt releases the destination's results only up to the stream's oldest unsettled message. One
// client's stuck message would thus let the results of all others fill the quota. The source therefore
// names the results that it settles far above its watermark. If that release is lost, the watermark remains.

// getResultReleaseDistance returns how many sequences above the watermark need no release, because their
// results fill at most a sixteenth of the destination's quota.
func (g *Gateway) getResultReleaseDistance(stream *outStream) uint64 {
	quota := g.block.Registry.GetLedger(stream.Stream.Destination).Limits.WithDefaults().BacklogBytes
	return quota / 16 / (streamrules.ResultOverhead + ir.MaxResultSize)
}

// sendResultRelease tells the stream's destination over path that sequences have settled.
func (g *Gateway) sendResultRelease(stream *outStream, sequences []uint64, path ir.Path) {
	if len(sequences) == 0 || g.block.HasRulesV1() || g.links.CheckOutbound(path[0], ir.KindAcknowledge) != nil {
		return
	}
	slices.Sort(sequences)
	header := ir.Header{ID: ir.MessageID{Stream: stream.Stream}}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindAcknowledge, Path: path}
	g.links.EnqueuePacket(ir.NewPacket(g.block.Network, header.Append(nil), ir.EncodeResultRelease(sequences), attempt))
}

// receiveResultRelease marks results for releaseResults. It needs the evidence that an attempt's watermark needs.
func (g *Gateway) receiveResultRelease(packet *ir.Packet, header *ir.Header) *ir.Error {
	sequences, err := ir.DecodeResultRelease(packet.Payload)
	if err != nil {
		return ir.Errorf(ir.CodeMalformed, "result release: %v", err)
	}
	stream := g.inStreams[header.ID.Stream]
	if stream == nil || stream.Results.IsEmpty() { // only a registered application has results
		return nil
	}
	refusal := cmp.Or(g.restore.CheckAttemptIncarnation(packet, header.ID.Source),
		g.block.Batch.CheckPolicy(packet, &g.block.Registry.GetApplication(header.ID.Application).Policy))
	if refusal != nil {
		return refusal
	}
	for _, sequence := range sequences {
		if stream.Results.Contains(sequence) {
			stream.SettledResults.Add(sequence)
		}
	}
	return nil
}

// takeSettledResult removes from Results and returns a sequence that is at most settled or that a
// release has named. It returns 0 if there is none.
func (s *inStream) takeSettledResult(settled uint64) (sequence uint64) {
	switch {
	case !s.SettledResults.IsEmpty():
		sequence = s.SettledResults.Minimum()
		s.SettledResults.Remove(sequence)
	case !s.Results.IsEmpty() && s.Results.Minimum() <= settled:
		sequence = s.Results.Minimum()
	default:
		return 0
	}
	s.Results.Remove(sequence)
	return sequence
}
