package ir

import "github.com/fallowmere/hopgate/internal/wire"

// Statement is a fact about a ledger's final state that its validators sign. It is a Checkpoint,
// a Cursor, a Status, an OutboxStart or a StreamEnds.
type Statement interface {
	// Encode returns the canonical encoding, which starts with the statement's kind.
	Encode() []byte
}

type statementKind uint8

const (
	statementCheckpoint statementKind = 1 + iota
	statementCursor
	statementStatus
	statementOutboxStart
	statementBoundStatus
	statementSourceStatus
	statementStreamEnds
	statementBoundSourceStatus
)

// HashStatement returns the digest that validators sign for an encoded statement.
func HashStatement(network Hash, encoded []byte) Hash {
	return hashTagged(tagStatement, network, encoded)
}

// Checkpoint states that Root covers the batches and outcomes of a ledger's block.
type Checkpoint struct {
	Ledger LedgerID `json:"ledger"`
	Height uint64   `json:"height"`
	Time   Time     `json:"time"`
	Root   Hash     `json:"root"`
}

func (c Checkpoint) appendPosition(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, c.Ledger), c.Height), c.Time)
}

// readPosition reads a checkpoint without its root, which the reader computes from a proof.
func readPosition(reader *wire.Reader) Checkpoint {
	return Checkpoint{Ledger: ReadLedgerID(reader), Height: reader.Uint(), Time: ReadTime(reader)}
}

// Append appends the canonical encoding without the statement's kind.
func (c Checkpoint) Append(buffer []byte) []byte {
	return append(c.appendPosition(buffer), c.Root[:]...)
}

// ReadCheckpoint reads what Checkpoint.Append wrote.
func ReadCheckpoint(reader *wire.Reader) Checkpoint {
	checkpoint := readPosition(reader)
	checkpoint.Root = reader.Hash()
	return checkpoint
}

// Encode implements Statement.
func (c Checkpoint) Encode() []byte {
	return c.Append(append(make([]byte, 0, 64), byte(statementCheckpoint)))
}

// Hash returns the checkpoint digest.
func (c Checkpoint) Hash(network Hash) Hash { return HashStatement(network, c.Encode()) }

// Cursor states that the receiver of Link has consumed every batch up to Sequence.
type Cursor struct {
	Link     LinkID
	Sequence uint64
}

// Encode implements Statement.
func (c Cursor) Encode() []byte {
	return wire.AppendUint(wire.AppendUint([]byte{byte(statementCursor)}, c.Link), c.Sequence)
}

// OutboxStart states that the outbox of Link has no batch below Sequence, and never will again.
type OutboxStart struct {
	Link     LinkID
	Sequence uint64
}

// Encode implements Statement.
func (s OutboxStart) Encode() []byte {
	return wire.AppendUint(wire.AppendUint([]byte{byte(statementOutboxStart)}, s.Link), s.Sequence)
}

func readStatement(reader *wire.Reader) Statement {
	switch kind := readEnum(reader, statementBoundSourceStatus); kind {
	case statementCheckpoint:
		return ReadCheckpoint(reader)
	case statementCursor:
		return Cursor{Link: ReadLinkID(reader), Sequence: reader.Uint()}
	case statementOutboxStart:
		return OutboxStart{Link: ReadLinkID(reader), Sequence: reader.Uint()}
	case statementStreamEnds:
		return ReadStreamEnds(reader)
	default:
		return readStatus(reader, kind)
	}
}

// DecodeStatement decodes a buffer that holds exactly one statement.
func DecodeStatement(encoded []byte) (Statement, error) {
	reader := wire.NewReader(encoded)
	statement := readStatement(reader)
	return statement, reader.Finish()
}
