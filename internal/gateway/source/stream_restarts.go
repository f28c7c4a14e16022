package source

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/ir"
)

// maxStreamRestartCount bounds outStream.Restarts.
const maxStreamRestartCount = 16

// streamRestart says that the sequences from First on were saved after Time. If an undetected rollback has reused one,
// that tells its first sender so even after the digest is pruned.
type streamRestart struct {
	First uint64
	Time  ir.Time
}

// markRestart precedes each message that stream saves.
func (s *Source) markRestart(stream *outStream) {
	restartedAt := s.restore.GetLastRestartTime()
	if restartedAt == 0 {
		return
	}
	added := streamRestart{First: stream.GetNextSequence(), Time: restartedAt}
	if stream.findRestartBefore(added.First) < added.Time {
		stream.Restarts = collections.AppendBounded(stream.Restarts, added, maxStreamRestartCount)
	}
}

// findRestartBefore returns the time of the last known restart before sequence was saved, or 0.
func (s *outStream) findRestartBefore(sequence uint64) ir.Time {
	for _, restart := range slices.Backward(s.Restarts) {
		if restart.First <= sequence {
			return restart.Time
		}
	}
	return 0
}
