package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

// adversary intercepts the deliveries that the relayers submit. Each list names the ledgers whose
// outbound deliveries are affected now.
type adversary struct {
	// lyingRelayers hold no keys.
	lyingRelayers []ir.LedgerID
	// forgingHubs and droppingHubs hold all keys of their ledger and of its outbound links.
	forgingHubs, droppingHubs []ir.LedgerID
	// haltedLedgers get nothing through.
	haltedLedgers []ir.LedgerID
	// areAlternatesHalted stops every link that is not on the permanent path.
	areAlternatesHalted bool
	// captured holds earlier genuine deliveries, for replays and splices.
	captured []*ir.Delivery
	// conflictingLinks got an authentic checkpoint that may contradict a genuine one, which freezes a light client.
	conflictingLinks []ir.LinkID
	// coverAttackCount is the number of running faults in which every hub attacks the covers.
	coverAttackCount int
	// corruptedDigests are of genuine messages that a hub has forwarded with invalid signatures.
	corruptedDigests []ir.Hash
}

// compromise adds a ledger to list for a while. It prefers the ledgers that forward.
func (s *simulation) compromise(list *[]ir.LedgerID) bool {
	id := s.drawLedger().id
	if len(s.ledgers) > 2 && s.drawChance(60) {
		id = drawElement(s, s.ledgers[1:len(s.ledgers)-1]...).id
	}
	s.logger.Info("outbound links are compromised", "ledger", s.getLedger(id).name)
	*list = append(*list, id)
	s.World.After(s.drawDuration(maxFaultDuration), func() {
		index := slices.Index(*list, id)
		*list = slices.Delete(*list, index, index+1)
	})
	return true
}

func (s *simulation) getForge() forge.Forge {
	return forge.Forge{Registry: s.operator.registry, Keyring: s.operator.keys}
}

// filterFrame reports whether an agent's frame reaches the network. A forgery is submitted at once,
// so it arrives before the genuine delivery and may take its sequence.
func (s *simulation) filterFrame(_, _ string, frame []byte) bool {
	if len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindForward {
		frame = requireValue(clientwire.DecodeEnvelope(frame)).Frame
	}
	if len(frame) == 0 || clientwire.Kind(frame[0]) != clientwire.KindSubmit {
		return true
	}
	delivery, err := ir.DecodeDelivery(requireValue(clientwire.DecodeRequest(frame)).Payload)
	if err != nil {
		return true
	}
	a, sender := &s.adversary, delivery.Checkpoint.Ledger
	if s.isFaulty || len(a.lyingRelayers)+len(a.forgingHubs)+len(a.droppingHubs) > 0 {
		a.captured = append(a.captured, delivery)
	}
	switch {
	case slices.Contains(a.haltedLedgers, sender), a.areAlternatesHalted && s.isAlternate(delivery.Link):
		return false
	case slices.Contains(a.forgingHubs, sender) && s.drawChance(70):
		s.submitAttack(delivery, true)
	case slices.Contains(a.droppingHubs, sender) && s.drawChance(70):
		s.rewriteBatch(delivery)
	case slices.Contains(a.lyingRelayers, sender):
		return s.relayDishonestly(delivery)
	case a.coverAttackCount > 0:
		s.attackCovers(delivery)
	}
	return true
}

// isAlternate relies on topology.Build, which numbers the links in their order, in steps of 2.
func (s *simulation) isAlternate(link ir.LinkID) bool {
	return !link.IsSettlement() && int(link/2) >= len(s.ledgers)
}

// submitForgery submits forged in place of genuine.
func (s *simulation) submitForgery(name string, genuine, forged *ir.Delivery) {
	// Only in a burst do several batches of a link share a checkpoint.
	if !genuine.Link.IsSettlement() && (forged.Checkpoint.Time != genuine.Checkpoint.Time || s.plan.hasBursts) {
		s.adversary.conflictingLinks = append(s.adversary.conflictingLinks, genuine.Link&^1)
	}
	s.markForgedPosition(genuine.Checkpoint, forged.Checkpoint)
	s.count("attack/" + name)
	s.logger.Info("submitted a forgery", "attack", name, "link", genuine.Link, "sequence", genuine.Sequence)
	s.submitOnLink(genuine.Link, forged.Encode())
}

func (s *simulation) markForgedPosition(genuine, forged ir.Checkpoint) {
	if forged.Height != genuine.Height || forged.Time != genuine.Time {
		s.getLedger(genuine.Ledger).forged.addHeight(forged.Height)
	}
}

func (s *simulation) submitOnLink(link ir.LinkID, encoded []byte) {
	s.submitTransaction(s.getLedger(s.operator.registry.GetProfile(link).To.ID), encoded, nil)
}

// relayDishonestly reports whether the genuine delivery is submitted too.
func (s *simulation) relayDishonestly(delivery *ir.Delivery) bool {
	action := drawElement(s, "drop", "repeat", "reorder", "corrupt", "splice", "attack")
	other := drawElement(s, s.adversary.captured...)
	s.count("relayer_action/" + action)
	switch action {
	case "drop":
		return false
	case "repeat":
		s.submitOnLink(delivery.Link, delivery.Encode())
		s.submitOnLink(other.Link, other.Encode())
	case "reorder":
		s.World.After(s.drawDuration(2*time.Second), func() { s.submitOnLink(delivery.Link, delivery.Encode()) })
		return false
	case "corrupt":
		encoded := delivery.Encode()
		encoded[s.random.IntN(len(encoded))] ^= 1 << s.random.IntN(8)
		s.submitOnLink(delivery.Link, encoded)
	case "splice":
		spliced := *drawElement(s, other, delivery)
		spliced.Link = delivery.Link
		spliced.Sequence = delivery.Sequence
		spliced.Body = other.Body
		spliced.PacketsRoot = other.PacketsRoot
		s.submitOnLink(delivery.Link, spliced.Encode())
	default:
		s.submitAttack(delivery, false)
	}
	return s.drawChance(50)
}

func (s *simulation) decodePackets(delivery *ir.Delivery) []*ir.Packet {
	return requireValue(ir.DecodeBundle(s.Registry.Network(), delivery.Body))
}

// listFinalTransitPackets returns the packets that the sender forwards to their destination. Only
// those are a hub's to attack: it may say what it likes about its own messages, and a later hub
// forwards a forged history unchecked.
func (s *simulation) listFinalTransitPackets(delivery *ir.Delivery) []*ir.Packet {
	return slices.DeleteFunc(s.decodePackets(delivery), func(packet *ir.Packet) bool {
		return len(packet.Hops()) == 0 || len(packet.Hops())+1 != packet.Attempt.Path.Len()
	})
}

// drawEarlierDelivery returns a captured delivery on the link of delivery, possibly that one.
func (s *simulation) drawEarlierDelivery(delivery *ir.Delivery) *ir.Delivery {
	return drawElement(s, slices.DeleteFunc(slices.Clone(s.adversary.captured), func(other *ir.Delivery) bool {
		return other.Link != delivery.Link || other.Sequence > delivery.Sequence
	})...)
}

// signReplacement returns an authentic batch at the position of delivery, with as many of packets as fit.
func (s *simulation) signReplacement(delivery *ir.Delivery, packets ...*ir.Packet) *ir.Delivery {
	position := forge.Position{Sequence: delivery.Sequence, Height: delivery.Checkpoint.Height, Time: delivery.Checkpoint.Time}
	replacement, err := s.getForge().Deliver(delivery.Link, position, packets...)
	if err != nil && len(packets) > 1 {
		return s.signReplacement(delivery, packets[:len(packets)/2]...)
	}
	return requireValue(replacement, err)
}

// submitAttack submits one of package forge's attacks in place of delivery.
func (s *simulation) submitAttack(delivery *ir.Delivery, hasKeys bool) {
	material := forge.Material{Genuine: delivery, Other: s.drawEarlierDelivery(delivery)}
	if hasKeys {
		packets := s.listFinalTransitPackets(delivery)
		if len(packets) == 0 {
			return
		}
		material.Genuine = s.signReplacement(delivery, drawElement(s, packets...))
	}
	attack := drawElement(s, slices.DeleteFunc(forge.ListAttacks(), func(attack forge.Attack) bool {
		return attack.NeedsKeys != hasKeys
	})...)
	forged, err := s.getForge().BuildAttack(attack, material)
	if !errors.Is(err, forge.ErrNotApplicable) {
		s.submitForgery(attack.Name, delivery, requireValue(forged, err))
	}
}

// rewriteBatch replaces delivery with an authentic batch that lacks some of its packets, has the
// others in a random order, and may repeat earlier ones.
func (s *simulation) rewriteBatch(delivery *ir.Delivery) {
	packets := drawPermutation(s, s.decodePackets(delivery))
	packets = packets[:s.random.IntN(len(packets))]
	if earlier := s.drawEarlierDelivery(delivery); len(packets) == 0 || s.drawChance(30) {
		packets = append(packets, s.listFinalTransitPackets(earlier)...)
	}
	if len(packets) > 0 {
		s.submitForgery("rewritten_batch", delivery, s.signReplacement(delivery, packets...))
	}
}

// drawWaitingBatch returns a batch, without evidence, from the outbox of a link that is accepted by includesLink.
func (s *simulation) drawWaitingBatch(includesLink func(ir.LinkID) bool) *ir.Delivery {
	var batches [][]byte
	for _, l := range s.ledgers {
		state := s.findGateway(l)
		if state == nil {
			continue
		}
		for _, outbox := range state.ListOutboxes() {
			for sequence := outbox.First; sequence < outbox.Next && includesLink(outbox.Link); sequence++ {
				batches = append(batches, state.ReadBatch(outbox.Link, sequence))
			}
		}
	}
	if len(batches) == 0 {
		return nil
	}
	return requireValue(ir.DecodeDelivery(bytes.Clone(drawElement(s, batches...))))
}

// deliverPrematurely submits genuine batches with valid evidence, whatever the link's cursor and window.
func (s *simulation) deliverPrematurely() (isInjected bool) {
	includesLink := drawElement(s, s.isOptimistic, func(ir.LinkID) bool { return true })
	for range 4 {
		if delivery := s.drawWaitingBatch(includesLink); delivery != nil {
			delivery.Evidence = requireValue(s.getForge().SignCheckpoint(delivery.Link, requireValue(delivery.ComputeCheckpoint())))
			s.submitOnLink(delivery.Link, delivery.Encode())
			isInjected = true
		}
	}
	return isInjected
}
