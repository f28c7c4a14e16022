package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
)

const (
	twinSuffix           = "-twin"
	failoverChannelCount = 10_000
	// spareTime is the slack with which a working path must have carried a message for its expiry to be a miss.
	spareTime = 5 * time.Second
)

// addTwinHub adds a copy of the busiest hub of flows, so that each path through one has the floor of the other.
func addTwinHub(described *topology.Topology, flows []topology.Flow) (hub string) {
	built := requireValue(topology.Build(described, topology.Options{Protocols: standard.NewSet(), Random: rand.Reader}))
	hub = flowmix.FindHub(requireValue(bench.ResolveFlows(built.Registry, flows)))
	twin := described.Ledgers[slices.IndexFunc(described.Ledgers, func(l topology.Ledger) bool { return l.Name == hub })]
	twin.Name += twinSuffix
	for _, link := range described.Links {
		if index := slices.Index(link.Between, hub); index >= 0 {
			link.Between = []string{link.Between[1-index], twin.Name}
			described.Links = append(described.Links, link)
		}
	}
	described.Ledgers = append(described.Ledgers, twin)
	return hub
}

// startTwinNetwork returns a hub that has a twin, and the flows that neither start nor end at that hub.
// Two thirds of their traffic cross one of the two.
func (r *run) startTwinNetwork() (hub string, flows []flowmix.Flow) {
	r.editTopology = func(described *topology.Topology, flows []topology.Flow) { hub = addTwinHub(described, flows) }
	r.startNetwork()
	flows = selectFlows(r.flows, func(p path) bool { return p.GetSource() != hub && p.GetDestination() != hub })
	return hub, flowmix.WithShare(flows, 2.0/3, func(p path) bool {
		return p.HasIntermediate(hub) || p.HasIntermediate(hub+twinSuffix)
	})
}

// newMixedLoads returns loads at r.rate whose ordered messages use about failoverChannelCount channels. Of the messages,
// 9% are unordered with a timeout of 10 to 60 s beyond their floor, and 10% have a window and 60 s beyond it.
func (r *run) newMixedLoads(flows []flowmix.Flow) (loads []bench.Load) {
	orderedCount := len(slices.DeleteFunc(slices.Clone(flows), func(f flowmix.Flow) bool { return !f.Ordered }))
	addLoad := func(flows []flowmix.Flow, share float64, slack time.Duration) {
		load := r.newLoad(flows, share*r.rate)
		load.Slack, load.ChannelCount = slack, uint16(failoverChannelCount/max(orderedCount, 1)+1)
		loads = append(loads, load)
	}
	addLoad(flows, 0.81, 0)
	addLoad(flows, 0.1, r.window+time.Minute)
	for _, slack := range []time.Duration{10 * time.Second, 30 * time.Second, time.Minute} {
		addLoad(flowmix.WithOrder(flows, false), 0.03, slack)
	}
	return loads
}

// findDetourFloor returns the least floor between the ends of p without hub. It is a year if there is no such path.
func (r *run) findDetourFloor(p path, hub string) time.Duration {
	policy := &ir.Policy{ExcludedLedgers: []ir.LedgerID{r.registry.GetLedgerByName(hub).ID}}
	request := routing.Request{Source: p[0].From.ID, Destination: p[len(p)-1].To.ID, Policies: []*ir.Policy{policy}}
	if route, err := routing.Find(r.registry, request); err == nil && p.GetDestination() != hub {
		return route.Floor.Std()
	}
	return 365 * 24 * time.Hour
}

// listFirstFailures returns the failed messages without those that follow another on an ordered channel, and the count of
// those. They fail with their predecessor, whatever their own timeout and path.
func listFirstFailures(failed messages) (first []bench.Message, successorCount float64) {
	for m := range failed {
		first = append(first, *m)
	}
	slices.SortStableFunc(first, func(a, b bench.Message) int { return cmp.Compare(a.ScheduledAt, b.ScheduledAt) })
	isClosed := map[channelKey]bool{}
	first = slices.DeleteFunc(first, func(m bench.Message) bool {
		key := getChannelKey(&m)
		isSuccessor := isClosed[key]
		if isClosed[key] = m.ChannelNumber != 0; isSuccessor {
			successorCount++
		}
		return isSuccessor
	})
	return first, successorCount
}

// runDeadlineOutage kills hub under mixed timeouts, and counts the failures that an attempt could have avoided: one
// without hub from the start of the outage on, or any from its end on. It returns that start.
func (r *run) runDeadlineOutage(hub string, flows []flowmix.Flow) time.Duration {
	loads := r.newMixedLoads(flows)
	start, end := r.runOutageUnder(r.newLedgerOutage(hub, killProcesses), traffic{loads: loads, allowsExpiry: true})
	var avoidableCount, unavoidableCount float64
	var example string
	failed, successorCount := listFirstFailures(r.messages.SelectMessages(func(m *bench.Message) bool { return m.Fate == bench.FateFailed }))
	for _, m := range failed {
		slack, floor := loads[m.LoadIndex].Slack, getFloor(m.Hops)
		earliestEnd := min(max(m.ScheduledAt, start)+r.findDetourFloor(m.Hops, hub), max(m.ScheduledAt, end)+floor)
		isAffected := m.Hops.HasLedger(hub) || m.TakenHops.HasLedger(hub) || m.Hops.HasLedger(hub+twinSuffix)
		if slack == 0 || !isAffected || m.FloorEnd < start || earliestEnd+spareTime <= m.ScheduledAt+floor+slack {
			avoidableCount++
			example = fmt.Sprintf("One from %s over %v to %s was sent at %v with the floor %v and the timeout %v; a detour has %v",
				m.Hops.GetSource(), m.Hops.ListIntermediates(), m.Hops.GetDestination(), m.ScheduledAt, floor, floor+slack,
				r.findDetourFloor(m.Hops, hub))
		} else {
			unavoidableCount++
		}
	}
	r.addFigure("Expired messages that a working path could have carried", avoidableCount, atMost, 0)
	r.figures[len(r.figures)-1].cause = example
	r.addFigure("Other expired messages", unavoidableCount, noTarget, 0)
	r.addFigure("Messages that failed behind one of those on its channel", successorCount, noTarget, 0)
	return start
}

// runHubFailover keeps a hub down until its twin must have delivered everything that it held.
func runHubFailover(r *run) {
	const detectionTime, heldLimit = 3 * time.Second, 15 * time.Second
	setDefault(&r.window, 10*time.Minute)
	setDefault(&r.rate, r.peakRate)
	setDefault(&r.duration, r.window+30*time.Second)
	setDefault(&r.recovery, 15*time.Second)
	hub, flows := r.startTwinNetwork()
	start := r.runDeadlineOutage(hub, flows)
	isNew := func(m *bench.Message) bool { return m.ScheduledAt >= start+detectionTime && m.ChannelNumber == 0 }
	r.checkWorstInterval("new unordered messages", disturbedLimit, isNew)
	r.checkOverhead("those with a window", disturbedLimit, func(m *bench.Message) bool {
		return isNew(m) && m.Hops.HasWindow()
	})
	latest := math.NaN()
	for m := range r.messages.SelectMessages(func(m *bench.Message) bool {
		return isExecuted(m) && m.ScheduledAt < start+detectionTime && m.EndedAt > start
	}) {
		if lateness := (m.EndedAt - start - getFloor(m.Hops)).Seconds(); !(lateness <= latest) {
			latest = lateness
		}
	}
	r.addFigure("Last earlier message, s after the kill and one floor", latest, atMost, heldLimit.Seconds())
}

// runOutageWithDeadlines kills the busiest hub at the peak, once the challenge windows hold their full backlog.
func runOutageWithDeadlines(r *run) {
	setDefault(&r.window, 10*time.Minute)
	setDefault(&r.rate, r.peakRate)
	setDefault(&r.duration, 30*time.Second)
	setDefault(&r.recovery, 45*time.Second+r.duration/2)
	r.startNetwork()
	hub := flowmix.FindHub(r.flows)
	start := r.runDeadlineOutage(hub, selectFlows(r.flows, func(p path) bool { return p.GetSource() != hub }))
	r.checkWorstInterval("unaffected messages", disturbedLimit, func(m *bench.Message) bool {
		return m.FloorEnd >= start && !m.Hops.HasLedger(hub) && !m.TakenHops.HasLedger(hub)
	})
}

// runDegradedHub makes a hub that has a twin lose lossRate of the frames from outside, or limits their bytes per second.
func runDegradedHub(r *run, lossRate float64, bytesPerSecond int) {
	const leaveLimit, minPacketSize = 15 * time.Second, 200
	setDefault(&r.rate, r.peakRate)
	setDefault(&r.duration, time.Minute)
	setDefault(&r.recovery, 10*time.Second)
	hub, flows := r.startTwinNetwork()
	o := outage{inject: func() *chaos.Fault {
		return requireValue(r.injector.DegradeLedger(r.ctx, hub, lossRate, bytesPerSecond))
	}}
	start, end := r.runOutageUnder(o, traffic{loads: []bench.Load{r.newLoad(flows, r.rate)}})
	hubCount := countMessages(r.messages.SelectMessages(func(m *bench.Message) bool {
		return m.ScheduledAt < start/2 && m.TakenHops.HasLedger(hub)
	}))
	r.addFigure("Messages/s through the hub before the onset", hubCount/(start/2).Seconds(),
		atLeast, max(1, float64(bytesPerSecond)/minPacketSize))
	isNew := func(m *bench.Message) bool {
		return m.ScheduledAt >= start+leaveLimit && m.ScheduledAt < end && m.ChannelNumber == 0
	}
	r.checkOverhead("unordered messages from 15 s after the onset", disturbedLimit, isNew)
	var lastUse time.Duration
	for m := range r.messages.SelectMessages(func(m *bench.Message) bool { return m.TakenHops.HasLedger(hub) }) {
		if isExecuted(m) && m.ScheduledAt < end && m.EndedAt < end && m.ChannelNumber == 0 {
			lastUse = max(lastUse, m.ScheduledAt-start)
		}
	}
	r.addFigure("Last unordered message that crossed the hub, s after the onset", lastUse.Seconds(), noTarget, 0)
}

// runIntermittentLeader stops the busiest hub's leader for 450 ms in each 500 ms.
func runIntermittentLeader(r *run) {
	const period, stopTime = 500 * time.Millisecond, 450 * time.Millisecond
	setDefault(&r.rate, r.peakRate)
	setDefault(&r.duration, 20*time.Second)
	setDefault(&r.recovery, 5*time.Second)
	r.startNetwork()
	hub := flowmix.FindHub(r.flows)
	target, handoverTime := chaos.Target{LeadersOf: []string{hub}}, math.Inf(1)
	r.runTraffic(traffic{loads: []bench.Load{r.newLoad(r.flows, r.rate)}, disturb: func() {
		leader, start := requireValue(r.injector.ResolveTarget(r.ctx, target)), time.Since(r.start)
		observed := make(chan float64)
		go func() {
			for r.ctx.Err() == nil && time.Since(r.start) < start+r.duration {
				if current, err := r.injector.ResolveTarget(r.ctx, target); err == nil && !slices.Equal(current, leader) {
					observed <- (time.Since(r.start) - start).Seconds()
					return
				}
				time.Sleep(leaderPollInterval)
			}
			observed <- math.Inf(1)
		}()
		for at := start; at < start+r.duration; at += period {
			fault := requireValue(r.injector.Pause(r.ctx, leader))
			r.sleepUntil(at + stopTime)
			checkError(fault.Undo(r.ctx))
			r.sleepUntil(at + period)
		}
		handoverTime = <-observed
	}})
	r.addFigure("Time to another leader, s", handoverTime, atMost, 5)
	r.checkOverhead("the hub's messages from 10 s after the onset", time.Second, func(m *bench.Message) bool {
		return m.ScheduledAt >= r.warmup+10*time.Second && m.Hops.HasLedger(hub)
	})
}
