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

// updateMaxLostTime applies what input shows about the clocks at the restore. A wall time before WallTime shows that
// they were ahead, and a forward step that block time may have been behind. The ClockStep of a block with
// PrecedesService is an unmeasured outage, which shows nothing.
func (g *Gateway) updateMaxLostTime(input statemachine.Block) {
	restore := &g.state.Restore
	restore.WallTime = min(restore.WallTime, input.Time.Add(input.ClockLag))
	if input.ClockStep > 0 && !input.PrecedesService && restore.Time > 0 && g.hasRulesV3() {
		restore.SteppedTime = min(max(restore.SteppedTime, restore.Time).Add(input.ClockStep), input.Time)
	}
}
