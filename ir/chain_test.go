package ir_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// sealLinked returns packets, which have one next link, as the next checkpoint of chain.
func sealLinked(chain *ir.Chain, packets ...*ir.Packet) *ir.Delivery {
	deliveries := (&ir.Encoder{Chain: chain}).AppendDeliveries(nil, packets[0].GetNextLink(), 1, packets)
	chain.Seal(&ir.Checkpoint{Ledger: 1, Height: chain.Count + 1, Time: ir.Time(chain.Count + 1)}, deliveries, nil)
	return deliveries[0]
}

func openPackets(t *testing.T, delivery *ir.Delivery) []*ir.Packet {
	t.Helper()
	arrival, err := delivery.Open(network, 1)
	if err != nil || arrival.BodyErr != nil {
		t.Fatal(err, arrival.BodyErr)
	}
	return arrival.Packets
}

func TestAncestryIsCarriedOnlyWhereItBridgesAGap(t *testing.T) {
	// carry returns the last body of a packet that follows the previous one on its path after gap checkpoints.
	carry := func(gap int, span ir.Duration) (body, stored []byte) {
		source := ir.Chain{GetGroupSpan: func(ir.LinkID) ir.Duration { return span }}
		sealLinked(&source, newPacket(1, 0, 2, 4, 6))
		for range gap {
			sealLinked(&source, newPacket(1, 0, 2, 8))
		}
		packets := openPackets(t, sealLinked(&source, newPacket(1, 0, 2, 4, 6)))
		last := sealLinked(new(ir.Chain), openPackets(t, sealLinked(new(ir.Chain), packets...))...)
		return last.Body, ir.EncodeBundle(openPackets(t, last))
	}
	shortBody, shortStored := carry(0, ir.Second)
	for _, test := range []struct {
		gap, hashCount int
		span           ir.Duration
	}{{1, 1, ir.Second}, {15, 15, ir.Second}, {16, 0, ir.Second}, {10, 0, 5}} {
		body, stored := carry(test.gap, test.span)
		if hashCount := (len(body) - len(shortBody)) / len(ir.Hash{}); hashCount != test.hashCount {
			t.Errorf("%+v: the body has %d skipped hashes", test, hashCount)
		}
		if len(stored) != len(shortStored) {
			t.Errorf("%+v: the destination stores %d bytes, expected %d", test, len(stored), len(shortStored))
		}
	}
}
