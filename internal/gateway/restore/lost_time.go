package restore

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// resetMaxLostTime is for the restore that starts the incarnation of restored, in a block with clockLag.
func (r *State) resetMaxLostTime(restored *registry.Ledger, clockLag ir.Duration) {
	if r.WallTime = 0; r.IsScoped {
		r.SteppedTime = 0
	} else if clockLag > 0 && restored.HasRulesV3() {
		r.WallTime = r.Time.Add(clockLag)
	}
	r.MaxWallTime = r.WallTime
}

// getMaxLostTime returns the latest estimate of the restore's time, which bounds the times of the lost blocks.
func (r *State) getMaxLostTime() ir.Time { return max(r.Time, r.WallTime, r.SteppedTime) }

// UpdateMaxLostTime applies what input shows about the clocks at the restore. A forward step shows that block time may
// have been behind. So does an unmeasured outage, during which the clocks may have been corrected. A wall time before
// WallTime shows that the clocks were ahead or are now behind, so a later ClockLag raises WallTime again. WallTime
// never decreases to less than input.Time, which keeps a refusal with ir.CodeRolledBack permanent.
func (t *Tracker) UpdateMaxLostTime(input statemachine.Block) {
	restore := t.state
	if restore.IsScoped {
		return
	}
	if input.ClockStep > 0 && restore.Time > 0 && t.block.HasRulesV3() {
		restore.SteppedTime = min(max(restore.SteppedTime, restore.Time).Add(input.ClockStep), input.Time)
	}
	restore.WallTime = min(restore.WallTime, input.Time.Add(input.ClockLag))
	if input.ClockLag > 0 {
		estimate := max(restore.SteppedTime, restore.Time).Add(input.ClockLag)
		restore.WallTime = max(restore.WallTime, min(estimate, restore.MaxWallTime))
	}
}

// isBeforeRestoreWallTime reports whether the restore's WallTime can still decrease. No new producer starts until then.
func (t *Tracker) isBeforeRestoreWallTime() bool { return t.block.Time < t.state.WallTime }

// isRecent reports whether the record or a transaction of a producer from before the restore can still be unexpired.
func (r *State) isRecent(now ir.Time) bool {
	restoredAt := r.getMaxLostTime()
	return restoredAt > 0 && now.Sub(restoredAt) <= ir.MaxValidity+ir.ProducerRetention
}

// GetNextWake returns when the restore's WallTime becomes final, or ir.Never.
func (t *Tracker) GetNextWake() ir.Time {
	if t.isBeforeRestoreWallTime() {
		return t.state.WallTime
	}
	return ir.Never
}
