package ledger

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/reads"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// readClockMargin covers the drift of a partitioned replica's clock and the rounding of block times.
const readClockMargin = 3 * time.Millisecond

// Read calls done with the machine once it has applied every block that any replica had applied
// when Read was called. Without a quorum it fails with ir.CodeUnavailable. done must not keep the
// machine.
func (r *Replica) Read(done func(machine statemachine.Machine, err *ir.Error)) {
	r.enqueueRead(reads.ScopeState, done)
}

// ReadByClock is Read without the Raft round if this replica has a committed block that is not final
// yet: no replica has applied that block or a later one. That is wrong if this replica's monotonic
// clock has stopped, as in a suspended virtual machine, so the round is also used if callerTime,
// the caller's clock at the start of its request, is ahead.
func (r *Replica) ReadByClock(callerTime ir.Time, done func(machine statemachine.Machine, err *ir.Error)) {
	blocks := r.pipeline.blocks
	target := raftlog.ApplyTarget{Time: r.getReadTime()}
	if !r.isServing() || !r.uptime.HasRunningMajority() || r.node.GetLeader() == nil || !r.clock.IsKnown() || r.reads.IsFull() ||
		len(blocks) == 0 || blocks[len(blocks)-1].finalAt <= target.Time || clock.ToValue(callerTime) > target.Time {
		r.Read(done)
		return
	}
	target.Index = blocks[len(blocks)-1].position.Index
	r.reads.ReadAtTarget(target, done)
}

// getReadTime returns a time by which every block that any replica has applied is final.
func (r *Replica) getReadTime() time.Duration {
	return r.clock.GetMaxTime() + readClockMargin
}

// confirmRead sets the target of the reads that wait for context. A block that any replica has applied was committed and
// final before the leader's confirmation, so they need not wait for blocks that are final later.
func (r *Replica) confirmRead(context []byte, index uint64) {
	r.reads.Confirm(context, func() raftlog.ApplyTarget {
		r.updateQuorumClock()
		return raftlog.ApplyTarget{Index: index, Time: r.getReadTime()}
	})
	r.proposer.witnesses.ConfirmQueries(context)
}

// mayExtendReads reports whether this is a leader whose blocks wait for barriers, and not for its own applying. Its
// followers apply first, so a read waits for up to three replication rounds.
func (r *Replica) mayExtendReads() bool {
	return r.proof.RequiresBarriers() && r.getLocalApplyLag() <= maxClientApplyLag
}

// ReadRevisions is Read for a caller that reads only the registry. A leader with Status.AcceptsRevisions confirms
// it too.
func (r *Replica) ReadRevisions(done func(machine statemachine.Machine, err *ir.Error)) {
	r.enqueueRead(reads.ScopeRevisions, done)
}

// mayConfirmRead reports whether this replica is a leader that confirms the reads with context.
func (r *Replica) mayConfirmRead(context []byte) bool {
	if poll := r.proposer.witnesses; poll.IsBlocking() {
		return reads.GetScope(context) == reads.ScopeRevisions && (r.isLeading() || poll.AcceptsRevisions())
	}
	return r.isLeading()
}

// deferRead keeps a follower's request until this leader serves. Otherwise a restarted follower would count as running
// only after its next repeat, although the ledger serves and the next member may stop.
func (r *Replica) deferRead(request *pb.Message) {
	if r.node.IsLeader() {
		isSuperseded := func(earlier *pb.Message) bool { return earlier.GetFrom() == request.GetFrom() }
		r.deferredReads = append(slices.DeleteFunc(r.deferredReads, isSuperseded), request)
	}
}

func (r *Replica) confirmDeferredReads() {
	if len(r.deferredReads) == 0 || !r.isLeading() {
		return
	}
	requests := r.deferredReads
	r.deferredReads = nil
	for _, request := range requests {
		if r.mayConfirmRead(request.GetEntries()[0].GetData()) {
			r.node.HandleMessage(request)
		}
	}
}

func (r *Replica) requestReadIndex(context []byte) {
	if !r.node.IsLeader() || r.mayConfirmRead(context) {
		r.node.RequestReadIndex(context)
	}
}

func (r *Replica) enqueueRead(scope reads.Scope, done func(machine statemachine.Machine, err *ir.Error)) {
	if r.isServing() {
		r.reads.Enqueue(scope, done)
	} else {
		done(nil, r.newNotServingError())
	}
}
