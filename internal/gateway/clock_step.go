package gateway

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// addClockStep adds the ClockStep of input to steps. It forgets the earlier steps if no window can span both,
// because they would only lengthen the open windows.
func addClockStep(steps *protocol.ClockSteps, input statemachine.Block, current *registry.Registry) {
	var maxWindow ir.Duration
	for _, link := range current.Records().Links {
		maxWindow = max(maxWindow, link.ChallengeWindow)
	}
	if input.Time.Sub(steps.LastAt)-input.ClockStep >= maxWindow {
		steps.Total = 0
	}
	steps.Total, steps.LastAt = steps.Total+input.ClockStep, input.Time
}

// getMaxLostTime returns the latest estimate of the restore's time, which bounds the times of the lost blocks.
func (r *restoreState) getMaxLostTime() ir.Time { return max(r.Time, r.WallTime, r.SteppedTime) }

// updateMaxLostTime applies what input shows about the clocks at the restore. A forward step shows that block time may
// have been behind. So does an unmeasured outage, during which the clocks may have been corrected. A wall time before
// WallTime shows that the clocks were ahead or are now behind, so a later ClockLag raises WallTime again. WallTime
// never decreases to less than input.Time, which keeps a refusal with ir.CodeRolledBack permanent.
func (g *Gateway) updateMaxLostTime(input statemachine.Block) {
	restore := &g.state.Restore
	if input.ClockStep > 0 && restore.Time > 0 && g.hasRulesV3() {
		restore.SteppedTime = min(max(restore.SteppedTime, restore.Time).Add(input.ClockStep), input.Time)
	}
	restore.WallTime = min(restore.WallTime, input.Time.Add(input.ClockLag))
	if input.ClockLag > 0 {
		estimate := max(restore.SteppedTime, restore.Time).Add(input.ClockLag)
		restore.WallTime = max(restore.WallTime, min(estimate, restore.MaxWallTime))
	}
}

// isBeforeRestoreWallTime reports whether the restore's WallTime can still decrease. No new producer starts until then.
func (g *Gateway) isBeforeRestoreWallTime() bool { return g.state.Time < g.state.Restore.WallTime }
