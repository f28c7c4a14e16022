package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/bench/flowmix"
)

// The light client sends sharedRate on the flow that it shares with the heavy one, and spreadRate on all others.
// Together they stay below half of linkRateLimit on any link.
const sharedRate, spreadRate, linkRateLimit = 100, 140, 500

// Indices of the loads of a neighbour scenario.
const (
	sharedLoadIndex = iota
	spreadLoadIndex
	heavyLoadIndex
)

// neighbourhood is the traffic of a neighbour scenario.
type neighbourhood struct {
	shared flowmix.Flow
	spread []flowmix.Flow
	// traffic has the heavy client's load first.
	traffic
}

// startNeighbourNetwork returns the busiest flow that enters the hub on its first hop and has no window, as an
// unordered one.
func (r *run) startNeighbourNetwork() flowmix.Flow {
	setDefault(&r.duration, 45*time.Second)
	setDefault(&r.recovery, 10*time.Second)
	r.startNetwork()
	return findFlowIntoHub(r.flows, flowmix.FindHub(r.flows))
}

func findFlowIntoHub(flows []flowmix.Flow, hub string) flowmix.Flow {
	return findBusiestFlow(flowmix.WithOrder(selectFlows(flows, func(p path) bool {
		return len(p) > 1 && p[0].To.Name == hub && !p.HasWindow()
	}), false))
}

func (r *run) newHeavyLoad(rate float64, flows ...flowmix.Flow) bench.Load {
	setDefault(&r.rate, rate)
	return bench.Load{Client: heavyClient, Flows: flows, Rate: r.rate, Start: r.warmup, Duration: r.duration}
}

func (r *run) runNeighbours(n neighbourhood) {
	ordered := n.shared
	ordered.Ordered = true
	light := []bench.Load{r.newLoad([]flowmix.Flow{n.shared, ordered}, sharedRate), r.newLoad(n.spread, spreadRate)}
	light[0].Client, light[1].Client = lightClient, lightClient
	n.loads, n.countsRefusals = append(light, n.loads...), true
	fmt.Printf("%s: the shared flow is from %s over %v to %s\n", r.name, n.shared.Source,
		n.shared.Hops.ListIntermediates(), n.shared.Destination)
	r.runTraffic(n.traffic)
	for index, description := range []string{sharedLoadIndex: "the shared flow", spreadLoadIndex: "its other flows"} {
		r.checkOverhead("the light client on "+description, time.Second, func(m *bench.Message) bool {
			return m.LoadIndex == index && m.ScheduledAt >= r.warmup
		})
	}
	r.checkNoRefusals("Refusals of the light client", func(m *bench.Message) bool {
		return m.LoadIndex < heavyLoadIndex
	})
	r.addFigure("Executions of the heavy client per second", r.countHeavy(isExecuted)/r.duration.Seconds(), noTarget, 0)
}

func (r *run) countHeavy(isSelected filter) float64 {
	return countMessages(r.messages.SelectMessages(func(m *bench.Message) bool {
		return m.LoadIndex == heavyLoadIndex && isSelected(m)
	}))
}

// checkSaturation fails a run in which the heavy client reached no limit, because that run shows nothing.
func (r *run) checkSaturation() {
	isHeldBack := func(m *bench.Message) bool { return getOverhead(m) > toMilliseconds(time.Second) }
	r.addFigure("Refused or late messages of the heavy client", r.countHeavy(isHeldBack), atLeast, 1)
}

func drawConstant(size int) func(*rand.Rand) int { return func(*rand.Rand) int { return size } }

func runLinkNeighbour(r *run) {
	shared := r.startNeighbourNetwork()
	heavy := r.newHeavyLoad(4*r.peakRate, shared)
	heavy.DrawPayloadSize = drawConstant(1 << 10)
	r.runNeighbours(neighbourhood{shared: shared, spread: r.flows, traffic: traffic{loads: []bench.Load{heavy}}})
	r.checkSaturation()
}

func runRateLimitNeighbour(r *run) {
	shared := r.startNeighbourNetwork()
	link := shared.Hops[0]
	r.runCommand("link", "set", link.From.Name, link.To.Name, "--protocol", link.Link.Protocol,
		"--rate-limit", strconv.Itoa(linkRateLimit))
	heavy := r.newHeavyLoad(10*linkRateLimit, shared)
	r.runNeighbours(neighbourhood{shared: shared, spread: r.flows, traffic: traffic{loads: []bench.Load{heavy}}})
	r.checkSaturation()
}

func runHubNeighbour(r *run) {
	busiest := r.startNeighbourNetwork()
	hub := busiest.Hops[0].To.Name
	r.limitHub(hub)
	heavy := r.newHeavyLoad(3*r.peakRate, selectFlows(r.flows, func(p path) bool {
		return p.GetSource() == busiest.Source && p.HasIntermediate(hub)
	})...)
	shared := findFlowIntoHub(selectFlows(r.flows, func(p path) bool { return p.GetSource() != busiest.Source }), hub)
	r.runNeighbours(neighbourhood{shared: shared, spread: r.flows, traffic: traffic{loads: []bench.Load{heavy}}})
	r.checkSaturation()
}

// runBulkNeighbour adds the large payloads to the peak rate.
func runBulkNeighbour(r *run) {
	shared := r.startNeighbourNetwork()
	heavy := r.newHeavyLoad(150, shared)
	heavy.DrawPayloadSize = drawConstant(128 << 10)
	loads := []bench.Load{heavy, r.newLoad(r.flows, r.peakRate)}
	r.runNeighbours(neighbourhood{shared: shared, spread: r.flows, traffic: traffic{loads: loads}})
	r.checkOverhead("the peak load", time.Second, func(m *bench.Message) bool {
		return m.LoadIndex > heavyLoadIndex && m.ScheduledAt >= r.warmup
	})
}

// holdOutage returns a traffic.disturb that keeps o for the measured phase.
func (r *run) holdOutage(o outage) func() {
	return func() {
		fault := o.inject()
		r.sleepUntil(r.warmup + r.duration)
		checkError(fault.Undo(r.ctx))
	}
}

// runDeadDestinationNeighbour lowers the source's backlog limit to what the heavy client sends in a third of the time.
func runDeadDestinationNeighbour(r *run) {
	const payloadSize = 1 << 10
	shared := r.startNeighbourNetwork()
	dead := findBusiestFlow(selectFlows(r.flows, func(p path) bool {
		return p[0].ID == shared.Hops[0].ID && !shared.Hops.HasLedger(p.GetDestination()) && !p.HasWindow()
	}))
	heavy := r.newHeavyLoad(max(r.peakRate/3, 20*sharedRate), dead)
	heavy.DrawPayloadSize = drawConstant(payloadSize)
	backlogBytes := int(heavy.Rate * r.duration.Seconds() * payloadSize / 3)
	r.runCommand("ledger", "set", shared.Source, "--backlog-bytes", strconv.Itoa(backlogBytes))
	r.runNeighbours(neighbourhood{
		shared: shared, spread: selectFlows(r.flows, func(p path) bool { return !p.HasLedger(dead.Destination) }),
		traffic: traffic{
			loads: []bench.Load{heavy}, disturb: r.holdOutage(r.newLedgerOutage(dead.Destination, killProcesses)),
		},
	})
	r.addFigure("Refusals of the heavy client", r.countHeavy(isRefused), atLeast, 1)
}

// runStalledChannelsNeighbour pins the first message of each channel to a detour whose first link is halted. The
// later ones take the shared flow's path, and wait at its destination.
func runStalledChannelsNeighbour(r *run) {
	const channelCount, stallDuration = 10_000, 2 * time.Second
	shared := r.startNeighbourNetwork()
	later := flowmix.WithOrder([]flowmix.Flow{shared}, true)[0]
	first, detour := later, r.findDetour(shared.Hops)
	first.Via = slices.Concat([]string{shared.Source}, detour.ListIntermediates(), []string{shared.Destination})
	stalling, waiting := r.newHeavyLoad(r.peakRate/10, first), r.newHeavyLoad(r.peakRate/10, later)
	stalling.Rate, stalling.Duration = 1.05*channelCount/stallDuration.Seconds(), stallDuration
	waiting.Start, waiting.Duration = r.warmup+stallDuration, r.duration-stallDuration
	stalling.ChannelCount, waiting.ChannelCount = channelCount, channelCount
	o := r.newLinkOutage(detour[0])
	r.runNeighbours(neighbourhood{
		shared: shared, spread: selectFlows(r.flows, func(p path) bool { return !slices.ContainsFunc(p, o.isBlocked) }),
		traffic: traffic{loads: []bench.Load{stalling, waiting}, disturb: r.holdOutage(o)},
	})
	isStalled := func(m *bench.Message) bool { return !isRefused(m) && m.EndedAt > r.warmup+r.duration }
	r.addFigure("Stalled channels", min(r.countHeavy(isStalled), channelCount), atLeast, channelCount)
}

// findDetour returns a path of two or three hops without a window, with the ends of direct and no other of its ledgers.
func (r *run) findDetour(direct path) path {
	queue := []path{nil}
	for ; len(queue) > 0; queue = queue[1:] {
		prefix, last := queue[0], direct[0].From
		if len(prefix) > 0 {
			last = prefix[len(prefix)-1].To
		}
		for _, hop := range r.registry.GetOutbound(last.ID) {
			switch extended := append(slices.Clone(prefix), hop); {
			case hop.Link.ChallengeWindow > 0:
			case hop.To.Name == direct.GetDestination() && len(prefix) > 0:
				return extended
			case len(extended) < 3 && !hop.To.NoTransit && !direct.HasLedger(hop.To.Name):
				queue = append(queue, extended)
			}
		}
	}
	checkError(errUnsuitable)
	return nil
}
