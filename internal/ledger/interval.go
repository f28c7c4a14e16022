package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// Much of the CPU cost is per block, so a machine without spare CPU delivers sooner with fewer
// blocks. The leader measures that by how late it starts to apply blocks, and stretches the block interval
// by stretchFactor times the mean lag beyond ordinaryApplyLag (journal/cpu.md).
const (
	ordinaryApplyLag = 500 * time.Microsecond
	stretchFactor    = 12
	maxStretch       = 110 * time.Millisecond
	// applyLagWindow is the number of blocks that the mean covers.
	applyLagWindow = 64
)

// recordApplyLag bounds lag, so that one stall or a leader change does not stretch many blocks.
func (r *Replica) recordApplyLag(lag time.Duration) {
	p := &r.proposer
	p.meanApplyLag += (min(lag, maxStretch/6) - p.meanApplyLag) / applyLagWindow
}

func (r *Replica) getStretch() time.Duration {
	return min(stretchFactor*max(r.proposer.meanApplyLag-ordinaryApplyLag, 0), maxStretch)
}

// getBlockInterval returns the least time until the next block that is neither full nor due earlier.
func (r *Replica) getBlockInterval() time.Duration {
	return r.config.BlockInterval.Std() + r.getStretch()
}

// advanceNextBlock closes the open block at dueAt, but leaves 2/5 of the configured interval and
// twice the stretch, so that late transactions add no blocks to a machine without spare CPU.
func (r *Replica) advanceNextBlock(dueAt ir.Time) {
	p := &r.proposer
	earliest := p.lastBlockAt + r.config.BlockInterval.Std()*2/5 + 2*r.getStretch()
	p.nextBlockAt = min(p.nextBlockAt, max(earliest, r.toDeadline(toClockValue(dueAt))))
}

// GetNextTick returns the time until a leader's next block for new messages, and between such blocks. Both
// are 0 on any other replica.
func (r *Replica) GetNextTick() (delay, interval time.Duration) {
	if !r.proposer.isActive {
		return 0, 0
	}
	return max(r.proposer.nextBlockAt-r.env.Elapsed(), 0), r.getBlockInterval()
}
