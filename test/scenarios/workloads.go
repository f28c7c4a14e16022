package main

import (
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
)

const (
	// Targets of the p99 overhead: without a disturbance, on a generated workload, and beside a disturbance.
	normalLimit    = 250 * time.Millisecond
	workloadLimit  = 300 * time.Millisecond
	disturbedLimit = 500 * time.Millisecond
)

// runSteadyLoad starts a network, and sends the flows and payloads that createLoad returns at r.rate.
func (r *run) runSteadyLoad(limit time.Duration, createLoad func() bench.Load) {
	setDefault(&r.duration, 45*time.Second)
	setDefault(&r.rate, r.peakRate)
	r.startNetwork()
	load := createLoad()
	load.Rate, load.Duration = r.rate, r.warmup+r.duration+r.recovery
	r.runTraffic(traffic{loads: []bench.Load{load}})
	r.addFigure("CPU under load, us per message", r.report.LoadCPUPerMessage, noTarget, 0)
	r.checkOverhead("all messages", limit, func(m *bench.Message) bool { return m.ScheduledAt >= r.warmup })
}

func runReference(r *run) {
	r.runSteadyLoad(normalLimit, func() bench.Load { return bench.Load{Flows: r.flows} })
}

func runGeneratedTopology(r *run) {
	setDefault(&r.ledgerCount, 60)
	runReference(r)
}

// newWorkloadScenario returns a scenario that sends the workload of bench with the scenario's name, at peakShare
// of the peak rate.
func newWorkloadScenario(peakShare float64, limit time.Duration) func(*run) {
	return func(r *run) {
		setDefault(&r.rate, peakShare*r.peakRate)
		r.runSteadyLoad(limit, func() bench.Load { return requireValue(bench.GenerateLoad(r.registry, r.name, r.seed)) })
	}
}

// runBurst doubles the peak rate with traffic towards one destination.
func runBurst(r *run) { r.runBurstBeside(func(flows []flowmix.Flow) []flowmix.Flow { return flows }) }

// runOneDestinationBurst sends the peak rate to the burst's destination too.
func runOneDestinationBurst(r *run) { r.runBurstBeside(flowmix.SelectBusiestDestination) }

// runBurstBeside adds a burst to the peak rate on the flows that selectPeakFlows returns.
func (r *run) runBurstBeside(selectPeakFlows func([]flowmix.Flow) []flowmix.Flow) {
	setDefault(&r.duration, 20*time.Second)
	setDefault(&r.recovery, 10*time.Second)
	setDefault(&r.rate, r.peakRate)
	r.startNetwork()
	flows := requireValue(bench.GenerateFlows(r.registry, r.seed))
	burst := bench.Load{Flows: flowmix.SelectBusiestDestination(flows), Rate: r.rate, Start: r.warmup, Duration: r.duration}
	r.runTraffic(traffic{loads: []bench.Load{r.newLoad(selectPeakFlows(flows), r.peakRate), burst}})
	end := r.warmup + r.duration
	r.checkOverhead("the messages during the burst", disturbedLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= r.warmup && m.ScheduledAt < end
	})
	r.checkOverhead("the messages after it", disturbedLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= end
	})
}
