package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// donorBlockCount is the most blocks whose deliveries can have the last one's as their donor.
const donorBlockCount = 1 + ir.MaxForwardedCoverLength

func createPacket(n *forgetest.Network, message forgetest.Message, sequence uint64) *ir.Packet {
	message.Header.ID.Sequence = sequence
	return ir.NewPacket(n.Registry.Network(), message.Header.Append(nil), nil, message.Attempt)
}

// createBlocks returns one block, a millisecond after the previous one, for each of batches on link.
func createBlocks(n *forgetest.Network, link ir.LinkID, batches [][]*ir.Packet) (blocks []statemachine.Block) {
	chain := new(ir.Chain)
	for index, packets := range batches {
		height, now := uint64(index+1), forgetest.Start.Add(ir.Duration(index))
		position := forge.Position{Sequence: height, Height: height, Time: now, Chain: chain}
		if hops := packets[0].Hops(); len(hops) > 0 {
			position.Time = hops[len(hops)-1].ReceivedAt
		}
		delivery, err := n.Deliver(link, position, packets...)
		n.Check(err)
		blocks = append(blocks, statemachine.Block{
			Height: height, Time: max(now, position.Time), Transactions: [][]byte{delivery.Encode()},
		})
	}
	return blocks
}

// createMixedBlocks returns blocks of ledger 2. Each has terminalCount messages for it, and one for ledger 3.
func createMixedBlocks(n *forgetest.Network, terminalCount uint64) []statemachine.Block {
	var batches [][]*ir.Packet
	for index := range uint64(donorBlockCount) {
		packets := []*ir.Packet{createPacket(n, forgetest.NewMessage(2), 1+index)}
		for offset := range terminalCount {
			packets = append(packets, createPacket(n, forgetest.NewMessage(1), 1+index*terminalCount+offset))
		}
		batches = append(batches, packets)
	}
	return createBlocks(n, 2, batches)
}

func corruptSignatures(n *forgetest.Network, blocks []statemachine.Block) {
	for _, block := range blocks {
		delivery, err := ir.DecodeDelivery(block.Transactions[0])
		n.Check(err)
		delivery.Evidence[40] ^= 1
		block.Transactions[0] = delivery.Encode()
	}
}

// readForwardedPackets returns the packets in the outbox of ledger 2 towards ledger 3.
func readForwardedPackets(n *forgetest.Network, forwarder *gateway.Gateway) (packets []*ir.Packet) {
	for sequence := uint64(1); forwarder.ReadBatch(4, sequence) != nil; sequence++ {
		delivery, err := ir.DecodeDelivery(forwarder.ReadBatch(4, sequence))
		n.Check(err)
		decoded, err := ir.DecodeBundle(n.Registry.Network(), delivery.Body)
		n.Check(err)
		packets = append(packets, decoded...)
	}
	return packets
}

// expectValidFirstHops checks each hop without a cover, and returns the number of those that have a cover path.
func expectValidFirstHops(t *testing.T, signers *registry.Registry, packets []*ir.Packet) (coverPathCount int) {
	t.Helper()
	checker := verifier.Verifier{Registry: signers, Protocols: standard.NewSet(), Signatures: signature.NewVerifier(0)}
	for _, packet := range packets {
		batch, hop := checker.NewBatch(forgetest.Start), packet.Hops()[0]
		result := batch.AddHop(hop)
		batch.Verify()
		if expectCode(t, result.Err, ""); hop.SignedDigest != hop.Checkpoint.Hash(signers.Network()) {
			coverPathCount++
		}
	}
	return coverPathCount
}

// The history has a delivery as it arrived if most of its packets end here, and otherwise a bundle with the donor's evidence.
func TestCorruptDeliveryWithTerminalAndTransitPacketsHasProofs(t *testing.T) {
	for terminalCount, storedDeliveryCount := range map[uint64]int{1: 0, 7: 1} {
		t.Run(fmt.Sprint("terminalCount=", terminalCount), func(t *testing.T) {
			n := forgetest.NewWithRulesV4(t)
			blocks := createMixedBlocks(n, terminalCount)
			corruptSignatures(n, blocks[:donorBlockCount-1])
			replica := applyEntries(n, 2, 0, blocks)
			history, err := ir.DecodeHistory(n.Registry.Network(), readHistory(replica)[0])
			n.Check(err)
			expectEqual(t, "the deliveries in the first record", len(history.Arrivals), storedDeliveryCount)
			for sequence := range donorBlockCount * terminalCount {
				expectJourneyProof(t, n, replica, 1, sequence+1)
			}
			coverPathCount := expectValidFirstHops(t, n.Registry, readForwardedPackets(n, replica))
			expectEqual(t, "the forwarded hops with a cover path", coverPathCount, donorBlockCount-1)
		})
	}
}

// A forwarder's checkpoint commits to its donor's evidence, so replicas that chose differently would sign different roots.
func TestDonorsDependOnTheEntryAndTheRegistryAlone(t *testing.T) {
	type expectation struct{ forwardedCount, coverPathCount int }
	for name, expected := range map[string]expectation{
		"other revision": {4, 3}, "revocation": {2, 2}, "end of the epoch": {3, 2}, "refused donor": {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			n := forgetest.NewWithRulesV4(t)
			blocks, signers := createMixedBlocks(n, 1), n.Registry
			switch name {
			case "revocation":
				n.Rotate(0, "a-attestor")
			case "end of the epoch":
				n.Rotate(blocks[2].Time, "a-attestor")
			case "refused donor": // Batch 4 arrives as a gap.
				blocks[2].Transactions, blocks[3].Transactions = blocks[3].Transactions, blocks[2].Transactions
				fallthrough
			default:
				n.Revise(registry.Records{})
			}
			revision := ir.RevisionTransaction{Revision: n.Registry.Revisions()[0]}
			blocks[1].Transactions = append(blocks[1].Transactions, revision.Encode())
			replica := applyEntries(n, 2, 0, blocks)
			packets := readForwardedPackets(n, replica)
			expectEqual(t, "the counts", expectation{len(packets), expectValidFirstHops(t, signers, packets)}, expected)
			for restartHeight := uint64(1); restartHeight < donorBlockCount; restartHeight++ {
				restarted := applyEntries(n, 2, restartHeight, blocks)
				for sequence := uint64(1); sequence <= donorBlockCount; sequence++ {
					if !slices.Equal(restarted.ReadBatch(4, sequence), replica.ReadBatch(4, sequence)) {
						t.Errorf("a restart after height %d changes batch %d", restartHeight, sequence)
					}
				}
			}
		})
	}
}

// Messages 2 to 4 of an ordered channel wait for message 1, which arrives in a later entry and after a restart.
func TestWaitingMessageWithACoverPathAndACoverHasAProof(t *testing.T) {
	for _, isPathFalse := range []bool{false, true} {
		t.Run(fmt.Sprint("isPathFalse=", isPathFalse), func(t *testing.T) {
			n, message := forgetest.NewWithRulesV4(t), forgetest.NewMessage(2)
			message.Attempt.Settled = 0
			var sent [][]*ir.Packet
			var previous ir.Hash
			for sequence := uint64(1); sequence <= donorBlockCount; sequence++ {
				message.Header.ChannelSequence = sequence
				message.Header.Extension = ir.HeaderExtension{ApplicationVersion: 1, Predecessor: sequence - 1, PredecessorDigest: previous}
				packet := createPacket(n, message, sequence)
				sent, previous = append(sent, []*ir.Packet{packet}), packet.Digest
			}
			packets := readForwardedPackets(n, applyEntries(n, 2, 0, createBlocks(n, 2, append(sent[1:], sent[0]))))
			expectEqual(t, "the hops with a cover path", expectValidFirstHops(t, n.Registry, packets), donorBlockCount-1)
			if isPathFalse {
				bundle := ir.NewRawBundle(packets[:1])
				bundle.Hops[0].Proof = forge.ReplaceCoverPath(bundle.Hops[0].Proof, bundle.Hops[0].Checkpoint)
				edited, err := ir.DecodeBundle(n.Registry.Network(), bundle.Encode())
				n.Check(err)
				packets[0] = edited[0]
			}
			blocks := createBlocks(n, 4, slices.Collect(slices.Chunk(packets, 1)))
			waiting := applyEntries(n, 3, 0, blocks[:donorBlockCount-1]).GetOverview(forgetest.Start)
			expectEqual(t, "the executed count without message 1", waiting.Totals.Executed, 0)
			replica := applyEntries(n, 3, donorBlockCount-1, blocks[:donorBlockCount-1], blocks[donorBlockCount-1:])
			for sequence := range uint64(donorBlockCount) {
				expectJourneyProof(t, n, replica, 2, sequence+1)
			}
		})
	}
}
