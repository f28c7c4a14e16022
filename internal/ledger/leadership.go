package ledger

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// GetLeadership returns the name of the known leader, or "", and whether this replica leads and serves.
func (r *Replica) GetLeadership() (leader string, isLeading bool) {
	if r.leader == nil {
		return "", false
	}
	return r.leader.name, r.isLeading()
}

// GetTime returns a leader's current block time.
func (r *Replica) GetTime() ir.Time { return r.getNextBlockTime() }

// Include adds a leader's own transaction to its next block, without Machine.Admit and whatever the load.
// It returns false unless the replica serves.
func (r *Replica) Include(transaction []byte) (isIncluded bool) {
	r.runEvent(func() {
		if isIncluded = r.isLeading() && r.checkTimeLag() == nil && r.proposer.handover.successor == nil; isIncluded {
			r.proposer.includeOwnTransaction(transaction, statemachine.Timing{MayBeOvertaken: true}, nil)
		}
	})
	return isIncluded
}
