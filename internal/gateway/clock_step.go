package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// maxClockStepCount bounds the list of steps.
const maxClockStepCount = 16

// addClockStep adds the ClockStep of input to steps. It forgets the earlier steps if no window can span both,
// because they would only lengthen the open windows.
func addClockStep(steps *protocol.ClockSteps, input statemachine.Block, maxWindow ir.Duration, hasRulesV5 bool) {
	if hasRulesV5 {
		*steps = prependClockStep(steps, input, maxWindow)
		return
	}
	if input.Time.Sub(steps.LastAt)-input.ClockStep >= maxWindow {
		*steps = protocol.ClockSteps{}
	}
	steps.Total, steps.LastAt = steps.Total+input.ClockStep, input.Time
}

// prependClockStep keeps the steps apart, so that a window ends later only by those that it spans. A full list merges
// its smallest earlier step into the next one, which lengthens the windows that began in between by that size.
func prependClockStep(steps *protocol.ClockSteps, input statemachine.Block, maxWindow ir.Duration) protocol.ClockSteps {
	list, laterSum := []protocol.ClockSteps{{Total: input.ClockStep, LastAt: input.Time}}, input.ClockStep
	for ; steps != nil && steps.Total > 0 && input.Time.Sub(steps.LastAt)-laterSum < maxWindow; steps = steps.Earlier {
		list, laterSum = append(list, protocol.ClockSteps{Total: steps.Total, LastAt: steps.LastAt}), laterSum+steps.Total
	}
	if len(list) > maxClockStepCount {
		smallest := slices.MinFunc(list[1:], func(a, b protocol.ClockSteps) int { return cmp.Compare(a.Total, b.Total) })
		index := 1 + slices.Index(list[1:], smallest)
		list[index-1].Total += smallest.Total
		list = slices.Delete(list, index, index+1)
	}
	for index := range list[1:] {
		list[index].Earlier = &list[index+1]
	}
	return list[0]
}

func getMaxWindow(current *registry.Registry) (maxWindow ir.Duration) {
	for _, link := range current.Records().Links {
		maxWindow = max(maxWindow, link.ChallengeWindow)
	}
	return maxWindow
}
