package gateway

import (
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// streamTable stores a source's unsettled messages, and the verdicts and digests of its settled ones.
type streamTable struct {
	*blockContext
	state *streamState
	// byID is an index of state.OutStreams.
	byID map[ir.Stream]*outStream
	// spareDigests is for reserveSlice.
	spareDigests []ir.Hash
}

type streamState struct {
	OutStreams []*outStream
	// BacklogBytes is the size of the unsettled messages, and BacklogShares each owner's part of it.
	BacklogBytes  uint64
	BacklogShares backlogShares `json:",omitzero"`
}

// outStream is the source's side of a stream.
type outStream struct {
	Stream  ir.Stream
	Settled verdictSet
	// Every unsettled message is in exactly one group.
	Groups []*routeGroup `json:"Lanes"`
	// LastAttemptNumber is shared by the stream's messages, so no message needs a counter of its own.
	LastAttemptNumber uint64
	// Cancelled and Requested hold the unsettled messages that a client cancelled, or made an attempt of.
	Cancelled, Requested sequenceSet
	// Digests has those of the unsettled and the recently settled messages above UnboundThrough.
	Digests digestLog
	// UnboundThrough is the last sequence that was saved under rules version 1.
	UnboundThrough uint64
	// Resolved holds the sequences whose verdict in Settled is an administrator's.
	Resolved sequenceSet
	// ConflictSequence is as in inspect.Stream.
	ConflictSequence uint64
	// DeferredCount is the length of the queue of getDeferredQueue.
	DeferredCount int `json:",omitempty"`
	// Matched has the outcomes that are left of the acknowledgement that is being applied.
	Matched []ir.OutcomeRange `json:",omitempty"`
	// IsSpilling is set while releaseSettled has work left.
	IsSpilling bool `json:",omitempty"`

	// messages has the saved messages from the oldest unsettled one on, indexed by their sequence.
	messages messageQueue
}

func (t *streamTable) attachOutStream(stream *outStream) {
	records := t.store.Queue(fmt.Sprintf("unsettled/%d/%s", stream.Stream.Destination, stream.Stream.Application))
	stream.messages = messageQueue{records: records, skipped: &stream.Settled.Unknown}
	stream.Digests.attach(t.store, stream.Stream)
	t.byID[stream.Stream] = stream
}

func (t *streamTable) openOutStream(id ir.Stream) *outStream {
	if t.byID[id] == nil {
		stream := &outStream{Stream: id, LastAttemptNumber: 1}
		t.state.OutStreams = append(t.state.OutStreams, stream)
		t.attachOutStream(stream)
		t.skipTo(stream, t.ledger.Incarnation.GetOffset()+1)
	}
	return t.byID[id]
}

// findOutStream returns the stream of a message that this ledger saved.
func (t *streamTable) findOutStream(id ir.MessageID) (*outStream, *ir.Error) {
	stream := t.byID[id.Stream]
	if stream == nil || id.Sequence == 0 || id.Sequence >= stream.messages.Next() ||
		stream.Settled.findUnknown(id.Sequence) != nil {
		return nil, ir.Errorf(ir.CodeUnknownMessage, "%s has saved no message %s", t.ledger.Name,
			t.registry.FormatMessageID(id))
	}
	return stream, nil
}

// findGroup returns the group of sequence, or nil if it is not unsettled.
func (s *outStream) findGroup(sequence uint64) *routeGroup {
	hasSequence := func(group *routeGroup) bool { return group.Unsettled.Contains(sequence) }
	if index := slices.IndexFunc(s.Groups, hasSequence); index >= 0 {
		return s.Groups[index]
	}
	return nil
}

func (s *outStream) countUnsettled() uint64 {
	return s.messages.Next() - 1 - s.Settled.countVerdicts()
}

// savedMessage is an unsettled message with its first attempt.
type savedMessage struct {
	sequence        uint64
	first           inspect.AttemptStatus
	header, payload []byte
}

func (m *savedMessage) appendRecord(record []byte) []byte {
	record = wire.AppendUint(wire.AppendUint(record, m.first.Height), m.first.Time)
	return append(wire.AppendBytes(m.first.Path.Append(record), m.header), m.payload...)
}

// getSize returns what the message counts towards the backlog.
func (m *savedMessage) getSize() uint64 { return uint64(len(m.header) + len(m.payload)) }

func (m *savedMessage) decodeHeader() ir.Header {
	header, err := ir.DecodeHeader(m.header)
	checkStored(err)
	return header
}

// loadMessage returns an unsettled message. It is inlined, so the result stays on the caller's stack.
func (t *streamTable) loadMessage(stream *outStream, sequence uint64) *savedMessage {
	message := t.readMessage(stream, sequence)
	return &message
}

func (t *streamTable) readMessage(stream *outStream, sequence uint64) savedMessage {
	record := stream.messages.Read(sequence)
	if record == nil {
		record = t.store.Get(getMessageKey(prefixSpilled, stream.Stream, sequence))
	}
	t.work.addWork(messageWork + len(record))
	reader := wire.NewReader(record)
	first := inspect.AttemptStatus{
		Number: 1,
		Kind:   ir.KindDeliver,
		Height: reader.Uint(),
		Time:   ir.ReadTime(reader),
		Path:   ir.ReadPath(reader),
	}
	message := savedMessage{sequence: sequence, first: first, header: reader.Blob(), payload: reader.Rest()}
	checkStored(reader.Finish())
	return message
}

// findUnsettledMessage returns the stream and the route group of an unsettled message.
func (t *streamTable) findUnsettledMessage(id ir.MessageID) (*outStream, *routeGroup, *ir.Error) {
	stream, err := t.findOutStream(id)
	if err != nil {
		return nil, nil, err
	}
	if verdict := stream.Settled.get(id.Sequence); verdict != 0 {
		return nil, nil, ir.Errorf(ir.CodeAlreadySettled, "%s has its outcome: %s",
			t.registry.FormatMessageID(id), verdict)
	}
	return stream, stream.findGroup(id.Sequence), nil
}
