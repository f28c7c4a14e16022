package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const maxBatchBytes = 1 << 20

// session is a producer's stream to a leader. The producer's mutex guards unanswered and batches.
type session struct {
	connection *connection
	stream     *connect.BidiStreamForClient[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse]
	// unanswered maps tags to the transactions that were transmitted with them.
	unanswered      map[uint64]*transaction
	batches         batchTimer
	transmitter     sync.WaitGroup
	stopTransmitter context.CancelFunc
}

func (p *Producer) isFullBatch(count, bytes int) bool {
	return count >= ir.MaxOperations || bytes >= max(min(maxBatchBytes, p.options.BufferBytes/2), 1)
}

// takeBatch moves the oldest operations that limits allow from the queue into a new transaction, up to the first one
// that its channel does not admit. A recovery holds only its own destination. It returns nil if there is none.
func (p *Producer) takeBatch(limits batchLimits, now time.Time) *transaction {
	maxCount := min(p.queue.count, p.getMaxBatchLength())
	batch := &transaction{ClientTransaction: ir.ClientTransaction{Ledger: p.ledger, Sender: p.client.Name()}}
	if len(limits) == 0 {
		batch.operations = make([]*operation, 0, maxCount)
	}
	var recovering []ir.LedgerID
	isHeld := func(destination ir.LedgerID) bool {
		return limits.holdsDestination(destination) || slices.Contains(recovering, destination)
	}
	p.queue.takeOperations(now, isHeld, func(queued *operation) bool {
		if len(batch.operations) == maxCount || batch.size > 0 && batch.size+queued.size > maxBatchBytes {
			return false
		}
		if !p.admitOperation(queued, batch) {
			p.withChannel(queued, func() {
				if queued.channel.IsRecovering() {
					recovering = append(recovering, getDestination(queued.value))
				}
			})
			return false
		}
		limits.chargeOperation(getDestination(queued.value))
		batch.operations, batch.size, queued.transaction = append(batch.operations, queued), batch.size+queued.size, batch
		return true
	})
	if len(batch.operations) == 0 {
		return nil
	}
	batch.Operations = make([]ir.Operation, len(batch.operations))
	for index, taken := range batch.operations {
		batch.Operations[index] = taken.value
	}
	if p.options.RefuseWhenOverloaded {
		batch.backlogs = groupBacklogs(batch.operations)
	}
	p.dateTransaction(&batch.ClientTransaction, now)
	p.signalChange()
	return batch
}

// selectTransmission returns the transaction to transmit now and its tag. Otherwise it returns
// nil and the time to wait, which is 0 if only a wake can change the answer.
func (p *Producer) selectTransmission(ctx context.Context, s *session) (*transaction, uint64, time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ctx.Err() != nil {
		return nil, 0, 0
	}
	now, w := time.Now(), &p.window
	busySince := cmp.Or(p.busySince, now)
	p.busySince = time.Time{}
	if p.recordHold(now); p.requeueRefused(now) {
		s.batches.dueAt = now // The operations that no pace delays may still reach their tick.
		p.signalChange()
	}
	if len(p.throttle.refused) > 0 {
		p.requeueRateLimited()
	}
	p.failQueuedOperations()
	if delay := max(w.resumeAt.Sub(now), w.scopedResumeAt.Sub(now)); delay > 0 {
		return nil, 0, delay
	}
	if s.awaitsSequenceGaps(w, now) {
		return nil, 0, minResendDelay
	}
	if p.recordResendProgress(); p.hasNoProgressFor(p.options.StallTimeout) {
		return nil, 0, minResendDelay // The session is about to end, which would give a transmission an unknown fate.
	}
	if w.next == len(w.transactions) {
		if p.queue.count == 0 || w.isFull() || p.awaitsRefusals() {
			return nil, 0, 0
		}
		limits := p.listBatchLimits(now)
		if delay := max(p.getBatchDelay(limits, &s.batches, now), p.throttle.nextBatchAt.Sub(now)); delay > 0 {
			return nil, 0, delay
		}
		if p.options.keepsChannelOrder && len(w.transactions) == 0 && w.hasStarted() &&
			p.client.getReconciliation(p.ledger).firstAt.After(w.startedAt) {
			w.reset() // The restored ledger would refuse the old ID, which would stop the reconciled channels.
		}
		batch := p.takeBatch(limits, now)
		if batch == nil {
			return nil, 0, minResendDelay
		}
		s.batches.recordBatch(now)
		p.chargeSendRate(batch, now)
		w.paces.recordBatch(batch.Operations, now)
		w.push(batch)
	}
	selected := w.transactions[w.next]
	if selected.refusal != nil {
		return nil, 0, 0
	}
	p.busySince = busySince
	w.next++
	p.lastTag++
	selected.unrefusedCount++
	selected.transmittedAt = now
	selected.tag, s.unanswered[p.lastTag] = p.lastTag, selected
	return selected, p.lastTag, 0
}

// awaitsSequenceGaps reports whether the stream still has transmissions behind one that was refused for load. The leader
// refuses those too. Their repeats would wait behind them, and could then never be divided or merged.
func (s *session) awaitsSequenceGaps(w *window, now time.Time) bool {
	if w.next == len(w.transactions) || w.transactions[w.next].Sequence != w.overloadSequence || now.Sub(w.overloadAt) >= maxAnswerDelay {
		return false
	}
	for _, transmitted := range s.unanswered {
		if transmitted.Sequence > w.overloadSequence {
			return true
		}
	}
	return false
}

// transmit writes transactions to the session's stream until ctx ends or a write fails. The
// receiving side reports the cause of such a failure.
func (p *Producer) transmit(ctx context.Context, s *session) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	defer p.wakeTransmitter() // It may have taken the wake of the next session's transmitter.
	for ctx.Err() == nil {
		selected, tag, delay := p.selectTransmission(ctx, s)
		if selected != nil {
			selected.signing.Do(func() {
				if selected.Signature == (ir.Signature{}) {
					digest, _ := selected.Hash(p.client.Registry().Network())
					selected.Signature = p.client.config.Key.Sign(digest)
				}
			})
			if s.stream.Send(&hopgatev1.SubmitStreamRequest{Tag: tag, Transaction: selected.Encode(), OutlastsLeadership: true}) != nil {
				return
			}
			continue
		}
		if delay > 0 {
			timer.Reset(delay)
		}
		select {
		case <-p.wake:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}
