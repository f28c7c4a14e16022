package ir

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// Code is the stable, machine-readable cause of a refusal.
type Code string

// Refusals of evidence.
const (
	CodeMalformed        Code = "malformed"
	CodeUnknownLink      Code = "unknown_link"
	CodeWrongEndpoint    Code = "wrong_endpoint"
	CodeUnknownEpoch     Code = "unknown_epoch"
	CodeInactiveProfile  Code = "inactive_profile"
	CodeBelowThreshold   Code = "below_threshold"
	CodeInvalidSignature Code = "invalid_signature"
	CodeBrokenChain      Code = "broken_chain"
	CodeIncompleteChain  Code = "incomplete_chain"
	CodeWindowOpen       Code = "window_open"
	CodePolicyViolation  Code = "policy_violation"
	CodeDuplicateBatch   Code = "duplicate_batch"
	CodeDuplicateMessage Code = "duplicate_message"
	CodeSequenceGap      Code = "sequence_gap"
	CodeLinkFrozen       Code = "link_frozen"
	CodeClaimMissing     Code = "claim_missing"
	CodeClaimChallenged  Code = "claim_challenged"
	CodeNotExpired       Code = "not_expired"
	CodeInvalidOutcome   Code = "invalid_outcome"
	CodeInvalidRevision  Code = "invalid_revision"
)

// Refusals of requests.
const (
	CodeUnauthorized        Code = "unauthorized"
	CodeUnknownLedger       Code = "unknown_ledger"
	CodeUnknownApplication  Code = "unknown_application"
	CodeUnknownMessage      Code = "unknown_message"
	CodeInvalidArgument     Code = "invalid_argument"
	CodeTooLarge            Code = "too_large"
	CodeNoPath              Code = "no_path"
	CodeDeadlineTooShort    Code = "deadline_too_short"
	CodeChannelClosed       Code = "channel_closed"
	CodeBacklogFull         Code = "backlog_full"
	CodeRateLimited         Code = "rate_limited"
	CodePaused              Code = "paused"
	CodeAlreadySettled      Code = "already_settled"
	CodeApplicationError    Code = "application_error"
	CodeIdempotencyConflict Code = "idempotency_conflict"
	CodeTransactionExpired  Code = "transaction_expired"
	CodePruned              Code = "pruned"
	CodeCursorAhead         Code = "cursor_ahead"
	CodeRolledBack          Code = "rolled_back"
	CodeOutcomeUnknown      Code = "outcome_unknown"
	CodeNotLeader           Code = "not_leader"
	CodeUnavailable         Code = "unavailable"
	CodeOverloaded          Code = "overloaded"
	CodeInternal            Code = "internal"
	// CodeContextEnded is the code of a context's error. No ledger or replica reports it.
	CodeContextEnded Code = "context_ended"
)

// Error is a coded refusal.
type Error struct {
	Code Code `json:"code"`
	// Hop is the 1-based hop that broke the rule, or 0 if the rule concerns no single hop.
	Hop    int    `json:"hop,omitempty"`
	Detail string `json:"detail"`
	// RetryAfter, unless 0, is the time before which the ledger will refuse the same transaction again. RetryRate is the
	// number of such operations per second that it then expects to admit from the client. No block stores them.
	RetryAfter Duration `json:"retry_after_ms,omitempty"`
	RetryRate  uint32   `json:"retry_rate,omitempty"`
	// RetryScope, unless nil, limits the wait to some of the transaction's sends.
	RetryScope *RetryScope `json:"retry_scope,omitempty"`
}

// RetryScope names the sends for which a transaction was refused. The ledger may admit the other operations at once.
type RetryScope struct {
	// Queue describes the queue ahead. Refusals with equal values share one limit.
	Queue string `json:"queue"`
	// Destinations has the names of the destinations of the transaction's sends that would cross Queue.
	Destinations []string `json:"destinations"`
}

// Errorf returns an Error with a formatted detail.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// Error implements error.
func (e *Error) Error() string {
	if e.Hop > 0 {
		return fmt.Sprintf("hop %d: %s: %s", e.Hop, e.Code, e.Detail)
	}
	return fmt.Sprintf("%s: %s", e.Code, e.Detail)
}

// AtHop returns a copy of e that names the hop with the 0-based hopIndex.
func (e *Error) AtHop(hopIndex int) *Error {
	return &Error{Code: e.Code, Hop: hopIndex + 1, Detail: e.Detail}
}

// AsError returns the Error in err's chain, an Error with the fallback code if there is none, or
// nil if err is nil.
func AsError(err error, fallback Code) *Error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	return &Error{Code: fallback, Detail: err.Error()}
}

// GetCode returns the code of err: empty for nil, and CodeContextEnded or CodeInternal for an error without one.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return CodeContextEnded
	}
	return CodeInternal
}

// TruncateText returns text as valid UTF-8 of at most limit bytes.
func TruncateText(text string, limit int) string {
	return strings.ToValidUTF8(text[:min(len(text), limit)], "")
}
