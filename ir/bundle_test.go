package ir_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/merkle"
)

var network = ir.Hash{1}

func newPacket(sequence uint64, payloadSize int, links ...ir.LinkID) *ir.Packet {
	header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: sequence}, Deadline: 99}
	return ir.NewPacket(network, header.Append(nil), bytes.Repeat([]byte{byte(sequence)}, payloadSize), ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(links...)})
}

// carrier passes packets over links without signatures, and remembers each sealed checkpoint.
type carrier struct {
	testing.TB
	height uint64
	roots  map[uint64]ir.Hash
}

func newCarrier(tb testing.TB) *carrier { return &carrier{TB: tb, roots: map[uint64]ir.Hash{}} }

// seal puts each of packets on its next link under one checkpoint.
func (c *carrier) seal(packets []*ir.Packet) (deliveries []*ir.Delivery) {
	var links []ir.LinkID
	packetsByLink := map[ir.LinkID][]*ir.Packet{}
	for _, packet := range packets {
		link := packet.GetNextLink()
		if packetsByLink[link] == nil {
			links = append(links, link)
		}
		packetsByLink[link] = append(packetsByLink[link], packet)
	}
	c.height++
	for _, link := range links {
		deliveries = append(deliveries, ir.NewDeliveries(link, 100*c.height, packetsByLink[link])...)
	}
	checkpoint := ir.Checkpoint{Ledger: 1, Height: c.height, Time: ir.Time(c.height)}
	ir.SealCheckpoint(&checkpoint, deliveries, []ir.Hash{{2}, {3}}[:c.height%3])
	c.roots[c.height] = checkpoint.Root
	return deliveries
}

// open decodes a delivery from its bytes and checks that every hop has its sealed root.
func (c *carrier) open(sent *ir.Delivery) []*ir.Packet {
	c.Helper()
	delivery, err := ir.DecodeDelivery(sent.Encode())
	if err != nil {
		c.Fatal(err)
	}
	if checkpoint, err := delivery.ComputeCheckpoint(); err != nil || checkpoint != sent.Checkpoint {
		c.Fatalf("ComputeCheckpoint = %v, %v, expected %v", checkpoint, err, sent.Checkpoint)
	}
	arrival, err := delivery.Open(network, ir.Time(c.height))
	if err != nil || arrival.BodyErr != nil {
		c.Fatalf("Open: %v, body error %v", err, arrival.BodyErr)
	}
	c.checkRoots(arrival.Packets)
	return arrival.Packets
}

func (c *carrier) checkRoots(packets []*ir.Packet) {
	c.Helper()
	for _, packet := range packets {
		for index, hop := range packet.Hops() {
			if expected := c.roots[hop.Checkpoint.Height]; hop.Checkpoint.Root != expected || hop.Link != packet.Attempt.Path[index] {
				c.Fatalf("hop %d on link %d has root %s, expected %s", index+1, hop.Link, hop.Checkpoint.Root, expected)
			}
		}
		if receipts := packet.ComputeReceipts(); receipts[len(receipts)-1] != packet.LastReceipt {
			c.Fatal("ComputeReceipts does not end with LastReceipt")
		}
	}
}

func (c *carrier) carry(packets []*ir.Packet) (arrived []*ir.Packet) {
	for _, delivery := range c.seal(packets) {
		arrived = append(arrived, c.open(delivery)...)
	}
	return arrived
}

func shuffle(random *rand.Rand, packets []*ir.Packet) {
	random.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
}

// carryRandomly splits, merges, reorders and drops packets at every hop, and returns those that
// complete their paths.
func carryRandomly(c *carrier, random *rand.Rand) (completed []*ir.Packet) {
	var waiting []*ir.Packet
	for sequence := range 1 + random.Uint64N(80) {
		links := make([]ir.LinkID, 1+random.IntN(ir.MaxHops))
		for index := range links {
			links[index] = ir.LinkID(2 + 2*random.IntN(3))
		}
		waiting = append(waiting, newPacket(sequence+1, random.IntN(8), links...))
	}
	for len(waiting) > 0 {
		if random.IntN(3) == 0 {
			shuffle(random, waiting)
		}
		count := 1 + random.IntN(len(waiting))
		arrived := c.carry(waiting[:count])
		if len(arrived) != count {
			c.Fatalf("%d of %d packets arrived", len(arrived), count)
		}
		waiting = waiting[count:]
		for _, packet := range arrived {
			if packet.GetNextLink() == 0 {
				completed = append(completed, packet)
			} else if random.IntN(10) > 0 {
				waiting = append(waiting, packet)
			}
		}
	}
	return completed
}

func TestRootsSurviveSplittingMergingAndPruning(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := newCarrier(t), rand.New(rand.NewPCG(seed, 0))
			completed := carryRandomly(c, random)
			if len(completed) == 0 {
				return
			}
			shuffle(random, completed)
			checkHistory(c, append(completed, completed[0]))
		})
	}
}

// checkHistory checks that each journey of a stored history has its packet's roots and receipt.
func checkHistory(c *carrier, packets []*ir.Packet) {
	history := &ir.History{Checkpoint: ir.Checkpoint{Ledger: 2, Height: 1, Time: 1}, Revision: 3}
	history.RevisionDigest = ir.Hash{9}
	for index, packet := range packets {
		history.Decisions = append(history.Decisions, ir.Decision{Packet: packet, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted, Result: []byte{byte(index)}}})
	}
	history.OutcomesProof = ir.SealCheckpoint(&history.Checkpoint, ir.NewDeliveries(2, 1, []*ir.Packet{newPacket(1, 1, 2)}), history.ComputeLeaves())
	decoded, err := ir.DecodeHistory(network, history.Encode())
	if err != nil {
		c.Fatal(err)
	}
	for index, packet := range packets {
		journey, err := decoded.BuildJourney(index)
		if err != nil {
			c.Fatal(err)
		}
		single, err := ir.DecodeBundle(network, journey.Bundle)
		if err != nil || len(single) != 1 || single[0].LastReceipt != packet.LastReceipt {
			c.Fatalf("journey %d has another receipt, or error %v", index, err)
		}
		c.checkRoots(single)
		leaf := journey.Outcome.Hash(single[0], 3, ir.Hash{9})
		root, err := merkle.ComputeProofRoot(journey.OutcomeProof, leaf, ir.MaxProofDepth)
		if err != nil || root != history.Checkpoint.Root {
			c.Fatalf("journey %d leads to root %s, error %v", index, root, err)
		}
		header, _ := ir.DecodeHeader(packet.Header)
		if found := decoded.Find(header.ID); found < 0 || packets[found] != packet {
			c.Fatalf("Find(%v) = %d, expected %d", header.ID, found, index)
		}
	}
}

func TestOversizeBatchesAreSplit(t *testing.T) {
	for name, test := range map[string]struct{ packetCount, payloadSize int }{
		"by count": {2*ir.MaxBatchPackets + 1, 1}, "by payloads": {5, ir.MaxPayloadSize}, "by overhead": {2, ir.MaxBatchSize / 2},
	} {
		t.Run(name, func(t *testing.T) {
			c, packets := newCarrier(t), make([]*ir.Packet, test.packetCount)
			for index := range packets {
				packets[index] = newPacket(uint64(index+1), test.payloadSize, 2, 4)
			}
			deliveries := c.seal(c.carry(slices.Clone(packets)))
			var arrived []*ir.Packet
			for index, delivery := range deliveries {
				if len(delivery.Encode()) > ir.MaxTransactionSize || delivery.Sequence != deliveries[0].Sequence+uint64(index) {
					t.Fatalf("batch %d has %d bytes and sequence %d", index, len(delivery.Body), delivery.Sequence)
				}
				arrived = append(arrived, c.open(delivery)...)
			}
			if len(deliveries) < 2 || !slices.EqualFunc(arrived, packets, func(a, b *ir.Packet) bool { return a.Digest == b.Digest }) {
				t.Fatalf("%d batches brought %d of %d packets, or in another order", len(deliveries), len(arrived), len(packets))
			}
		})
	}
}

func TestNoPacketsMakeNoDelivery(t *testing.T) {
	if deliveries := ir.NewDeliveries(2, 1, nil); len(deliveries) != 0 {
		t.Fatalf("got %d deliveries", len(deliveries))
	}
}

func TestUpstreamHopsAreStoredOnce(t *testing.T) {
	c := newCarrier(t)
	packets := c.carry(c.carry([]*ir.Packet{newPacket(1, 1, 2, 4, 8), newPacket(2, 1, 2, 4, 6), newPacket(3, 1, 2, 4, 8)}))
	if hopCount := len(ir.NewRawBundle(packets).Hops); hopCount != 2 {
		t.Fatalf("the bundle has %d hop records, expected 2", hopCount)
	}
}

func TestMalformedBundlesAreRefused(t *testing.T) {
	for name, mutate := range map[string]func(*ir.RawBundle){
		"no packets":           func(b *ir.RawBundle) { *b = ir.RawBundle{} },
		"unused hop":           func(b *ir.RawBundle) { b.Hops = append(b.Hops, b.Hops[0]) },
		"index past the end":   func(b *ir.RawBundle) { b.Packets[1].HopIndices = []int{0, 2} },
		"index out of order":   func(b *ir.RawBundle) { b.Packets[0].HopIndices = []int{1, 0} },
		"hop at two positions": func(b *ir.RawBundle) { b.Packets[1].HopIndices = []int{1, 1} },
		"unsorted packets":     func(b *ir.RawBundle) { slices.Reverse(b.Packets) },
		"missing leaf":         func(b *ir.RawBundle) { b.Packets = b.Packets[:1] },
		"surplus leaf":         func(b *ir.RawBundle) { b.Packets = append(b.Packets, b.Packets[1]) },
		"empty proof":          func(b *ir.RawBundle) { b.Hops[0].Proof = nil },
		"leftover proof bytes": func(b *ir.RawBundle) { b.Hops[0].Proof = append(b.Hops[0].Proof, 1) },
		"link zero":            func(b *ir.RawBundle) { b.Hops[0].Link = 0 },
		"oversize evidence":    func(b *ir.RawBundle) { b.Hops[0].Evidence = make([]byte, ir.MaxEvidenceSize+1) },
	} {
		c := newCarrier(t)
		bundle := ir.NewRawBundle(c.carry(c.carry([]*ir.Packet{newPacket(1, 1, 2, 4, 6), newPacket(2, 1, 2, 4, 8)})))
		mutate(&bundle)
		if _, err := ir.DecodeBundle(network, bundle.Encode()); !errors.Is(err, wire.ErrMalformed) && ir.GetCode(err) != ir.CodeMalformed {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}

func TestBadBodyKeepsTheDeliveryAuthentic(t *testing.T) {
	c := newCarrier(t)
	finished := []*ir.Packet{newPacket(1, 1, 2, 4, 6, 8)}
	for range ir.MaxHops {
		finished = c.carry(finished)
	}
	for name, test := range map[string]struct {
		body []byte
		code ir.Code
	}{
		"garbage":      {[]byte{9, 9}, ir.CodeMalformed},
		"fifth hop":    {ir.EncodeBundle(finished), ir.CodeMalformed},
		"other packet": {ir.EncodeBundle([]*ir.Packet{newPacket(2, 1, 2)}), ir.CodeBrokenChain},
	} {
		deliveries, checkpoint := ir.NewDeliveries(2, 1, []*ir.Packet{newPacket(1, 1, 2)}), ir.Checkpoint{Ledger: 1, Height: 1, Time: 1}
		deliveries[0].Body = test.body
		ir.SealCheckpoint(&checkpoint, deliveries, nil)
		arrival, err := deliveries[0].Open(network, 2)
		if err != nil || arrival.BodyErr == nil || arrival.BodyErr.Code != test.code || len(arrival.Packets) > 0 || arrival.Hop.Checkpoint != checkpoint {
			t.Errorf("%s: got %+v, %v", name, arrival, err)
		}
	}
}
