package ir_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// makeArrivedHistory decides a seeded subset of the packets of three deliveries, each after two hops.
func makeArrivedHistory(c *carrier, random *rand.Rand) *ir.History {
	history := &ir.History{Checkpoint: ir.Checkpoint{Ledger: 2, Height: 1, Time: 77}}
	for batch := range uint64(3) {
		var packets []*ir.Packet
		for sequence := range 1 + random.Uint64N(9) {
			packets = append(packets, newPacket(100*batch+sequence+1, 50, 2, 4))
		}
		delivery := c.seal(c.carry(packets))[0]
		arrival, err := delivery.Open(network, history.Checkpoint.Time)
		if err != nil {
			c.Fatal(err)
		}
		history.Arrivals = append(history.Arrivals, &arrival)
		packets = slices.Clone(arrival.Packets)
		shuffle(random, packets)
		for _, packet := range packets[:max(len(packets)-random.IntN(4), 1)] {
			decision := ir.Decision{Packet: packet, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}
			history.Decisions = append(history.Decisions, decision)
		}
	}
	history.OutcomesProof = ir.SealCheckpoint(&history.Checkpoint, nil, history.ComputeLeaves())
	return history
}

func TestHistoryWithDeliveriesHasTheSameJourneys(t *testing.T) {
	isSeen := map[int]bool{}
	for seed := range uint64(100) {
		history := makeArrivedHistory(newCarrier(t), rand.New(rand.NewPCG(seed, 0)))
		encoded := history.Encode()
		decoded, err := ir.DecodeHistory(network, encoded)
		if err != nil || !bytes.Equal(decoded.Encode(), encoded) {
			t.Fatalf("seed %d: the history has another encoding after decoding, or the error %v", seed, err)
		}
		isSeen[len(decoded.Arrivals)] = true
		for index := range history.Decisions {
			expected, _ := history.BuildJourney(index)
			if actual, err := decoded.BuildJourney(index); err != nil || fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("seed %d: journey %d is %v with the error %v, expected %v", seed, index, actual, err, expected)
			}
		}
		if _, err := ir.DecodeHistory(network, encoded[:len(encoded)*int(seed)/100]); err == nil {
			t.Fatalf("seed %d: a truncated history is accepted", seed)
		}
	}
	if len(isSeen) != 4 {
		t.Fatalf("the numbers of stored deliveries are %v, expected 0 to 3", isSeen)
	}
}

// Earlier releases read versions 1 and 2 only, and a record's size counts against the history's limit.
func TestHistoryHasTheLowestVersionThatEncodesIt(t *testing.T) {
	decisions := []ir.Decision{{Packet: newForwardedPackets(t)[0], Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}}
	for index, history := range []ir.History{{}, {RevisionDigest: ir.Hash{1}}, {CoverDistance: 1}} {
		history.Checkpoint.Ledger, history.Decisions = 1, decisions
		encoded := history.Encode()
		decoded, err := ir.DecodeHistory(network, encoded)
		if int(encoded[0]) != index+1 || err != nil || !bytes.Equal(decoded.Encode(), encoded) {
			t.Errorf("the version is %d and the error %v, expected version %d", encoded[0], err, index+1)
		}
	}
}
