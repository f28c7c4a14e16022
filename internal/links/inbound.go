package links

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// cursor is the receiver's side of one sublink.
type cursor struct {
	Sublink ir.Sublink `json:",omitzero"`
	// SkippedCount is the number of sequences up to the cursor whose batch never arrived.
	SkippedCount uint64

	// arrivals has an arrival for each recent batch. Its end is the number of consumed batches.
	arrivals statemachine.Queue
}

func (c *cursor) getSequence() uint64 { return c.arrivals.Next() - 1 + c.SkippedCount }

func (c *cursor) skipTo(sequence uint64) { c.SkippedCount += sequence - min(sequence, c.getSequence()) }

// Inbound is the receiver's side of a link.
type Inbound struct {
	Link       ir.LinkID
	AcceptedAt ir.Time
	Packets    uint64
	// cursor is that of sublink 0, and Others has those of the other sublinks that were ever used.
	cursor
	Others []*cursor `json:",omitzero"`

	store statemachine.Store
	// cursors is cursor followed by Others.
	cursors []*cursor
	// offset is the cursor of a sublink that was never used.
	offset uint64
}

// NewInbound returns a link whose sequences start above offset.
func NewInbound(store statemachine.Store, id ir.LinkID, offset uint64) *Inbound {
	link := &Inbound{Link: id, cursor: cursor{SkippedCount: offset}}
	link.Attach(store, offset)
	return link
}

// Attach connects a decoded link to its queues. offset is that of the sender's incarnation.
func (l *Inbound) Attach(store statemachine.Store, offset uint64) {
	l.store, l.offset, l.cursors = store, offset, append([]*cursor{&l.cursor}, l.Others...)
	for _, c := range l.cursors {
		c.arrivals = getQueue(store, "arrivals", l.Link.Sublink(c.Sublink))
	}
}

func (l *Inbound) findCursor(sublink ir.Sublink) *cursor {
	for _, c := range l.cursors {
		if c.Sublink == sublink {
			return c
		}
	}
	return nil
}

func (l *Inbound) openCursor(sublink ir.Sublink) *cursor {
	c := l.findCursor(sublink)
	if c == nil {
		c = &cursor{Sublink: sublink, SkippedCount: l.offset}
		c.arrivals = getQueue(l.store, "arrivals", l.Link.Sublink(sublink))
		l.Others, l.cursors = append(l.Others, c), append(l.cursors, c)
	}
	return c
}

// GetCursor returns the sequence up to which sublink is consumed.
func (l *Inbound) GetCursor(sublink ir.Sublink) uint64 {
	if c := l.findCursor(sublink); c != nil {
		return c.getSequence()
	}
	return l.offset
}

// GetTotalCursor returns the cursor in the numbering of Outbound.GetTotalRange.
func (l *Inbound) GetTotalCursor() uint64 {
	total := l.getSequence()
	for _, c := range l.Others {
		total += c.getSequence() % ir.IncarnationSpan
	}
	return total
}

// CheckSequence accepts only the batch after cursor.
func CheckSequence(delivery *ir.Delivery, cursor uint64) *ir.Error {
	switch {
	case delivery.Sequence <= cursor:
		return ir.Errorf(ir.CodeDuplicateBatch, "batch %d is a repeat; the next batch is %d",
			delivery.Sequence, cursor+1)
	case delivery.Sequence > cursor+1:
		return ir.Errorf(ir.CodeSequenceGap, "batch %d is ahead; the next batch is %d", delivery.Sequence, cursor+1)
	}
	return nil
}

// AcceptBatch advances the cursor past a delivery that passed CheckSequence, in the block at height and now.
func (l *Inbound) AcceptBatch(delivery *ir.Delivery, packetCount int, height uint64, now ir.Time) {
	accepted := arrival{overlap: delivery.Overlap}
	accepted.SenderHeight, accepted.Height, accepted.Time = delivery.Checkpoint.Height, height, now
	l.openCursor(delivery.Sublink).arrivals.Append(accepted.encode())
	l.AcceptedAt = now
	l.Packets += uint64(packetCount)
}

// SkipTo raises the cursor of sublink to sequence.
func (l *Inbound) SkipTo(sublink ir.Sublink, sequence uint64) { l.openCursor(sublink).skipTo(sequence) }

// SkipAllTo raises every cursor to offset, which is that of the sender's incarnation.
func (l *Inbound) SkipAllTo(offset uint64) {
	l.offset = offset
	for _, c := range l.cursors {
		c.skipTo(offset)
	}
}

// GetAcceptedAt returns the time of the block that accepted the last batch of sublink, or 0.
func (l *Inbound) GetAcceptedAt(sublink ir.Sublink) ir.Time {
	if c := l.findCursor(sublink); c != nil {
		return c.loadNewest().Time
	}
	return 0
}

// GetEarliestArrival returns the time at which a batch of checkpoint would pass link without overhead.
func GetEarliestArrival(current *registry.Registry, link ir.LinkID, checkpoint ir.Checkpoint) ir.Time {
	profile := current.GetProfile(link)
	if profile == nil {
		return checkpoint.Time
	}
	return checkpoint.Time.Add(profile.From.FinalityDelay + profile.Link.ChallengeWindow)
}
