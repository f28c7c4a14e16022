package destination

import (
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/ir"
)

// GetDecided returns the verdicts of the stream with id, which later blocks change.
func (d *Destination) GetDecided(id ir.Stream) *seqset.VerdictSet {
	if stream := d.inStreams.Get(id); stream != nil {
		return &stream.Decided
	}
	return &seqset.VerdictSet{}
}
