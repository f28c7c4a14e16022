package source

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// An attempt releases the destination's results only up to the stream's oldest unsettled message. One
// client's stuck message would thus let the results of all others fill the quota. The source therefore
// names the results that it settles far above its watermark. If that release is lost, the watermark remains.

// getResultReleaseDistance returns how many sequences above the watermark need no release, because their
// results fill at most a sixteenth of the destination's quota.
func (s *Source) getResultReleaseDistance(stream *outStream) uint64 {
	quota := s.block.Registry.GetLedger(stream.Stream.Destination).Limits.WithDefaults().BacklogBytes
	return quota / 16 / (streamrules.ResultOverhead + ir.MaxResultSize)
}

// sendResultRelease tells the stream's destination over path that sequences have settled.
func (s *Source) sendResultRelease(stream *outStream, sequences []uint64, path ir.Path) {
	if len(sequences) > 0 && !s.block.HasRulesV1() {
		slices.Sort(sequences)
		stream.SendControl(ir.EncodeResultRelease(sequences), path)
	}
}
