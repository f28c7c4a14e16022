// Package backlog stores a source's messages of one stream until they settle, and makes their attempts. It does not
// decide when a message is repeated, or over which path.
package backlog

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// SavedStream is the messages that a source has saved in one stream. The names of its exported fields are a disk format.
type SavedStream struct {
	Stream  ir.Stream
	Settled seqset.VerdictSet
	// LastAttemptNumber is shared by the stream's messages, so no message needs a counter of its own.
	LastAttemptNumber uint64
	// Cancelled and Requested hold the unsettled messages that a client cancelled, or made an attempt of.
	Cancelled, Requested seqset.Set
	// FirstUnsent holds the unsettled messages whose first attempt entered no outbox.
	FirstUnsent seqset.Set `json:",omitzero"`
	// DeferredCount is the number of acknowledgements that wait for the settlement budget.
	DeferredCount int `json:",omitempty"`
	// IsSpilling is set while ReleaseSettled has work left.
	IsSpilling bool `json:",omitempty"`

	// messages has the saved messages from the oldest unsettled one on, indexed by their sequence.
	messages messageQueue
	block    *block.Context
	links    *links.Table
}

// NewSavedStream returns a stream without messages. It needs Attach.
func NewSavedStream(id ir.Stream) SavedStream { return SavedStream{Stream: id, LastAttemptNumber: 1} }

// Attach connects a new or decoded stream to its queue in the store of context.
func (s *SavedStream) Attach(context *block.Context, table *links.Table) {
	records := context.Store.Queue(fmt.Sprintf("unsettled/%d/%s", s.Stream.Destination, s.Stream.Application))
	s.messages, s.block, s.links = messageQueue{records: records, skipped: &s.Settled.Unknown}, context, table
}

// GetNextSequence returns the sequence of the next saved message.
func (s *SavedStream) GetNextSequence() uint64 { return s.messages.Next() }

// CountSavedAbove returns the number of messages that were saved with a sequence above offset.
func (s *SavedStream) CountSavedAbove(offset uint64) uint64 {
	return s.messages.getIndex(s.messages.Next()) - s.messages.getIndex(offset+1)
}

// AppendMessage saves message, which has the next sequence and a path with floor.
func (s *SavedStream) AppendMessage(message *Message, floor ir.Duration) {
	s.block.Record = message.appendRecord(s.block.Record[:0])
	if 2*floor < statemachine.MaxDerivedAge {
		s.block.Appender.AppendRecord(s.messages.records, s.block.Record, message.Payload)
	} else {
		s.messages.Append(s.block.Record)
	}
}

// Settle records the verdict of an unsettled message. ReleaseSettled frees its record.
func (s *SavedStream) Settle(sequence uint64, verdict ir.Verdict) {
	s.Settled.Add(sequence, verdict)
	s.FirstUnsent.Remove(sequence)
	if s.Cancelled.CheckedRemove(sequence) && s.block.HasRulesV4() {
		s.block.Store.Delete(persist.GetMessageKey(persist.PrefixCancellation, s.Stream, sequence))
	}
	if s.Requested.CheckedRemove(sequence) {
		s.block.Store.Delete(persist.GetMessageKey(persist.PrefixLastAttempt, s.Stream, sequence))
	}
	if sequence < s.messages.First() {
		s.block.Store.Delete(persist.GetMessageKey(persist.PrefixSpilled, s.Stream, sequence))
	}
}

// CountUnsettled returns the number of saved messages without a verdict.
func (s *SavedStream) CountUnsettled() uint64 {
	return s.messages.Next() - 1 - s.Settled.CountVerdicts()
}

// IsSettling reports whether acknowledgements wait for a block's budget, so that no message counts as overdue.
func (s *SavedStream) IsSettling() bool { return s.DeferredCount > 0 }

// Message is an unsettled message with its first attempt.
type Message struct {
	Sequence        uint64
	First           inspect.AttemptStatus
	Header, Payload []byte
}

func (m *Message) appendRecord(record []byte) []byte {
	record = wire.AppendUint(wire.AppendUint(record, m.First.Height), m.First.Time)
	return append(wire.AppendBytes(m.First.Path.Append(record), m.Header), m.Payload...)
}

// GetSize returns what the message counts towards the backlog.
func (m *Message) GetSize() uint64 { return uint64(len(m.Header) + len(m.Payload)) }

// DecodeHeader returns the decoded Header.
func (m *Message) DecodeHeader() ir.Header {
	header, err := ir.DecodeHeader(m.Header)
	persist.CheckStored(err)
	return header
}

// LoadMessage returns an unsettled message.
func (s *SavedStream) LoadMessage(sequence uint64) *Message {
	message := s.readMessage(sequence) // This function is inlined, so most callers allocate nothing.
	return &message
}

func (s *SavedStream) readMessage(sequence uint64) Message {
	record := s.messages.Read(sequence)
	if record == nil {
		record = s.block.Store.Get(persist.GetMessageKey(persist.PrefixSpilled, s.Stream, sequence))
	}
	s.block.Work.AddWork(block.MessageWork + len(record))
	reader := wire.NewReader(record)
	first := inspect.AttemptStatus{
		Number: 1,
		Kind:   ir.KindDeliver,
		Height: reader.Uint(),
		Time:   ir.ReadTime(reader),
		Path:   ir.ReadPath(reader),
	}
	message := Message{Sequence: sequence, First: first, Header: reader.Blob(), Payload: reader.Rest()}
	persist.CheckStored(reader.Finish())
	return message
}
