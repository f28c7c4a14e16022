// Package inspect is the read-only interface of a ledger's gateway, for the API and the simulator.
// Everything that it returns is final, and stays valid after later blocks.
package inspect

import (
	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// Gateway is implemented by the gateway's statemachine.Machine, and has its rules on concurrency.
type Gateway interface {
	// GetRegistry returns the registry in force.
	GetRegistry() *registry.Registry
	// GetFenceTerm returns the term of the last ir.FenceTransaction, or 0.
	GetFenceTerm() registry.Term
	// CheckRollback fails with CodeRolledBack while the ledger is stopped because it lost final blocks.
	CheckRollback() *ir.Error
	// ListCongestedQueues returns what a leader knows of the network's queues.
	ListCongestedQueues(now ir.Time) []CongestedQueue
	// GetSourceStatus returns what the source knows of a message, or CodeUnknownMessage.
	GetSourceStatus(id ir.MessageID) (SourceStatus, *ir.Error)
	// GetSettlement is a part of GetSourceStatus that needs no payload. It is zero for an unknown message.
	GetSettlement(id ir.MessageID) Settlement
	// GetKeyResults returns the stored results of the write of sender with the idempotency key.
	GetKeyResults(sender, key string) ([]ir.OperationResult, *ir.Error)
	// GetSequences returns the sequences of stream that have a verdict at this ledger, which is one of its ends. It
	// reports false instead if they equal those of known.
	GetSequences(stream ir.Stream, known *Sequences) (Sequences, bool)
	// GetDestinationStatus returns what the destination knows of a message.
	GetDestinationStatus(id ir.MessageID) DestinationStatus
	// LocateDecision is the step of FindDecision that needs the gateway. It reads no history record.
	// position is 0 or the NextPosition of the previous candidate.
	LocateDecision(id ir.MessageID, position uint64) Candidate
	// FindArrival says whether this ledger has accepted what the sender of link put on it at senderHeight.
	FindArrival(link ir.LinkID, senderHeight uint64) Arrival
	// ListArrivals returns the newest limit batches that this ledger has accepted on link.
	ListArrivals(link ir.LinkID, limit int) ArrivalList
	// ListUnsettled returns up to limit unsettled messages, oldest first. For the next page, after
	// is the Cursor of the last one.
	ListUnsettled(after UnsettledCursor, limit int, filter UnsettledFilter, now ir.Time) []SourceStatus
	// ReadUnsettledPage is ListUnsettled in bounded time, so large payloads or a filter make a page shorter or empty.
	ReadUnsettledPage(after UnsettledCursor, limit int, filter UnsettledFilter, now ir.Time) UnsettledPage
	// BuildProof returns the proof of a decided message without its Certificate, which the caller
	// gets for GetStatement. It has no Revisions either: the caller adds those that the journey and the
	// certificate need. It fails with CodeUnknownMessage while there is no outcome.
	BuildProof(id ir.MessageID) (*ir.Proof, *ir.Error)
	// ReadLog returns the records of a log with an index above after: at least one if there is
	// any, and no more than fit in maxBytes, unless the store keeps them in one range with the first.
	ReadLog(log Log, after uint64, maxBytes int) Page
	// LocateLog is ReadLog without reading records from disk: the page has Ranges instead of Records.
	LocateLog(log Log, after uint64, maxBytes int) Page
	// GetPrunedCheckpoint returns the checkpoint of the last pruned history record. It is zero if there is none, or if
	// that record precedes rules version 4.
	GetPrunedCheckpoint() ir.Checkpoint
	// ListRefusals returns up to limit retained refusals with an index above after.
	ListRefusals(after uint64, limit int) []Refusal
	// GetRefusalBounds says that the refusals from first to next - 1 are retained.
	GetRefusalBounds() (first, next uint64)
	// QueryApplication runs an application's Query handler.
	QueryApplication(application string, request []byte) ([]byte, *ir.Error)
	// OpenQuery is QueryApplication in steps of bounded work, between which blocks may be applied.
	OpenQuery(application string, request []byte) (Query, *ir.Error)
	// GetOverview returns the state of the ledger's links, streams and channels as of now.
	GetOverview(now ir.Time) Overview
	// ListChannels returns the page of channels that starts at token, which is a NextChannelToken or empty.
	ListChannels(token []byte) (ChannelPage, *ir.Error)
}

// Query is a call of an application's Query handler, which sees the state of one block in all its steps.
type Query interface {
	// RunStep continues the handler. It must not be called after it has reported isDone.
	RunStep() (result QueryResult, isDone bool)
	// Close must follow the last RunStep. It does not use the store, which may be closed already.
	Close()
}

// QueryResult is the answer of a Query.
type QueryResult struct {
	Response []byte
	Err      *ir.Error
}

// Log names a log of per-block records.
type Log uint8

// Logs.
const (
	// LogEvents has encoded event.Block records.
	LogEvents Log = 1 + iota
	// LogHistory has encoded ir.History records.
	LogHistory
	// LogOutcomes has the records of package outcomelog.
	LogOutcomes
)

// Page is a part of a log.
type Page struct {
	// First is the index of Records[0]. It is above after + 1 if records were pruned.
	First   uint64
	Records [][]byte
	// Next is the index that the log's next record will have.
	Next uint64
	// Ranges holds the records that Load has yet to read.
	Ranges []statemachine.RecordRange
}

// GetOffset returns what a restore has added to the log's indices. An event record holds its index without it.
func (p Page) GetOffset() uint64 { return p.Next - p.Next%ir.IncarnationSpan }

// Load reads Ranges into Records, on any goroutine. After an error, the caller must use ReadLog.
func (p *Page) Load() error {
	for ; len(p.Ranges) > 0; p.Ranges = p.Ranges[1:] {
		records, err := p.Ranges[0].Load()
		if err != nil {
			return err
		}
		p.Records = append(p.Records, records...)
	}
	return nil
}

// AttemptStatus is an attempt as its source made it.
type AttemptStatus struct {
	Number uint64
	Kind   ir.AttemptKind
	Path   ir.Path
	Height uint64
	Time   ir.Time
}

// UnsettledCursor is a position in the order of ListUnsettled. The zero value is the start.
type UnsettledCursor struct {
	Height uint64
	ID     ir.MessageID
}

// UnsettledPage is the answer of ReadUnsettledPage.
type UnsettledPage struct {
	Statuses []SourceStatus
	// Next is the cursor for the next page, or zero if the list is complete.
	Next UnsettledCursor
}

// UnsettledFilter selects the messages of ListUnsettled. A zero field matches all.
type UnsettledFilter struct {
	// Destination is a ledger's name.
	Destination, Application string
	// OverdueOnly selects the messages that are past their deadline or their SourceStatus.OverdueAt.
	OverdueOnly bool
	// NeedsResolutionOnly selects the messages whose outcome is unknown.
	NeedsResolutionOnly bool
}

// SourceStatus is a saved message. Once Verdict is set, only Header.ID, Digest and IsResolved are set besides.
type SourceStatus struct {
	Header  ir.Header
	Verdict ir.Verdict
	// Caller is the client that is charged for a message which an application sent, or empty.
	Caller string
	// Digest is zero once it is pruned, some time after the settlement.
	Digest ir.Hash
	// NeedsResolution is set while the outcome is unknown, and IsResolved once an administrator chose Verdict.
	NeedsResolution, IsResolved bool
	// IsDeferred is set once the destination has reported the message, or one before it on its channel, as deferred.
	IsDeferred bool
	// IsWithheld is set while no attempt has been sent. Attempts then holds only the planned one.
	IsWithheld bool
	// StoppedLink is the first link of the last attempt's path that is reported as stopped, if the first attempt was not sent.
	StoppedLink ir.LinkID
	// SavedAt is the time of the block that saved the message.
	SavedAt ir.Time
	Cursor  UnsettledCursor
	// Attempts holds the first attempt, if that was sent, and the last.
	Attempts    []AttemptStatus
	PayloadSize int
	// Cancelling is set once a cancellation was requested, unless ChannelClosedBy is set.
	Cancelling bool
	// ChannelClosedBy is the sequence of an earlier message whose failure has closed the ordered channel, or 0.
	ChannelClosedBy uint64
	// ExpectedBy is when the last attempt's outcome is final if nothing fails.
	ExpectedBy ir.Time
	// SettleBy is when the source takes the last attempt to be lost.
	SettleBy ir.Time
	// OverdueAt is SettleBy of the first attempt, so a message stays overdue while it is retried.
	OverdueAt ir.Time
	// NoPath says why the source has no allowed path for another attempt, or is empty.
	NoPath string
	// SavedAfter is set for a settled message: the time of the source's last restart before it was saved, if known.
	SavedAfter ir.Time
}

// DestinationStatus is a message at its destination. It has no Packet and no verdict if nothing arrived.
type DestinationStatus struct {
	// Outcome.Verdict is 0 while there is no decision. After pruning the result may be gone.
	Outcome ir.Outcome
	// RetainedDigest is that of the decided message, which the destination keeps apart from its history.
	RetainedDigest ir.Hash
	// IsUnbound marks a decision under rules version 1, which has no RetainedDigest.
	IsUnbound bool
	// IsSkipped marks an ir.VerdictUnknown that only closes a sequence which the source skipped or lost.
	// No message with that ID has executed.
	IsSkipped bool
	// IsReleased marks a decision that the destination can only acknowledge as ir.VerdictUnknown, because it has
	// released the digest or the result. The history may still have both.
	IsReleased bool
	// RestoreErr is set for an undecided message while a restored destination lacks the source's stream ends.
	// A lost block may have executed the message.
	RestoreErr *ir.Error
	// HighestDecided is the highest sequence of the stream that has a verdict.
	HighestDecided uint64
	// Packet led to the decision or waits for a predecessor. It is nil after pruning.
	Packet *ir.Packet
	// Height and Time are of the deciding block, unless it was pruned.
	Height uint64
	Time   ir.Time
	// WaitsFor is the channel sequence that an early ordered message waits for, or 0.
	WaitsFor uint64
	// BlockerSequence is as in StalledChannel.
	BlockerSequence uint64
	// DeferralReason says why the application cannot execute the verified message yet, or is empty.
	DeferralReason string
}

// Arrival is the answer of FindArrival.
type Arrival struct {
	Accepted bool
	// Height and Time are of the accepting block, in which packets were also forwarded. They are
	// zero if that was too long ago.
	Height uint64
	Time   ir.Time
	// Blocked says why the link accepts nothing (paused, removed, frozen), or is empty.
	Blocked string
	// WindowEnd is as in protocol.LinkStatus.
	WindowEnd ir.Time
}

// AcceptedBatch has the sender's height of a batch, and the height and time of the accepting block.
type AcceptedBatch struct {
	SenderHeight, Height uint64
	Time                 ir.Time
}

// ArrivalList is the answer of ListArrivals.
type ArrivalList struct {
	// Batches is ordered oldest first. IsTruncated is set if older ones are retained.
	Batches     []AcceptedBatch
	IsTruncated bool
	// Blocked and WindowEnd are as in Arrival.
	Blocked   string
	WindowEnd ir.Time
}

// Refusal is an entry of the refusal log.
type Refusal struct {
	Index, Height uint64
	Time          ir.Time
	ir.Refusal
}

// Overview is a ledger's state for health checks, metrics and the explorer.
type Overview struct {
	Height   uint64
	Time     ir.Time
	Revision uint64
	Totals   Totals
	// Rollback is the result of CheckRollback.
	Rollback *ir.Error
	Restore  Restore
	// Refusals counts refusals by code since the ledger's start.
	Refusals map[ir.Code]uint64
	// BacklogBytes is the size of the unsettled messages.
	BacklogBytes uint64
	Outbound     []OutboundLink
	Inbound      []InboundLink
	AvoidedLinks []AvoidedLink
	// Streams lists the outbound streams with unsettled messages or a ConflictSequence.
	Streams []Stream
	// ChannelPage is the first page of ListChannels.
	ChannelPage
	Applications    []Application
	DeferredStreams []DeferredStream
	History         History
}

// CongestedQueue is a queue that is late, or for which a source refuses sends.
type CongestedQueue = congestion.Status

// AvoidedLink is a report of a link's fault in a source's table. Without a Fault it has only the Link, which the source
// avoids because of its own timeouts.
type AvoidedLink struct{ ir.LinkReport }

// AvoidedAfterTimeout is the cause of an AvoidedLink without a Fault.
const AvoidedAfterTimeout = "timeout"

// GetCause returns the cause's name in the API and in metrics.
func (l AvoidedLink) GetCause() string {
	if l.Fault == 0 {
		return AvoidedAfterTimeout
	}
	return l.Fault.String()
}

// ChannelPage is a part of the list of a ledger's stalled channels, followed by its closed ones.
type ChannelPage struct {
	// StalledChannels are inbound ordered channels with messages that wait for a predecessor.
	StalledChannels []StalledChannel
	// ClosedChannels are outbound.
	ClosedChannels []ClosedChannel
	// NextChannelToken is empty if no channel follows.
	NextChannelToken []byte
}

// History is the state of the history log.
type History struct {
	// First and Next delimit the retained records.
	First, Next uint64
	Bytes       uint64
	// ArchiveCursor is the index of the first record that the archive lacks, or 0 without an archive.
	ArchiveCursor uint64
	// LimitBytes is the size at which a ledger with an archive refuses undecided messages.
	LimitBytes uint64
}

// Totals are counters since the ledger's start.
type Totals struct {
	Saved, Retried, Forwarded, Executed, Failed, Settled uint64
	// RepeatedAttempts counts verified attempts of messages that had an outcome already.
	RepeatedAttempts uint64
	// CallbackErrors counts outcome callbacks that failed.
	CallbackErrors uint64
	// IDConflicts counts the messages that settled with ir.VerdictIDConflict.
	IDConflicts uint64
}

// OutboundLink is the sender's side of a link.
type OutboundLink struct {
	Link ir.LinkID
	// First and Next delimit the batches that the receiver's cursor has not released.
	First, Next uint64
	Bytes       uint64
	// Packets counts all packets ever put on the link.
	Packets uint64
	// OldestTime is the block time of batch First, or 0 if the outbox is empty.
	OldestTime ir.Time
	// Stalled is set if that batch is older than the link's delays explain.
	Stalled bool
	// NewestTime is that of the newest batch. It is set only with Stalled.
	NewestTime ir.Time
}

// InboundLink is the receiver's side of a link.
type InboundLink struct {
	Link ir.LinkID
	// Cursor is the sequence of the last accepted batch, and AcceptedAt its block's time.
	Cursor     uint64
	AcceptedAt ir.Time
	Packets    uint64
	Status     protocol.LinkStatus
}

// Stream is an outbound stream.
type Stream struct {
	Stream    ir.Stream
	Unsettled uint64
	// OldestTime is the block time of the oldest unsettled message.
	OldestTime ir.Time
	// OverdueSince is when the stream became overdue, or 0 if it is not.
	OverdueSince ir.Time
	// NoPath is as in SourceStatus.
	NoPath string
	// NeedsResolution counts the unsettled messages whose outcome is unknown.
	NeedsResolution uint64
	// ConflictSequence is the highest sequence that failed with ir.VerdictIDConflict. It is 0 once a later
	// message has settled otherwise, or the stream was advanced.
	ConflictSequence uint64
}

// StalledChannel is an ordered channel with a gap.
type StalledChannel struct {
	Stream          ir.Stream
	Sender, Channel string
	// WaitsFor is the missing channel sequence.
	WaitsFor uint64
	Waiting  uint64
	Since    ir.Time
	// BlockerSequence is the stream sequence of the undecided message that the first waiting one follows.
	// It is 0 for messages that were saved under rules version 1.
	BlockerSequence uint64
}

// ClosedChannel is an ordered channel on which a message has failed.
type ClosedChannel struct {
	Stream          ir.Stream
	Sender, Channel string
	// FailedSequence is the stream sequence of the first failed message, or 0 if that failed under rules version 1.
	FailedSequence uint64
}
