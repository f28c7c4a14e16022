package gateway

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// addClockStep adds the ClockStep of input to steps. It forgets the earlier steps if no window can span both,
// because they would only lengthen the open windows.
func addClockStep(steps *protocol.ClockSteps, input statemachine.Block, maxWindow ir.Duration, hasRulesV5 bool) {
	if input.Time.Sub(steps.LastAt)-input.ClockStep >= maxWindow {
		*steps = protocol.ClockSteps{}
	}
	if hasRulesV5 { // Total must also stay bounded if no window passes without a step.
		if steps.RecentSince == 0 {
			steps.RecentSince = input.Time
		} else if input.Time.Sub(steps.RecentSince)-steps.Total-input.ClockStep >= maxWindow {
			steps.Total, steps.Recent, steps.RecentSince = steps.Recent, 0, input.Time
		}
		steps.Recent += input.ClockStep
	}
	steps.Total, steps.LastAt = steps.Total+input.ClockStep, input.Time
}

func getMaxWindow(current *registry.Registry) (maxWindow ir.Duration) {
	for _, link := range current.Records().Links {
		maxWindow = max(maxWindow, link.ChallengeWindow)
	}
	return maxWindow
}
