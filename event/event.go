// Package event is the log of what a ledger's final blocks did. The audit and subscriptions read it.
package event

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// Version is the first byte of an encoded Block.
const Version = 1

// attemptFlag is the bit of an encoded attempt kind that holds Event.IsPinned or, in Attempted, Event.WasWithheld.
// Older decoders refuse a new field.
const attemptFlag = 0x80

// Kind is what happened.
type Kind uint8

// Event kinds. Acknowledgements cause no Attempted, Forwarded or Decided events.
const (
	// Saved: the source saved a message and made its first attempt. It has Attempt, Message and IsPinned.
	Saved Kind = 1 + iota
	// Attempted: the source made a later attempt. It has Attempt and WasWithheld.
	Attempted
	// Forwarded: an intermediate ledger put an attempt on its next link. It has Attempt, HopCount and Previous.
	Forwarded
	// Decided: the destination decided. It has Attempt, HopCount, Message, Previous, Verdict and EvidenceBytes.
	Decided
	// Settled: the source learned the outcome and called the outcome callback. It has Verdict.
	Settled
	// Refused: evidence was refused. It has Refusal, whose ID is the event's.
	Refused
	// Claimed: the challenge window of a checkpoint started on the link's receiver. It has Claim and no ID.
	Claimed
	// Accepted: the receiver accepted a batch on a link with a challenge window. It has Claim and no ID.
	Accepted
	// OutcomeUnknown: the source learned that the destination cannot tell the message's outcome.
	OutcomeUnknown
	// Resolved: an administrator chose the verdict of the Settled event that follows.
	Resolved
	// Advanced: the source skipped the stream's unused sequences below that of ID.
	Advanced
	// ChannelDeleted: the source deleted the channel that the failure of ID had closed. It has
	// Message.Sender and Message.Channel.
	ChannelDeleted
)

// Fingerprint is the first 8 bytes of a hash.
type Fingerprint [8]byte

// NewFingerprint returns the fingerprint of hash.
func NewFingerprint(hash ir.Hash) Fingerprint { return Fingerprint(hash[:8]) }

// Attempt identifies an attempt of a message.
type Attempt struct {
	Number uint64
	Kind   ir.AttemptKind
	Path   ir.Path
	// Chain is the fingerprint of the chain's last hash as the packet leaves the ledger or is decided.
	Chain Fingerprint
}

// Message describes a message.
type Message struct {
	Sender, Channel string
	// ChannelSequence is 0 for an unordered message.
	ChannelSequence uint64
	Deadline        ir.Time
	PayloadSize     uint32
	// Payload is the fingerprint of the payload's SHA-256.
	Payload Fingerprint
}

// Claim identifies a sender's checkpoint on a link with a challenge window.
type Claim struct {
	Link   ir.LinkID
	Height uint64
	Time   ir.Time
	Root   Fingerprint
}

// NewClaim returns the Claim of checkpoint on link.
func NewClaim(link ir.LinkID, checkpoint ir.Checkpoint) *Claim {
	return &Claim{Link: link, Height: checkpoint.Height, Time: checkpoint.Time, Root: NewFingerprint(checkpoint.Root)}
}

// Event is one effect of a block. Its kind says which fields are set.
type Event struct {
	Kind    Kind
	ID      ir.MessageID
	Attempt Attempt
	Message Message
	// IsPinned is set if the sender chose Attempt.Path. Only rules version 3 records that.
	IsPinned bool
	// WasWithheld is set if the source had not put the message's first attempt on a link, so that this one is no retry.
	WasWithheld bool
	// HopCount is the number of receipts that the packet has, this ledger's included.
	HopCount uint8
	// Previous is the fingerprint of the chain's last hash as the packet arrived. In a genuine
	// journey it equals Attempt.Chain in the previous ledger's event.
	Previous Fingerprint
	Verdict  ir.Verdict
	// EvidenceBytes is the packet's share of the evidence and proofs in the delivery that brought it.
	EvidenceBytes uint32
	Refusal       *ir.Refusal
	Claim         *Claim
}

// Append appends the event's encoding.
func (e *Event) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(e.Kind))
	if e.Kind == Refused {
		return e.Refusal.Append(buffer)
	}
	if claim := e.Claim; e.Kind == Claimed || e.Kind == Accepted {
		return append(wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, claim.Link), claim.Height), claim.Time), claim.Root[:]...)
	}
	buffer = e.ID.Append(buffer)
	if e.Kind == ChannelDeleted {
		return wire.AppendBytes(wire.AppendBytes(buffer, e.Message.Sender), e.Message.Channel)
	}
	if e.Kind >= OutcomeUnknown {
		return buffer
	}
	if e.Kind == Settled {
		return append(buffer, byte(e.Verdict))
	}
	kind := byte(e.Attempt.Kind)
	if e.IsPinned || e.WasWithheld {
		kind |= attemptFlag
	}
	buffer = e.Attempt.Path.Append(append(wire.AppendUint(buffer, e.Attempt.Number), kind))
	buffer = append(buffer, e.Attempt.Chain[:]...)
	if e.Kind == Forwarded || e.Kind == Decided {
		buffer = append(append(buffer, e.HopCount), e.Previous[:]...)
	}
	if message := &e.Message; e.Kind == Saved || e.Kind == Decided {
		buffer = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(buffer, message.Sender), message.Channel), message.ChannelSequence)
		buffer = append(wire.AppendUint(wire.AppendUint(buffer, message.Deadline), message.PayloadSize), message.Payload[:]...)
	}
	if e.Kind == Decided {
		buffer = wire.AppendUint(append(buffer, byte(e.Verdict)), e.EvidenceBytes)
	}
	return buffer
}

func readFingerprint(reader *wire.Reader) (fingerprint Fingerprint) {
	copy(fingerprint[:], reader.Fixed(len(fingerprint)))
	return fingerprint
}

func readEvent(reader *wire.Reader) Event {
	e := Event{Kind: Kind(reader.Byte())}
	if e.Kind < Saved || e.Kind > ChannelDeleted {
		reader.Fail("event kind %d", e.Kind)
	}
	if e.Kind == Refused {
		refusal := ir.ReadRefusal(reader)
		e.ID, e.Refusal = refusal.ID, &refusal
		return e
	}
	if e.Kind == Claimed || e.Kind == Accepted {
		e.Claim = &Claim{Link: ir.ReadLinkID(reader), Height: reader.Uint(), Time: ir.ReadTime(reader), Root: readFingerprint(reader)}
		return e
	}
	e.ID = ir.ReadMessageID(reader)
	if e.Kind == ChannelDeleted {
		e.Message = Message{Sender: ir.ReadName(reader), Channel: ir.ReadName(reader)}
	}
	if e.Kind >= OutcomeUnknown {
		return e
	}
	if e.Kind == Settled {
		e.Verdict = ir.ReadAnyVerdict(reader)
		return e
	}
	e.Attempt = Attempt{
		Number: reader.Uint(),
		Kind:   ir.AttemptKind(reader.Byte()),
		Path:   ir.ReadPath(reader),
		Chain:  readFingerprint(reader),
	}
	hasFlag := e.Attempt.Kind&attemptFlag != 0
	e.IsPinned, e.WasWithheld = hasFlag && e.Kind != Attempted, hasFlag && e.Kind == Attempted
	e.Attempt.Kind &^= attemptFlag
	if e.Kind == Forwarded || e.Kind == Decided {
		e.HopCount, e.Previous = reader.Byte(), readFingerprint(reader)
	}
	if e.Kind == Saved || e.Kind == Decided {
		e.Message = Message{
			Sender:          ir.ReadName(reader),
			Channel:         ir.ReadName(reader),
			ChannelSequence: reader.Uint(),
			Deadline:        ir.ReadTime(reader),
			PayloadSize:     reader.Uint32(),
			Payload:         readFingerprint(reader),
		}
	}
	if e.Kind == Decided {
		e.Verdict, e.EvidenceBytes = ir.ReadVerdict(reader), reader.Uint32()
	}
	return e
}

// Block is the events of one block, in order. Blocks without events are not logged.
type Block struct {
	// Index is the block's dense position in the event log, from 1 on: the cursor of a subscription.
	Index  uint64
	Height uint64
	Time   ir.Time
	Events []Event
}

// AppendBlockHeader appends the start of an encoded Block, which its events' encodings follow.
func AppendBlockHeader(buffer []byte, index, height uint64, time ir.Time) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(append(buffer, Version), index), height), time)
}

// Decode replaces the block with encoded. It reuses the memory of Events.
func (b *Block) Decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	reader.Version(Version)
	b.Index, b.Height, b.Time, b.Events = reader.Uint(), reader.Uint(), ir.ReadTime(reader), b.Events[:0]
	for reader.Remaining() > 0 {
		b.Events = append(b.Events, readEvent(reader))
	}
	return reader.Finish()
}
