package sim

import (
	"bytes"
	"errors"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

// attackCovers replaces delivery with an authentic batch that has two records of a packet's first hop, so that
// the second is the anchor of the first. Either the covered record has invalid signatures, or it is of a forged
// message, or both are.
func (s *simulation) attackCovers(delivery *ir.Delivery) {
	candidates := s.listFinalTransitPackets(delivery)
	if len(candidates) == 0 {
		return
	}
	genuine := drawElement(s, candidates...)
	copyPacket := func(edit func(*ir.RawBundle)) *ir.Packet {
		bundle := ir.NewRawBundle([]*ir.Packet{genuine})
		edit(&bundle)
		return requireValue(ir.DecodeBundle(s.Registry.Network(), bundle.Encode()))[0]
	}
	alterPayload := func(bundle *ir.RawBundle) {
		bundle.Packets[0].Payload = append(slices.Clip(genuine.Payload), '!')
	}
	name := drawElement(s, "corrupted_covered_hop", "forged_covered_hop", "forged_run")
	covered, anchor := copyPacket(alterPayload), genuine
	switch name {
	case "corrupted_covered_hop":
		covered = copyPacket(func(bundle *ir.RawBundle) {
			bundle.Hops[0].Evidence = bytes.Clone(bundle.Hops[0].Evidence)
			bundle.Hops[0].Evidence[8] ^= 1
		})
		s.adversary.corruptedDigests = append(s.adversary.corruptedDigests, genuine.Digest)
	case "forged_run":
		anchor = copyPacket(alterPayload)
	}
	s.submitForgery(name, delivery, s.signReplacement(delivery, covered, anchor))
}

// checkCoveredProofs requires a journey proof of each decision of l whose signatures a hub has corrupted.
func (s *simulation) checkCoveredProofs(l *ledgerState) {
	for _, d := range l.decided {
		if !slices.Contains(s.adversary.corruptedDigests, d.message.digest) {
			continue
		}
		isPruned := false
		report, err := s.verifyProof(l, func(state inspect.Gateway) (*ir.Proof, *ir.Error) {
			isPruned = state.LocateLog(inspect.LogHistory, 0, 0).First > 1 ||
				state.GetDestinationStatus(d.message.id).Packet == nil
			return state.BuildProof(d.message.id)
		})
		if err == nil && report.Kind != verifier.KindJourney && !isPruned {
			err = errors.New("the history is complete and gives no journey proof")
		}
		s.count("proof/after_corrupted_hop")
		s.checkProof(d.message, report, err)
	}
}
