package main

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/chaos"
)

// The ramp that measures the capacity starts at half the peak rate, and ends above eight times that rate.
const (
	rampStepCount    = 10
	rampStepFactor   = 1.33
	rampStepDuration = 3 * time.Second
	// bestRateSeconds is the length of the interval with the best throughput.
	bestRateSeconds = 10
)

// measureCapacity sets r.capacity, unless a flag has, to the best throughput of flows under a rising load. It
// leaves a new network. limit is applied to each network before its load.
func (r *run) measureCapacity(flows []flowmix.Flow, limit func()) {
	if limit(); r.capacity == 0 {
		rate, end := r.peakRate/2, rampStepCount*rampStepDuration+bestRateSeconds*time.Second
		loads := []bench.Load{{Flows: flows, Rate: rate, Duration: max(end, r.warmup+time.Second)}}
		for step := range time.Duration(rampStepCount) {
			start, added := (step+1)*rampStepDuration, rate*(rampStepFactor-1)
			loads = append(loads, bench.Load{Flows: flows, Rate: added, Start: start, Duration: end - start})
			rate += added
		}
		ramp := *r
		ramp.drainTimeout = time.Millisecond
		ramp.sendTraffic(traffic{loads: loads, countsRefusals: true})
		r.capacity = computeBestRate(ramp.messages.SelectMessages(isExecuted), bestRateSeconds)
		if r.capacity > rate/rampStepFactor {
			checkError(fmt.Errorf("%.0f messages per second did not saturate the network; raise -peak", rate))
		}
		r.startNetwork()
		limit()
	}
	r.addFigure("Capacity, messages/s", r.capacity, noTarget, 0)
}

// runOverload offers half the capacity, then twice the capacity, and then half again.
func (r *run) runOverload(flows []flowmix.Flow, limit func()) {
	setDefault(&r.duration, 5*time.Minute)
	setDefault(&r.recovery, 30*time.Second)
	r.measureCapacity(flows, limit)
	start, end := r.warmup, r.warmup+r.duration
	r.runTraffic(traffic{countsRefusals: true, loads: []bench.Load{
		r.newLoad(flows, r.capacity/2), {Flows: flows, Rate: 1.5 * r.capacity, Start: start, Duration: r.duration},
	}})

	// Executions follow the offered load only after the floors.
	steadyFrom := start + min(r.warmup, r.duration/2)
	executedCount := countMessages(r.messages.SelectMessages(func(m *bench.Message) bool {
		return isExecuted(m) && m.EndedAt >= steadyFrom && m.EndedAt < end
	}))
	best := max(r.capacity, computeBestRate(r.messages.SelectMessages(isExecuted), bestRateSeconds))
	r.addFigure("Throughput, messages/s", executedCount/(end-steadyFrom).Seconds(), atLeast, 0.85*best)

	firstRefusal := math.Inf(1)
	for m := range r.messages.SelectMessages(isRefused) {
		if m.ScheduledAt >= start {
			firstRefusal = min(firstRefusal, (m.EndedAt - start).Seconds())
		}
	}
	r.addFigure("Time to the first refusal, s", firstRefusal, noTarget, 0)
	r.checkOverhead("the accepted messages", 3*time.Second, func(m *bench.Message) bool {
		return m.ScheduledAt >= start && m.ScheduledAt < end && !isRefused(m)
	})
	r.addFigure("Retries per 100 saved messages",
		100*float64(r.report.Retries)/float64(r.report.Audit.Saved), atMost, 1)

	isBefore := func(m *bench.Message) bool { return m.FloorEnd >= start/2 && m.FloorEnd < start }
	isAfter := func(m *bench.Message) bool { return m.ScheduledAt >= end+15*time.Second }
	r.addFigure("p99 before the overload, ms", computeP99(r.messages.SelectMessages(isBefore)), noTarget, 0)
	r.checkOverhead("the messages from 15 s after it", normalLimit, isAfter)
	r.checkNoRefusals("Refusals from 15 s after it", isAfter)
}

// runLoadStep raises the load from a tenth of the peak rate to all of it, which the network can carry.
func runLoadStep(r *run) {
	setDefault(&r.duration, 45*time.Second)
	r.startNetwork()
	step := bench.Load{Flows: r.flows, Rate: 0.9 * r.peakRate, Start: r.warmup, Duration: r.duration}
	r.runTraffic(traffic{countsRefusals: true, loads: []bench.Load{r.newLoad(r.flows, r.peakRate/10), step}})
	isAfter := func(m *bench.Message) bool { return m.ScheduledAt >= r.warmup }
	r.checkNoRefusals("Refusals", isAfter)
	r.checkOverhead("the messages from the step on", disturbedLimit, isAfter)
}

func (r *run) checkNoRefusals(name string, isSelected filter) {
	count := countMessages(r.messages.SelectMessages(func(m *bench.Message) bool {
		return isRefused(m) && isSelected(m)
	}))
	r.addFigure(name, count, atMost, 0)
}

// reserveCores confines target to r.coreCount cores, and the network's other processes to the other cores.
func (r *run) reserveCores(target chaos.Target) {
	cores := requireValue(listAllowedCores())
	if r.coreCount >= len(cores) {
		checkError(fmt.Errorf("-cores is %d, expected fewer than the machine's %d", r.coreCount, len(cores)))
	}
	confined := requireValue(r.injector.ResolveTarget(r.ctx, target))
	for _, process := range r.registry.Records().Processes {
		allowed := cores[r.coreCount:]
		if slices.Contains(confined, process.Name) {
			allowed = cores[:r.coreCount]
		}
		checkError(setAllowedCores(requireValue(r.directory.GetProcessState(process.Name)).PID, allowed))
	}
}

func (r *run) startOverloadNetwork() {
	r.eventBytes = overloadEventBytes
	r.startNetwork()
}

// runCPUOverload gives the network three quarters of the cores, so that the load generator keeps its schedule.
func runCPUOverload(r *run) {
	setDefault(&r.coreCount, max(runtime.NumCPU()*3/4, 1))
	r.startOverloadNetwork()
	r.runOverload(r.flows, func() { r.reserveCores(chaos.Target{IsAll: true}) })
}

func (r *run) limitHub(hub string) {
	setDefault(&r.coreCount, max(runtime.NumCPU()/16, 1))
	r.reserveCores(chaos.Target{Ledgers: []string{hub}})
}

func runHubOverload(r *run) {
	r.startOverloadNetwork()
	hub := flowmix.FindHub(r.flows)
	r.runOverload(selectFlows(r.flows, func(p path) bool { return p.HasIntermediate(hub) }), func() { r.limitHub(hub) })
}

func runDiskOverload(r *run) {
	setDefault(&r.diskRate, int((20<<20)*r.peakRate/referencePeakRate))
	r.startOverloadNetwork()
	// Every replica has the same limit, so the hub's disks are full first. Other flows would not be overloaded.
	hub := flowmix.FindHub(r.flows)
	r.runOverload(selectFlows(r.flows, func(p path) bool { return p.HasLedger(hub) }), func() {
		all := requireValue(r.injector.ResolveTarget(r.ctx, chaos.Target{IsAll: true}))
		requireValue(r.injector.ThrottleDisks(r.ctx, all, r.diskRate))
	})
}
