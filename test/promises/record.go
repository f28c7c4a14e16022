// Package promises records what a client sends to a running network and gets back, and checks that
// record against the promises in docs/reference/promises.md. It uses only Hopgate's public packages.
package promises

import (
	"encoding/binary"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Record is everything that one run observed. Its times are durations since Start on the
// recorder's monotonic clock. Sends and entries hold no pointers, so millions cost little.
type Record struct {
	Start time.Time
	Flows []*Flow
	// Inboxes maps destination names to what their consumer read.
	Inboxes  map[string]*Inbox
	Statuses []StatusAnswer
	// EntryStatuses were requested concurrently, as soon as their message was in the inbox.
	EntryStatuses []StatusAnswer
	Proofs        []ProofAnswer
	Repeats       []Repeat
	KeyLookups    []KeyLookup
	// OutcomeLogs has the sources that had rules version 4 at the start.
	OutcomeLogs map[string]*OutcomeLog
	// Unsettled lists sends that their source still listed as unsettled after the drain.
	Unsettled []Reference
	// Unresolved lists those that it listed as waiting for an administrator. They are not in Unsettled.
	Unresolved []Reference
	// Restores has the ledgers that were restored during the run.
	Restores map[string]Restore
	// UnsavedAnswers lists the IDs that were never saved, but for which a status was returned.
	UnsavedAnswers []string
	// RefusalCounts counts the refused sends by error code.
	RefusalCounts map[ir.Code]int
	// RateLimitedSources has the ledgers that refused a send with ir.CodeRateLimited.
	RateLimitedSources map[string]bool
	// SendErrors has the text of the last error of a send for each code, with or without an unknown fate.
	SendErrors map[ir.Code]string
	// BufferRefusalCount counts those of them that a full producer buffer refused, and no ledger.
	BufferRefusalCount int
	// Errors lists the reads that failed, each of which leaves the record incomplete.
	Errors []string
}

// Flow is the traffic of one pair of ledgers.
type Flow struct {
	Source, Destination string
	Weight              float64
	Ordered             bool
	// SourceFinality is the source's finality delay, and Floor the least sum of the finality delays
	// and challenge windows over all paths.
	SourceFinality, Floor time.Duration
	// IsCancelledByRetirement is set if one end has reached registry.PhaseCancelling by the end of the run.
	IsCancelledByRetirement bool
	// EarlyCancellations has the sequences that the source reported as cancelled, without a request, before it had that phase.
	EarlyCancellations map[uint64]bool
	// LostSaves and LostDecisions are what the restored source and destination may have lost, by their own account.
	LostSaves, LostDecisions []SequenceRange
	Sends                    []Send
	// Outcomes are those of the flow's stream in the source's outcome log, in the order of their reading.
	Outcomes []LoggedOutcome
}

// Reference names Flows[FlowIndex].Sends[SendIndex]. Every payload contains its own.
type Reference struct{ FlowIndex, SendIndex uint32 }

// Kind is how a message is sent and treated afterwards.
type Kind uint8

// Kinds of sends.
const (
	KindPlain Kind = iota
	// KindCancelled is cancelled as soon as it is saved.
	KindCancelled
	// KindShortTimeout has a deadline close to its floor.
	KindShortTimeout
	// KindImpossibleTimeout has a deadline before the source's own finality.
	KindImpossibleTimeout
	// KindIdempotent is sent several times under one idempotency key, outside the main producer.
	KindIdempotent
)

// Result is the answer to a send.
type Result uint8

// Results.
const (
	ResultUnanswered Result = iota
	ResultSaved
	ResultRefused
	ResultUnknownFate
)

// DigestPrefix is the first 64 bits of a message digest.
type DigestPrefix uint64

func newDigestPrefix(digest ir.Hash) DigestPrefix {
	return DigestPrefix(binary.BigEndian.Uint64(digest[:]))
}

// Send is one message and its source's answer.
type Send struct {
	SentAt, AnsweredAt, Timeout time.Duration
	// Sequence is the sequence of the returned ID.
	Sequence uint64
	// Digest is that of the send's result. Here and in the answers, 0 stands for none.
	Digest DigestPrefix
	// Checksum covers the sender, the channel name, the ordered flag and the payload.
	Checksum uint32
	// Channel numbers the flow's ordered channels from 1 on; 0 is unordered.
	Channel     uint32
	Kind        Kind
	Result      Result
	AnswerCount uint8
	// HasForeignID is set if the returned ID is of another stream.
	HasForeignID bool
}

// Inbox is what the consumer of one destination read.
type Inbox struct {
	Entries []Entry
	// Rereads is a second read, after the drain, of the entries with a cursor above RereadAfter.
	Rereads     []Entry
	RereadAfter uint64
}

// Entry is one inbox entry.
type Entry struct {
	Cursor, Sequence uint64
	SeenAt           time.Duration
	Reference
	Checksum uint32
	// IsForeign is set if the payload is not of this run. Only Cursor is set then.
	IsForeign bool
	// HasForeignID is set if the entry's ID is not of the stream that its payload names.
	HasForeignID bool
}

// StatusAnswer is one answer of GetStatus about a saved message. In Record.Statuses, those of one message are in order.
type StatusAnswer struct {
	Reference
	AskedAt, AnsweredAt time.Duration
	// Verdict is empty for a pending message.
	State, Verdict string
	Digest         DigestPrefix
	// NeedsResolution is set if the message waits for an administrator, because its outcome is unknown.
	NeedsResolution bool
	// IsUnconfirmed is set if State, Verdict and Digest are from the status's unconfirmed decision.
	// IsSourceUnreachable is set if that status is pending, has an unknown outcome and names the source as unreachable.
	IsUnconfirmed, IsSourceUnreachable bool
	// IsUnknown is set for the error unknown_message.
	IsUnknown bool
	// IsExplained is set if a pending status has a location, a blocker and a reason.
	IsExplained bool
	// IsDestinationUnreachable is set if the status has outcome_unknown and lists the destination as unreachable.
	IsDestinationUnreachable bool
}

// ProofAnswer is a proof, after a round trip through JSON, as verified from the first manifest.
type ProofAnswer struct {
	Reference
	// Error says why the proof is missing or invalid.
	Error string
	// IsMissing is set if the request for it failed, at AnsweredAt.
	IsMissing    bool
	AnsweredAt   time.Duration
	HasForeignID bool
	Verdict      string
	Digest       DigestPrefix
	// Hops is empty for a status proof, which also has none of the following fields.
	Hops                []ProofHop
	Checksum            uint32
	Deadline, DecidedAt time.Time
}

// ProofHop is one hop of a proof.
type ProofHop struct {
	From, To           string
	SentAt, ReceivedAt time.Time
	// Delay is the sender's finality delay plus the link's challenge window.
	Delay time.Duration
}

// Repeat is one call of Send with an idempotency key.
type Repeat struct {
	Reference
	Result   Result
	Sequence uint64
	// IsConflicting is set if the call had another payload than the saved message.
	IsConflicting bool
}

// KeyLookup is an answer of FindMessagesByKey about a saved message.
type KeyLookup struct {
	Reference
	// Sequence is 0 unless the answer is one ID of the message's stream.
	Sequence   uint64
	AnsweredAt time.Duration
}

// LoggedOutcome is one outcome of a source's outcome log.
type LoggedOutcome struct {
	Sequence uint64
	Verdict  ir.Verdict
	// RestartCount is the number of times that the reader had started anew, because a restore had lost its cursor.
	RestartCount uint16
}

// OutcomeLog summarizes two reads of one source's outcome log: a subscription during the load, and a listing after it.
type OutcomeLog struct {
	// Checksum and RereadChecksum cover the first ReadCount outcomes of each read, with their cursors.
	ReadCount                int
	Checksum, RereadChecksum uint32
	// RestartCount is that of the last LoggedOutcome. The counts and checksums start with it.
	RestartCount uint16
	// IsComplete is set if both reads reached the end of the log after the drain.
	IsComplete bool
}
