package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// hasReadLease reports whether this leader's log has every block that any replica has applied. A later
// leader is elected after a majority last confirmed this one, and its own blocks are final one finality
// delay after that at the earliest. So the lease delays no election, and holds across a handover.
func (r *Replica) hasReadLease() bool {
	finalityDelay := r.config.FinalityDelay.Std()
	minConfirmedAt := r.env.Elapsed() - finalityDelay + finalityDelay/clock.MonotonicDriftDivisor + readClockMargin
	confirmedCount := 1
	for _, peer := range r.group.Peers {
		if r.node.GetFollower(peer).ConfirmedAt > max(minConfirmedAt, 0) {
			confirmedCount++
		}
	}
	return r.proposer.isActive && confirmedCount >= r.group.Majority
}

// readByLease is Read without the Raft round while this replica has a read lease. Unless a block is due, it
// calls done before it returns. A lease does not expire while the monotonic clock is stopped, as in a suspended
// virtual machine, so it does not count if callerTime, the time at the start of the request, is ahead.
func (r *Replica) readByLease(callerTime ir.Time, done func(machine statemachine.Machine, err *ir.Error)) {
	readTime := r.getReadTime()
	if !r.hasReadLease() || clock.ToValue(callerTime) > readTime || r.reads.IsFull() {
		r.Read(done)
		return
	}
	if target := (raftlog.ApplyTarget{Index: r.getLastDueIndex(readTime), Time: readTime}); r.hasReached(target) {
		done(r.machine, nil)
	} else {
		r.reads.ReadAtTarget(target, done)
	}
}

// getLastDueIndex returns an index after which no block of a leader's log is final at readTime. Entries
// that are not committed count, because a later leader may have committed them.
func (r *Replica) getLastDueIndex(readTime time.Duration) uint64 {
	var dueIndex uint64
	for _, proposed := range r.proposer.proposals {
		if proposed.position.Index != 0 && proposed.finalAt > readTime {
			return max(proposed.position.Index-1, dueIndex) // An earlier block of the same entry may be due.
		}
		dueIndex = proposed.position.Index
	}
	return r.log.GetLast().Index
}
