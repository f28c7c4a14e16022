package ir_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// sealLinked returns packets, which have one next link, as the next checkpoint of chain.
func sealLinked(chain *ir.Chain, packets ...*ir.Packet) *ir.Delivery {
	deliveries := (&ir.Encoder{Chain: chain}).AppendDeliveries(nil, packets[0].GetNextLink(), 1, packets)
	chain.Seal(&ir.Checkpoint{Ledger: 1, Height: chain.Count + 1, Time: ir.Time(chain.Count + 1)}, deliveries, nil)
	return deliveries[0]
}

func openPackets(tb testing.TB, delivery *ir.Delivery) []*ir.Packet {
	tb.Helper()
	arrival, err := delivery.Open(network, 1)
	if err != nil || arrival.BodyErr != nil {
		tb.Fatal(err, arrival.BodyErr)
	}
	return arrival.Packets
}

// newLinkedBundle returns a bundle with gaps, and with a skipped hash that its packet does not need.
func newLinkedBundle(tb testing.TB) []byte {
	var chain ir.Chain
	sealLinked(&chain, newPacket(1, 0, 2, 4, 6))
	sealLinked(&chain, newPacket(2, 0, 2, 8))
	bundle := ir.NewRawBundle(openPackets(tb, sealLinked(&chain, newPacket(3, 0, 2, 4, 6))))
	bundle.Packets[0].Gaps = [ir.MaxHops]uint8{0, 1}
	return bundle.Encode()
}

// hasGapsOrSkippedHashes reads a well-formed bundle.
func hasGapsOrSkippedHashes(encoded []byte) bool {
	const hashSize = len(ir.Hash{})
	bundle, _ := ir.DecodeRawBundle(encoded)
	return slices.ContainsFunc(bundle.Packets, func(p ir.RawPacket) bool { return p.Gaps != [ir.MaxHops]uint8{} }) ||
		slices.ContainsFunc(bundle.Hops, func(hop ir.RawHop) bool {
			reader := wire.NewReader(hop.Proof)
			prefix := reader.Byte()
			if prefix == 5 { // a cover path: body hashes, height and time
				reader.Fixed(hashSize * int(reader.Uint()))
				_, _, prefix = reader.Uint(), reader.Uint(), reader.Byte()
			}
			reader.Fixed(hashSize)
			return prefix == 4 && reader.Uint() > 0
		})
}

func haveEqualReceipts(packets []*ir.Packet, encoded []byte) bool {
	decoded, _ := ir.DecodeBundle(network, encoded)
	return slices.EqualFunc(packets, decoded, func(a, b *ir.Packet) bool { return a.LastReceipt == b.LastReceipt })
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
