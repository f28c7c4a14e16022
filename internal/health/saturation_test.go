package health_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/health"
)

func TestSaturatedProcessIsNamed(t *testing.T) {
	current := newPairObservation(t).Registry
	for load, expected := range map[actor.Load]health.Cause{
		{OwnCores: 0.25, RunQueueRatio: 3, LoopBusyFraction: 0.95}:                health.CauseSaturated,
		{OwnCores: 1.2, LoopBusyFraction: 0.95}:                                   health.CauseSaturated,
		{OwnCores: 0.05, RunQueueRatio: 1, LoopBusyFraction: 0.95}:                "", // a stall
		{Utilization: 1, OwnCores: 0.25, RunQueueRatio: 3, LoopBusyFraction: 0.5}: "", // a busy machine
	} {
		for _, name := range []string{"A-r1", "relayer-1"} {
			o := newHealthyObservation(current)
			o.editProcess(name, func(p *health.ProcessObservation) { p.Load = load })
			o.checkProblem(t, name, expected, "[]")
		}
	}
}
