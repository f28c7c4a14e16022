package gateway

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

func TestRepeatedClockStepsLengthenAWindowByABoundedAmount(t *testing.T) {
	const window, step, interval = 10 * ir.Minute, ir.Duration(5), ir.Minute
	const stepsPerWindow = window / interval
	var steps protocol.ClockSteps
	for count := ir.Duration(1); count <= 1000; count++ {
		addClockStep(&steps, statemachine.Block{Time: ir.Time(count * (interval + step)), ClockStep: step}, window, true)
		if low, high := min(count, stepsPerWindow+1)*step, 2*(stepsPerWindow+1)*step; steps.Total < low || steps.Total > high {
			t.Fatalf("after %d steps Total is %d ms, expected %d to %d", count, steps.Total, low, high)
		}
	}
}
