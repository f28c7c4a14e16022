package ir

import "github.com/fallowmere/hopgate/internal/wire"

// Incarnation counts the times that a ledger was restored after a rollback. Each incarnation takes its
// heights, link sequences and stream sequences from its own range, so it reuses none of a lost block.
type Incarnation uint32

const (
	// IncarnationSpan is the size of that range: ten years of one stream at 30,000 messages per second.
	IncarnationSpan = 10_000_000_000_000
	// MaxIncarnation keeps every counter below 2^53.
	MaxIncarnation Incarnation = 100
)

// GetOffset returns the value above which the incarnation's heights and sequences start.
func (i Incarnation) GetOffset() uint64 { return uint64(i) * IncarnationSpan }

// GetIncarnation returns the incarnation whose range has the checkpoint's height.
func (c Checkpoint) GetIncarnation() Incarnation { return Incarnation(c.Height / IncarnationSpan) }

// CheckpointTransaction shows a ledger a checkpoint with the certificate of its validators. A ledger
// retains the checkpoint of a neighbour, and compares one of its own with its state.
type CheckpointTransaction struct {
	Checkpoint  Checkpoint
	Certificate Quorum
}

// Encode implements Transaction.
func (t *CheckpointTransaction) Encode() []byte {
	return t.Certificate.Append(t.Checkpoint.Append(startTransaction(transactionCheckpoint, 384)))
}

// StreamEnds states where the streams from Source to Destination ended at some time after Source
// learned of the Incarnation of Destination. No earlier incarnation can have seen a later message.
type StreamEnds struct {
	Source, Destination LedgerID
	Incarnation         Incarnation
	// Ends omits the streams that never had a message.
	Ends []StreamEnd
}

// StreamEnd is the sequence of the next message of one application's stream.
type StreamEnd struct {
	Application string
	Next        uint64
}

// Append appends the canonical encoding without the statement's kind.
func (s StreamEnds) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, s.Source), s.Destination)
	buffer = wire.AppendUint(wire.AppendUint(buffer, s.Incarnation), len(s.Ends))
	for _, end := range s.Ends {
		buffer = wire.AppendUint(wire.AppendBytes(buffer, end.Application), end.Next)
	}
	return buffer
}

// Encode implements Statement.
func (s StreamEnds) Encode() []byte { return s.Append([]byte{byte(statementStreamEnds)}) }

// ReadStreamEnds reads what StreamEnds.Append wrote.
func ReadStreamEnds(reader *wire.Reader) StreamEnds {
	s := StreamEnds{Source: ReadLedgerID(reader), Destination: ReadLedgerID(reader)}
	s.Incarnation = Incarnation(reader.Bounded(uint64(MaxIncarnation)))
	for range reader.Count(2) {
		s.Ends = append(s.Ends, StreamEnd{Application: ReadName(reader), Next: reader.Uint()})
	}
	return s
}

// StreamEndsTransaction shows a restored ledger from which sequences on it may execute a source's messages.
type StreamEndsTransaction struct {
	StreamEnds  StreamEnds
	Certificate Quorum
}

// Encode implements Transaction.
func (t *StreamEndsTransaction) Encode() []byte {
	return t.Certificate.Append(t.StreamEnds.Append(startTransaction(transactionStreamEnds, 384)))
}
