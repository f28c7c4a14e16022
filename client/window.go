package client

import (
	"sync"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	maxWindowTransactions = ir.MaxUnacknowledged / 2
	maxWindowBytes        = 256 << 20
	minResendDelay        = 20 * time.Millisecond
	maxResendDelay        = 500 * time.Millisecond
)

// transaction is a batch of operations that has its sequence.
type transaction struct {
	ir.ClientTransaction
	operations []*operation
	size       int
	// signing excludes the transmitters of two sessions from setting Signature together.
	signing sync.Once
	// tag is of the latest transmission, or 0 if the transaction waits for another one.
	tag uint64
	// transmittedAt is the time of the latest transmission, and createdAt that of push.
	transmittedAt, createdAt time.Time
	// backlogs describes the operations to each destination, with RefuseWhenOverloaded.
	backlogs map[ir.LedgerID]backlog
	// unrefusedCount counts the transmissions that the ledger may have applied.
	unrefusedCount int
	// results is the ledger's final answer, and refusal its refusal of the whole transaction.
	results []ir.OperationResult
	refusal *ir.Error
	// hasKnownFate is true for the indexes of the abandoned Operations whose senders were not told ErrUnknownFate.
	hasKnownFate map[int]bool
}

// isExcluded reports whether the ledger has applied no transmission of t, and never will.
func (t *transaction) isExcluded() bool { return t.results == nil && t.unrefusedCount == 0 }

// window is a producer's unanswered transactions, in sequence order.
type window struct {
	producer     ir.ProducerID
	lastSequence uint64
	transactions []*transaction
	bytes        int
	// hasFence is set from a refusal that fences a channel until a transaction enters the empty window. An earlier one
	// would acknowledge that refusal, and so end a fence that may have refused messages in flight, also of other channels.
	hasFence bool
	// hasPausedFence is set if one of those refusals is that of a paused ledger.
	hasPausedFence bool
	// keepsIncarnation is set if producer starts in the incarnation of the ID that it has replaced.
	keepsIncarnation bool
	// incarnation is the one in which producer started. All its transactions sign it, so its sender learns of a restore.
	incarnation ir.Incarnation
	// startedAt is when producer got its first transaction.
	startedAt time.Time
	// next is the index of the next transaction to transmit, not before resumeAt.
	next        int
	resumeAt    time.Time
	resendDelay time.Duration
	// scopedResumeAt is resumeAt after a refusal that names destinations. It ends when the transaction is divided.
	scopedResumeAt time.Time
	// overload is the latest refusal for load since the last answer, or nil.
	overload *replicaError
	// lastOverload is the latest refusal for load, which hit overloadSequence at overloadAt. An answer does not clear it.
	lastOverload     *ir.Error
	overloadSequence uint64
	overloadAt       time.Time
	paces            paceTable
}

func (w *window) isFull() bool {
	return len(w.transactions) >= maxWindowTransactions || w.bytes >= maxWindowBytes
}

// hasStarted reports whether incarnation and startedAt are set.
func (w *window) hasStarted() bool { return w.lastSequence > 0 || w.keepsIncarnation }

// getAcknowledged returns the Acknowledged of the next transaction.
func (w *window) getAcknowledged() uint64 { return w.lastSequence - uint64(len(w.transactions)) }

func (w *window) containsTransaction(t *transaction) bool {
	index := t.Sequence - w.getAcknowledged() - 1
	return index < uint64(len(w.transactions)) && w.transactions[index] == t
}

// push gives added the next sequence.
func (w *window) push(added *transaction) {
	if !w.hasStarted() {
		w.startedAt = time.Now()
	}
	if len(w.transactions) == 0 {
		w.hasFence, w.hasPausedFence = false, false
	}
	added.Producer, added.createdAt = w.producer, time.Now()
	added.Sequence = w.lastSequence + 1
	added.Acknowledged = w.getAcknowledged()
	w.transactions = append(w.transactions, added)
	w.bytes += added.size
	w.lastSequence = added.Sequence
}

// popAnswered removes and returns the leading transactions that have results.
func (w *window) popAnswered() (answered []*transaction) {
	for len(w.transactions) > 0 && w.transactions[0].results != nil {
		answered = append(answered, w.transactions[0])
		w.bytes -= w.transactions[0].size
		w.transactions[0] = nil
		w.transactions = w.transactions[1:]
		w.next = max(w.next-1, 0)
		w.resendDelay = 0
		w.overload = nil
	}
	return answered
}

// rewind makes the transactions from index on wait for another transmission.
func (w *window) rewind(index int) {
	for ; w.next > index; w.next-- {
		w.transactions[w.next-1].tag = 0
	}
}

// rewindTo is rewind for the index of first, which is in the window.
func (w *window) rewindTo(first *transaction) {
	w.rewind(int(first.Sequence - w.transactions[0].Sequence))
}

// recordRefusal handles the refusal of the transmission of refused with tag.
func (w *window) recordRefusal(refused *transaction, tag uint64, refusal *ir.Error, current *registry.Registry) {
	refused.unrefusedCount--
	if refused.tag != tag || refused.results != nil {
		return
	}
	switch code := refusal.Code; {
	case (code == ir.CodeOverloaded || code == ir.CodeRateLimited) && !refusal.IsUnstoredRefusal():
		w.overload = &replicaError{cause: refusal, answered: true}
		w.lastOverload, w.overloadSequence, w.overloadAt = refusal, refused.Sequence, time.Now()
		w.rewindTo(refused)
		if w.paces.recordRefusal(refusal, refused.Operations, current, time.Now()) {
			w.scopedResumeAt = time.Now().Add(max(minResendDelay, refusal.RetryAfter.Std()))
			return
		}
	case code == ir.CodeNotLeader:
		w.rewindTo(refused)
		return // The failover has its own backoff.
	case code == ir.CodeSequenceGap:
		w.rewind(0)
	default:
		// Later transactions cannot be applied. Transmission stops until this one is the oldest.
		w.rewindTo(refused)
		refused.refusal = refusal
		return
	}
	w.resendDelay = min(max(2*w.resendDelay, minResendDelay), maxResendDelay)
	w.resumeAt = time.Now().Add(max(w.resendDelay, refusal.RetryAfter.Std()))
}

// reset empties the window, starts a new producer ID and returns the removed transactions.
func (w *window) reset() []*transaction {
	removed, producer := w.transactions, newProducerID()
	if w.producer.IsResending() {
		producer = producer.MarkResending()
	}
	*w = window{producer: producer, paces: w.paces}
	return removed
}

func (w *window) isOldestRefused() bool {
	return len(w.transactions) > 0 && w.transactions[0].refusal != nil
}
