package destination

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestDestinationClosesOnlyAGapBelowManySettledDecisions(t *testing.T) {
	const first, last = 1 << 40, 1<<40 + maxDecidedAboveGap + 5
	stream := &inStream{SourceSettled: first + 5, Release: releaseBound{Through: last}}
	context := &block.Context{Ledger: &registry.Ledger{RulesVersion: registry.RulesVersion}, State: &block.State{}}
	destination := &Destination{block: context, state: &State{InStreams: []*inStream{stream}}}
	for sequence := uint64(first); sequence <= last; sequence++ {
		stream.Decided.Add(sequence, ir.VerdictExecuted)
	}
	if destination.PruneDigests(); stream.Decided.Get(1) != 0 {
		t.Fatal("the gap is closed below unsettled decisions")
	}
	stream.SourceSettled = last
	destination.PruneDigests()
	if d := &stream.Decided; d.Watermark != last || d.Get(1) != ir.VerdictUnknown ||
		d.Get(first) != ir.VerdictExecuted {
		t.Fatalf("the watermark is %d, the gap %s and the first decision %s", d.Watermark, d.Get(1), d.Get(first))
	}
}
