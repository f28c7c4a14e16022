package links

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// typicalLinkKeySize bounds the keys of the standard protocols, with their prefix.
const typicalLinkKeySize = 64

// inboundLink is the receiver's side of a link.
type inboundLink struct {
	Link       ir.LinkID
	AcceptedAt ir.Time
	Packets    uint64
	// SkippedCount is the number of sequences up to the cursor whose batch never arrived.
	SkippedCount uint64

	// arrivals has the sender's height and this ledger's height and time of recent batches. Its end
	// is the number of consumed batches.
	arrivals statemachine.Queue
	// protocolState is the last result of reuseLinkState.
	protocolState *protocol.Link
	// transitOwner is the result of GetTransitOwner for sender.
	sender       *registry.Ledger
	transitOwner string
}

func (l *inboundLink) getCursor() uint64 { return l.arrivals.Next() - 1 + l.SkippedCount }

// GetCursor returns the sequence of the last batch that this ledger has consumed of link.
func (t *Table) GetCursor(link ir.LinkID) uint64 {
	if inbound := t.inbound[link]; inbound != nil {
		return inbound.getCursor()
	}
	return t.getLinkOffset(link)
}

// GetTransitOwner returns who is charged for the transit packets of a link that has accepted a delivery.
func (t *Table) GetTransitOwner(id ir.LinkID) string {
	link, sender := t.inbound[id], t.block.Registry.GetProfile(id).From
	if link.sender != sender {
		link.sender, link.transitOwner = sender, quota.LedgerOwnerPrefix+sender.Name
	}
	return link.transitOwner
}

// GetInboundProfile returns the profile of a link into ledger that is not removed.
func GetInboundProfile(current *registry.Registry, ledger ir.LedgerID, link ir.LinkID) (*registry.Profile, *ir.Error) {
	switch profile := current.GetProfile(link); {
	case profile == nil:
		return nil, ir.Errorf(ir.CodeUnknownLink, "link %d is unknown at registry revision %d", link,
			current.Revision())
	case profile.To.ID != ledger:
		return nil, ir.Errorf(ir.CodeWrongEndpoint, "%s does not end at %s", current.FormatLink(link),
			current.GetLedgerName(ledger))
	case profile.Link.Removed:
		return nil, ir.Errorf(ir.CodeInactiveProfile, "%s is removed", current.FormatLink(link))
	default:
		return profile, nil
	}
}

// CheckSequence accepts only the batch after cursor.
func CheckSequence(delivery *ir.Delivery, cursor uint64) *ir.Error {
	switch {
	case delivery.Sequence <= cursor:
		return ir.Errorf(ir.CodeDuplicateBatch, "batch %d is a repeat; the next batch is %d", delivery.Sequence,
			cursor+1)
	case delivery.Sequence > cursor+1:
		return ir.Errorf(ir.CodeSequenceGap, "batch %d is ahead; the next batch is %d", delivery.Sequence, cursor+1)
	}
	return nil
}

// NewLinkState returns the final state of a known link into this ledger, for the current block.
func (t *Table) NewLinkState(link ir.LinkID) *protocol.Link {
	prefix := persist.AppendOrdered(append(make([]byte, 0, typicalLinkKeySize), persist.PrefixLinkState), uint64(link))
	return &protocol.Link{
		Network: t.block.Network, Profile: t.block.Registry.GetProfile(link), Now: t.block.Time, ClockSteps: t.block.ClockSteps,
		Store:  persist.PrefixedStore{Store: t.block.Store, Prefix: prefix},
		Report: func(err *ir.Error) { t.block.LogRefusal(ir.Refusal{Err: *err, Link: link, Count: 1}) },
		LogClaim: func(checkpoint ir.Checkpoint) {
			t.block.Emit(&event.Event{Kind: event.Claimed, Claim: event.NewClaim(link, checkpoint)})
		},
	}
}

// reuseLinkState returns NewLinkState in memory that the link's next delivery reuses.
func (t *Table) reuseLinkState(id ir.LinkID) *protocol.Link {
	link := t.inbound[id]
	if link == nil {
		return t.NewLinkState(id)
	}
	if link.protocolState == nil || link.protocolState.Profile != t.block.Registry.GetProfile(id) {
		link.protocolState = t.NewLinkState(id)
	}
	link.protocolState.Now, link.protocolState.ClockSteps = t.block.Time, t.block.ClockSteps
	return link.protocolState
}

// AcceptDelivery advances the link's cursor and its protocol past a verified delivery with packetCount packets.
func (t *Table) AcceptDelivery(delivery *ir.Delivery, checkpoint ir.Checkpoint, packetCount int) *ir.Error {
	if err := CheckSequence(delivery, t.GetCursor(delivery.Link)); err != nil {
		return err
	}
	linkState := t.reuseLinkState(delivery.Link)
	rules := t.block.Protocols[linkState.Profile.Link.Protocol]
	if err := rules.CheckDelivery(linkState, checkpoint); err != nil {
		return err
	}
	if err := rules.AcceptDelivery(linkState, checkpoint); err != nil {
		return err
	}
	if linkState.Profile.Link.ChallengeWindow > 0 {
		t.block.Emit(&event.Event{Kind: event.Accepted, Claim: event.NewClaim(delivery.Link, checkpoint)})
	}
	link := t.openInbound(delivery.Link)
	t.block.AppendFields(link.arrivals, checkpoint.Height, t.block.Height, uint64(t.block.Time))
	link.AcceptedAt = t.block.Time
	link.Packets += uint64(packetCount)
	return nil
}
