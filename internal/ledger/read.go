package ledger

import (
	"bytes"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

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
	target      applyTarget
	isConfirmed bool
}

// readBarriers holds, oldest first, confirmed batches, at most one that waits for its
// confirmation, and at most one that is open.
type readBarriers struct {
	batches []*readBatch
	count   int
	retryAt time.Duration
	timer   deadline
}

// Read calls done with the machine once it has applied every block that any replica had applied
// when Read was called. Without a quorum it fails with ir.CodeUnavailable. done must not keep the
// machine.
func (r *Replica) Read(done func(machine statemachine.Machine, err *ir.Error)) {
	b := &r.reads
	switch {
	case !r.isServing():
		done(nil, r.newUnavailableError("is recovering"))
	case b.count >= maxReadCount:
		done(nil, ir.Errorf(ir.CodeOverloaded, "%d reads wait on replica %s; retry later", b.count, r.self.name))
	default:
		r.runEvent(func() {
			if len(b.batches) == 0 || b.batches[len(b.batches)-1].context != nil {
				b.batches = append(b.batches, &readBatch{expiresAt: r.env.Elapsed() + readTimeout})
			}
			batch := b.batches[len(b.batches)-1]
			batch.callbacks = append(batch.callbacks, done)
			b.count++
		})
	}
}

// confirmRead sets a batch's target. A block that any replica has applied was committed and final
// before the leader's confirmation, so the batch need not wait for blocks that are final later.
func (r *Replica) confirmRead(state raft.ReadState) {
	for _, batch := range r.reads.batches {
		if !batch.isConfirmed && bytes.Equal(batch.context, state.RequestCtx) {
			r.updateQuorumClock()
			batch.isConfirmed = true
			batch.target = applyTarget{index: state.Index, time: r.env.Elapsed() + r.clock.maxOffset + readClockMargin}
		}
	}
}

func (r *Replica) advanceReads() {
	b := &r.reads
	if len(b.batches) == 0 {
		return
	}
	now := r.env.Elapsed()
	for len(b.batches) > 0 {
		if batch := b.batches[0]; batch.isConfirmed && r.hasReached(batch.target) {
			b.finishBatch(r.machine, nil)
		} else if now >= batch.expiresAt {
			b.finishBatch(nil, r.newUnavailableError("has no quorum or is too far behind"))
		} else {
			break
		}
	}
	wake := never
	for _, batch := range b.batches {
		wake = min(wake, batch.expiresAt)
		if batch.isConfirmed {
			continue
		}
		if batch.context == nil {
			batch.context = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, r.self.incarnation), r.env.Random().Uint64())
			b.retryAt = now
		}
		if now >= b.retryAt {
			b.retryAt = now + readRetryInterval
			r.node.ReadIndex(batch.context)
		}
		wake = min(wake, b.retryAt)
		break
	}
	r.setDeadline(&b.timer, wake, nil)
}

// finishBatch ends the oldest batch. If a callback meets a storage fault, the others stay in the
// batch, so that failAll ends them.
func (b *readBarriers) finishBatch(machine statemachine.Machine, err *ir.Error) {
	batch := b.batches[0]
	if batch.context == nil {
		batch.context = []byte{} // Closes the batch to reads that the callbacks start.
	}
	for len(batch.callbacks) > 0 {
		done := batch.callbacks[0]
		batch.callbacks = batch.callbacks[1:]
		b.count--
		done(machine, err)
	}
	b.batches[0], b.batches = nil, b.batches[1:]
}

func (b *readBarriers) failAll(err *ir.Error) {
	for len(b.batches) > 0 {
		b.finishBatch(nil, err)
	}
}
