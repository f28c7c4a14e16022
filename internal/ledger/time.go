package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// updateQuorumClock derives the ledger's time from the newest samples.
func (r *Replica) updateQuorumClock() {
	if !r.node.IsLeader() {
		r.clock.FollowLeader(r.node.GetLeader())
		return
	}
	isMeasured := r.clock.UpdateAsLeader(&clock.LeaderState{
		LastBlockTime: r.proposer.lastBlockTime, AppliedTime: r.applied.Time, CommittedTime: max(r.pipeline.deliveredTime, r.applied.Time),
		// Entry 1 is never a block.
		IsLogNew: r.log.GetLast().Index <= 1, HasPendingBlock: r.log.GetLast().Index > max(r.applied.Index, 1) || len(r.proposer.proposals) > 0,
		IsCheckingTime: r.proposer.witnesses.IsCheckingTime(), TickCount: r.node.GetTickCount(),
		SumRecentSteps: func() ir.Duration { return r.log.SumRecentClockSteps(&r.applied, r.config.FinalityDelay) },
	}, func() clock.Stamp { return r.log.ReadLastStamp(&r.applied) })
	if isMeasured {
		r.proposer.witnesses.ResumeWitnessPoll()
	}
}

// GetTime returns a leader's current block time.
func (r *Replica) GetTime() ir.Time {
	return r.clock.GetBlockTime(r.env.Elapsed(), r.proposer.lastBlockTime)
}

// GetTimeBounds returns the ledger's current time, once the replica has heard from a leader or a quorum. A time that
// is still unchecked after an unmeasured outage is not known, because a restart would take it for a measured one.
func (r *Replica) GetTimeBounds() (bounds clock.TimeBounds, isKnown bool) {
	return r.clock.GetTimeBounds(), r.hasCheckedTime() && !r.env.IsStopped()
}

// hasCheckedTime is false from an unmeasured outage until a block after it is applied, on a ledger with witnesses.
func (r *Replica) hasCheckedTime() bool {
	_, hasWitnesses := r.machine.(statemachine.Witnessed)
	isUnchecked := hasWitnesses && r.clock.GetClockStep(r.applied.Time) > 0 && !r.uptime.HasRunningMajority()
	return r.clock.IsKnown() && !isUnchecked
}

// AcceptClockOffset makes a leader step the ledger's time to the median of the wall clocks, if that is
// offset ahead of it. The next block has a forward step as its ClockStep, and a backward
// step stops finality for its size.
func (r *Replica) AcceptClockOffset(offset time.Duration) (err *ir.Error) {
	err = r.group.NewUnavailableError("is stopping or reloading its state")
	r.env.RunEvent(func() {
		if !r.proposer.isActive {
			err = r.newNotLeaderError()
		} else if err = r.clock.AcceptOffset(offset, r.proposer.lastBlockTime); err == nil {
			r.updateQuorumClock()
		}
	})
	return err
}
