package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	readTimeout       = 2 * time.Second
	readRetryInterval = 300 * time.Millisecond
	maxReadCount      = 1 << 16
	readContextSize   = 16
	// readClockMargin covers the drift of a partitioned replica's clock and the rounding of block times.
	readClockMargin = 3 * time.Millisecond
)

// readBatch is the reads that share one confirmation of the leader's commit index.
type readBatch struct {
	callbacks []func(statemachine.Machine, *ir.Error)
	expiresAt time.Duration
	// context is set when the confirmation is requested. Later reads go into another batch.
	context     []byte
	retryAt     time.Duration
	target      applyTarget
	isConfirmed bool
}

type readBarriers struct {
	// batches holds, oldest first, confirmed batches, at most one that waits for its confirmation,
	// and at most one that is open.
	batches []*readBatch
	// revisionBatches is batches for ReadRevisions.
	revisionBatches []*readBatch
	// clockBatches holds the reads of ReadByClock and readByLease, which need no confirmation.
	clockBatches []*readBatch
	count        int
	timer        deadline
}

// Read calls done with the machine once it has applied every block that any replica had applied
// when Read was called. Without a quorum it fails with ir.CodeUnavailable. done must not keep the
// machine.
func (r *Replica) Read(done func(machine statemachine.Machine, err *ir.Error)) {
	r.enqueueRead(&r.reads.batches, done)
}

func (r *Replica) enqueueRead(queue *[]*readBatch, done func(machine statemachine.Machine, err *ir.Error)) {
	b := &r.reads
	switch {
	case !r.isServing():
		done(nil, r.newNotServingError())
	case b.count >= maxReadCount:
		done(nil, ir.Errorf(ir.CodeOverloaded, "%d reads wait on replica %s; retry later", b.count, r.self.name))
	default:
		r.runEvent(func() {
			if len(*queue) == 0 || (*queue)[len(*queue)-1].context != nil {
				*queue = append(*queue, &readBatch{expiresAt: r.env.Elapsed() + readTimeout})
			}
			batch := (*queue)[len(*queue)-1]
			batch.callbacks = append(batch.callbacks, done)
			b.count++
		})
	}
}

// ReadByClock is Read without the Raft round if this replica has a committed block that is not final
// yet: no replica has applied that block or a later one. That is wrong if this replica's monotonic
// clock has stopped, as in a suspended virtual machine, so the round is also used if callerTime,
// the caller's clock at the start of its request, is ahead.
func (r *Replica) ReadByClock(callerTime ir.Time, done func(machine statemachine.Machine, err *ir.Error)) {
	b, blocks := &r.reads, r.pipeline.blocks
	target := applyTarget{time: r.getReadTime()}
	if !r.isServing() || !r.hasRunningMajority() || r.leader == nil || !r.clock.isKnown || b.count >= maxReadCount ||
		len(blocks) == 0 || blocks[len(blocks)-1].finalAt <= target.time || toClockValue(callerTime) > target.time {
		r.Read(done)
		return
	}
	target.index = blocks[len(blocks)-1].position.index
	r.readAtTarget(target, done)
}

// readAtTarget calls done once the machine has reached target, which needs no confirmation.
func (r *Replica) readAtTarget(target applyTarget, done func(machine statemachine.Machine, err *ir.Error)) {
	r.runEvent(func() {
		b := &r.reads
		batch := &readBatch{expiresAt: r.env.Elapsed() + readTimeout, target: target, isConfirmed: true}
		batch.callbacks, b.clockBatches = append(batch.callbacks, done), append(b.clockBatches, batch)
		b.count++
	})
}

// getReadTime returns a time by which every block that any replica has applied is final.
func (r *Replica) getReadTime() time.Duration {
	return r.env.Elapsed() + r.clock.maxOffset + readClockMargin
}

// confirmRead sets a batch's target. A block that any replica has applied was committed and final
// before the leader's confirmation, so the batch need not wait for blocks that are final later.
func (r *Replica) confirmRead(state raft.ReadState) {
	for _, batch := range slices.Concat(r.reads.batches, r.reads.revisionBatches) {
		if !batch.isConfirmed && bytes.Equal(batch.context, state.RequestCtx) {
			r.updateQuorumClock()
			batch.isConfirmed = true
			batch.target = applyTarget{index: state.Index, time: r.getReadTime()}
		}
	}
}

// mayExtendReads reports whether this is a leader whose blocks wait for barriers, and not for its own applying. Its
// followers apply first, so a read waits for up to three replication rounds.
func (r *Replica) mayExtendReads() bool {
	return r.proposer.proofReplication.isRequired && r.getLocalApplyLag() <= maxClientApplyLag
}

// getReadDeadline returns the monotonic time at which the oldest batch of queue expires. No later batch ends before it.
func (r *Replica) getReadDeadline(queue []*readBatch) time.Duration {
	switch {
	case len(queue) == 0:
		return never
	case queue[0].isConfirmed && r.mayExtendReads():
		return queue[0].expiresAt + clientwire.MaxReadExtension
	}
	return queue[0].expiresAt
}

// finishReads ends the oldest batches of queue that have reached their target or have expired.
func (r *Replica) finishReads(queue *[]*readBatch, now time.Duration) {
	for len(*queue) > 0 {
		if batch := (*queue)[0]; batch.isConfirmed && r.hasReached(batch.target) {
			r.reads.finishBatch(queue, r.machine, nil)
		} else if now >= r.getReadDeadline(*queue) {
			r.reads.finishBatch(queue, nil, r.newUnavailableError("has no quorum or is too far behind"))
		} else {
			break
		}
	}
}

func (r *Replica) newReadContext() []byte {
	context := binary.LittleEndian.AppendUint64(nil, r.self.incarnation)
	return binary.LittleEndian.AppendUint64(context, r.env.Random().Uint64())
}

func (r *Replica) advanceReads() {
	b := &r.reads
	if len(b.batches)+len(b.revisionBatches)+len(b.clockBatches) == 0 {
		return
	}
	now := r.env.Elapsed()
	r.finishReads(&b.clockBatches, now)
	r.finishReads(&b.batches, now)
	r.finishReads(&b.revisionBatches, now)
	wake := min(r.getReadDeadline(b.clockBatches), r.requestReadIndex(b.batches, now, (*Replica).newReadContext),
		r.requestReadIndex(b.revisionBatches, now, (*Replica).newRevisionReadContext))
	r.setDeadline(&b.timer, wake, nil)
}

// requestReadIndex asks for the confirmation of the first of batches that has none. It returns their next deadline.
func (r *Replica) requestReadIndex(
	batches []*readBatch, now time.Duration, newContext func(*Replica) []byte,
) time.Duration {
	wake := r.getReadDeadline(batches)
	for _, batch := range batches {
		if batch.isConfirmed {
			continue
		}
		if batch.context == nil {
			batch.context, batch.retryAt = newContext(r), now
		}
		if now >= batch.retryAt {
			batch.retryAt = now + readRetryInterval
			if r.leader != r.self || r.mayConfirmRead(batch.context) {
				r.node.ReadIndex(batch.context)
			}
		}
		return min(wake, batch.retryAt)
	}
	return wake
}

// finishBatch ends the oldest batch of queue. If a callback meets a storage fault, the others stay in the
// batch, so that failAll ends them.
func (b *readBarriers) finishBatch(queue *[]*readBatch, machine statemachine.Machine, err *ir.Error) {
	batch := (*queue)[0]
	if batch.context == nil {
		batch.context = []byte{} // Closes the batch to reads that the callbacks start.
	}
	for len(batch.callbacks) > 0 {
		done := batch.callbacks[0]
		batch.callbacks = batch.callbacks[1:]
		b.count--
		done(machine, err)
	}
	(*queue)[0], *queue = nil, (*queue)[1:]
}

// resetRetries makes every request for a confirmation due.
func (b *readBarriers) resetRetries() {
	for _, batch := range slices.Concat(b.batches, b.revisionBatches) {
		batch.retryAt = 0
	}
}

func (b *readBarriers) failAll(err *ir.Error) {
	for _, queue := range []*[]*readBatch{&b.clockBatches, &b.batches, &b.revisionBatches} {
		for len(*queue) > 0 {
			b.finishBatch(queue, nil, err)
		}
	}
}
