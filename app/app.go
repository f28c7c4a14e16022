// Package app is the interface between the gateway and the applications that it runs.
//
// Handlers run on every replica and must be deterministic: no clock but Context.Time, no random
// numbers, no I/O, no goroutines, no dependence on map order, and no state outside Context.State.
// A handler that returns an error or panics has its writes and sends rolled back.
package app

import (
	"strconv"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Application is a set of handlers that runs under one name on every ledger.
type Application interface {
	// Name returns the application's name in message IDs and in the registry.
	Name() string
	// OnCall handles a client's call and returns at most ir.MaxCallOutputSize bytes.
	OnCall(ctx Context, call Call) ([]byte, error)
	// OnMessage executes a verified message, at most once, and returns a result of at most
	// ir.MaxResultSize bytes for the source. An error is an execution too, unless IsDeferral holds for it.
	OnMessage(ctx Context, message Message) ([]byte, error)
	// OnOutcome is called once on the source of each saved message. It is repeated only after a deferral.
	OnOutcome(ctx Context, message Message, outcome Outcome) error
	// Query answers a read-only request from final state.
	Query(view View, request []byte) ([]byte, error)
}

// ClientSendable marks an application on whose streams clients may send directly. Without it,
// every message that an application receives was sent by its own handlers.
type ClientSendable interface{ AllowClientSends() }

// CallerCancellable is an application that says whether a client may cancel and retry the unordered messages that its
// calls have caused, directly or through outcome callbacks. Without it, only an administrator may.
type CallerCancellable interface{ AllowsCallerCancel() bool }

// AllowsCallerCancel returns the answer of a CallerCancellable application, and false for any other.
func AllowsCallerCancel(application Application) bool {
	cancellable, ok := application.(CallerCancellable)
	return ok && cancellable.AllowsCallerCancel()
}

// CursorProvider marks an application whose queue indices are cursors that clients keep. A restore of the
// ledger raises all of them by one offset, so that no cursor from a lost block names a new record. The
// application must not store its indices.
type CursorProvider interface{ ProvideCursors() }

// QueueLimiter marks an application that keeps messages in its queue, and defers them above a quota of bytes.
// The gateway divides that quota among the senders: it defers the messages of one that has used its share.
type QueueLimiter interface{ GetQueueQuota() uint64 }

// View is what a query sees.
type View interface {
	// Ledger returns the name of the ledger that runs the handler.
	Ledger() string
	// Ledgers returns the names of the ledgers in the order in which they were registered. It omits each one from the
	// start of its retirement.
	Ledgers() []string
	// Time returns the block time: in a query, that of the last final block.
	Time() time.Time
	// GetIncarnation returns how often the ledger was restored from a backup. A restore rewinds the
	// application's state on this ledger only: see AllocateNumber.
	GetIncarnation() ir.Incarnation
	// Get returns the value of key, or nil. The caller must not modify it.
	Get(key string) []byte
	// Scan visits the keys that have prefix and are greater than after, in order, until visit
	// returns false. The value is valid only during the call, and visit must not write.
	Scan(prefix, after string, visit func(key string, value []byte) bool)
	// Queue returns the application's queue.
	Queue() QueueReader
}

// QueueReader reads a FIFO of records with dense indices from 1 on. It is cheaper than keys.
type QueueReader interface {
	// First returns the index of the oldest record, or Next() if there is none.
	First() uint64
	// Next returns the index of the next appended record.
	Next() uint64
	// Size returns the total bytes of the records, as of the start of the handler.
	Size() uint64
	// Read returns the record at index, or nil.
	Read(index uint64) []byte
}

// Context is one handler's transaction. It is valid until the handler returns.
type Context interface {
	View
	// Set stores value under key. An empty value deletes the key.
	Set(key string, value []byte)
	// Delete removes key.
	Delete(key string)
	// Append adds a copy of a non-empty record to the queue and returns its index.
	Append(record []byte) uint64
	// Release drops the queue's records with an index below before.
	Release(before uint64)
	// RequestBlock makes even an idle ledger close a block after deadline, so that queries see that it has passed.
	RequestBlock(deadline time.Time)
	// Send saves a message to this application on another ledger, atomically with the handler's
	// writes. It returns an *ir.Error, and saves nothing, if the source refuses the message.
	Send(send Send) (MessageID, error)
}

// MessageID is a message's identity.
type MessageID struct {
	Source, Destination, Application string
	Sequence                         uint64
}

// String returns "source/destination/application/sequence".
func (id MessageID) String() string {
	return id.Source + "/" + id.Destination + "/" + id.Application + "/" + strconv.FormatUint(id.Sequence, 10)
}

// Call is a client's request.
type Call struct {
	// Sender is the authenticated name of the client.
	Sender string
	// Administrator is the client's flag in the registry.
	Administrator bool
	Input         []byte
	// RulesVersion is the ledger's rules version in the registry.
	RulesVersion uint32
}

// Message is a verified message.
type Message struct {
	ID MessageID
	// Sender is the authenticated client on the source, or empty if the application sent the message.
	Sender   string
	Channel  string
	Ordered  bool
	Deadline time.Time
	Payload  []byte
	// Version is the application's version on the source at the send. It never exceeds the handler's own.
	Version uint32
}

// Outcome is the destination's decision. With ir.VerdictApplicationError, Result is the error text.
type Outcome = ir.Outcome

// Send describes a new message.
type Send struct {
	Destination string
	Channel     string
	// Ordered messages of one channel execute in the order of their sends.
	Ordered bool
	// Timeout is the time until the deadline; 0 means 24 hours.
	Timeout time.Duration
	// Policy restricts the paths further than the application's policy does.
	Policy  Policy
	Payload []byte
}

// Policy restricts the paths of one message. The zero value allows every path.
type Policy struct {
	Protocols       []string
	MinThreshold    uint8
	MaxHops         uint8
	ExcludedLedgers []string
}
