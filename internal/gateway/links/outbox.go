package links

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// maxRetainedHeaderBytes bounds Table.headers between blocks.
const maxRetainedHeaderBytes = 256 << 10

// outboundLink is the sender's side of a link.
type outboundLink struct {
	Link    ir.LinkID
	Packets uint64
	// OldestHeight and OldestTime are of the oldest batch in the outbox, or 0 if it is empty.
	OldestHeight uint64
	OldestTime   ir.Time
	// CopiedHeight is that of the last checkpoint in getCheckpointCopies, or 0.
	CopiedHeight uint64 `json:",omitempty"`
	// SkippedCount is the number of sequences that no batch has taken.
	SkippedCount uint64
	// Reserve has the shares of a nearly full outbox.
	Reserve share.Reserve `json:",omitzero"`
	// Acknowledgements has each neighbour's bytes in the room that the outbox keeps for acknowledgements.
	Acknowledgements share.Quota `json:",omitzero"`

	// batches is the outbox: encoded deliveries, indexed by their sequence.
	batches statemachine.Queue
	// timestamps has the height and time of the newest batches, so that a release reads no batch. It has
	// those of all batches, unless the state was saved without this queue.
	timestamps statemachine.Queue
	// packets are those of the current block, and packetBytes is the size of the attempts among them.
	packets     []*ir.Packet
	packetBytes uint64
}

// CheckOutbound says whether a packet of kind can be put on link now.
func (t *Table) CheckOutbound(link ir.LinkID, kind ir.AttemptKind) *ir.Error {
	if _, err := GetInboundProfile(t.block.Registry, t.block.LedgerID, link.Reverse()); err != nil {
		return ir.Errorf(err.Code, "%s is not a usable link out of %s", t.block.Registry.FormatLink(link),
			t.block.Ledger.Name)
	}
	outbound, quota := t.outbound[link], t.block.Limits.OutboxBytes
	if outbound == nil {
		return nil
	}
	if kind == ir.KindAcknowledge {
		quota += t.getAcknowledgementRoom()
	} else {
		quota += outbound.Acknowledgements.Total
	}
	if outbound.batches.Size() >= quota {
		return ir.Errorf(ir.CodeBacklogFull,
			"the outbox of %s holds %d bytes, its limit is %d; retry when the link has drained",
			t.block.Registry.FormatLink(link), outbound.batches.Size(), quota)
	}
	return nil
}

// AllocatePacket returns a zero packet, which is valid until the end of MakeBatches.
func (t *Table) AllocatePacket() *ir.Packet { return t.packets.AllocateOne() }

// EncodeHeader returns the encoding of header, which is valid until the end of MakeBatches.
func (t *Table) EncodeHeader(header *ir.Header) []byte {
	start := len(t.headers)
	t.headers = header.Append(t.headers)
	return slices.Clip(t.headers[start:])
}

// EnqueuePacket adds a packet that passed CheckOutbound to this block's batch on its next link.
func (t *Table) EnqueuePacket(packet *ir.Packet) {
	link := t.openOutbound(packet.GetNextLink())
	link.packets = append(link.packets, packet)
}

// MakeBatches turns the block's packets into deliveries, which the caller passes to SealCheckpoint and then to
// StoreBatches. Their bodies are valid until its next call.
func (t *Table) MakeBatches() (deliveries []*ir.Delivery) {
	t.encoder.Reset()
	t.encoder.Chain = t.getChain()
	for _, link := range t.state.Outbound {
		if len(link.packets) > 0 {
			deliveries = t.encoder.AppendDeliveries(deliveries, link.Link, link.batches.Next(), link.packets)
			link.Packets += uint64(len(link.packets))
			link.packets = collections.ResetSlice(link.packets)
		}
	}
	t.packets.Reset()
	if t.headers = collections.ResetSlice(t.headers); cap(t.headers) > maxRetainedHeaderBytes {
		t.headers = nil
	}
	return deliveries
}

// StoreBatches appends the sealed results of MakeBatches to their outboxes.
func (t *Table) StoreBatches(deliveries []*ir.Delivery) {
	for _, delivery := range deliveries {
		t.appendBatch(delivery, t.block.Registry.GetProfile(delivery.Link).Link.ChallengeWindow)
	}
}

func (t *Table) appendBatch(delivery *ir.Delivery, age ir.Duration) {
	l := t.outbound[delivery.Link]
	t.block.AppendFields(l.timestamps, delivery.Checkpoint.Height, uint64(delivery.Checkpoint.Time))
	t.block.Record = delivery.Append(t.block.Record[:0])
	var index uint64
	if l.batches.First() < l.batches.Next() {
		age = max(age, delivery.Checkpoint.Time.Sub(l.OldestTime))
	}
	if age < statemachine.MaxDerivedAge {
		index = l.batches.AppendDerived(t.block.Record, statemachine.Derivation{Sources: delivery.GetSources()})
	} else {
		index = l.batches.Append(t.block.Record)
	}
	if index == l.batches.First() {
		l.OldestHeight = delivery.Checkpoint.Height
		l.OldestTime = delivery.Checkpoint.Time
	}
}

// release drops the batches with a sequence below before.
func (l *outboundLink) release(before uint64) {
	previousSize := l.batches.Size()
	l.batches.Release(before)
	l.Acknowledgements.Scale(l.batches.Size(), previousSize)
	batchCount := l.batches.Next() - l.batches.First()
	l.OldestHeight, l.OldestTime = l.readTimestamp(l.batches.First())
	persist.ReleaseAndPrefetch(l.timestamps, l.timestamps.Next()-min(batchCount, l.timestamps.Next()))
}

// readTimestamp returns the height and time of the batch with sequence, or zeros for the end of the outbox.
func (l *outboundLink) readTimestamp(sequence uint64) (uint64, ir.Time) {
	distance := l.batches.Next() - sequence
	if distance > l.timestamps.Next()-l.timestamps.First() {
		delivery, err := ir.DecodeDelivery(l.batches.Read(sequence))
		persist.CheckStored(err)
		return delivery.Checkpoint.Height, delivery.Checkpoint.Time
	}
	var height, time uint64
	persist.DecodeFields(l.timestamps.Read(l.timestamps.Next()-distance), &height, &time)
	return height, ir.Time(time)
}

// ListOutboxes implements the method of linkquery.Server.
func (t *Table) ListOutboxes() (outboxes []linkquery.Outbox) {
	for _, link := range t.state.Outbound {
		if first, next := link.batches.First(), link.batches.Next(); first < next {
			outboxes = append(outboxes, linkquery.Outbox{Link: link.Link, First: first, Next: next})
		}
	}
	return outboxes
}

// ReadBatch implements the method of linkquery.Server.
func (t *Table) ReadBatch(link ir.LinkID, sequence uint64) []byte {
	if outbound := t.outbound[link]; outbound != nil {
		return outbound.batches.Read(sequence)
	}
	return nil
}

// IsBatchCold implements the method of linkquery.Server.
func (t *Table) IsBatchCold(link ir.LinkID, sequence uint64) bool {
	outbound := t.outbound[link]
	return outbound != nil && outbound.batches.NeedsLogRead(sequence)
}

// PrefetchBatches implements the method of linkquery.Server.
func (t *Table) PrefetchBatches(link ir.LinkID, first, count uint64) {
	if outbound := t.outbound[link]; outbound != nil {
		outbound.batches.Prefetch(first, count)
	}
}
