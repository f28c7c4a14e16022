package gateway

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// linkTable owns the outboxes, the cursors and the protocols' state of a ledger's links.
type linkTable struct {
	*blockContext
	state    *linkTableState
	refusals *refusalLog
	// Indexes of state.
	outbound       map[ir.LinkID]*links.Outbound
	inbound        map[ir.LinkID]*links.Inbound
	protocolStates map[ir.LinkID]*protocol.Link
}

type linkTableState struct {
	Outbound   []*links.Outbound
	Inbound    []*links.Inbound
	ClockSteps protocol.ClockSteps `json:",omitzero"`
}

// GetCursor returns the sequence up to which an inbound sublink is consumed.
func (g *Gateway) GetCursor(id ir.SublinkID) uint64 {
	if inbound := g.links.inbound[id.Link()]; inbound != nil {
		return inbound.GetCursor(id.Index())
	}
	return g.getLinkOffset(id.Link())
}

// attachLinks connects the links of a loaded state to their queues.
func (t *linkTable) attachLinks() {
	for _, link := range t.state.Outbound {
		link.Attach(t.store, t.getLinkOffset(link.Link))
		t.outbound[link.Link] = link
	}
	for _, link := range t.state.Inbound {
		link.Attach(t.store, t.getLinkOffset(link.Link))
		t.inbound[link.Link] = link
	}
}

func (t *linkTable) openOutbound(id ir.LinkID) *links.Outbound {
	link := t.outbound[id]
	if link == nil {
		link = links.NewOutbound(t.store, id, t.getLinkOffset(id))
		t.state.Outbound, t.outbound[id] = append(t.state.Outbound, link), link
	}
	return link
}

func (t *linkTable) openInbound(id ir.LinkID) *links.Inbound {
	link := t.inbound[id]
	if link == nil {
		link = links.NewInbound(t.store, id, t.getLinkOffset(id))
		t.state.Inbound, t.inbound[id] = append(t.state.Inbound, link), link
	}
	return link
}

// appendBatch stores delivery, and points its Body to the stored copy, which outlives the block.
func (t *linkTable) appendBatch(delivery *ir.Delivery) {
	t.record = delivery.Append(t.record[:0])
	var window ir.Duration
	if profile := t.registry.GetProfile(delivery.Link); profile != nil {
		window = profile.Link.ChallengeWindow
	}
	t.outbound[delivery.Link].StoreBatch(delivery, t.record, window)
}

// getInboundProfile returns the profile of a link into ledger that is not removed.
func getInboundProfile(current *registry.Registry, ledger ir.LedgerID, link ir.LinkID) (*registry.Profile, *ir.Error) {
	switch profile := current.GetProfile(link); {
	case profile == nil:
		return nil, ir.Errorf(ir.CodeUnknownLink, "link %d is unknown at registry revision %d", link, current.Revision())
	case profile.To.ID != ledger:
		return nil, ir.Errorf(ir.CodeWrongEndpoint, "%s does not end at %s", current.FormatLink(link), current.GetLedgerName(ledger))
	case profile.Link.Removed:
		return nil, ir.Errorf(ir.CodeInactiveProfile, "%s is removed", current.FormatLink(link))
	default:
		return profile, nil
	}
}

// forwardPacket puts a transit packet on the link that its path pins.
func (t *linkTable) forwardPacket(packet *ir.Packet, id ir.MessageID, owner string, isLate bool) *ir.Error {
	hops := packet.Hops()
	isAcknowledgement := packet.Attempt.Kind == ir.KindAcknowledge
	hopIndex := len(hops) - 1
	arrivedOn, next := hops[hopIndex].Link, packet.GetNextLink()
	switch {
	case arrivedOn != packet.Attempt.Path[hopIndex]:
		return ir.Errorf(ir.CodeBrokenChain, "the packet arrived on %s, its path has %s",
			t.registry.FormatLink(arrivedOn), t.registry.FormatLink(packet.Attempt.Path[hopIndex])).AtHop(hopIndex)
	case arrivedOn.IsSettlement() || next.IsSettlement():
		return ir.Errorf(ir.CodePolicyViolation, "a settlement link is not a part of a longer path").AtHop(hopIndex)
	case t.ledger.NoTransit && !isAcknowledgement:
		return ir.Errorf(ir.CodePolicyViolation, "%s allows no transit", t.ledger.Name).AtHop(hopIndex + 1)
	}
	if isAcknowledgement {
		if err := t.checkOutbound(next, ir.KindAcknowledge); err != nil {
			return err.AtHop(hopIndex + 1)
		}
		t.enqueuePacket(packet)
		return nil
	}
	if err := t.enqueueTransitPacket(packet, owner, id.Source, isLate); err != nil {
		return err.AtHop(hopIndex + 1)
	}
	t.head.Totals.Forwarded++
	t.emit(&event.Event{
		Kind:     event.Forwarded,
		ID:       id,
		Attempt:  describeAttempt(packet),
		HopCount: uint8(len(hops)),
		Previous: event.NewFingerprint(packet.PreviousReceipt),
	})
	return nil
}

// checkOutbound says whether a packet of kind can be put on link now.
func (t *linkTable) checkOutbound(link ir.LinkID, kind ir.AttemptKind) *ir.Error {
	if _, err := getInboundProfile(t.registry, t.head.Ledger, link.Reverse()); err != nil {
		return ir.Errorf(err.Code, "%s is not a usable link out of %s", t.registry.FormatLink(link), t.ledger.Name)
	}
	quota := t.limits.OutboxBytes
	if kind == ir.KindAcknowledge {
		quota += quota/4 + ir.MaxBatchSize
	}
	if outbound := t.outbound[link]; outbound != nil && outbound.GetStoredSize() >= quota {
		return ir.Errorf(ir.CodeBacklogFull, "the outbox of %s holds %d bytes, its limit is %d; retry when the link has drained",
			t.registry.FormatLink(link), outbound.GetStoredSize(), quota)
	}
	return nil
}

// enqueuePacket adds an acknowledgement that passed checkOutbound to the next batch on its next link.
func (t *linkTable) enqueuePacket(packet *ir.Packet) {
	t.enqueueOnLink(t.openOutbound(packet.GetNextLink()), packet, false)
}

// enqueueOnLink is the only way onto a link, and puts packet on exactly one sublink.
func (t *linkTable) enqueueOnLink(link *links.Outbound, packet *ir.Packet, isLate bool) {
	var sublink ir.Sublink
	if !t.hasRulesV1() {
		hasRateLimit := t.registry.GetProfile(link.Link).Link.RateLimit > 0
		sublink = link.ChooseSublink(packet, links.Conditions{Now: t.head.Time, IsLate: isLate, HasRateLimit: hasRateLimit})
	}
	link.EnqueuePacket(packet, sublink)
}

func describeAttempt(packet *ir.Packet) event.Attempt {
	attempt := &packet.Attempt
	return event.Attempt{Number: attempt.Number, Kind: attempt.Kind, Path: attempt.Path, Chain: event.NewFingerprint(packet.LastReceipt)}
}

// maxLinkKeySize covers the keys of the standard protocols with their prefix.
const maxLinkKeySize = 64

// getLinkState returns the final state of a known link into this ledger, for the current block. The next call
// for that link reuses the result.
func (t *linkTable) getLinkState(link ir.LinkID) *protocol.Link {
	state := t.protocolStates[link]
	if state == nil {
		prefix := appendOrdered(append(make([]byte, 0, maxLinkKeySize), prefixLinkState), uint64(link))
		state = &protocol.Link{
			Network: t.network, Store: prefixedStore{store: t.store, prefix: prefix},
			Report: func(err *ir.Error) { t.refusals.logRefusal(ir.Refusal{Err: *err, Link: link, Count: 1}) },
			LogClaim: func(checkpoint ir.Checkpoint) {
				t.emit(&event.Event{Kind: event.Claimed, Claim: event.NewClaim(link, checkpoint)})
			},
		}
		t.protocolStates[link] = state
	}
	state.Profile, state.Now, state.ClockSteps = t.registry.GetProfile(link), t.head.Time, t.state.ClockSteps
	state.Sublink, state.Overlap, state.HasRulesV1 = 0, ir.Overlap{}, t.hasRulesV1()
	return state
}
