package gateway

import (
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// outStream is the source's side of a stream.
type outStream struct {
	Stream  ir.Stream
	Settled seqset.VerdictSet
	// Every unsettled message is in exactly one group.
	Groups []*routeGroup `json:"Lanes"`
	// LastAttemptNumber is shared by the stream's messages, so no message needs a counter of its own.
	LastAttemptNumber uint64
	// Cancelled and Requested hold the unsettled messages that a client cancelled, or made an attempt of.
	Cancelled, Requested seqset.Set
	// Digests has those of the unsettled and the recently settled messages above UnboundThrough.
	Digests seqset.DigestLog
	// UnboundThrough is the last sequence that was saved under rules version 1.
	UnboundThrough uint64
	// Resolved holds the sequences whose verdict in Settled is an administrator's.
	Resolved seqset.Set
	// ConflictSequence is as in inspect.Stream.
	ConflictSequence uint64
	// HighestReported is the highest sequence that the destination acknowledged although it was not saved.
	HighestReported uint64 `json:",omitempty"`
	// DeferredCount is the length of the queue of getDeferredQueue.
	DeferredCount int `json:",omitempty"`
	// Matched has the outcomes that are left of the acknowledgement that is being applied.
	Matched []ir.OutcomeRange `json:",omitempty"`
	// IsSpilling is set while releaseSettled has work left.
	IsSpilling bool `json:",omitempty"`
	// IsUnreachable is set from the timeout of an expire attempt until the stream's next acknowledgement.
	IsUnreachable bool `json:",omitempty"`
	// Restarts has the first sequence after each of the ledger's last restarts.
	Restarts []streamRestart `json:",omitempty"`

	// messages has the saved messages from the oldest unsettled one on, indexed by their sequence.
	messages messageQueue
	// heightCache maps the sequences of large unsettled messages to the heights that saved them. Only reads fill it.
	heightCache map[uint64]uint64
}

func (g *Gateway) attachOutStream(stream *outStream) {
	records := g.block.Store.Queue(fmt.Sprintf("unsettled/%d/%s", stream.Stream.Destination, stream.Stream.Application))
	stream.messages = messageQueue{records: records, skipped: &stream.Settled.Unknown}
	stream.Digests.Attach(g.block.Store, stream.Stream)
	g.outStreams[stream.Stream] = stream
}

func (g *Gateway) openOutStream(id ir.Stream) *outStream {
	if g.outStreams[id] == nil {
		stream := &outStream{Stream: id, LastAttemptNumber: 1}
		g.state.OutStreams = append(g.state.OutStreams, stream)
		g.attachOutStream(stream)
		g.skipTo(stream, g.block.Ledger.Incarnation.GetOffset()+1)
	}
	return g.outStreams[id]
}

// findOutStream returns the stream of a message that this ledger saved.
func (g *Gateway) findOutStream(id ir.MessageID) (*outStream, *ir.Error) {
	stream := g.outStreams[id.Stream]
	if stream == nil || id.Sequence == 0 || id.Sequence >= stream.messages.Next() ||
		stream.Settled.FindUnknown(id.Sequence) != nil {
		return nil, ir.Errorf(ir.CodeUnknownMessage, "%s has saved no message %s", g.block.Ledger.Name, g.block.Registry.FormatMessageID(id))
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
	return s.messages.Next() - 1 - s.Settled.CountVerdicts()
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
	persist.CheckStored(err)
	return header
}

// loadMessage returns an unsettled message.
func (g *Gateway) loadMessage(stream *outStream, sequence uint64) *savedMessage {
	record := stream.messages.Read(sequence)
	if record == nil {
		record = g.block.Store.Get(persist.GetMessageKey(persist.PrefixSpilled, stream.Stream, sequence))
	}
	g.block.Work.AddWork(block.MessageWork + len(record))
	reader := wire.NewReader(record)
	first := inspect.AttemptStatus{
		Number: 1,
		Kind:   ir.KindDeliver,
		Height: reader.Uint(),
		Time:   ir.ReadTime(reader),
		Path:   ir.ReadPath(reader),
	}
	message := &savedMessage{sequence: sequence, first: first, header: reader.Blob(), payload: reader.Rest()}
	persist.CheckStored(reader.Finish())
	return message
}
