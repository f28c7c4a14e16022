package main

import (
	"math/rand/v2"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
)

const (
	// normalLimit is the target of the p99 overhead without a disturbance, and disturbedLimit beside one.
	normalLimit    = 250 * time.Millisecond
	disturbedLimit = 500 * time.Millisecond
)

// runWorkload sends the peak rate, as changed by edit, which gets newly generated flows.
func (r *run) runWorkload(limit time.Duration, edit func(*bench.Load)) {
	setDefault(&r.duration, 45*time.Second)
	setDefault(&r.rate, r.peakRate)
	r.startNetwork()
	load := r.newLoad(r.generateFlows(), r.rate)
	edit(&load)
	r.runTraffic(traffic{loads: []bench.Load{load}})
	r.addFigure("CPU under load, us per message", r.report.LoadCPUPerMessage, noTarget, 0)
	r.checkOverhead("all messages", limit, func(m *bench.Message) bool { return m.ScheduledAt >= r.warmup })
}

func runReference(r *run) {
	r.runWorkload(normalLimit, func(load *bench.Load) { load.Flows = r.flows })
}

func runGeneratedTopology(r *run) {
	setDefault(&r.ledgerCount, 60)
	runReference(r)
}

func runFourHops(r *run) {
	r.runWorkload(normalLimit, func(load *bench.Load) {
		load.Flows = withShare(load.Flows, 0.8, func(p path) bool { return len(p) == 4 })
	})
}

func runOptimistic(r *run) {
	r.runWorkload(time.Second, func(load *bench.Load) { load.Flows = withShare(load.Flows, 0.8, path.hasWindow) })
}

func runThroughHubs(r *run) {
	r.runWorkload(normalLimit, func(load *bench.Load) {
		first := findHub(r.flows)
		second := findHub(selectFlows(r.flows, func(p path) bool { return !p.hasIntermediate(first) }))
		load.Flows = selectFlows(load.Flows, func(p path) bool {
			return p.hasIntermediate(first) || p.hasIntermediate(second)
		})
	})
}

func runOrderedFanOut(r *run) {
	r.runWorkload(normalLimit, func(load *bench.Load) {
		source := findBusiestSource(load.Flows)
		load.Flows = withOrder(selectFlows(load.Flows, func(p path) bool { return p.getSource() == source }), true)
	})
}

func selectBusiestDestination(flows []bench.Flow) []bench.Flow {
	destination := findBusiestDestination(flows)
	return selectFlows(flows, func(p path) bool { return p.getDestination() == destination })
}

func runOneDestination(r *run) {
	r.runWorkload(normalLimit, func(load *bench.Load) { load.Flows = selectBusiestDestination(load.Flows) })
}

func runLargePayloads(r *run) {
	setDefault(&r.rate, r.peakRate*2/3)
	r.runWorkload(normalLimit, func(load *bench.Load) {
		load.DrawPayloadSize = func(random *rand.Rand) int { return int(1024*random.ExpFloat64() + 0.5) }
	})
}

// runBurst doubles the peak rate with traffic towards one destination.
func runBurst(r *run) { r.runBurstBeside(func(flows []bench.Flow) []bench.Flow { return flows }) }

// runOneDestinationBurst sends the peak rate to the burst's destination too.
func runOneDestinationBurst(r *run) { r.runBurstBeside(selectBusiestDestination) }

// runBurstBeside adds a burst to the peak rate on the flows that selectPeakFlows returns.
func (r *run) runBurstBeside(selectPeakFlows func([]bench.Flow) []bench.Flow) {
	setDefault(&r.duration, 20*time.Second)
	setDefault(&r.recovery, 10*time.Second)
	setDefault(&r.rate, r.peakRate)
	r.startNetwork()
	flows := r.generateFlows()
	burst := bench.Load{Flows: selectBusiestDestination(flows), Rate: r.rate, Start: r.warmup, Duration: r.duration}
	r.runTraffic(traffic{loads: []bench.Load{r.newLoad(selectPeakFlows(flows), r.peakRate), burst}})
	end := r.warmup + r.duration
	r.checkOverhead("the messages during the burst", disturbedLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= r.warmup && m.ScheduledAt < end
	})
	r.checkOverhead("the messages after it", disturbedLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= end
	})
}
