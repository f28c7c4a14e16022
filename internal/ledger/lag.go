package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// maxNormalCommitDuration is the time from an entry's replication after which its commit is late, whatever the finality
// delay. A long finality delay would otherwise hide a full disk until the queue is as long.
const maxNormalCommitDuration = 500 * time.Millisecond

// GetLags returns how late a leader commits and applies blocks.
func (r *Replica) GetLags() (commit, apply statemachine.Lag) {
	now, applyDelay := r.clock.GetQuorumTime(), r.getLocalApplyLag()
	slack := max(r.config.FinalityDelay.Std()-r.config.EntrySpan-maxNormalCommitDuration, 0)
	for _, proposed := range r.proposer.proposals {
		applyDelay = max(applyDelay, now-proposed.finalAt)
		if index := proposed.position.Index; index == 0 || index > r.node.GetCommitIndex() {
			commit.Delay = ir.Duration(max(now+slack-proposed.finalAt, 0).Milliseconds())
			break
		}
	}
	commit.Position = r.node.GetCommitIndex()
	return commit, statemachine.Lag{Delay: ir.Duration(applyDelay.Milliseconds()), Position: r.applied.Height}
}

// getBlockDelay returns how long a leader's oldest block that is not applied has been final, even if it is not committed.
func (r *Replica) getBlockDelay() time.Duration {
	if proposals := r.proposer.proposals; len(proposals) > 0 {
		return max(r.getLocalApplyLag(), r.clock.GetQuorumTime()-proposals[0].finalAt)
	}
	return r.getLocalApplyLag()
}
