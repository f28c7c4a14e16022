// Package links is a ledger's replicated state of its links: the outboxes and cursors of their sublinks, and
// the choice of each packet's sublink. It knows neither messages nor protocols.
package links

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Outbound is the sender's side of a link.
type Outbound struct {
	Link ir.LinkID
	// Packets counts all packets that were sealed.
	Packets uint64
	// Outbox is that of sublink 0, and Others has those of the other sublinks that were ever used.
	Outbox
	Others []*Outbox `json:",omitzero"`
	// Reserve has the shares of nearly full outboxes by local owner and neighbour, and
	// SourceReserve those of the transit packets by their source.
	Reserve       share.Reserve `json:",omitzero"`
	SourceReserve share.Reserve `json:",omitzero"`
	Classifier    classifier    `json:",omitzero"`

	store statemachine.Store
	// outboxes is Outbox followed by Others.
	outboxes []*Outbox
	// offset is the sequence above which a new outbox starts.
	offset uint64
	// packetCount packets wait for the next checkpoint, and the attempts among them have packetBytes.
	packetCount int
	packetBytes uint64
}

// NewOutbound returns a link whose sequences start above offset.
func NewOutbound(store statemachine.Store, id ir.LinkID, offset uint64) *Outbound {
	link := &Outbound{Link: id, Outbox: Outbox{SkippedCount: offset}}
	link.Attach(store, offset)
	return link
}

// Attach connects a decoded link to its queues. offset is that of the sender's incarnation.
func (l *Outbound) Attach(store statemachine.Store, offset uint64) {
	l.store, l.offset, l.outboxes = store, offset, append([]*Outbox{&l.Outbox}, l.Others...)
	for _, outbox := range l.outboxes {
		outbox.attach(store, l.Link)
	}
}

// ListOutboxes returns the outboxes of the sublinks that were ever used. The caller must not modify the slice.
func (l *Outbound) ListOutboxes() []*Outbox { return l.outboxes }

// FindOutbox returns the outbox of sublink, or nil if it was never used. l may be nil.
func (l *Outbound) FindOutbox(sublink ir.Sublink) *Outbox {
	if l != nil {
		for _, outbox := range l.outboxes {
			if outbox.Sublink == sublink {
				return outbox
			}
		}
	}
	return nil
}

func (l *Outbound) openOutbox(sublink ir.Sublink) *Outbox {
	outbox := l.FindOutbox(sublink)
	if outbox == nil {
		outbox = &Outbox{Sublink: sublink, SkippedCount: l.offset}
		outbox.attach(l.store, l.Link)
		l.Others, l.outboxes = append(l.Others, outbox), append(l.outboxes, outbox)
	}
	return outbox
}

// GetStoredSize returns the bytes of all batches.
func (l *Outbound) GetStoredSize() (size uint64) {
	for _, outbox := range l.outboxes {
		size += outbox.batches.Size()
	}
	return size
}

// GetSize is GetStoredSize plus an estimate for the attempts that wait for the next checkpoint.
func (l *Outbound) GetSize() uint64 { return l.GetStoredSize() + l.packetBytes }

// GetOldest returns the height and time of the oldest batch, or zeros if there is none.
func (l *Outbound) GetOldest() (height uint64, time ir.Time) {
	for _, outbox := range l.outboxes {
		if outbox.OldestHeight != 0 && (height == 0 || outbox.OldestHeight < height) {
			height, time = outbox.OldestHeight, outbox.OldestTime
		}
	}
	return height, time
}

// GetTotalRange returns the range of the unreleased batches as if all sublinks were one sequence.
func (l *Outbound) GetTotalRange() (first, next uint64) {
	first, next = l.GetRange()
	for _, outbox := range l.Others {
		otherFirst, otherNext := outbox.GetRange()
		releasedCount := (otherFirst - 1) % ir.IncarnationSpan
		first, next = first+releasedCount, next+releasedCount+otherNext-otherFirst
	}
	return first, next
}

// PacketOverhead estimates a packet's bytes in a batch besides its header and payload.
const PacketOverhead = 32

// GetPacketSize returns the size that an attempt counts against the outboxes' limit.
func GetPacketSize(header, payload []byte) uint64 {
	return uint64(PacketOverhead + len(header) + len(payload))
}

// EnqueuePacket adds packet to the next batch of sublink.
func (l *Outbound) EnqueuePacket(packet *ir.Packet, sublink ir.Sublink) {
	outbox := l.openOutbox(sublink)
	outbox.packets = append(outbox.packets, packet)
	l.packetCount++
	if packet.Attempt.Kind != ir.KindAcknowledge {
		l.packetBytes += GetPacketSize(packet.Header, packet.Payload)
	}
}

// HasPackets reports whether a packet waits for the next checkpoint.
func (l *Outbound) HasPackets() bool { return l.packetCount > 0 }

// AppendDeliveries turns the waiting packets into batches of the checkpoint at height. The caller seals
// them and passes each to StoreBatch.
func (l *Outbound) AppendDeliveries(deliveries []*ir.Delivery, encoder *ir.Encoder, height uint64) []*ir.Delivery {
	if l.packetCount == 0 {
		return deliveries
	}
	for _, outbox := range l.outboxes {
		if len(outbox.packets) == 0 {
			continue
		}
		start, overlap := len(deliveries), l.getOverlap(outbox, height)
		deliveries = encoder.AppendDeliveries(deliveries, l.Link, outbox.batches.Next(), outbox.packets)
		for _, delivery := range deliveries[start:] {
			delivery.Sublink, delivery.Overlap = outbox.Sublink, overlap
		}
	}
	for _, outbox := range l.outboxes {
		outbox.packets = slices.Delete(outbox.packets, 0, len(outbox.packets))
	}
	l.Packets += uint64(l.packetCount)
	l.packetCount, l.packetBytes = 0, 0
	return deliveries
}

func (l *Outbound) getOverlap(own *Outbox, height uint64) (overlap ir.Overlap) {
	for _, other := range l.outboxes {
		if other == own || other.OldestHeight == 0 && len(other.packets) == 0 {
			continue
		}
		overlap.OpenHeight = min(cmp.Or(overlap.OpenHeight, height), cmp.Or(other.OldestHeight, height))
		if len(other.packets) > 0 {
			overlap.Siblings |= 1 << other.Sublink
		}
	}
	return overlap
}

// StoreBatch stores a sealed delivery, whose encoding is record. window is the link's challenge window.
func (l *Outbound) StoreBatch(delivery *ir.Delivery, record []byte, window ir.Duration) {
	l.FindOutbox(delivery.Sublink).appendBatch(delivery, record, window)
}

// DropBatches empties the outboxes and moves them above offset. The sources resend what they held.
func (l *Outbound) DropBatches(offset uint64) {
	l.offset = max(l.offset, offset)
	for _, outbox := range l.outboxes {
		outbox.ReleaseThrough(max(outbox.batches.Next()-1, offset))
	}
}
