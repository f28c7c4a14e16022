package client

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// ErrUnknownFate matches, with errors.Is, the error of a write that reached a ledger but got no
// final answer. The write may have been saved. Repeat it only with an idempotency key.
var ErrUnknownFate = errors.New("fate unknown: the write may have been saved")

// ErrEarlierWriteUnknown matches, with errors.Is, the error of a write that had no effect, but whose idempotency key may
// have been used before: only the result that the ledger stores for a key excludes that. Repeat it with the same key.
var ErrEarlierWriteUnknown = errors.New("fate unknown: an earlier write with its idempotency key, if there was one, may have been saved")

func newEarlierWriteError(cause error) error {
	return fmt.Errorf("%w (%w)", cause, ErrEarlierWriteUnknown)
}

func newUnknownFateError(cause error) error { return fmt.Errorf("%w: %w", ErrUnknownFate, cause) }

var errClosed = ir.Errorf(ir.CodeUnavailable, "the client or its producer is closed")

// replicaError is a failed exchange with one replica.
type replicaError struct {
	cause *ir.Error
	// leader is the replica to try next, such as the hint of ir.CodeNotLeader.
	leader string
	// answered is set if the replica itself reported cause, and silent if it exceeded a timeout.
	answered, silent bool
}

func (e *replicaError) Error() string { return e.cause.Error() }
func (e *replicaError) Unwrap() error { return e.cause }

// isRetryable reports whether another replica or a later try may succeed. The sender of a write decides about the repeat
// of a refused message.
func (e *replicaError) isRetryable() bool {
	switch e.cause.Code {
	case ir.CodeNotLeader, ir.CodeUnavailable, ir.CodeOverloaded, ir.CodeRateLimited:
		return !e.cause.IsUnstoredRefusal()
	}
	return false
}

// mayBecomeFinal reports whether a submission that got this answer can have an effect.
func (e *replicaError) mayBecomeFinal() bool {
	return e.cause.Code == ir.CodeUnavailable || e.cause.Code == ir.CodeInternal
}

// hidesCause reports whether e only names the leader, while previous is a replica's reason for being unavailable.
// Tries alternate between a leader that refuses and a follower that points back to it.
func (e *replicaError) hidesCause(previous *replicaError) bool {
	return e.cause.Code == ir.CodeNotLeader && e.leader != "" && previous.answered && previous.cause.Code == ir.CodeUnavailable
}

// isOverloadRefusal reports whether the replica refused for lack of memory. A SubmitStream that ends
// so has answered every transaction that can have an effect.
func (e *replicaError) isOverloadRefusal() bool {
	return e.answered && e.cause.Code == ir.CodeOverloaded
}

// isRateLimitWait reports whether the leader only delays the transaction until a link's rate_limit allows it. That wait
// can exceed any timeout, and ends by itself.
func (e *replicaError) isRateLimitWait() bool {
	return e.cause.Code == ir.CodeRateLimited && e.cause.RetryAfter > 0
}

func decodeError(detail *hopgatev1.Error) *replicaError {
	cause := &ir.Error{
		Code: ir.Code(detail.Code), Hop: int(detail.Hop), Detail: detail.Detail,
		RetryAfter: ir.Duration(detail.RetryAfterMs), RetryRate: detail.RetryRate,
	}
	if len(detail.RetryDestinations) > 0 {
		cause.RetryScope = &ir.RetryScope{Queue: detail.RetryQueue, Destinations: detail.RetryDestinations}
	}
	return &replicaError{cause: cause, leader: detail.Leader, answered: true}
}

// convertError classifies the error of an RPC to replica.
func convertError(replica *endpoint, err error) *replicaError {
	if failure, ok := errors.AsType[*replicaError](err); ok {
		return failure
	}
	if rpcErr, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range rpcErr.Details() {
			value, _ := detail.Value() // A detail of an unknown type is skipped.
			if coded, ok := value.(*hopgatev1.Error); ok {
				return decodeError(coded)
			}
		}
		if rpcErr.Code() == connect.CodeResourceExhausted && connect.IsWireError(err) {
			return &replicaError{cause: ir.Errorf(ir.CodeTooLarge, "%s", rpcErr.Message()), answered: true}
		}
	}
	cause := ir.Errorf(ir.CodeUnavailable, "replica %s: %v", replica.name, err)
	return &replicaError{cause: cause, silent: errors.Is(err, errSilent)}
}

// newUnreachableError reports that none of replicas gave a usable answer.
func newUnreachableError(replicas replicaSet, last *replicaError) *ir.Error {
	ledgerName := replicas.ledgerName
	if replicas.isRetired && (last == nil || !last.answered) {
		return ir.Errorf(ir.CodeUnavailable, "ledger %s does not answer; it is retired, and `hopgate up %[1]s` starts it for reads", ledgerName)
	}
	if last == nil {
		return ir.Errorf(ir.CodeUnavailable, "ledger %s does not answer; `hopgate health` shows why", ledgerName)
	}
	if code := last.cause.Code; code == ir.CodeOverloaded || code == ir.CodeRateLimited {
		return last.cause
	}
	if last.answered {
		return ir.Errorf(ir.CodeUnavailable, "ledger %s does not answer (%s); `hopgate health` shows why",
			ledgerName, last.cause.Detail)
	}
	return ir.Errorf(ir.CodeUnavailable, "ledger %s does not answer (%s); `hopgate health` shows why and `hopgate up` starts it",
		ledgerName, last.cause.Detail)
}
