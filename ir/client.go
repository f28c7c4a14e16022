package ir

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Limits of client transactions.
const (
	// MaxValidity bounds how far ValidUntil may be after the block's time.
	MaxValidity = 24 * Hour
	// DefaultValidity is how long after its signing a transaction of an SDK is valid. After a restore below rules
	// version 4, an unscoped transaction that expires within this time counts as one that was signed before it.
	DefaultValidity = Hour
	// ProducerRetention is how long a ledger remembers a producer after its last ValidUntil. A
	// client may sign a transaction again with a later ValidUntil only within this period.
	ProducerRetention = 24 * Hour
	// UnknownKeyTime is the KeyCreatedAt of an idempotency key that may have been used at any time.
	UnknownKeyTime Time = 1
	// MaxUnacknowledged bounds Sequence minus Acknowledged.
	MaxUnacknowledged = 1 << 14
	// MaxCallOutputSize bounds the output of an application call.
	MaxCallOutputSize = 64 << 10
	// ResponseBudget bounds a transaction's response. Once the results so far exceed it, the
	// remaining operations are refused with CodeTooLarge and do not run.
	ResponseBudget = 2 << 20
)

// ProducerID names one ordered series of a client's transactions. A client draws it at random, or
// derives it from an idempotency key.
type ProducerID [16]byte

// resendingPrefix is long enough that no random ID has it. A ledger below rules version 3 ignores it.
const resendingPrefix = "resend"

// MarkResending returns id for a producer that repeats each send whose error satisfies Error.IsLinkShareRefusal.
func (id ProducerID) MarkResending() ProducerID {
	copy(id[:], resendingPrefix)
	return id
}

// IsResending reports whether id is a result of MarkResending.
func (id ProducerID) IsResending() bool { return id == id.MarkResending() }

// ClientTransaction is a signed list of operations. The ledger applies a producer's transactions
// in Sequence order and once each: a repeat with the same operations gets the stored result, one
// with other operations CodeIdempotencyConflict, and one that is ahead CodeSequenceGap.
type ClientTransaction struct {
	Ledger LedgerID
	// Sender is the client's name in the registry.
	Sender   string
	Producer ProducerID
	// Sequence starts at 1. A producer that the ledger does not know starts at Acknowledged + 1.
	Sequence uint64
	// Acknowledged is the sequence up to which the client has the results, so the ledger drops them.
	Acknowledged uint64
	ValidUntil   Time
	// KeyCreatedAt is a time before which the idempotency key from which Producer is derived was not used. Without
	// a key it is the time of signing, or 0. A transaction that IsScoped has none.
	KeyCreatedAt Time
	// IsScoped needs rules version 4. Only the ledger's Incarnation then applies the transaction, so no block that
	// was lost before that incarnation has it.
	IsScoped    bool
	Incarnation Incarnation
	// HasEarlierKey needs IsScoped. Producer is then derived from a key that an earlier incarnation may have applied.
	HasEarlierKey bool
	// ContinuesAfterRefusal needs IsScoped. A permanent refusal of an ordered send then fences no later one.
	ContinuesAfterRefusal bool
	// KeepsKeysUnused needs IsScoped and rules version 5. A transient refusal is then the result of no idempotency key:
	// neither of a SendKey nor, if no operation has one, of the key from which Producer is derived.
	KeepsKeysUnused bool
	Operations      []Operation
	Signature       Signature

	encodedOperations []byte // set by decoding
}

func (t *ClientTransaction) getKind() transactionKind {
	switch {
	case t.IsScoped:
		return transactionScopedClient
	case t.KeyCreatedAt != 0:
		return transactionKeyedClient
	}
	return transactionClient
}

// The bits of a scoped transaction's flags.
const (
	flagContinuesAfterRefusal = 1 << iota
	flagKeepsKeysUnused
)

func (t *ClientTransaction) encodeFlags() (flags byte) {
	if t.ContinuesAfterRefusal {
		flags |= flagContinuesAfterRefusal
	}
	if t.KeepsKeysUnused {
		flags |= flagKeepsKeysUnused
	}
	return flags
}

// HasSendKeys reports whether any operation has a SendKey.
func (t *ClientTransaction) HasSendKeys() bool {
	return slices.ContainsFunc(t.Operations, func(operation Operation) bool { return GetSendKey(operation) != nil })
}

// appendPrefix appends the signed fields. The signature does not cover the kind, so no two kinds share a prefix.
func (t *ClientTransaction) appendPrefix(buffer []byte) []byte {
	buffer = append(wire.AppendBytes(wire.AppendUint(buffer, t.Ledger), t.Sender), t.Producer[:]...)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, t.Sequence), t.Acknowledged), t.ValidUntil)
	if t.IsScoped {
		buffer = wire.AppendBool(wire.AppendUint(append(buffer, 0), t.Incarnation), t.HasEarlierKey)
		buffer = append(buffer, t.encodeFlags())
	} else if t.KeyCreatedAt != 0 {
		buffer = wire.AppendUint(buffer, t.KeyCreatedAt)
	}
	return buffer
}

func (t *ClientTransaction) encodeOperations() []byte {
	if t.encodedOperations != nil {
		return t.encodedOperations
	}
	buffer := wire.AppendUint(make([]byte, 0, 256*len(t.Operations)), len(t.Operations))
	for _, operation := range t.Operations {
		buffer = operation.appendOperation(buffer)
	}
	return buffer
}

// Hash returns the digest that the sender signs, and the hash of the operations alone.
func (t *ClientTransaction) Hash(network Hash) (digest, operationsHash Hash) {
	operationsHash = sha256.Sum256(t.encodeOperations())
	return hashTagged(tagTransaction, network, operationsHash[:], t.appendPrefix(nil)), operationsHash
}

// Encode implements Transaction.
func (t *ClientTransaction) Encode() []byte {
	operations := t.encodeOperations()
	buffer := t.appendPrefix(startTransaction(t.getKind(), 192+len(operations)))
	return append(append(buffer, operations...), t.Signature[:]...)
}

// ReadClaimedSender returns the unverified Sender of an encoded client transaction, or "" for any other input.
func ReadClaimedSender(encoded []byte) string {
	reader := wire.NewReader(encoded)
	reader.Version(Version)
	switch reader.Uint() {
	case uint64(transactionClient), uint64(transactionKeyedClient), uint64(transactionScopedClient):
		ReadLedgerID(reader)
		return ReadName(reader)
	}
	return ""
}

// sendsPerAllocation bounds the memory that a false number of operations takes.
const sendsPerAllocation = 64

func readClientTransaction(reader *wire.Reader, kind transactionKind) *ClientTransaction {
	t := &ClientTransaction{Ledger: ReadLedgerID(reader), Sender: ReadName(reader)}
	copy(t.Producer[:], reader.Fixed(len(t.Producer)))
	t.Sequence, t.Acknowledged, t.ValidUntil = reader.Uint(), reader.Uint(), ReadTime(reader)
	if kind == transactionKeyedClient {
		if t.KeyCreatedAt = ReadTime(reader); t.KeyCreatedAt == 0 {
			reader.Fail("key_created_at is 0, expected at least %d", UnknownKeyTime)
		}
	}
	if t.IsScoped = kind == transactionScopedClient; t.IsScoped {
		reader.Bounded(0)
		t.Incarnation = Incarnation(reader.Bounded(uint64(MaxIncarnation)))
		t.HasEarlierKey = reader.Bool()
		flags := reader.Bounded(flagContinuesAfterRefusal | flagKeepsKeysUnused)
		t.ContinuesAfterRefusal, t.KeepsKeysUnused = flags&flagContinuesAfterRefusal != 0, flags&flagKeepsKeysUnused != 0
	}
	start := reader.Offset()
	t.Operations = make([]Operation, reader.Bounded(uint64(min(MaxOperations, reader.Remaining()))))
	var sends []Send
	for index := 0; index < len(t.Operations) && reader.Err() == nil; index++ {
		if len(sends) == 0 {
			sends = make([]Send, min(len(t.Operations)-index, sendsPerAllocation))
		}
		t.Operations[index], sends = readOperation(reader, &sends[0]), sends[1:]
		if GetSendKey(t.Operations[index]) != nil && !t.IsScoped {
			reader.Fail("operation %d has an idempotency key, which needs a scoped transaction", index)
		}
	}
	t.encodedOperations = reader.Since(start)
	copy(t.Signature[:], reader.Fixed(ed25519.SignatureSize))
	return t
}

// OperationResult is the result of one operation. Operations succeed or fail one by one.
type OperationResult struct {
	Err *Error
	// Sent lists the messages that the operation saved: one for a Send, any number for a Call.
	Sent []MessageID
	// Digests has the digest of each message in Sent. It is nil in a response under rules version 1.
	Digests []Hash
	// Output is the output of a Call.
	Output []byte
}

// Response is a ledger's final answer to a transaction.
type Response struct {
	// Err refuses the whole transaction, which then does not use its producer sequence.
	Err *Error
	// Results has one element per operation of a client transaction.
	Results []OperationResult
}

// responseVersionDigests is the version of a response that has digests. Any other has version 1.
const responseVersionDigests = 2

func (r *Response) getVersion() byte {
	if slices.ContainsFunc(r.Results, func(result OperationResult) bool { return len(result.Digests) > 0 }) {
		return responseVersionDigests
	}
	return Version
}

// Encode returns the canonical encoding.
func (r *Response) Encode() []byte {
	version := r.getVersion()
	buffer := append(make([]byte, 0, 8+48*len(r.Results)), version)
	buffer = wire.AppendUint(appendError(buffer, r.Err), len(r.Results))
	for _, result := range r.Results {
		buffer = wire.AppendUint(wire.AppendBytes(appendError(buffer, result.Err), result.Output), len(result.Sent))
		for index, id := range result.Sent {
			buffer = id.Append(buffer)
			if version == responseVersionDigests {
				buffer = append(buffer, result.Digests[index][:]...)
			}
		}
	}
	return buffer
}

// DecodeResponse decodes a response. An empty buffer is a success without results.
func DecodeResponse(encoded []byte) (Response, error) {
	if len(encoded) == 0 {
		return Response{}, nil
	}
	reader := wire.NewReader(encoded)
	version := reader.Byte()
	response := Response{Err: readError(reader), Results: make([]OperationResult, reader.Count(3))}
	for index := range response.Results {
		result := OperationResult{Err: readError(reader), Output: reader.Bytes(MaxCallOutputSize)}
		for range reader.Count(4) {
			result.Sent = append(result.Sent, ReadMessageID(reader))
			if version == responseVersionDigests {
				result.Digests = append(result.Digests, reader.Hash())
			}
		}
		response.Results[index] = result
	}
	if expected := response.getVersion(); version != expected {
		reader.Fail("format version %d, expected %d", version, expected)
	}
	return response, reader.Finish()
}
