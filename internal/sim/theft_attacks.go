package sim

import (
	"slices"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
)

// farFuture is added to a height, a time or a sequence to get one that no run reaches.
const farFuture = 1 << 30

// drawForgedPath returns a path that starts with one of the theft's links, and may go on through honest hubs.
func (s *simulation) drawForgedPath() (path ir.Path, destination ir.LedgerID) {
	current, links := s.operator.registry, []ir.LinkID{drawElement(s, s.theft.links...)}
	destination = current.GetProfile(links[0]).To.ID
	visited := []ir.LedgerID{s.theft.ledger.id, destination}
	for !links[0].IsSettlement() && s.drawChance(85) {
		if next := drawElement(s, current.GetOutbound(destination)...); !slices.Contains(visited, next.To.ID) {
			links, visited, destination = append(links, next.ID), append(visited, next.To.ID), next.To.ID
		}
	}
	return ir.NewPath(links...), destination
}

// findLastSaved returns the last genuine message of stream that accepts selects, or an empty record.
func (s *simulation) findLastSaved(stream ir.Stream, accepts func(*messageRecord) bool) *messageRecord {
	for _, m := range slices.Backward(s.truth.saved) {
		if m.id.Stream == stream && accepts(m) {
			return m
		}
	}
	return &messageRecord{}
}

// newForgedPackets returns messages under recent and future IDs. They may continue a genuine channel, wait for a
// predecessor that never comes, and claim that the source has settled everything before them.
func (s *simulation) newForgedPackets(path ir.Path, destination ir.LedgerID) (packets []*ir.Packet) {
	stream := ir.Stream{
		Source: s.theft.ledger.id, Destination: destination,
		Application: drawElement(s, inbox.Name, drawElement(s, applicationNames...)),
	}
	last := s.findLastSaved(stream, func(*messageRecord) bool { return true }).id.Sequence
	first := max(last, 3) - 2 + drawElement[uint64](s, 0, 3, 3, 3, 8, 30, farFuture)
	header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: first}, Deadline: s.getTime().Add(ir.Hour)}
	attempt := ir.Attempt{Number: 1, Kind: drawElement(s, ir.KindDeliver, ir.KindDeliver, ir.KindCancel), Path: path}
	if path[0].IsSettlement() {
		attempt.Kind, header.Deadline = ir.KindExpire, s.getTime().Add(-ir.Hour)
	}
	channelEnd := s.findLastSaved(stream, func(m *messageRecord) bool {
		return m.channel != "" && m.id.Sequence < first
	})
	if channelEnd.channel != "" && s.drawChance(60) {
		s.count("theft/forged_channel_state")
		header.Sender, header.Channel, header.ChannelSequence = channelEnd.sender, channelEnd.channel, 2
		header.Extension = ir.HeaderExtension{
			ApplicationVersion: 1, PredecessorDigest: channelEnd.digest,
			Predecessor: drawElement(s, channelEnd.id.Sequence, channelEnd.id.Sequence, first-1),
		}
	}
	hasWatermark := s.drawChance(50)
	for range 1 + s.random.IntN(5) {
		if hasWatermark {
			attempt.Settled = header.ID.Sequence - 1
		}
		packet := ir.NewPacket(s.Registry.Network(), header.Append(nil), s.newPayload(0), attempt)
		packets = append(packets, packet)
		s.truth.getMessage(messageKey{
			id: header.ID, sender: header.Sender, channel: header.Channel, deadline: header.Deadline,
			payload: event.NewFingerprint(packet.PayloadHash),
		}).isForged = true
		if header.ChannelSequence > 0 {
			header.ChannelSequence++
			header.Extension.Predecessor, header.Extension.PredecessorDigest = header.ID.Sequence, packet.Digest
		}
		header.ID.Sequence++
	}
	s.markForgedStream(stream)
	return packets
}

// markForgedStream marks stream as affected, unless every ledger has the revocation already.
func (s *simulation) markForgedStream(stream ir.Stream) {
	if slices.ContainsFunc(s.ledgers, func(l *ledgerState) bool { return !l.hasRevision(s.theft.revocationRevision) }) {
		s.audit.markForged(stream)
	}
}

// newForgedDeliveries returns packets as each of the next count batches of their link, under one checkpoint without
// evidence. Its height and time are lead times farFuture ahead. It returns nil while the receiver has no leader.
func (s *simulation) newForgedDeliveries(packets []*ir.Packet, count, lead uint64) (deliveries []*ir.Delivery) {
	l, link := s.theft.ledger, packets[0].GetNextLink()
	receiver := s.getLedger(s.operator.registry.GetProfile(link).To.ID)
	leader := receiver.machines[s.GetLeader(receiver.id)]
	if leader == nil {
		return nil
	}
	for index := range count {
		deliveries = append(deliveries, ir.NewDeliveries(link, leader.GetInbound(link).Admitted+1+index, packets)...)
	}
	height := l.getLastBlock().height + 1 + lead*farFuture
	l.forged.addHeight(height)
	ir.SealCheckpoint(&ir.Checkpoint{
		Ledger: l.id, Height: height, Time: s.getTime().Add(ir.Duration(lead * farFuture)),
	}, deliveries, nil)
	if !link.IsSettlement() {
		s.adversary.conflictingLinks = append(s.adversary.conflictingLinks, link&^1)
	}
	return deliveries
}

// needsAttestors reports whether the stolen keys give evidence on link only through its honest committee.
func (s *simulation) needsAttestors(link ir.LinkID) bool {
	return !s.theft.isCommittee && s.operator.registry.GetProfile(link).Link.Protocol == committee.Name
}

// askAttestors calls done once the committee has signed delivery. Without a certificate, it relies on their caches.
func (s *simulation) askAttestors(delivery *ir.Delivery, hasCertificate bool, done func()) {
	t := s.theft
	request := agent.SignatureRequest{
		Role: committee.RoleAttestor, Checkpoint: requireValue(delivery.ComputeCheckpoint()),
		KeySet: t.forge.Registry.GetProfile(delivery.Link).KeySets[committee.RoleAttestor],
	}
	if hasCertificate {
		request.Certificate = requireValue(t.forge.Certify(t.ledger.id, request.Checkpoint))
	}
	s.World.Post(attackerProcess, func() {
		t.host.DiscardEvidence(ir.CodeInactiveProfile) // its own cache would answer with the old signatures
		t.host.CollectSignatures(request, func(quorum ir.Quorum, err *ir.Error) {
			if err == nil {
				delivery.Evidence = committee.EncodeEvidence(quorum)
				done()
			}
		})
	})
}

func (s *simulation) submitForgedPackets(packets []*ir.Packet) {
	deliveries := s.newForgedDeliveries(packets, 1, drawElement[uint64](s, 0, 0, 0, 1))
	if deliveries == nil {
		return
	}
	delivery := deliveries[0]
	s.logger.Info("forged a batch with stolen keys", "link", delivery.Link, "sequence", delivery.Sequence)
	submit := func() { s.submitOnLink(delivery.Link, delivery.Encode()) }
	if s.needsAttestors(delivery.Link) {
		s.askAttestors(delivery, true, submit)
		return
	}
	checkpoint := requireValue(delivery.ComputeCheckpoint())
	delivery.Evidence = requireValue(s.theft.forge.SignCheckpoint(delivery.Link, checkpoint))
	submit()
}

func (s *simulation) forgeMessages() {
	s.count("theft/forged_batches")
	s.submitForgedPackets(s.newForgedPackets(s.drawForgedPath()))
}

// forgeWatermark repeats a genuine attempt with the claim that its source has settled every earlier message, or
// every message. The destination then releases results that the source still needs.
func (s *simulation) forgeWatermark() {
	genuine := s.drawWaitingBatch(func(link ir.LinkID) bool { return slices.Contains(s.theft.links, link) })
	if genuine == nil {
		return
	}
	packet := drawElement(s, s.decodePackets(genuine)...)
	if len(packet.Hops()) > 0 || packet.Attempt.Kind == ir.KindAcknowledge {
		return
	}
	id, attempt := requireValue(ir.DecodeHeader(packet.Header)).ID, packet.Attempt
	attempt.Settled = drawElement(s, id.Sequence-1, id.Sequence+farFuture)
	s.count("theft/forged_watermarks")
	s.markForgedStream(id.Stream)
	s.submitForgedPackets([]*ir.Packet{ir.NewPacket(s.Registry.Network(), packet.Header, packet.Payload, attempt)})
}

// showFutureCheckpoint shows the attestors a far-future checkpoint with many later batches of a link. Once the keys are
// revoked, it asks them to sign that checkpoint with their new keys, and submits the batches.
func (s *simulation) showFutureCheckpoint() {
	const batchCount = 128
	t := s.theft
	if shown := t.shownDeliveries; t.revocationRevision > 0 && shown != nil {
		s.askAttestors(shown[0], false, func() {
			s.count("theft/future_checkpoints_signed_from_cache")
			for _, delivery := range slices.Backward(shown) { // only the link's next batch is admitted
				delivery.Evidence = shown[0].Evidence
				s.submitOnLink(delivery.Link, delivery.Encode())
			}
		})
	} else if path, destination := s.drawForgedPath(); s.needsAttestors(path[0]) {
		deliveries := s.newForgedDeliveries(s.newForgedPackets(path, destination), batchCount, 2)
		if deliveries != nil {
			s.askAttestors(deliveries[0], true, func() {
				s.count("theft/future_checkpoints_shown")
				t.shownDeliveries = deliveries
			})
		}
	}
}

// forgeRollbackProof shows the ledger, or one of its witnesses, a certified checkpoint that the ledger lacks.
func (s *simulation) forgeRollbackProof() {
	l := s.theft.ledger
	checkpoint := ir.Checkpoint{
		Ledger: l.id, Time: s.getTime(), Root: ir.Hash{1},
		Height: l.getLastBlock().height + drawElement[uint64](s, 0, farFuture, ir.IncarnationSpan),
	}
	receiver := drawElement(s, l.id, drawElement(s, s.operator.registry.ListNeighbours(l.id)...))
	s.count("theft/forged_rollback_proofs")
	s.submitTransaction(s.getLedger(receiver), (&ir.CheckpointTransaction{
		Checkpoint: checkpoint, Certificate: requireValue(s.theft.forge.Certify(l.id, checkpoint)),
	}).Encode(), nil)
}
