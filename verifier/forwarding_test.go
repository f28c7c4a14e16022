package verifier_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

// deliverEach puts each of packets on its next link, in a checkpoint of its own.
func (l *linkedLine) deliverEach(packets []*ir.Packet) (deliveries []*ir.Delivery) {
	for _, packet := range packets {
		l.height++
		link, now := packet.GetNextLink(), forgetest.Start
		if len(packet.Hops()) > 0 {
			now = getArrivalTime(packet)
		}
		chain := &l.chains[l.Registry.GetProfile(link).From.ID]
		delivery, err := l.Deliver(link, forge.Position{Sequence: l.height, Height: l.height, Time: now, Chain: chain}, packet)
		l.Check(err)
		deliveries = append(deliveries, delivery)
	}
	return deliveries
}

// receiveInGroup checks deliveries as the blocks of one entry. It returns their packets, or nil for a refused one.
func (l *linkedLine) receiveInGroup(deliveries []*ir.Delivery) (packets []*ir.Packet) {
	group := newChecker(l.Registry).NewGroup()
	var checks []func() *ir.Error
	for _, delivery := range deliveries {
		now := delivery.Checkpoint.Time.Add(l.Registry.GetProfile(delivery.Link).Link.ChallengeWindow)
		arrival, err := delivery.Open(l.Registry.Network(), now)
		l.Check(err)
		batch, packet := group.NewBatch(now), arrival.Packets[0]
		if packets = append(packets, packet); packet.GetNextLink() != 0 {
			result := batch.AddForwardedHop(arrival.Hop)
			checks = append(checks, func() *ir.Error { return result.Err })
			continue
		}
		batch.AddPacket(packet)
		checks = append(checks, func() *ir.Error {
			_, refusal := batch.CheckChain(packet, ir.LedgerID(1+len(packet.Hops())))
			return refusal
		})
	}
	group.Verify()
	for index, check := range checks {
		if check() != nil {
			packets[index] = nil
		}
	}
	return packets
}

func (l *linkedLine) createPackets(count, hopCount int) (packets []*ir.Packet) {
	message := forgetest.NewMessage(hopCount)
	for range count {
		message.Header.ID.Sequence++
		packets = append(packets, ir.NewPacket(l.Registry.Network(), message.Header.Append(nil), nil, message.Attempt))
	}
	return packets
}

// hasValidLastHop checks the hop as the next ledger decodes it, without any cover.
func (l *linkedLine) hasValidLastHop(packet *ir.Packet) bool {
	decoded, err := ir.DecodeBundle(l.Registry.Network(), ir.EncodeBundle([]*ir.Packet{packet}))
	l.Check(err)
	batch := newChecker(l.Registry).NewBatch(getArrivalTime(packet))
	result := batch.AddHop(decoded[0].Hops()[len(packet.Hops())-1])
	batch.Verify()
	return result.Err == nil && decoded[0].LastReceipt == packet.LastReceipt
}

func countCheckedHops(packets []*ir.Packet, hopIndex int) (count int) {
	for _, packet := range packets {
		if packet.Hops()[hopIndex].Cover == nil {
			count++
		}
	}
	return count
}

func TestForwardersCheckEveryFourthHopAndTheDestinationOne(t *testing.T) {
	const checkedCount = 3
	for hopCount := 2; hopCount <= ir.MaxHops; hopCount++ {
		l := newLinkedLine(t)
		packets := l.createPackets(checkedCount*(1+ir.MaxForwardedCoverLength), hopCount)
		for hopIndex := range hopCount - 1 {
			packets = l.receiveInGroup(l.deliverEach(packets))
			if count := countCheckedHops(packets, hopIndex); count != checkedCount {
				t.Errorf("the receiver of hop %d checked %d hops, expected %d", hopIndex+1, count, checkedCount)
			}
		}
		// Without the last packet, the newest hops have cover paths.
		if packets = l.receiveInGroup(l.deliverEach(packets[:len(packets)-1])); slices.Contains(packets, nil) {
			t.Fatalf("the destination of %d hops refused a packet", hopCount)
		}
		for hopIndex := range hopCount {
			if count := countCheckedHops(packets, hopIndex); count != 1 {
				t.Errorf("the destination checked %d records of hop %d of %d, expected 1", count, hopIndex+1, hopCount)
			}
		}
		for index, packet := range packets {
			if code := l.checkAlone(packet); code != "" {
				t.Errorf("packet %d of %d hops has the code %q with the evidence of its covers", index, hopCount, code)
			}
		}
	}
}

func TestForwarderPassesOnOnlyValidEvidenceAndRefusesNoValidDelivery(t *testing.T) {
	const valid, corrupted, forged = 0, 1, 2
	random, repairedCounts := rand.New(rand.NewPCG(5, 6)), [ir.MaxHops - 1]int{}
	for range 40 {
		l := newLinkedLine(t)
		packets := l.createPackets(16, ir.MaxHops)
		for hopIndex := range repairedCounts {
			var deliveries []*ir.Delivery
			var kinds []int
			for _, delivery := range l.deliverEach(packets) {
				kind := max(random.IntN(10)-7, valid)
				switch {
				case random.IntN(8) == 0: // The next ancestry does not bridge this checkpoint.
					continue
				case kind == corrupted:
					delivery.Evidence[len(delivery.Evidence)-40] ^= 1
				case kind == forged:
					delivery.Checkpoint.Height++
				}
				deliveries, kinds = append(deliveries, delivery), append(kinds, kind)
			}
			packets = l.receiveInGroup(deliveries)
			for index, packet := range packets {
				isAccepted := packet != nil
				if kinds[index] != corrupted && isAccepted != (kinds[index] == valid) || isAccepted && !l.hasValidLastHop(packet) {
					t.Fatalf("hop %d, delivery %d of the kinds %v: accepted=%t, or with invalid evidence",
						hopIndex+1, index, kinds, isAccepted)
				}
				if isAccepted && kinds[index] == corrupted {
					repairedCounts[hopIndex]++
				}
			}
			packets = slices.DeleteFunc(packets, func(packet *ir.Packet) bool { return packet == nil })
		}
		if slices.Contains(l.receiveInGroup(l.deliverEach(packets)), nil) {
			t.Fatal("the destination refused a forwarded packet")
		}
	}
	if slices.Contains(repairedCounts[:], 0) {
		t.Errorf("the forwarders replaced %v invalid signatures, expected some at every hop", repairedCounts)
	}
}

// Stolen keys can sign a chain whose time decreases. A cover path along it would be malformed, and so would the
// forwarder's whole batch.
func TestForwarderAddsNoCoverPathThatCannotFollowTheHop(t *testing.T) {
	l := newLinkedLine(t)
	packets := l.createPackets(3+ir.MaxForwardedCoverLength, 2)
	var deliveries []*ir.Delivery
	for index, packet := range packets {
		position := forge.Position{Sequence: 1, Height: uint64(1 + index), Time: forgetest.Start, Chain: &l.chains[1]}
		if index == 1 { // The anchor can follow both of the first two, but this one cannot follow the first.
			position.Time--
		}
		delivery, err := l.Deliver(2, position, packet)
		l.Check(err)
		deliveries = append(deliveries, delivery)
	}
	for index, packet := range l.receiveInGroup(deliveries) {
		if packet == nil || !l.hasValidLastHop(packet) {
			t.Errorf("packet %d is refused, or has invalid evidence", index)
		}
	}
}

// The anchor is the hop's own checkpoint here, so the proof has no cover path at all.
func TestProofDropsAFalseCoverPath(t *testing.T) {
	l := newLinkedLine(t)
	genuine := l.send(nil, 2, 4)
	bundle := ir.NewRawBundle([]*ir.Packet{genuine})
	bundle.Hops[0].Proof = forge.ReplaceCoverPath(bundle.Hops[0].Proof, bundle.Hops[0].Checkpoint)
	edited, err := ir.DecodeBundle(l.Registry.Network(), bundle.Encode())
	l.Check(err)
	l.expectCodes(t, []*ir.Packet{edited[0], genuine}, "", "")
	if isReplaced := l.proveFromHistory(edited[0], new(ir.StoredCovers), new([][]byte)); !isReplaced {
		t.Error("the proof has the false cover path")
	}
}

// A ledger can get one sender's hops both directly and over a forwarder.
func TestHopWithACoverPathIsNoDonor(t *testing.T) {
	l := newLinkedLine(t)
	deliveries := l.deliverEach(l.createPackets(3, 2))
	upstream, err := ir.DecodeBundle(l.Registry.Network(), ir.EncodeBundle(l.receiveInGroup(deliveries)[1:2]))
	l.Check(err)
	direct, err := deliveries[0].Open(l.Registry.Network(), forgetest.Start)
	l.Check(err)
	group := newChecker(l.Registry).NewGroup()
	batch := group.NewBatch(forgetest.Start)
	anchor, forwarded := batch.AddHop(upstream[0].Hops()[0]), batch.AddForwardedHop(direct.Hop)
	group.Verify()
	if anchor.Err != nil || forwarded.Err != nil || !l.hasValidLastHop(direct.Packets[0]) {
		t.Errorf("the errors are %v and %v, or the forwarded evidence is invalid", anchor.Err, forwarded.Err)
	}
}

// editLastHop returns packet after edit, or nil if it no longer decodes.
func (l *linkedLine) editLastHop(packet *ir.Packet, edit hopEdit) *ir.Packet {
	bundle := ir.NewRawBundle([]*ir.Packet{packet})
	hop := &bundle.Hops[len(bundle.Hops)-1]
	hop.Evidence = slices.Clone(hop.Evidence) // A donor shares it.
	edit.apply(&bundle, hop)
	packets, err := ir.DecodeBundle(l.Registry.Network(), bundle.Encode())
	if err != nil {
		return nil
	}
	return packets[0]
}

// This is TestGroupAgreesWithAFullCheckAtEveryHop for hops that have the true cover paths of honest forwarders.
func TestGroupAgreesWithAFullCheckOnHopsWithCoverPaths(t *testing.T) {
	random, rescuedCount, refusedCount := rand.New(rand.NewPCG(7, 8)), 0, 0
	for round := range 60 {
		l, hopCount := newLinkedLine(t), 2+round%3
		packets, editIndex := l.createPackets(12, hopCount), random.IntN(hopCount-1)
		edits := make([]hopEdit, len(packets))
		for hopIndex := range hopCount - 1 {
			packets = l.receiveInGroup(l.deliverEach(packets))
			for index := 0; index < len(packets) && hopIndex == editIndex; index++ {
				edit := hopEdits[max(random.IntN(2*len(hopEdits))-len(hopEdits), random.IntN(2))]
				if edited := l.editLastHop(packets[index], edit); edited != nil {
					packets[index], edits[index] = edited, edit
				} else {
					edits[index] = hopEdits[0]
				}
			}
		}
		group := newChecker(l.Registry).NewGroup()
		var batches []*verifier.Batch
		var codesAlone []ir.Code
		for index, delivery := range l.deliverEach(packets) {
			now := delivery.Checkpoint.Time.Add(l.Registry.GetProfile(delivery.Link).Link.ChallengeWindow)
			arrival, err := delivery.Open(l.Registry.Network(), now)
			l.Check(err)
			packets[index] = arrival.Packets[0]
			codesAlone, batches = append(codesAlone, l.checkAlone(packets[index])), append(batches, group.NewBatch(now))
			batches[index].AddPacket(packets[index])
		}
		group.Verify()
		for index, packet := range packets {
			code, edit := getChainCode(batches[index], packet), edits[index]
			mayDiffer := edit.isGenuine && codesAlone[index] == ir.CodeInvalidSignature
			if proofCode := l.checkAlone(packet); code != proofCode || code != codesAlone[index] && !mayDiffer ||
				code == "" && !edit.isGenuine {
				t.Fatalf("round %d, packet %d, edit %q at hop %d of %d: the code is %q in the group, %q alone and %q in a proof",
					round, index, edit.name, editIndex+1, hopCount, code, codesAlone[index], proofCode)
			}
			if code == "" && mayDiffer {
				rescuedCount++
			} else if !edit.isGenuine {
				refusedCount++
			}
		}
	}
	if rescuedCount == 0 || refusedCount == 0 {
		t.Errorf("%d corrupt hops were covered and %d forged ones refused, expected some of each", rescuedCount, refusedCount)
	}
}
