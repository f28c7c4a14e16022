package client

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A ledger refuses a whole transaction whose client is over its share of a queue ahead, and names the rate that it expects
// to admit and the destinations behind that queue. The producer then sends small transactions to those at that rate, and
// to the others as before. The functions of this file need Producer.mutex.

const (
	// A transaction has the operations of minPacedBatchDuration, or of the leader's tick interval if that is longer. A
	// larger one would be a burst in that queue, and smaller ones cost a saturated leader more.
	minPacedBatchDuration = 100 * time.Millisecond
	// A starved leader answers and refuses rarely. For overloadMemory after a refusal, such a producer therefore also accepts
	// nothing while an answer is maxAnswerDelay late.
	overloadMemory, maxAnswerDelay = time.Minute, time.Second
	// Without another refusal the rate doubles in paceDoublingTime, grows ever faster, and ends after paceTimeout.
	paceDoublingTime, paceTimeout = 1500 * time.Millisecond, 6 * time.Second
)

// errSlowLeader is for a leader that refuses nothing, and slows its stream down instead.
var errSlowLeader = ir.Errorf(ir.CodeOverloaded, "the ledger's leader takes transactions more slowly than they are sent, "+
	"and a new message would wait more than %s for it; retry later", maxBacklogDuration)

// pace is a producer's rate towards one queue, after a refusal with a RetryRate.
type pace struct {
	// queue is empty, and destinations nil, for the pace of all operations.
	queue        string
	destinations destinationSet
	refusal      *ir.Error
	// initialRate is the operations per second to destinations at resumeAt.
	initialRate float64
	resumeAt    time.Time
	nextBatchAt time.Time
}

// paceTable has one pace per queue.
type paceTable struct {
	paces []*pace
	// tickInterval is that of the leader's last heartbeat.
	tickInterval time.Duration
}

func (t *paceTable) getBatchDuration() time.Duration {
	return max(minPacedBatchDuration, t.tickInterval)
}

// listActive removes the paces that have ended, and returns the others.
func (t *paceTable) listActive(now time.Time) []*pace {
	t.paces = slices.DeleteFunc(t.paces, func(p *pace) bool { return now.Sub(p.resumeAt) >= paceTimeout })
	return t.paces
}

// recordRefusal sets the pace for the refusal of a transaction with values. It reports whether that spares any destination.
func (t *paceTable) recordRefusal(refusal *ir.Error, values []ir.Operation, current *registry.Registry, now time.Time) (isScoped bool) {
	if refusal.RetryRate == 0 {
		return false
	}
	resumeAt := now.Add(refusal.RetryAfter.Std())
	added := &pace{refusal: refusal, initialRate: float64(refusal.RetryRate), resumeAt: resumeAt, nextBatchAt: resumeAt}
	destinations := destinationSet{}
	for _, value := range values {
		if send, isSend := value.(*ir.Send); isSend && refusal.RetryScope != nil && !destinations[send.Destination] &&
			slices.Contains(refusal.RetryScope.Destinations, current.GetLedgerName(send.Destination)) {
			destinations[send.Destination] = true
		}
	}
	if isScoped = len(destinations) > 0; isScoped {
		added.queue, added.destinations = refusal.RetryScope.Queue, destinations
		added.initialRate = max(added.initialRate*float64(destinations.countOperations(values))/float64(len(values)), 1)
	}
	isSameQueue := func(p *pace) bool { return p.queue == added.queue && (p.destinations != nil) == isScoped }
	if index := slices.IndexFunc(t.listActive(now), isSameQueue); index < 0 {
		t.paces = append(t.paces, added)
	} else {
		maps.Copy(added.destinations, t.paces[index].destinations) // A refusal names only those of its transaction.
		t.paces[index] = added
	}
	return isScoped
}

// recordBatch delays the destinations of each pace that values count against.
func (t *paceTable) recordBatch(values []ir.Operation, now time.Time) {
	for _, p := range t.listActive(now) {
		if count := p.destinations.countOperations(values); count > 0 {
			duration := time.Duration(float64(count) / p.getRate(now) * float64(time.Second))
			p.nextBatchAt = getLaterTime(getLaterTime(now, p.nextBatchAt).Add(duration), now.Add(t.getBatchDuration()/2))
		}
	}
}

// getRate returns the operations per second of an active pace.
func (p *pace) getRate(now time.Time) float64 {
	elapsed := float64(max(now.Sub(p.resumeAt), 0)) / float64(paceDoublingTime)
	return p.initialRate * math.Exp2(elapsed*elapsed)
}

// getOperationCount returns how many operations the rate allows in duration, and at least one.
func (p *pace) getOperationCount(duration time.Duration, now time.Time) int {
	return int(min(math.Ceil(p.getRate(now)*duration.Seconds()), math.MaxInt32))
}

// requeueRefused returns the last transactions to the queue if the ledger has refused every transmission of them, so
// that their operations are batched again: divided under a pace, and otherwise merged, because a leader that is late has
// time for few transactions. Their sequences are then used again. That of a key names one transaction.
func (p *Producer) requeueRefused(now time.Time) (hasRequeued bool) {
	w := &p.window
	mayMerge := w.overload != nil && p.options.keepsChannelOrder && len(w.transactions)-w.next > 1
	if len(w.paces.listActive(now)) == 0 && !mayMerge || p.isResubmission || p.options.keyProducer != (ir.ProducerID{}) {
		return false
	}
	first := len(w.transactions)
	for first > w.next && w.transactions[first-1].isExcluded() && w.transactions[first-1].refusal == nil {
		first--
	}
	if first == len(w.transactions) {
		return false
	}
	var requeued []*operation
	for _, refused := range w.transactions[first:] {
		requeued = append(requeued, refused.operations...)
		w.lastSequence, w.bytes = w.lastSequence-1, w.bytes-refused.size
	}
	p.queue.requeueOperations(requeued)
	if w.transactions = slices.Delete(w.transactions, first, len(w.transactions)); first == w.next {
		w.scopedResumeAt = time.Time{} // The pace delays the refused destinations.
	}
	return true
}

// recordHold sets heldUntil to the end of each pace that delays all destinations. One does if it names none, or if the
// refused transaction cannot be divided, because a leader may have saved an earlier transmission of it.
func (p *Producer) recordHold(now time.Time) {
	w := &p.window
	isBlocked := now.Before(w.scopedResumeAt) && w.next < len(w.transactions) && !w.transactions[w.next].isExcluded()
	for _, active := range w.paces.listActive(now) {
		if isBlocked || active.destinations == nil {
			p.heldUntil.Store(max(p.heldUntil.Load(), active.resumeAt.Add(paceTimeout).UnixNano()))
		}
	}
}

// checkOverload returns the refusal with which a producer with RefuseWhenOverloaded fails a send to destination, or nil.
func (p *Producer) checkOverload(destination ir.LedgerID) *ir.Error {
	w, now := &p.window, time.Now()
	if w.overload != nil && w.overload.cause.RetryRate == 0 {
		return w.overload.cause
	}
	// The answers of earlier transactions keep arriving for a finality delay, and say nothing about the refused one.
	if w.overloadSequence > w.getAcknowledged() && w.lastOverload.RetryRate == 0 && now.Sub(w.overloadAt) < 2*maxResendDelay {
		return w.lastOverload
	}
	for _, active := range w.paces.listActive(now) {
		if active.destinations.hasDestination(destination) &&
			p.queue.countOperations(active.destinations) >= active.getOperationCount(w.paces.getBatchDuration()+minPacedBatchDuration, now) {
			return active.refusal
		}
	}
	cause := errSlowLeader
	if w.lastOverload != nil && now.Sub(w.overloadAt) < overloadMemory {
		if cause = w.lastOverload; p.isOldestOverdue(now) {
			return cause
		}
	}
	if p.isBacklogFull(destination, now) {
		return cause
	}
	return nil
}

// isOldestOverdue reports whether the oldest transaction has waited maxAnswerDelay beyond the finality delay.
func (p *Producer) isOldestOverdue(now time.Time) bool {
	timeout, transactions := p.client.Registry().GetLedger(p.ledger).FinalityDelay.Std()+maxAnswerDelay, p.window.transactions
	return len(transactions) > 0 && now.Sub(transactions[0].createdAt) > timeout
}
