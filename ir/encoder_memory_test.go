package ir_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestEncoderAllocatesALargeBlockOnce(t *testing.T) {
	const packetCount, payloadSize = 512, 200 << 10
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(2)}
	packet := ir.NewPacket(ir.Hash{}, nil, make([]byte, payloadSize), attempt)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	ir.NewDeliveries(2, 1, slices.Repeat([]*ir.Packet{packet}, packetCount))
	runtime.ReadMemStats(&after)
	// The race detector doubles what slices.Grow allocates.
	if size, limit := after.TotalAlloc-before.TotalAlloc, uint64(packetCount*payloadSize*5/2); size > limit {
		t.Errorf("the encoder allocated %d bytes, expected at most %d", size, limit)
	}
}
