package gateway

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
)

func TestDestinationClosesOnlyAGapBelowManySettledDecisions(t *testing.T) {
	const first, last = 1 << 40, 1<<40 + maxDecidedAboveGap + 5
	stream := &inStream{SourceSettled: first + 5}
	g := &Gateway{state: state{InStreams: []*inStream{stream}}, block: &block.Context{State: &block.State{Version: block.StateVersion}}}
	for sequence := uint64(first); sequence <= last; sequence++ {
		stream.Decided.Add(sequence, ir.VerdictExecuted)
	}
	if g.pruneDigests(); stream.Decided.Get(1) != 0 {
		t.Fatal("the gap is closed below unsettled decisions")
	}
	stream.SourceSettled = last
	g.pruneDigests()
	if d := &stream.Decided; d.Watermark != last || d.Get(1) != ir.VerdictUnknown ||
		d.Get(first) != ir.VerdictExecuted {
		t.Fatalf("the watermark is %d, the gap %s and the first decision %s", d.Watermark, d.Get(1), d.Get(first))
	}
}
