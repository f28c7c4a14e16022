package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// hasReadLease reports whether this leader's log has every block that any replica has applied. A later
// leader is elected after a majority last confirmed this one, and its own blocks are final one finality
// delay after that at the earliest. So the lease delays no election, and holds across a handover.
func (r *Replica) hasReadLease() bool {
	finalityDelay := r.config.FinalityDelay.Std()
	minConfirmedAt := r.env.Elapsed() - finalityDelay + finalityDelay/driftDivisor + readClockMargin
	confirmedCount := 1
	for _, peer := range r.peers {
		if peer.follower.confirmedAt > max(minConfirmedAt, 0) {
			confirmedCount++
		}
	}
	return r.proposer.isActive && confirmedCount >= r.majority
}

// readByLease is Read without the Raft round while this replica has a read lease. Unless a block is due, it
// calls done before it returns. A lease does not expire while the monotonic clock is stopped, as in a suspended
// virtual machine, so it does not count if callerTime, the time at the start of the request, is ahead.
func (r *Replica) readByLease(callerTime ir.Time, done func(machine statemachine.Machine, err *ir.Error)) {
	readTime := r.getReadTime()
	if !r.hasReadLease() || toClockValue(callerTime) > readTime || r.reads.count >= maxReadCount {
		r.Read(done)
		return
	}
	if target := (applyTarget{index: r.getLastDueIndex(readTime), time: readTime}); r.hasReached(target) {
		done(r.machine, nil)
	} else {
		r.readAtTarget(target, done)
	}
}

// getLastDueIndex returns an index after which no block of a leader's log is final at readTime. Entries
// that are not committed count, because a later leader may have committed them.
func (r *Replica) getLastDueIndex(readTime time.Duration) uint64 {
	var dueIndex uint64
	for _, proposed := range r.proposer.proposals {
		if proposed.position.index != 0 && proposed.finalAt > readTime {
			return max(proposed.position.index-1, dueIndex) // An earlier block of the same entry may be due.
		}
		dueIndex = proposed.position.index
	}
	return r.log.last.index
}
