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
