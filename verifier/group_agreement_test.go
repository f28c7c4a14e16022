package verifier_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// hopEdit is what the receiver of the last hop of bundle does to it.
type hopEdit struct {
	name string
	// isGenuine says that the sender has committed the packet at the hop's position.
	isGenuine bool
	apply     func(bundle *ir.RawBundle, hop *ir.RawHop)
}

var hopEdits = []hopEdit{
	{"none", true, func(*ir.RawBundle, *ir.RawHop) {}},
	{"first signature", true, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Evidence[40] ^= 1 }},
	{"last signature", true, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Evidence[len(hop.Evidence)-40] ^= 1 }},
	{"epoch", true, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Evidence[0] ^= 3 }},
	{"missing signer", false, func(_ *ir.RawBundle, hop *ir.RawHop) {
		hop.Evidence[1] &^= 1
		hop.Evidence = slices.Delete(hop.Evidence, 2, 2+len(ir.Signature{}))
	}},
	{"early receipt", true, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.ReceivedAt = hop.Checkpoint.Time }},
	{"payload", false, func(bundle *ir.RawBundle, _ *ir.RawHop) { alterPayload(bundle) }},
	{"time", false, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Checkpoint.Time-- }},
	{"height", false, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Checkpoint.Height-- }},
	{"incarnation", false, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Checkpoint.Height += ir.IncarnationSpan }},
	{"ledger", false, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Checkpoint.Ledger++ }},
	{"batch sequence", false, func(_ *ir.RawBundle, hop *ir.RawHop) { hop.Sequence++ }},
	{"cover path", true, func(_ *ir.RawBundle, hop *ir.RawHop) {
		hop.Proof = forge.ReplaceCoverPath(hop.Proof, hop.Checkpoint)
	}},
	{"cover path and payload", false, func(bundle *ir.RawBundle, hop *ir.RawHop) {
		alterPayload(bundle)
		hop.Proof = forge.ReplaceCoverPath(hop.Proof, hop.Checkpoint)
	}},
}

// sendWithEdit is send with the challenge windows and with policy. The receiver of hop editIndex applies edit.
func (l *linkedLine) sendWithEdit(edit hopEdit, editIndex int, policy ir.Policy, links ...ir.LinkID) *ir.Packet {
	l.height++
	network, message, now := l.Registry.Network(), forgetest.NewMessage(len(links)), l.getTime()
	message.Header.ID.Sequence, message.Header.Policy, message.Attempt.Path = l.height, policy, ir.NewPath(links...)
	packets := []*ir.Packet{ir.NewPacket(network, message.Header.Append(nil), []byte("hello"), message.Attempt)}
	for index, link := range links {
		profile := l.Registry.GetProfile(link)
		position := forge.Position{Sequence: l.height, Height: l.height, Time: now, Chain: &l.chains[profile.From.ID]}
		delivery, err := l.Deliver(link, position, packets...)
		l.Check(err)
		arrival, err := delivery.Open(network, now.Add(profile.Link.ChallengeWindow))
		l.Check(err)
		if packets = arrival.Packets; index == editIndex {
			bundle := ir.NewRawBundle(packets)
			edit.apply(&bundle, &bundle.Hops[index])
			packets, err = ir.DecodeBundle(network, bundle.Encode())
			l.Check(err)
		}
		now = packets[0].Hops()[index].ReceivedAt
	}
	return packets[0]
}

func getArrivalTime(packet *ir.Packet) ir.Time { return packet.Hops()[len(packet.Hops())-1].ReceivedAt }

func getChainCode(batch *verifier.Batch, packet *ir.Packet) ir.Code {
	if _, err := batch.CheckChain(packet, ir.LedgerID(1+len(packet.Hops()))); err != nil {
		return err.Code
	}
	return ""
}

// checkAlone returns the code of a full check of packet, in which each hop that has a cover has the cover's evidence.
func (l *linkedLine) checkAlone(packet *ir.Packet) ir.Code {
	for index, hop := range packet.Hops() {
		if hop.Cover != nil {
			packet = packet.WithHop(index, hop.Cover.Extend(l.Registry.Network(), hop))
		}
	}
	packets, err := ir.DecodeBundle(l.Registry.Network(), ir.EncodeBundle([]*ir.Packet{packet}))
	l.Check(err)
	batch := newChecker(l.Registry).NewBatch(getArrivalTime(packets[0]))
	batch.AddPacket(packets[0])
	batch.Verify()
	return getChainCode(batch, packets[0])
}

// A group refuses no packet that is valid alone, and gives each the code that an offline verifier gives to its proof.
func TestGroupAgreesWithAFullCheckAtEveryHop(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const packetCount = 12
	random, rescuedHops := rand.New(rand.NewPCG(3, 4)), map[[2]int]bool{}
	for round := range 120 {
		l, hopCount := newLinkedLine(t), 2+round%3
		l.addParallelLinks()
		l.height = 1
		var packets []*ir.Packet
		var edits []hopEdit
		var editIndices []int
		var codesAlone []ir.Code
		for index := range packetCount {
			if index == packetCount/2 { // The old epoch ends before, within or after the group.
				end := l.getTime().Add(ir.Duration(random.IntN(3))*forgetest.Window - 2)
				l.Rotate(end, []string{"a-attestor", "b-validator", "c-proposer", "c-watcher", "d-attestor"}[random.IntN(5)])
			}
			edit, editIndex := hopEdits[max(random.IntN(2*len(hopEdits))-len(hopEdits), random.IntN(3))], random.IntN(hopCount)
			policy := ir.Policy{MinThreshold: uint8(max(random.IntN(16)-11, 0))}
			links := []ir.LinkID{[]ir.LinkID{2, 2, 10, 12, 14}[random.IntN(5)], 4, 6, 8}[:hopCount]
			packets = append(packets, l.sendWithEdit(edit, editIndex, policy, links...))
			edits, editIndices = append(edits, edit), append(editIndices, editIndex)
		}
		group := newChecker(l.Registry).NewGroup()
		var batches []*verifier.Batch
		for index, packet := range packets {
			codesAlone, batches = append(codesAlone, l.checkAlone(packet)), append(batches, group.NewBatch(getArrivalTime(packet)))
			batches[index].AddPacket(packet)
		}
		group.Verify()
		for index, packet := range packets {
			code, edit := getChainCode(batches[index], packet), edits[index]
			mayDiffer := edit.isGenuine && codesAlone[index] == ir.CodeInvalidSignature
			if proofCode := l.checkAlone(packet); code != proofCode || code != codesAlone[index] && !mayDiffer ||
				code == "" && !edit.isGenuine {
				t.Fatalf("round %d, packet %d, edit %q at hop %d of %d: the code is %q in the group, %q alone and %q in a proof",
					round, index, edit.name, editIndices[index]+1, hopCount, code, codesAlone[index], proofCode)
			}
			if code == "" && mayDiffer {
				rescuedHops[[2]int{hopCount, editIndices[index]}] = true
			}
		}
	}
	if len(rescuedHops) != 2+3+4 {
		t.Errorf("covers replaced invalid signatures at {hop count, hop index} %v, expected at every hop", rescuedHops)
	}
}

// Ledgers a and d share attestors. Whoever controls d can put a checkpoint that names a into d's chain.
func TestChainOfAnotherLedgerCoversNoHop(t *testing.T) {
	l := newLinkedLine(t)
	l.addParallelLinks()
	forged := l.send(corruptSignature, 10, 4)
	l.chains[4] = l.chains[1]
	anchor := l.sendWithEdit(hopEdits[0], 0, ir.Policy{}, 2, 4, 6, 8).Hops()[3]
	group := newChecker(l.Registry).NewGroup()
	batch := group.NewBatch(anchor.ReceivedAt)
	batch.AddPacket(forged)
	anchorResult := batch.AddHop(anchor)
	group.Verify()
	if code := getChainCode(batch, forged); anchorResult.Err != nil || code != ir.CodeInvalidSignature {
		t.Errorf("the anchor has the error %v and the forged hop the code %q", anchorResult.Err, code)
	}
}

// A hub chooses the order of its packets, so an ancestor can arrive after its anchor, when their epoch has ended.
func TestAnchorInAnEarlierBlockCoversNoHopAfterTheEndOfItsEpoch(t *testing.T) {
	for _, keySet := range []string{"a-attestor", "b-validator", "c-proposer", "c-watcher", "d-attestor"} {
		l := newLinkedLine(t)
		ancestor := l.sendWithEdit(hopEdits[0], 0, ir.Policy{}, 2, 4, 6, 8)
		anchor := l.sendWithEdit(hopEdits[0], 0, ir.Policy{}, 2, 4, 6, 8)
		end := getArrivalTime(anchor)
		l.Rotate(end, keySet)
		group := newChecker(l.Registry).NewGroup()
		before, after := group.NewBatch(end), group.NewBatch(end+1)
		before.AddPacket(anchor)
		after.AddPacket(ancestor)
		group.Verify()
		codes := []ir.Code{getChainCode(before, anchor), getChainCode(after, ancestor)}
		if expected := []ir.Code{"", ir.CodeInactiveProfile}; !slices.Equal(codes, expected) {
			t.Errorf("at the end of the epoch of %s the codes are %q, expected %q", keySet, codes, expected)
		}
	}
}

// A stored cover names no key set, so that of another link of the ledger can have the hop's checkpoint and epochs.
func TestProofSkipsACoverOfOtherSigners(t *testing.T) {
	l := newLinkedLine(t)
	l.addParallelLinks()
	packets := []*ir.Packet{l.send(nil, 10, 4), l.send(corruptSignature, 2, 4), l.send(nil, 10, 4), l.send(nil, 2, 4)}
	l.expectCodes(t, packets, "", "", "", "")
	corrupted, otherCover := packets[1].Hops()[0], packets[0].Hops()[0].Cover
	if otherCover.Extend(l.Registry.Network(), corrupted) == nil {
		t.Fatal("the cover of link 10 lacks the checkpoint of the corrupted hop")
	}
	covers := func(yield func(*ir.Cover, error) bool) { _ = yield(otherCover, nil) && yield(corrupted.Cover, nil) }
	journey := &ir.Journey{Bundle: ir.EncodeBundle(packets[1:2])}
	if refusal := verifier.ReplaceInvalidEvidence(l.Registry, protocols, journey, covers); refusal != nil {
		t.Fatal(refusal)
	}
	replaced, err := ir.DecodeBundle(l.Registry.Network(), journey.Bundle)
	l.Check(err)
	l.expectCodes(t, replaced, "")
}

// The other hops of a packet with a revoked hop are not verified, so they must not cover a hop.
func TestHopOfAnInactivePacketIsNoAnchor(t *testing.T) {
	l := newLinkedLine(t)
	revoked := l.sendWithEdit(hopEdits[0], 0, ir.Policy{}, 2, 4, 6)
	l.Rotate(0, "b-validator")
	l.chains[1], l.height = ir.Chain{}, 0 // The next first hop has the same height, and is earlier in the group.
	packets := []*ir.Packet{l.sendWithEdit(hopEdits[1], 0, ir.Policy{}, 2, 4, 6), revoked}
	group := newChecker(l.Registry).NewGroup()
	batch := group.NewBatch(getArrivalTime(revoked))
	for _, packet := range packets {
		batch.AddPacket(packet)
	}
	batch.SkipInactivePackets(packets)
	group.Verify()
	codes := []ir.Code{getChainCode(batch, packets[0]), getChainCode(batch, revoked)}
	if expected := []ir.Code{ir.CodeInvalidSignature, ir.CodeInactiveProfile}; !slices.Equal(codes, expected) {
		t.Errorf("the codes are %q, expected %q", codes, expected)
	}
}

// Evidence of another epoch is valid for the checkpoint, but it would change the hop's receipt.
func TestCoverOfAnotherEpochExtendsNoHop(t *testing.T) {
	l := newLinkedLine(t)
	hop := l.send(nil, 2, 4).Hops()[0]
	l.Rotate(forgetest.Deadline, "a-attestor")
	for _, isSameEpoch := range []bool{true, false} {
		cover := ir.Cover{FirstRoot: hop.Checkpoint.Root, Anchor: hop.Checkpoint, Evidence: hop.Evidence}
		if !isSameEpoch {
			var err error
			cover.Evidence, err = l.SignCheckpoint(hop.Link, hop.Checkpoint)
			l.Check(err)
		}
		if isExtended := cover.Extend(l.Registry.Network(), hop) != nil; isExtended != isSameEpoch {
			t.Errorf("isSameEpoch=%t: isExtended=%t", isSameEpoch, isExtended)
		}
	}
}

func TestChainStartsAgainInEachIncarnation(t *testing.T) {
	l := newLinkedLine(t)
	zeroAncestry := forge.EncodeAncestry(ir.Hash{}, nil)
	for _, step := range []uint64{0, ir.IncarnationSpan} {
		l.height += step
		for _, isFirst := range []bool{true, false} {
			proof := ir.NewRawBundle([]*ir.Packet{l.send(nil, 2)}).Hops[0].Proof
			if bytes.HasPrefix(proof, zeroAncestry) != isFirst {
				t.Errorf("the checkpoint at height %d has the proof %x; isFirst=%t", l.height, proof, isFirst)
			}
		}
	}
}

// The validators of a are also the attestors of link 10, and sign another digest there.
func TestAnotherProtocolWithTheSameKeySetCoversNoHop(t *testing.T) {
	l, roles := newLinkedLine(t), map[string]string{"attestor": "a-validator"}
	l.Revise(registry.Records{Links: []registry.Link{
		{ID: 10, Between: [2]ir.LedgerID{1, 2}, Protocol: "committee", KeySets: [2]map[string]string{roles, roles}},
		{ID: 12, Between: [2]ir.LedgerID{1, 2}, Protocol: "light_client"},
	}})
	l.expectCodes(t, []*ir.Packet{l.send(corruptSignature, 12, 4), l.send(nil, 10, 4)}, ir.CodeInvalidSignature, "")
}

func TestCoveredHopNeedsAValidPosition(t *testing.T) {
	l := newLinkedLine(t)
	l.height = math.MaxUint64 // The next height is 0.
	ancestor, anchor := l.send(nil, 2), l.send(nil, 2)
	l.expectCodes(t, []*ir.Packet{anchor, ancestor}, "", ir.CodeMalformed)
	if ancestor.Hops()[0].Cover != nil {
		t.Error("the hop at height 0 has a cover")
	}
}
