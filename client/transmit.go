package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

const maxBatchBytes = 1 << 20

// session is a producer's stream to the leader. Its fields are guarded by the producer's mutex.
type session struct {
	stream *connect.BidiStreamForClient[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse]
	// unanswered maps tags to the transactions that were transmitted with them.
	unanswered map[uint64]*transaction
	lastTag    uint64
	batches    batchTimer
}

func (p *Producer) hasFullBatch() bool {
	return len(p.queue) >= ir.MaxOperations || p.queueBytes >= min(maxBatchBytes, p.options.BufferBytes/2)
}

// takeBatch moves operations from the queue into a new transaction. Their channels must admit the first one.
func (p *Producer) takeBatch(now time.Time) *transaction {
	maxCount := min(len(p.queue), p.getMaxBatchLength(), p.window.pace.getOperationCount(p.window.pace.getBatchDuration(), now))
	batch := &transaction{ClientTransaction: ir.ClientTransaction{
		Ledger: p.ledger, Sender: p.client.Name(), Operations: make([]ir.Operation, 0, maxCount),
	}}
	for _, queued := range p.queue[:cap(batch.Operations)] {
		if batch.size > 0 && (batch.size+queued.size > maxBatchBytes || !p.admitOperation(queued, batch)) {
			break
		}
		batch.Operations = append(batch.Operations, queued.value)
		batch.size += queued.size
		queued.transaction = batch
	}
	p.dateTransaction(&batch.ClientTransaction, now)
	count := len(batch.Operations)
	batch.operations = p.queue[:count:count]
	p.queue = p.queue[count:]
	p.queueBytes -= batch.size
	if len(p.queue) == 0 {
		p.queue = nil
	}
	p.signalChange()
	return batch
}

// selectTransmission returns the transaction to transmit now and its tag. Otherwise it returns
// nil and the time to wait, which is 0 if only a wake can change the answer.
func (p *Producer) selectTransmission(s *session) (*transaction, uint64, time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, w := time.Now(), &p.window
	if w.pace.isActive(now) {
		p.pacedUntil.Store(w.pace.resumeAt.Add(paceTimeout).UnixNano())
	}
	p.requeueRefused(now)
	if len(p.throttle.refused) > 0 {
		p.requeueRateLimited()
	}
	p.failQueuedOperations()
	if delay := w.resumeAt.Sub(now); delay > 0 {
		return nil, 0, delay
	}
	if p.recordResendProgress(); p.hasNoProgressFor(p.options.StallTimeout) {
		return nil, 0, minResendDelay // The session is about to end, which would give a transmission an unknown fate.
	}
	if w.next == len(w.transactions) {
		if len(p.queue) == 0 || w.isFull() || p.awaitsRefusals() {
			return nil, 0, 0
		}
		if delay := s.batches.getDelay(now, len(w.transactions) == 0); delay > 0 && !p.hasFullBatch() && !w.pace.isActive(now) {
			return nil, 0, delay
		}
		if delay := max(p.throttle.nextBatchAt.Sub(now), w.pace.nextBatchAt.Sub(now)); delay > 0 {
			return nil, 0, delay
		}
		if !p.admitOperation(p.queue[0], nil) {
			return nil, 0, minResendDelay
		}
		if p.options.keepsChannelOrder && len(w.transactions) == 0 && w.hasStarted() &&
			p.client.getReconciliation(p.ledger).firstAt.After(w.startedAt) {
			w.reset() // The restored ledger would refuse the old ID, which would stop the reconciled channels.
		}
		s.batches.recordBatch(now)
		batch := p.takeBatch(now)
		p.chargeSendRate(batch, now)
		w.pace.recordBatch(len(batch.Operations), now)
		w.push(batch)
	}
	selected := w.transactions[w.next]
	if selected.refusal != nil {
		return nil, 0, 0
	}
	w.next++
	s.lastTag++
	selected.unrefusedCount++
	selected.transmittedAt = now
	selected.tag, s.unanswered[s.lastTag] = s.lastTag, selected
	return selected, s.lastTag, 0
}

// transmit writes transactions to the session's stream until ctx ends or a write fails. The
// receiving side reports the cause of such a failure.
func (p *Producer) transmit(ctx context.Context, s *session) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for ctx.Err() == nil {
		selected, tag, delay := p.selectTransmission(s)
		if selected != nil {
			if selected.Signature == (ir.Signature{}) {
				digest, _ := selected.Hash(p.client.Registry().Network())
				selected.Signature = p.client.config.Key.Sign(digest)
			}
			if s.stream.Send(&hopgatev1.SubmitStreamRequest{Tag: tag, Transaction: selected.Encode()}) != nil {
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
