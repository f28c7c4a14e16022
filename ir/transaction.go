package ir

import (
	"unicode/utf8"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Transaction is a *ClientTransaction, *Delivery, *CursorTransaction, *ProtocolTransaction,
// *RevisionTransaction, *RefusalReport, *SkipTransaction, *CheckpointTransaction, *StreamEndsTransaction,
// *LostDeliveryReport, *EvidenceDismissal, *FenceTransaction, *LinkReport or *LoadReport.
type Transaction interface {
	// Encode returns the canonical encoding, which starts with Version and the transaction's kind.
	Encode() []byte
}

type transactionKind uint8

const (
	transactionClient transactionKind = 1 + iota
	transactionDelivery
	transactionCursor
	transactionProtocol
	transactionRevision
	transactionRefusal
	transactionSkip
	transactionCheckpoint
	transactionStreamEnds
	transactionKeyedClient
	transactionLostDelivery
	transactionDismissal
	transactionScopedClient
	transactionFence
	transactionLinkReport
	transactionLoadReport
	transactionCertifiedDelivery
)

func startTransaction(kind transactionKind, capacity int) []byte {
	return append(make([]byte, 0, capacity), Version, byte(kind))
}

// DecodeTransaction decodes any transaction. The result aliases encoded.
func DecodeTransaction(encoded []byte) (Transaction, error) {
	return LinkedFormat.DecodeTransaction(encoded)
}

// DecodeTransaction decodes any transaction, and a delivery in format f. The result aliases encoded.
func (f DeliveryFormat) DecodeTransaction(encoded []byte) (transaction Transaction, err error) {
	if len(encoded) > MaxTransactionSize {
		return nil, Errorf(CodeTooLarge, "transaction has %d bytes, the limit is %d", len(encoded), MaxTransactionSize)
	}
	reader := wire.NewReader(encoded)
	reader.Version(Version)
	switch kind := readEnum(reader, transactionCertifiedDelivery); kind {
	case transactionClient, transactionKeyedClient, transactionScopedClient:
		transaction = readClientTransaction(reader, kind)
	case transactionDelivery:
		transaction = f.readDelivery(reader)
	case transactionCertifiedDelivery:
		transaction = f.readCertifiedDelivery(reader)
	case transactionCursor:
		transaction = &CursorTransaction{Cursor: Cursor{Link: ReadLinkID(reader), Sequence: reader.Uint()}, Certificate: ReadQuorum(reader)}
	case transactionProtocol:
		transaction = &ProtocolTransaction{Link: ReadLinkID(reader), Body: reader.Blob()}
	case transactionRevision:
		transaction = &RevisionTransaction{reader.Bytes(MaxRevisionSize)}
	case transactionFence:
		transaction = readFenceTransaction(reader)
	case transactionRefusal:
		transaction = &RefusalReport{ReadRefusal(reader)}
	case transactionCheckpoint:
		transaction = &CheckpointTransaction{Checkpoint: ReadCheckpoint(reader), Certificate: ReadQuorum(reader)}
	case transactionStreamEnds:
		transaction = &StreamEndsTransaction{StreamEnds: ReadStreamEnds(reader), Certificate: ReadQuorum(reader)}
	case transactionLostDelivery:
		transaction = &LostDeliveryReport{Witness: ReadLedgerID(reader), Checkpoint: ReadCheckpoint(reader)}
	case transactionDismissal:
		transaction = readEvidenceDismissal(reader)
	case transactionLinkReport:
		transaction = ReadLinkReport(reader)
	case transactionLoadReport:
		transaction = ReadLoadReport(reader)
	case transactionSkip:
		transaction = &SkipTransaction{
			Start:       OutboxStart{Link: ReadLinkID(reader), Sequence: reader.Uint()},
			Certificate: ReadQuorum(reader),
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return transaction, nil
}

// CursorTransaction shows the sender of a link the receiver's certified cursor, which releases the outbox.
type CursorTransaction struct {
	Cursor      Cursor
	Certificate Quorum
}

// Encode implements Transaction.
func (t *CursorTransaction) Encode() []byte {
	return t.Certificate.Append(wire.AppendUint(wire.AppendUint(startTransaction(transactionCursor, 320), t.Cursor.Link), t.Cursor.Sequence))
}

// SkipTransaction shows the receiver of a link the sender's certified outbox start, which moves the
// cursor past batches that were released without being consumed.
type SkipTransaction struct {
	Start       OutboxStart
	Certificate Quorum
}

// Encode implements Transaction.
func (t *SkipTransaction) Encode() []byte {
	return t.Certificate.Append(wire.AppendUint(wire.AppendUint(startTransaction(transactionSkip, 320), t.Start.Link), t.Start.Sequence))
}

// ProtocolTransaction is for the link state that Link's protocol keeps on the link's receiver.
type ProtocolTransaction struct {
	Link LinkID
	Body []byte
}

// Encode implements Transaction.
func (t *ProtocolTransaction) Encode() []byte {
	return wire.AppendBytes(wire.AppendUint(startTransaction(transactionProtocol, 16+len(t.Body)), t.Link), t.Body)
}

// RevisionTransaction installs a signed registry revision, which is in force from the next block.
type RevisionTransaction struct{ Revision []byte }

// Encode implements Transaction.
func (t *RevisionTransaction) Encode() []byte {
	return wire.AppendBytes(startTransaction(transactionRevision, 8+len(t.Revision)), t.Revision)
}

// RefusalReport records in the refusal log what a leader refused before it entered a block. Only
// a leader makes one: a submitted report is refused.
type RefusalReport struct{ Refusal Refusal }

// Encode implements Transaction.
func (t *RefusalReport) Encode() []byte {
	return t.Refusal.Append(startTransaction(transactionRefusal, 256))
}

// Refusal is an entry of the refusal log.
type Refusal struct {
	Err Error
	// Link is the link on which the evidence arrived, or 0 if that cannot be told.
	Link LinkID
	// ID is the identity that the evidence claims, or zero if that cannot be told.
	ID MessageID
	// Count is the number of refusals with this code on this link that the entry stands for.
	Count uint64
}

// Append appends the canonical encoding.
func (r *Refusal) Append(buffer []byte) []byte {
	return wire.AppendUint(r.ID.Append(wire.AppendUint(appendError(buffer, &r.Err), r.Link)), r.Count)
}

// ReadRefusal reads a refusal.
func ReadRefusal(reader *wire.Reader) Refusal {
	refusal := Refusal{}
	if err := readError(reader); err != nil {
		refusal.Err = *err
	}
	refusal.Link, refusal.ID, refusal.Count = LinkID(reader.Uint32()), ReadMessageID(reader), reader.Uint()
	return refusal
}

const maxDetailSize = 1024

// appendError appends err, which may be nil, with its detail cut to maxDetailSize.
func appendError(buffer []byte, err *Error) []byte {
	if err == nil || err.Code == "" {
		return append(buffer, 0)
	}
	return wire.AppendBytes(wire.AppendUint(wire.AppendBytes(buffer, err.Code), err.Hop), TruncateText(err.Detail, maxDetailSize))
}

func readError(reader *wire.Reader) *Error {
	code := Code(ReadName(reader))
	if code == "" {
		return nil
	}
	err := &Error{Code: code, Hop: int(reader.Bounded(MaxHops)), Detail: reader.String(maxDetailSize)}
	if !utf8.ValidString(err.Detail) {
		reader.Fail("error detail is not UTF-8")
	}
	return err
}
