package ir

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/wire"
)

// MaxHeaderSize bounds an encoded message header.
const MaxHeaderSize = 8 << 10

// Stream is the unit within which sequences are dense.
type Stream struct {
	Source      LedgerID `json:"source"`
	Destination LedgerID `json:"destination"`
	Application string   `json:"application"`
}

// Compare orders streams by source, destination and application.
func (s Stream) Compare(other Stream) int {
	return cmp.Or(cmp.Compare(s.Source, other.Source), cmp.Compare(s.Destination, other.Destination), cmp.Compare(s.Application, other.Application))
}

// Append appends the canonical encoding.
func (s Stream) Append(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, s.Source), s.Destination), s.Application)
}

// MessageID is a message's identity. Sequences start at 1; an acknowledgement has sequence 0.
type MessageID struct {
	Stream
	Sequence uint64 `json:"sequence"`
}

// Append appends the canonical encoding.
func (id MessageID) Append(buffer []byte) []byte {
	return wire.AppendUint(id.Stream.Append(buffer), id.Sequence)
}

// ReadMessageID reads a message ID.
func ReadMessageID(reader *wire.Reader) MessageID {
	return MessageID{
		Stream:   Stream{Source: ReadLedgerID(reader), Destination: ReadLedgerID(reader), Application: ReadName(reader)},
		Sequence: reader.Uint(),
	}
}

// Header is everything in a message but its payload. Nothing in it depends on the path.
type Header struct {
	ID MessageID
	// Sender is the client that signed the send, or empty if the application sent the message.
	Sender  string
	Channel string
	// ChannelSequence is the 1-based position on an ordered channel, or 0 if the message is unordered.
	// It starts at 1 again once the source has dropped the channel's record.
	ChannelSequence uint64
	Deadline        Time
	Policy          Policy
	// Extension is zero, and not encoded, in an unordered message of application version 1 and in every
	// message that was saved under rules version 1.
	Extension HeaderExtension
}

// HeaderExtension is the optional end of a Header.
type HeaderExtension struct {
	// ApplicationVersion is the version that was active on the source, from 1 on.
	ApplicationVersion uint32
	// Predecessor is the sequence of the stream's message that must execute before this one, or 0.
	Predecessor uint64
	// PredecessorDigest is that message's digest. It is encoded only with a Predecessor.
	PredecessorDigest Hash
}

// GetApplicationVersion returns the version of the application that was active on the source.
func (h *Header) GetApplicationVersion() uint32 { return max(h.Extension.ApplicationVersion, 1) }

// Append appends the canonical encoding, which is empty without an ApplicationVersion.
func (e *HeaderExtension) Append(buffer []byte) []byte {
	if e.ApplicationVersion == 0 {
		return buffer
	}
	buffer = wire.AppendUint(wire.AppendUint(buffer, e.ApplicationVersion), e.Predecessor)
	if e.Predecessor == 0 {
		return buffer
	}
	return append(buffer, e.PredecessorDigest[:]...)
}

func readHeaderExtension(reader *wire.Reader) (extension HeaderExtension) {
	if reader.Remaining() == 0 {
		return extension
	}
	extension.ApplicationVersion, extension.Predecessor = reader.Uint32(), reader.Uint()
	if extension.ApplicationVersion == 0 {
		reader.Fail("the header's application version is 0")
	}
	if extension.Predecessor != 0 {
		extension.PredecessorDigest = reader.Hash()
	}
	return extension
}

// Append appends the canonical encoding.
func (h *Header) Append(buffer []byte) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(h.ID.Append(buffer), h.Sender), h.Channel)
	return h.Extension.Append(h.Policy.Append(wire.AppendUint(wire.AppendUint(buffer, h.ChannelSequence), h.Deadline)))
}

// DecodeHeader decodes a buffer that holds exactly one header.
func DecodeHeader(encoded []byte) (Header, error) {
	reader := wire.NewReader(encoded)
	header := Header{
		ID:              ReadMessageID(reader),
		Sender:          ReadName(reader),
		Channel:         ReadName(reader),
		ChannelSequence: reader.Uint(),
		Deadline:        ReadTime(reader),
		Policy:          ReadPolicy(reader),
		Extension:       readHeaderExtension(reader),
	}
	return header, reader.Finish()
}

// HashMessage returns the message digest.
func HashMessage(network Hash, encodedHeader []byte, payloadHash Hash) Hash {
	return hashTagged(tagMessage, network, payloadHash[:], encodedHeader)
}
