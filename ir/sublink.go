package ir

import (
	"math"

	"github.com/fallowmere/hopgate/internal/wire"
)

// A direction of a link has up to SublinkCount sublinks. Each is a dense sequence of batches with its own
// outbox and cursor, so a batch waits only for earlier batches of its sublink. A packet is on exactly one.

// Sublink is the index of a sublink within its link. It also gives the class of the packets.
type Sublink uint8

// The classes of sublinks.
const (
	// DefaultSublinkCount sublinks from index 0 on take turns at carrying the packets of no other class.
	DefaultSublinkCount Sublink = 4
	// LateSublink carries transit packets that were part of a backlog on an earlier hop.
	LateSublink Sublink = 4
	// BulkSublink carries large payloads.
	BulkSublink Sublink = 5
	// FirstIsolatedSublink and those after it each carry one of the largest flows of a congested link.
	FirstIsolatedSublink Sublink = 6
	// SublinkCount bounds the indices.
	SublinkCount Sublink = 16
)

// SublinkSet is a bitmap of sublinks.
type SublinkSet uint16

// Has reports whether the set contains sublink.
func (s SublinkSet) Has(sublink Sublink) bool { return s&(1<<sublink) != 0 }

// SublinkID identifies a sublink. That of index 0 has the value, and so the encoding, of its LinkID.
type SublinkID uint64

// sublinkIDLimit is above every SublinkID.
const sublinkIDLimit = uint64(SublinkCount) << 32

// Sublink returns the ID of one of the link's sublinks.
func (l LinkID) Sublink(index Sublink) SublinkID { return SublinkID(l) | SublinkID(index)<<32 }

// Link returns the link that has the sublink.
func (s SublinkID) Link() LinkID { return LinkID(s) }

// Index returns the sublink's index within its link.
func (s SublinkID) Index() Sublink { return Sublink(s >> 32) }

// ReadSublinkID reads the ID of a sublink.
func ReadSublinkID(reader *wire.Reader) SublinkID { return checkSublinkID(reader, reader.Uint()) }

func checkSublinkID(reader *wire.Reader, value uint64) SublinkID {
	if value >= sublinkIDLimit || LinkID(value) < 2 {
		reader.Fail("link ID %d with sublink %d", LinkID(value), value>>32)
		return 0
	}
	return SublinkID(value)
}

// Overlap is what the sender of a batch states about the other sublinks of its link. It is zero if their
// outboxes are empty, and then the receiver has consumed every batch of a lower height on the whole link.
type Overlap struct {
	// OpenHeight is the lowest height of a batch in those outboxes, which may be the batch's own height.
	OpenHeight uint64
	// Siblings are the other sublinks that have a batch of the same checkpoint.
	Siblings SublinkSet
}

// GetPassedHeight returns the height that every sublink has reached once a batch of height is consumed.
func (o Overlap) GetPassedHeight(height uint64) uint64 {
	if o.OpenHeight == 0 {
		return height
	}
	return min(o.OpenHeight-1, height)
}

// MinBacklogDelay is the delay on one hop from which a batch is part of a backlog, and yields to new traffic.
// It exceeds the delays of an overload, whose late batches must not wait for ever newer ones.
const MinBacklogDelay = 3 * Second

// DelayReport tells the sender of a link that a sublink advances, but that its batches are late. Any
// relayer can state it, so it only influences on which sublink the sender puts new packets.
type DelayReport struct {
	Sublink SublinkID
	// IsCongested is set if the receiver holds back new batches, and not for the backlog of an outage.
	IsCongested bool
}

// Encode implements Transaction.
func (r *DelayReport) Encode() []byte {
	return wire.AppendBool(wire.AppendUint(startTransaction(transactionDelayReport, 16), r.Sublink), r.IsCongested)
}

func readDelayReport(reader *wire.Reader) *DelayReport {
	return &DelayReport{Sublink: ReadSublinkID(reader), IsCongested: reader.Bool()}
}

// GetSublinkID returns the sublink in whose sequence the batch is.
func (d *Delivery) GetSublinkID() SublinkID { return d.Link.Sublink(d.Sublink) }

// appendAddress appends the batch's sublink and sequence. The bit sublinkIDLimit says that Overlap follows.
func (d *Delivery) appendAddress(buffer []byte) []byte {
	if d.Overlap == (Overlap{}) {
		return wire.AppendUint(wire.AppendUint(buffer, d.GetSublinkID()), d.Sequence)
	}
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(d.GetSublinkID())|sublinkIDLimit), d.Sequence)
	return wire.AppendUint(wire.AppendUint(buffer, d.Overlap.OpenHeight), uint64(d.Overlap.Siblings))
}

func (d *Delivery) readAddress(reader *wire.Reader) {
	value := reader.Uint()
	id := checkSublinkID(reader, value&^sublinkIDLimit)
	d.Link, d.Sublink, d.Sequence = id.Link(), id.Index(), reader.Uint()
	if value&sublinkIDLimit != 0 {
		d.Overlap = Overlap{OpenHeight: reader.Uint(), Siblings: SublinkSet(reader.Bounded(math.MaxUint16))}
		if d.Overlap.OpenHeight == 0 {
			reader.Fail("the overlap has open height 0")
		}
	}
}
