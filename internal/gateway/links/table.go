// Package links owns a ledger's ends of its links: the outboxes with their shares, the cursors, and the forwarding of
// transit packets. It knows nothing of streams or applications.
package links

import (
	"strconv"

	"github.com/fallowmere/hopgate/internal/arena"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/ir"
)

// State is the saved state of a Table. The names of its fields, and of theirs, are a disk format.
type State struct {
	Outbound []*outboundLink
	Inbound  []*inboundLink
	// LinkReports has the last report of each link and reporter, if it has a fault.
	LinkReports []ir.LinkReport `json:",omitempty"`
	// Chain is empty below rules version 4.
	Chain ir.Chain `json:",omitzero"`
}

// Table is a ledger's ends of its links.
type Table struct {
	block   *block.Context
	restore *restore.Tracker
	state   *State
	// outbound and inbound index state.
	outbound map[ir.LinkID]*outboundLink
	inbound  map[ir.LinkID]*inboundLink
	// encoder has the bodies of the last block's batches.
	encoder ir.Encoder
	// packets and headers are the memory of the attempts that the current block makes.
	packets arena.Arena[ir.Packet]
	headers []byte
}

// Open returns the Table of state.
func Open(context *block.Context, tracker *restore.Tracker, state *State) *Table {
	t := &Table{
		block: context, restore: tracker, state: state,
		outbound: map[ir.LinkID]*outboundLink{}, inbound: map[ir.LinkID]*inboundLink{},
	}
	for _, link := range t.state.Outbound {
		t.attachOutbound(link)
	}
	for _, link := range t.state.Inbound {
		t.attachInbound(link)
	}
	return t
}

func (t *Table) attachOutbound(link *outboundLink) {
	id := strconv.FormatUint(uint64(link.Link), 10)
	link.batches = persist.OffsetQueue{Queue: t.block.Store.Queue("outbox/" + id), Offset: &link.SkippedCount}
	link.timestamps, t.outbound[link.Link] = t.block.Store.Queue("timestamps/"+id), link
}

func (t *Table) attachInbound(link *inboundLink) {
	link.arrivals, t.inbound[link.Link] = t.block.Store.Queue("arrivals/"+strconv.FormatUint(uint64(link.Link),
		10)), link
}

func (t *Table) openOutbound(id ir.LinkID) *outboundLink {
	if t.outbound[id] == nil {
		link := &outboundLink{Link: id, SkippedCount: t.getLinkOffset(id)}
		t.state.Outbound = append(t.state.Outbound, link)
		t.attachOutbound(link)
	}
	return t.outbound[id]
}

func (t *Table) openInbound(id ir.LinkID) *inboundLink {
	if t.inbound[id] == nil {
		link := &inboundLink{Link: id, SkippedCount: t.getLinkOffset(id)}
		t.state.Inbound = append(t.state.Inbound, link)
		t.attachInbound(link)
	}
	return t.inbound[id]
}

// getLinkOffset returns the sequence above which the batches of the sender's incarnation start.
func (t *Table) getLinkOffset(link ir.LinkID) uint64 {
	if profile := t.block.Registry.GetProfile(link); profile != nil {
		return profile.From.Incarnation.GetOffset()
	}
	return 0
}

// SkipLostBatches empties the outboxes and moves them above offset. The sources resend what they held.
func (t *Table) SkipLostBatches(offset uint64) {
	for _, link := range t.state.Outbound {
		// The cursor of a receiver that learned of the restore first may have moved the outbox already.
		last := link.batches.Next() - 1
		link.release(last + 1)
		link.SkippedCount += offset - min(offset, last)
	}
}

// FollowRestoredSenders moves the cursor of each link to the incarnation of its sender.
func (t *Table) FollowRestoredSenders() {
	for _, link := range t.state.Inbound {
		offset := t.getLinkOffset(link.Link)
		link.SkippedCount += offset - min(offset, link.getCursor())
	}
}

// ReleaseRemovedLinks empties the outboxes of the links that the registry has removed.
func (t *Table) ReleaseRemovedLinks() {
	for _, link := range t.state.Outbound {
		if t.block.Registry.GetProfile(link.Link).Link.Removed {
			link.release(link.batches.Next())
		}
	}
}
