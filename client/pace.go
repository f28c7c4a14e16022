package client

import (
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A ledger refuses a whole transaction whose client is over its share of a queue ahead, and names the rate that it expects
// to admit. The producer then sends small transactions at that rate. The functions of this file need Producer.mutex.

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

// pace is a producer's rate after a refusal with a RetryRate.
type pace struct {
	refusal     *ir.Error
	resumeAt    time.Time
	nextBatchAt time.Time
	// tickInterval is that of the leader's last heartbeat.
	tickInterval time.Duration
}

func (p *pace) getBatchDuration() time.Duration { return max(minPacedBatchDuration, p.tickInterval) }

func (p *pace) recordRefusal(refusal *ir.Error, now time.Time) {
	if refusal.RetryRate > 0 {
		p.refusal, p.resumeAt, p.nextBatchAt = refusal, now.Add(refusal.RetryAfter.Std()), time.Time{}
	}
}

func (p *pace) isActive(now time.Time) bool {
	return p.refusal != nil && now.Sub(p.resumeAt) < paceTimeout
}

// getRate returns the operations per second of an active pace.
func (p *pace) getRate(now time.Time) float64 {
	elapsed := float64(max(now.Sub(p.resumeAt), 0)) / float64(paceDoublingTime)
	return float64(p.refusal.RetryRate) * math.Exp2(elapsed*elapsed)
}

// getOperationCount returns how many operations the rate allows in duration, and at least one.
func (p *pace) getOperationCount(duration time.Duration, now time.Time) int {
	if !p.isActive(now) {
		return math.MaxInt
	}
	return int(min(math.Ceil(p.getRate(now)*duration.Seconds()), math.MaxInt32))
}

func (p *pace) recordBatch(operationCount int, now time.Time) {
	if p.isActive(now) {
		duration := time.Duration(float64(operationCount) / p.getRate(now) * float64(time.Second))
		p.nextBatchAt = now.Add(max(duration, p.getBatchDuration()/2))
	}
}

// requeueRefused returns the last transactions to the queue if the ledger has refused every transmission of them, so
// that their operations are batched again: divided under a pace, and otherwise merged, because a leader that is late has
// time for few transactions. Their sequences are then used again. That of a key names one transaction.
func (p *Producer) requeueRefused(now time.Time) {
	w := &p.window
	mayMerge := w.overload != nil && p.options.keepsChannelOrder && len(w.transactions)-w.next > 1
	if !w.pace.isActive(now) && !mayMerge || p.isResubmission || p.options.keyProducer != (ir.ProducerID{}) {
		return
	}
	first := len(w.transactions)
	for first > w.next && w.transactions[first-1].isExcluded() && w.transactions[first-1].refusal == nil {
		first--
	}
	if first == len(w.transactions) {
		return
	}
	var requeued []*operation
	for _, refused := range w.transactions[first:] {
		requeued = append(requeued, refused.operations...)
		w.lastSequence, w.bytes, p.queueBytes = w.lastSequence-1, w.bytes-refused.size, p.queueBytes+refused.size
	}
	p.queue, w.transactions = append(requeued, p.queue...), slices.Delete(w.transactions, first, len(w.transactions))
}

// checkOverload returns the refusal with which a producer with RefuseWhenOverloaded fails a send, or nil.
func (p *Producer) checkOverload() *ir.Error {
	w := &p.window
	if w.overload != nil && w.overload.cause.RetryRate == 0 {
		return w.overload.cause
	}
	// The answers of earlier transactions keep arriving for a finality delay, and say nothing about the refused one.
	if w.overloadSequence > w.getAcknowledged() && w.lastOverload.RetryRate == 0 && time.Since(w.overloadAt) < 2*maxResendDelay {
		return w.lastOverload
	}
	if w.pace.refusal != nil && len(p.queue) >= w.pace.getOperationCount(w.pace.getBatchDuration()+minPacedBatchDuration, time.Now()) {
		return w.pace.refusal
	}
	if w.lastOverload != nil && time.Since(w.overloadAt) < overloadMemory && p.isOldestOverdue() {
		return w.lastOverload
	}
	return nil
}

// isOldestOverdue reports whether the oldest unanswered operation has waited maxAnswerDelay beyond the finality delay.
func (p *Producer) isOldestOverdue() bool {
	oldest := p.findOldestOperation()
	return oldest != nil && time.Since(oldest.acceptedAt) > p.client.Registry().GetLedger(p.ledger).FinalityDelay.Std()+maxAnswerDelay
}

// findOldestOperation returns the oldest unanswered operation, or nil.
func (p *Producer) findOldestOperation() *operation {
	oldest := p.queue
	if len(p.window.transactions) > 0 {
		oldest = p.window.transactions[0].operations
	}
	if len(oldest) == 0 {
		return nil
	}
	return oldest[0]
}
