package relayer

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestSpeedDoublesOnlyAfterATimelyProbeOfADelayedLink(t *testing.T) {
	const submittedAt, probeTimeout = time.Minute, time.Second
	for name, test := range map[string]struct {
		delayedUntil, elapsed time.Duration
		final                 uint64
		expectedCount         int
	}{
		"final":       {submittedAt, probeTimeout, 1, 4},
		"pending":     {submittedAt, probeTimeout, 0, 3},
		"late":        {submittedAt, probeTimeout + 1, 0, 0},
		"final late":  {submittedAt, 2 * probeTimeout, 1, 0},
		"not delayed": {0, probeTimeout, 1, 3},
	} {
		p := pacer{doublingCount: 3, delayedUntil: test.delayedUntil}
		p.recordBatch(&ir.Delivery{Sequence: 1}, submittedAt)
		if p.adjustSpeed(test.final, probeTimeout, submittedAt+test.elapsed); p.doublingCount != test.expectedCount {
			t.Errorf("%s: doublingCount is %d, expected %d", name, p.doublingCount, test.expectedCount)
		}
	}
}

func TestOnlyBatchesWithoutTransitKeepADoubledSpeed(t *testing.T) {
	for path, expectedCount := range map[ir.Path]int{{2}: 3, {2, 4}: 0} {
		attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: path}
		bundle := ir.RawBundle{Packets: []ir.RawPacket{{Header: []byte("header"), Attempt: attempt}}}
		p := pacer{doublingCount: 3}
		if p.recordBatch(&ir.Delivery{Sequence: 1, Body: bundle.Encode()}, time.Minute); p.doublingCount != expectedCount {
			t.Errorf("over the path %v doublingCount is %d, expected %d", path, p.doublingCount, expectedCount)
		}
	}
}
