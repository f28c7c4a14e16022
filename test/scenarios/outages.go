package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// gracePeriod is the time after an outage from which new messages must be fast and the backlog must drain.
	gracePeriod        = 2 * time.Second
	leaderPollInterval = 100 * time.Millisecond
)

// processFault injects a fault into processes.
type processFault func(injector *chaos.Injector, ctx context.Context, processes []string) (*chaos.Fault, error)

var killProcesses, pauseProcesses processFault = (*chaos.Injector).Kill, (*chaos.Injector).Pause

var partitionProcesses = func(i *chaos.Injector, ctx context.Context, names []string) (*chaos.Fault, error) {
	return i.Partition(ctx, names, nil, chaos.DirectionBoth)
}

// outage is a fault that blocks some hops.
type outage struct {
	inject    func() *chaos.Fault
	isBlocked func(hop *registry.Profile) bool
	// ledger is set for the outage of a ledger, which ends when the ledger has a leader again.
	ledger string
}

func (r *run) newLedgerOutage(ledger string, inject processFault) outage {
	replicas := requireValue(r.injector.ResolveTarget(r.ctx, chaos.Target{Ledgers: []string{ledger}}))
	return outage{
		inject:    func() *chaos.Fault { return requireValue(inject(r.injector, r.ctx, replicas)) },
		isBlocked: func(hop *registry.Profile) bool { return hop.To.Name == ledger },
		ledger:    ledger,
	}
}

func (r *run) newLinkOutage(link *registry.Profile) outage {
	from, to := link.From.Name, link.To.Name
	return outage{
		inject: func() *chaos.Fault { return requireValue(r.injector.HaltLink(r.ctx, from, to, false)) },
		isBlocked: func(hop *registry.Profile) bool {
			return hop.From.Name == from && hop.To.Name == to || hop.From.Name == to && hop.To.Name == from
		},
	}
}

// runOutage sends flows throughout o and the recovery, and returns the time at which o ended. A ledger that is
// down can save nothing, so the other sources send its share.
func (r *run) runOutage(o outage, flows []flowmix.Flow) (end time.Duration) {
	flows = selectFlows(flows, func(p path) bool { return p.GetSource() != o.ledger })
	// None of these may expire behind the backlog.
	urgent := bench.Load{
		Flows: flowmix.WithOrder(flows, false), Rate: r.rate / 50, Slack: 10 * time.Second,
		Start: r.warmup + r.duration, Duration: r.recovery,
	}
	_, end = r.runOutageUnder(o, traffic{loads: []bench.Load{r.newLoad(flows, r.rate), urgent}})
	return end
}

// runOutageUnder runs t with o as its disturbance, and returns the times at which o started and ended.
func (r *run) runOutageUnder(o outage, t traffic) (start, end time.Duration) {
	t.disturb = func() {
		fault := o.inject()
		start = time.Since(r.start)
		r.sleepUntil(r.warmup + r.duration)
		undone := make(chan error, 1)
		go func() { undone <- fault.Undo(r.ctx) }()
		if o.ledger != "" {
			r.waitForLeader(o.ledger)
		}
		end = time.Since(r.start)
		checkError(<-undone)
		fmt.Printf("%s: %.40s from %v to %v\n", r.name, fault.Name, r.warmup, end.Round(time.Millisecond))
	}
	r.runTraffic(t)
	return start, end
}

func (r *run) waitForLeader(ledger string) {
	for {
		_, err := r.injector.ResolveTarget(r.ctx, chaos.Target{LeadersOf: []string{ledger}})
		if err == nil || r.ctx.Err() != nil || time.Since(r.start) > r.warmup+r.duration+r.recovery {
			checkError(err)
			return
		}
		time.Sleep(leaderPollInterval)
	}
}

func (r *run) findBacklog(newFrom, limit time.Duration) filter {
	return findBacklog(r.messages.SelectMessages(func(*bench.Message) bool { return true }), newFrom, limit)
}

// getDrainTime returns how long m took beyond the earliest time that its path and an outage until end allow.
func (o outage) getDrainTime(m *bench.Message, end time.Duration) time.Duration {
	taken := m.TakenHops
	earliestEnd := end + getRemainingFloor(taken, o.isBlocked)
	// A channel that stays behind by a constant time has not drained.
	if m.ScheduledAt < end+gracePeriod || m.EndedAt-m.FloorEnd <= disturbedLimit {
		earliestEnd = max(earliestEnd, m.ScheduledAt+getFloor(taken))
	}
	return m.EndedAt - earliestEnd
}

// measureDrain returns the size of the backlog at the outage's end, and the seconds from then until its last
// message had executed, less the floor that this message still had ahead of it.
func (r *run) measureDrain(o outage, end time.Duration, isBacklog filter) (count, seconds float64) {
	for m := range r.messages.SelectMessages(isBacklog) {
		if m.ScheduledAt < end && m.EndedAt > end {
			count++
		}
		seconds = max(seconds, o.getDrainTime(m, end).Seconds())
	}
	return count, seconds
}

// checkDrain adds the drain time, and explains a miss by the messages that exceeded limit.
func (r *run) checkDrain(o outage, end time.Duration, isBacklog filter, limit time.Duration) {
	count, seconds := r.measureDrain(o, end, isBacklog)
	r.addFigure("Backlog at the end of the outage", count, noTarget, 0)
	r.addFigure("Time to drain it, s", seconds, atMost, limit.Seconds())
	r.explainFigure(func(m *bench.Message) bool {
		return isBacklog(m) && o.getDrainTime(m, end) > limit
	})
}

// runSpareCapacityOutage runs an outage at a tenth of the peak rate.
func (r *run) runSpareCapacityOutage(newOutage func() outage) {
	setDefault(&r.rate, r.peakRate/10)
	setDefault(&r.duration, 30*time.Second)
	setDefault(&r.recovery, 20*time.Second+r.duration/10)
	r.startNetwork()
	o := newOutage()
	isAffected := func(p path) bool { return p.GetSource() != o.ledger && slices.ContainsFunc(p, o.isBlocked) }
	r.measureCapacity(selectFlows(r.flows, isAffected), func() {})
	end := r.runOutage(o, r.flows)
	isBacklog := r.findBacklog(end+gracePeriod, disturbedLimit)
	isNew := func(m *bench.Message) bool { return m.ScheduledAt >= end+gracePeriod && !isBacklog(m) }
	r.checkOverhead("the new messages", disturbedLimit, isNew)
	count, _ := r.measureDrain(o, end, isBacklog)
	limit := gracePeriod + time.Duration(count/(0.8*(r.capacity-r.rate))*float64(time.Second))
	r.checkOverhead("those on its paths during the drain", disturbedLimit, func(m *bench.Message) bool {
		return isNew(m) && isAffected(m.Hops) && m.ScheduledAt < end+limit+time.Second
	})
	r.checkDrain(o, end, isBacklog, limit)
}

func runTransitOutage(r *run) {
	r.runSpareCapacityOutage(func() outage { return r.newLedgerOutage(flowmix.FindHub(r.flows), killProcesses) })
}

func runDestinationOutage(r *run) {
	r.runSpareCapacityOutage(func() outage { return r.newLedgerOutage(flowmix.FindBusiestDestination(r.flows), killProcesses) })
}

func runLinkOutage(r *run) {
	r.runSpareCapacityOutage(func() outage {
		return r.newLinkOutage(r.findBusiestLink(r.flows, func(*registry.Profile) bool { return true }))
	})
}

func runOrderedCatchUp(r *run) {
	setDefault(&r.rate, r.peakRate*2/3)
	setDefault(&r.duration, 45*time.Second)
	setDefault(&r.recovery, 30*time.Second)
	r.startNetwork()
	destination := flowmix.FindBusiestDestination(selectFlows(r.flows, func(p path) bool { return !p.HasWindow() }))
	flows := flowmix.WithOrder(flowmix.WithShare(r.flows, 0.5, func(p path) bool { return p.GetDestination() == destination }), true)
	o := r.newLinkOutage(r.findBusiestLink(flows, func(hop *registry.Profile) bool {
		return hop.To.Name == destination
	}))
	end := r.runOutage(o, flows)
	const limit = 15 * time.Second
	r.checkDrain(o, end, r.findBacklog(end, disturbedLimit), limit)
	r.checkOverhead("all messages from 15 s after the outage", disturbedLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= end+limit
	})
	r.addFigure("Largest RSS of a replica, MiB",
		float64(r.report.ByRole[registry.RoleReplica].PeakRSS>>20), atMost, 512)
}

func runHubOutage(r *run, inject processFault) {
	setDefault(&r.window, 10*time.Minute)
	setDefault(&r.rate, r.peakRate)
	setDefault(&r.duration, 30*time.Second)
	setDefault(&r.recovery, 45*time.Second)
	r.startNetwork()
	hub := flowmix.FindHub(r.flows)
	o := r.newLedgerOutage(hub, inject)
	end := r.runOutage(o, r.flows)
	r.checkWorstInterval("unaffected messages", normalLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= r.warmup && !m.Hops.HasLedger(hub)
	})
	r.checkWorstInterval("new unordered messages through the hub", time.Second, func(m *bench.Message) bool {
		return m.ScheduledAt >= end+5*time.Second && m.ChannelNumber == 0 && m.Hops.HasLedger(hub)
	})
	isBacklog := r.findBacklog(end, time.Second)
	r.checkDrain(o, end, func(m *bench.Message) bool {
		return isBacklog(m) && !m.TakenHops.HasWindow()
	}, 30*time.Second)
}

// checkWorstInterval adds the highest p99 overhead of the selected messages of any 5 s.
func (r *run) checkWorstInterval(description string, limit time.Duration, isSelected filter) {
	const length = 5 * time.Second
	var worst time.Duration
	p99s := computeP99ByInterval(r.messages.SelectMessages(isSelected), length)
	for start, p99 := range p99s {
		if p99 >= p99s[worst] {
			worst = start
		}
	}
	description = fmt.Sprintf("%s in their worst 5 s (from %v)", description, worst)
	r.checkOverhead(description, limit, func(m *bench.Message) bool {
		return isSelected(m) && m.ScheduledAt.Truncate(length) == worst
	})
}

func runLeaderFault(r *run, inject processFault) {
	setDefault(&r.rate, r.peakRate)
	setDefault(&r.duration, 5*time.Second)
	setDefault(&r.recovery, 10*time.Second)
	r.startNetwork()
	hub := flowmix.FindHub(r.flows)
	var start, end time.Duration
	r.runTraffic(traffic{loads: []bench.Load{r.newLoad(r.flows, r.rate)}, disturb: func() {
		leader := requireValue(r.injector.ResolveTarget(r.ctx, chaos.Target{LeadersOf: []string{hub}}))
		fault := requireValue(inject(r.injector, r.ctx, leader))
		start = fault.Start.Sub(r.start)
		end = start + r.duration
		r.sleepUntil(end)
		checkError(fault.Undo(r.ctx))
	}})
	r.checkOverhead("the affected messages", time.Second, func(m *bench.Message) bool {
		return m.ScheduledAt <= end && m.FloorEnd >= start && m.Hops.HasLedger(hub)
	})
	r.checkOverhead("the hub's messages after the fault", time.Second, func(m *bench.Message) bool {
		return m.ScheduledAt > end && m.Hops.HasLedger(hub)
	})
}

func runStorm(r *run) {
	setDefault(&r.rate, r.peakRate)
	setDefault(&r.duration, 30*time.Second)
	r.startNetwork()
	options := chaos.StormOptions{Rate: min(int(2*r.peakRate), chaos.MaxStormRate), Duration: r.duration, Seed: r.seed}
	var storm *chaos.StormResult
	r.runTraffic(traffic{loads: []bench.Load{r.newLoad(r.flows, r.rate)}, disturb: func() {
		storm = requireValue(r.injector.Storm(r.ctx, options))
	}})
	r.addFigure("Packets of the storm per second", float64(storm.Rate), atLeast, 0.95*float64(options.Rate))
	r.checkOverhead("the messages through its targets", disturbedLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= r.warmup && slices.ContainsFunc(storm.Ledgers, m.Hops.HasLedger)
	})
}
