package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

// maxCorruptedPacketCount bounds the packets of one attack, because checkCoveredProofs verifies a proof of each.
const maxCorruptedPacketCount = 8

func (s *simulation) startCoverAttacks() bool {
	s.adversary.coverAttackCount++
	s.World.After(s.drawDuration(maxFaultDuration), func() { s.adversary.coverAttackCount-- })
	return true
}

// editPacket returns a copy of packet after edit, with its hashes recomputed.
func (s *simulation) editPacket(packet *ir.Packet, edit func(*ir.RawBundle)) *ir.Packet {
	bundle := ir.NewRawBundle([]*ir.Packet{packet})
	edit(&bundle)
	return requireValue(ir.DecodeBundle(s.Registry.Network(), bundle.Encode()))[0]
}

// corruptHop returns a copy of packet with an invalid signature or cover path in one of its hops, which leaves the message genuine.
func (s *simulation) corruptHop(packet *ir.Packet) *ir.Packet {
	s.adversary.corruptedDigests = append(s.adversary.corruptedDigests, packet.Digest)
	return s.editPacket(packet, func(bundle *ir.RawBundle) {
		index := s.random.IntN(len(bundle.Hops))
		hop, original := &bundle.Hops[index], packet.Hops()[index]
		if original.IsCoverable() && original.Checkpoint.Hash(s.Registry.Network()) != original.SignedDigest {
			s.count(fmt.Sprintf("cover_attack/path_at_%d_hops", packet.Attempt.Path.Len()))
			hop.Proof = forge.ReplaceCoverPath(hop.Proof, hop.Checkpoint)
			return
		}
		hop.Evidence = bytes.Clone(hop.Evidence)
		hop.Evidence[8] ^= 1
	})
}

// attackCovers replaces delivery with an authentic batch that has corrupted or forged upstream hops. Most have a second
// record of the same hop after them, which is their anchor.
func (s *simulation) attackCovers(delivery *ir.Delivery) {
	candidates := s.listFinalTransitPackets(delivery)
	if len(candidates) == 0 {
		return
	}
	candidates = drawPermutation(s, candidates)[:min(len(candidates), maxCorruptedPacketCount)]
	genuine := candidates[0]
	alterPayload := func(bundle *ir.RawBundle) { bundle.Packets[0].Payload = append(slices.Clip(genuine.Payload), '!') }
	var packets []*ir.Packet
	name := drawElement(s, "corrupted_covered_hop", "corrupted_hops", "forged_covered_hop", "forged_predecessor", "forged_run")
	switch name {
	case "corrupted_covered_hop":
		// The anchors' packets are refused, so none replaces a corrupted one that waits.
		for _, packet := range candidates {
			packets = append(packets, s.corruptHop(packet), s.editPacket(packet, func(bundle *ir.RawBundle) {
				bundle.Hops[len(bundle.Hops)-1].ReceivedAt++
			}))
		}
	case "corrupted_hops": // Only a later batch of the same log entry can cover them.
		for _, packet := range candidates {
			packets = append(packets, s.corruptHop(packet))
		}
	case "forged_covered_hop":
		packets = []*ir.Packet{s.editPacket(genuine, alterPayload), genuine}
	case "forged_predecessor": // Each forged hop has the ancestry of the genuine one, and claims the height before it.
		packets = []*ir.Packet{s.editPacket(genuine, func(bundle *ir.RawBundle) {
			alterPayload(bundle)
			for index := range bundle.Hops {
				bundle.Hops[index].Checkpoint.Height--
			}
		}), genuine}
	case "forged_run":
		packets = []*ir.Packet{s.editPacket(genuine, alterPayload), s.editPacket(genuine, alterPayload)}
	}
	s.count(fmt.Sprintf("cover_attack/%d_hops", genuine.Attempt.Path.Len()))
	s.submitForgery(name, delivery, s.signReplacement(delivery, packets...))
}

// checkCoveredProofs requires a journey proof of each decision of l whose signatures a hub has corrupted.
func (s *simulation) checkCoveredProofs(l *ledgerState) {
	for _, d := range l.decided {
		if !slices.Contains(s.adversary.corruptedDigests, d.message.digest) {
			continue
		}
		isPruned := false
		report, err := s.verifyProof(l, d.message, func(state inspect.Gateway) (*ir.Proof, *ir.Error) {
			page := state.LocateLog(inspect.LogHistory, 0, 0)
			isPruned = page.First > page.GetOffset()+1 || state.GetDestinationStatus(d.message.id).Packet == nil
			return state.BuildProof(d.message.id)
		})
		if err == nil && report.Kind != verifier.KindJourney && !isPruned {
			err = errors.New("the history is complete and gives no journey proof")
		}
		s.count("proof/after_corrupted_hop")
		s.checkProof(l, d.message, report, err)
	}
}
