// Package reads delays reads until the machine has every block that any replica has applied.
package reads

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// Timeout is the time after which a read fails.
	Timeout           = 2 * time.Second
	readRetryInterval = 300 * time.Millisecond
	maxReadCount      = 1 << 16
	// ContextSize is the size of the result of NewContext.
	ContextSize = 16
)

// readBatch is the reads that share one confirmation of the leader's commit index.
type readBatch struct {
	callbacks []func(statemachine.Machine, *ir.Error)
	expiresAt time.Duration
	// context is set when the confirmation is requested. Later reads go into another batch.
	context     []byte
	retryAt     time.Duration
	target      raftlog.ApplyTarget
	isConfirmed bool
	// isForStop is set if context has ScopeRevisions, which in Barriers.batches means that the machine was stopped.
	isForStop bool
}

// Scope is what a reader may use of the machine.
type Scope uint8

// Values of Scope.
const (
	ScopeState Scope = iota
	// ScopeRevisions is only the registry, for which a leader that waits for a restored ledger, or is stopped, confirms reads too.
	ScopeRevisions
)

// Replication is what reads need of the log and of the blocks that are not applied yet.
type Replication struct {
	// RequestIndex asks the leader for a call of Confirm with context.
	RequestIndex func(context []byte)
	HasReached   func(raftlog.ApplyTarget) bool
	// MayExtendReads reports whether a confirmed read may wait for clientwire.MaxReadExtension longer.
	MayExtendReads func() bool
	// IsStopped reports whether the machine has evidence of lost blocks, and so refuses requests itself.
	IsStopped func() bool
}

// Barriers has the reads that wait for one machine to be current.
type Barriers struct {
	env         *eventloop.Loop
	group       *group.Group
	machine     statemachine.Machine
	replication Replication

	// batches holds, oldest first, confirmed batches, at most one that waits for its confirmation,
	// and at most one that is open.
	batches []*readBatch
	// revisionBatches is batches for ScopeRevisions.
	revisionBatches []*readBatch
	// clockBatches holds the reads of ReadAtTarget, which need no confirmation.
	clockBatches []*readBatch
	count        int
	timer        eventloop.Deadline
}

// New returns the barriers of machine.
func New(env *eventloop.Loop, members *group.Group, machine statemachine.Machine, replication Replication) *Barriers {
	return &Barriers{env: env, group: members, machine: machine, replication: replication}
}

// IsEmpty reports whether no read waits.
func (b *Barriers) IsEmpty() bool { return b.count == 0 }

// IsFull reports whether Enqueue would refuse a read.
func (b *Barriers) IsFull() bool { return b.count >= maxReadCount }

// Enqueue calls done once a leader has confirmed a target and the machine has reached it, or with an error.
func (b *Barriers) Enqueue(scope Scope, done func(machine statemachine.Machine, err *ir.Error)) {
	if b.IsFull() {
		done(nil, ir.Errorf(ir.CodeOverloaded, "%d reads wait on replica %s; retry later", b.count, b.group.Self.Name))
		return
	}
	queue := &b.batches
	if scope == ScopeRevisions {
		queue = &b.revisionBatches
	}
	b.env.RunEvent(func() {
		if len(*queue) == 0 || (*queue)[len(*queue)-1].context != nil {
			*queue = append(*queue, &readBatch{expiresAt: b.env.Elapsed() + Timeout})
		}
		batch := (*queue)[len(*queue)-1]
		batch.callbacks = append(batch.callbacks, done)
		b.count++
	})
}

// Confirm sets the target of the batch with context, if there is one.
func (b *Barriers) Confirm(context []byte, getTarget func() raftlog.ApplyTarget) {
	for _, batch := range slices.Concat(b.batches, b.revisionBatches) {
		if !batch.isConfirmed && bytes.Equal(batch.context, context) {
			batch.isConfirmed, batch.target = true, getTarget()
		}
	}
}

// ReadAtTarget calls done once the machine has reached target, which needs no confirmation.
func (b *Barriers) ReadAtTarget(target raftlog.ApplyTarget, done func(machine statemachine.Machine, err *ir.Error)) {
	b.env.RunEvent(func() {
		batch := &readBatch{expiresAt: b.env.Elapsed() + Timeout, target: target, isConfirmed: true}
		batch.callbacks, b.clockBatches = append(batch.callbacks, done), append(b.clockBatches, batch)
		b.count++
	})
}

// getReadDeadline returns the monotonic time at which the oldest batch of queue expires. No later batch ends before it.
func (b *Barriers) getReadDeadline(queue []*readBatch) time.Duration {
	switch {
	case len(queue) == 0:
		return eventloop.Never
	case queue[0].isConfirmed && b.replication.MayExtendReads():
		return queue[0].expiresAt + clientwire.MaxReadExtension
	}
	return queue[0].expiresAt
}

// finishReads ends the oldest batches of queue that have reached their target or have expired.
func (b *Barriers) finishReads(queue *[]*readBatch, now time.Duration) {
	for len(*queue) > 0 {
		if batch := (*queue)[0]; batch.isConfirmed && b.replication.HasReached(batch.target) {
			b.finishBatch(queue, b.machine, nil)
		} else if now >= b.getReadDeadline(*queue) {
			b.finishBatch(queue, nil, b.group.NewUnavailableError("has no quorum or is too far behind"))
		} else {
			break
		}
	}
}

// NewContext returns a random identifier of one confirmation. It starts with this replica's incarnation or, for
// ScopeRevisions, with 0, which no member has.
func (b *Barriers) NewContext(scope Scope) []byte {
	incarnation := b.group.Self.Incarnation
	if scope == ScopeRevisions {
		incarnation = 0
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, incarnation), b.env.Random().Uint64())
}

// GetScope returns the argument with which NewContext has returned context.
func GetScope(context []byte) Scope {
	if binary.LittleEndian.Uint64(context) == 0 {
		return ScopeRevisions
	}
	return ScopeState
}

// Advance ends the reads that are ready or expired, and requests the missing confirmations.
func (b *Barriers) Advance() {
	if len(b.batches)+len(b.revisionBatches)+len(b.clockBatches) == 0 {
		return
	}
	now, scope := b.env.Elapsed(), b.followStop()
	b.finishReads(&b.clockBatches, now)
	b.finishReads(&b.batches, now)
	b.finishReads(&b.revisionBatches, now)
	wake := min(b.getReadDeadline(b.clockBatches), b.requestReadIndex(b.batches, now, scope),
		b.requestReadIndex(b.revisionBatches, now, ScopeRevisions))
	b.env.SetDeadline(&b.timer, wake, nil)
}

// followStop returns the scope in which batches ask for their confirmations. A stopped machine answers no more than
// ScopeRevisions does, so a waiting leader may confirm its reads. A revocation can end the stop of a state that still
// lacks blocks, and those confirmations with it.
func (b *Barriers) followStop() Scope {
	isStopped := len(b.batches) > 0 && b.replication.IsStopped()
	for _, batch := range b.batches {
		if batch.isForStop != isStopped && (batch.isForStop || !batch.isConfirmed) {
			batch.context, batch.isConfirmed, batch.isForStop = nil, false, false
		}
	}
	if isStopped {
		return ScopeRevisions
	}
	return ScopeState
}

// requestReadIndex asks for the confirmation of the first of batches that has none. It returns their next deadline.
func (b *Barriers) requestReadIndex(batches []*readBatch, now time.Duration, scope Scope) time.Duration {
	wake := b.getReadDeadline(batches)
	for _, batch := range batches {
		if batch.isConfirmed {
			continue
		}
		if batch.context == nil {
			batch.context, batch.retryAt, batch.isForStop = b.NewContext(scope), now, scope == ScopeRevisions
		}
		if now >= batch.retryAt {
			batch.retryAt = now + readRetryInterval
			b.replication.RequestIndex(batch.context)
		}
		return min(wake, batch.retryAt)
	}
	return wake
}

// finishBatch ends the oldest batch of queue. If a callback meets a storage fault, the others stay in the
// batch, so that FailAll ends them.
func (b *Barriers) finishBatch(queue *[]*readBatch, machine statemachine.Machine, err *ir.Error) {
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

// ResetRetries makes every request for a confirmation due.
func (b *Barriers) ResetRetries() {
	for _, batch := range slices.Concat(b.batches, b.revisionBatches) {
		batch.retryAt = 0
	}
}

// FailAll ends all reads with err.
func (b *Barriers) FailAll(err *ir.Error) {
	for _, queue := range []*[]*readBatch{&b.clockBatches, &b.batches, &b.revisionBatches} {
		for len(*queue) > 0 {
			b.finishBatch(queue, nil, err)
		}
	}
}
