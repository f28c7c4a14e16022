package verifier_test

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/forge/forgetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
	"github.com/fallowmere/hopgate/verifier"
)

// linkedLine is the test network with one chain of checkpoints per ledger.
type linkedLine struct {
	*forgetest.Network
	chains [6]ir.Chain
	height uint64
}

func newLinkedLine(t *testing.T) *linkedLine { return &linkedLine{Network: forgetest.New(t)} }

func (l *linkedLine) getTime() ir.Time { return forgetest.Start + ir.Time(l.height%ir.IncarnationSpan) }

// send carries a new message over links, in one new checkpoint of each sender. Unless editFirstHop is nil, the
// first forwarder applies it.
func (l *linkedLine) send(editFirstHop func(*ir.RawBundle), links ...ir.LinkID) *ir.Packet {
	l.height++
	network, message := l.Registry.Network(), forgetest.NewMessage(len(links))
	message.Header.ID.Sequence, message.Attempt.Path = l.height, ir.NewPath(links...)
	packets := []*ir.Packet{ir.NewPacket(network, message.Header.Append(nil), []byte("hello"), message.Attempt)}
	for index, link := range links {
		position := forge.Position{
			Sequence: l.height, Height: l.height, Time: l.getTime(),
			Chain: &l.chains[l.Registry.GetProfile(link).From.ID],
		}
		delivery, err := l.Deliver(link, position, packets...)
		l.Check(err)
		arrival, err := delivery.Open(network, position.Time)
		l.Check(err)
		if packets = arrival.Packets; index == 0 && editFirstHop != nil {
			bundle := ir.NewRawBundle(packets)
			editFirstHop(&bundle)
			packets, err = ir.DecodeBundle(network, bundle.Encode())
			l.Check(err)
		}
	}
	return packets[0]
}

func corruptSignature(bundle *ir.RawBundle) { bundle.Hops[0].Evidence[40] ^= 1 }

func alterPayload(bundle *ir.RawBundle) { bundle.Packets[0].Payload = []byte("forged") }

func backdateCheckpoint(bundle *ir.RawBundle) { bundle.Hops[0].Checkpoint.Time-- }

// checkGroup returns the code of each of packets, which are in one block each, at the time of their arrival.
func (l *linkedLine) checkGroup(signatures *signature.Verifier, packets ...*ir.Packet) (codes []ir.Code) {
	group := verifier.Verifier{Registry: l.Registry, Protocols: protocols, Signatures: signatures}.NewGroup()
	var batches []*verifier.Batch
	for index, packet := range packets {
		batches = append(batches, group.NewBatch(packet.Hops()[0].ReceivedAt))
		batches[index].AddPacket(packet)
	}
	group.Verify()
	codes = make([]ir.Code, len(packets))
	for index, packet := range packets {
		if _, err := batches[index].CheckChain(packet, ir.LedgerID(1+len(packet.Hops()))); err != nil {
			codes[index] = err.Code
		}
	}
	return codes
}

func (l *linkedLine) expectCodes(t *testing.T, packets []*ir.Packet, expected ...ir.Code) {
	t.Helper()
	if codes := l.checkGroup(signature.NewVerifier(64), packets...); !slices.Equal(codes, expected) {
		t.Errorf("the codes are %q, expected %q", codes, expected)
	}
}

// addParallelLinks adds links from a to b: 10 with other attestors, 12 as a light client and 14 with those of link 2.
func (l *linkedLine) addParallelLinks() {
	newCommitteeLink := func(id ir.LinkID, keySet string) registry.Link {
		roles := map[string]string{"attestor": keySet}
		return registry.Link{
			ID: id, Between: [2]ir.LedgerID{1, 2}, Protocol: "committee", KeySets: [2]map[string]string{roles, roles},
		}
	}
	l.Revise(registry.Records{Links: []registry.Link{
		newCommitteeLink(10, "d-attestor"), {ID: 12, Between: [2]ir.LedgerID{1, 2}, Protocol: "light_client"},
		newCommitteeLink(14, "a-attestor"),
	}})
}

func TestOnlyTheSameSignersCoverAHop(t *testing.T) {
	const invalid = ir.CodeInvalidSignature
	for anchorLink, expected := range map[ir.LinkID]ir.Code{2: "", 10: invalid, 12: invalid, 14: ""} {
		l := newLinkedLine(t)
		l.addParallelLinks()
		l.expectCodes(t, []*ir.Packet{l.send(corruptSignature, 2, 4), l.send(nil, anchorLink, 4)}, expected, "")
	}
}

func TestNoCoverCrossesAnEpochOrARestore(t *testing.T) {
	for _, change := range []func(*linkedLine){
		func(l *linkedLine) { l.Rotate(forgetest.Deadline, "a-attestor") },
		func(l *linkedLine) { l.height += ir.IncarnationSpan },
		func(l *linkedLine) { l.height, l.chains[1].Incarnation = l.height+ir.IncarnationSpan, 1 }, // the chain goes on
	} {
		l := newLinkedLine(t)
		corrupted := l.send(corruptSignature, 2, 4)
		change(l)
		l.expectCodes(t, []*ir.Packet{corrupted, l.send(nil, 2, 4)}, ir.CodeInvalidSignature, "")
	}
}

func TestEachCoveredHopNeedsAnActiveEpochAtItsOwnTime(t *testing.T) {
	l := newLinkedLine(t)
	packets := []*ir.Packet{l.send(nil, 2, 4), l.send(nil, 2, 4), l.send(nil, 2, 4), l.send(nil, 2, 4)}
	l.Rotate(forgetest.Start+2, "a-attestor")
	l.expectCodes(t, packets, "", "", ir.CodeInactiveProfile, ir.CodeInactiveProfile)
}

func TestOneCertificateCoversABoundedRunAcrossGaps(t *testing.T) {
	const stride = 8
	l := newLinkedLine(t)
	var packets []*ir.Packet
	for range 2 + ir.MaxCoverLength/stride {
		packets = append(packets, l.send(nil, 2, 4))
		for range stride - 1 {
			l.send(nil, 2)
		}
	}
	l.expectCodes(t, packets, make([]ir.Code, len(packets))...)
	for index, packet := range packets {
		if isCovered := packet.Hops()[0].Cover != nil; isCovered != (index > 0 && index < len(packets)-1) {
			t.Errorf("the first hop of packet %d of %d: covered=%t", index, len(packets), isCovered)
		}
	}
}

// proveFromHistory stores and loads packet, and verifies its proof. It returns whether the bundle had to change.
func (l *linkedLine) proveFromHistory(packet *ir.Packet, stored *ir.StoredCovers, records *[][]byte) bool {
	history := &ir.History{
		Checkpoint: ir.Checkpoint{Ledger: 3, Height: 1, Time: l.getTime()},
		Decisions:  []ir.Decision{{Packet: packet, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}},
	}
	history.OutcomesProof = ir.SealCheckpoint(&history.Checkpoint, nil, history.ComputeLeaves())
	index := uint64(len(*records)) + 1
	stored.AttachCovers(history, index)
	*records = append(*records, history.Encode())
	history, err := ir.DecodeHistory(l.Registry.Network(), (*records)[index-1])
	l.Check(err)
	journey, err := history.BuildJourney(0)
	l.Check(err)
	original := journey.Bundle
	covers := history.ListCovers(index, func(index uint64) ([]byte, error) { return (*records)[index-1], nil })
	if refusal := verifier.ReplaceInvalidEvidence(l.Registry, protocols, journey, covers); refusal != nil {
		l.Check(refusal)
	}
	proof, err := l.CompleteProof(3, &ir.Proof{Journey: journey})
	l.Check(err)
	l.Check(verifyInput(l.Registry, proof.Encode(), verifier.Expectation{}))
	return !bytes.Equal(original, journey.Bundle)
}

func TestForwarderCannotForgeAHopOrInvalidateAProof(t *testing.T) {
	const genuine, corrupted = 0, 1
	edits := []func(*ir.RawBundle){genuine: nil, corrupted: corruptSignature, alterPayload, backdateCheckpoint}
	random, replacedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 30 {
		l, warm := newLinkedLine(t), signature.NewVerifier(1024)
		var packets []*ir.Packet
		var kinds []int
		for range 10 {
			kind := max(random.IntN(2*len(edits))-len(edits), genuine)
			kinds, packets = append(kinds, kind), append(packets, l.send(edits[kind], 2, 4))
			l.checkGroup(warm, packets[len(packets)-1])
			for range random.IntN(3) {
				l.send(nil, 2)
			}
		}
		codes := l.checkGroup(warm, packets...)
		l.expectCodes(t, packets, codes...)
		var stored ir.StoredCovers
		var records [][]byte
		for index, packet := range packets {
			if isAccepted := codes[index] == ""; kinds[index] != corrupted && isAccepted != (kinds[index] == genuine) {
				t.Fatalf("the edits %v have the codes %q", kinds, codes)
			} else if !isAccepted {
				continue
			}
			for range random.IntN(3) { // The message waits.
				var err error
				packet, err = ir.DecodeStoredPacket(l.Registry.Network(), ir.AppendStoredPacket(nil, packet))
				l.Check(err)
			}
			if isReplaced := l.proveFromHistory(packet, &stored, &records); isReplaced != (kinds[index] == corrupted) {
				t.Fatalf("packet %d of the edits %v: replaced=%t", index, kinds, isReplaced)
			} else if isReplaced {
				replacedCount++
			}
		}
	}
	if replacedCount < 10 {
		t.Errorf("%d proofs needed a cover, expected at least 10", replacedCount)
	}
}

// Stolen keys can sign a chain whose time decreases. Its last checkpoint is then a descendant that violates L2.
func TestProofSkipsACoverWhoseAnchorCannotFollowTheHop(t *testing.T) {
	l := newLinkedLine(t)
	l.height = 10
	older := l.send(nil, 2, 4)
	l.height = 20
	corrupted, anchor := l.send(corruptSignature, 2, 4), l.send(nil, 2, 4)
	l.expectCodes(t, []*ir.Packet{corrupted, anchor}, "", "")
	l.height = 15
	for route := range l.chains[1].LastUses { // The next ancestry reaches back to older.
		l.chains[1].LastUses[route] = 1
	}
	l.expectCodes(t, []*ir.Packet{older, l.send(nil, 2, 4)}, "", "")
	covers := func(yield func(*ir.Cover, error) bool) {
		_ = yield(older.Hops()[0].Cover, nil) && yield(corrupted.Hops()[0].Cover, nil)
	}
	journey := &ir.Journey{Bundle: ir.EncodeBundle([]*ir.Packet{corrupted})}
	if refusal := verifier.ReplaceInvalidEvidence(l.Registry, protocols, journey, covers); refusal != nil {
		t.Fatal(refusal)
	}
	packets, err := ir.DecodeBundle(l.Registry.Network(), journey.Bundle)
	l.Check(err)
	l.expectCodes(t, packets, "")
}

// checkNextToGenuine returns the code of the first packet of forged, in a group that also has genuine.
// It requires that the group passes the own hop of forged only with valid evidence or with the genuine checkpoint.
func checkNextToGenuine(t *testing.T, n *forgetest.Network, forged, genuine *ir.Delivery) ir.Code {
	t.Helper()
	group := newChecker(n.Registry).NewGroup()
	now := genuine.Checkpoint.Time.Add(forgetest.Window + ir.Second)
	batch := group.NewBatch(now)
	arrival, err := forged.Open(n.Registry.Network(), now)
	if err != nil {
		return ir.CodeMalformed
	}
	own := batch.AddEvidence(forged.Link, arrival.Hop.Checkpoint, forged.Evidence) // as admission does
	forwarded := batch.AddForwardedHop(arrival.Hop)
	anchors, err := genuine.Open(n.Registry.Network(), now)
	n.Check(err)
	for _, packet := range slices.Concat(arrival.Packets, anchors.Packets) {
		batch.AddPacket(packet)
	}
	group.Verify()
	if own.Err != nil && forwarded.Err == nil && arrival.Hop.Checkpoint != anchors.Hop.Checkpoint {
		t.Errorf("the group passes the forged checkpoint %+v, whose evidence has the error %v", arrival.Hop.Checkpoint, own.Err)
	}
	refusal := cmp.Or(own.Err, arrival.BodyErr)
	if refusal == nil {
		_, refusal = batch.CheckChain(arrival.Packets[0], n.Registry.GetProfile(genuine.Link).To.ID)
	}
	if refusal == nil {
		return ""
	}
	return refusal.Code
}

func TestGenuineHopsCoverNoForgery(t *testing.T) {
	n := forgetest.NewLinked(t)
	n.Rotate(0, "b-validator", "c-proposer", "c-watcher", "d-attestor")
	for hopCount := 2; hopCount <= ir.MaxHops; hopCount++ {
		material := n.NewMaterial(forgetest.NewMessage(hopCount))
		for _, attack := range forge.ListAttacks() {
			forged, err := n.BuildAttack(attack, material)
			if hopCount < ir.MaxHops && errors.Is(err, forge.ErrNotApplicable) {
				continue
			}
			n.Check(err)
			expected := attack.Code
			if attack.IsReplay || attack.IsCoverable {
				expected = ""
			}
			if code := checkNextToGenuine(t, n, forged, material.Genuine); code != expected {
				t.Errorf("%s over %d hops has the code %q, expected %q", attack.Name, hopCount, code, expected)
			}
		}
	}
}

func TestStoredPacketIsCheckedWithoutItsSignatures(t *testing.T) {
	l := newLinkedLine(t)
	covered := l.send(corruptSignature, 2, 4)
	l.expectCodes(t, []*ir.Packet{covered, l.send(nil, 2, 4)}, "", "")
	checkStored := func() *ir.Error {
		batch := newChecker(l.Registry).NewBatch(l.getTime())
		batch.AddVerifiedPacket(covered)
		batch.Verify()
		_, refusal := batch.CheckChain(covered, 3)
		return refusal
	}
	if refusal := checkStored(); refusal != nil {
		t.Errorf("the covered packet is refused with %v", refusal)
	}
	l.Rotate(0, "a-attestor")
	if refusal := checkStored(); refusal == nil || refusal.Code != ir.CodeInactiveProfile {
		t.Errorf("after a revocation the refusal is %v, expected %s", refusal, ir.CodeInactiveProfile)
	}
}
