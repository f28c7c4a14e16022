package bench

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ResolveFlows returns those of flows that have a path. For nil it returns the network's default flows.
func ResolveFlows(current *registry.Registry, flows []topology.Flow) (resolved []flowmix.Flow, err error) {
	routes := newRouteTable(current)
	if flows == nil {
		defaults, err := getDefaultFlows(routes, 1)
		if err != nil {
			return nil, err
		}
		for _, f := range defaults {
			flows = append(flows, topology.Flow{
				Source: f.route.source.Name, Destination: f.route.destination.Name,
				Weight: f.weight, Ordered: f.ordered,
			})
		}
	}
	for _, f := range flows {
		r, err := routes.findRoute(f.Source, f.Destination, nil)
		if err != nil {
			return nil, err
		}
		if len(r.hops) > 0 {
			resolved = append(resolved, flowmix.Flow{Flow: f, Hops: r.hops})
		}
	}
	return resolved, nil
}

// Load is one client's Poisson traffic in a part of a run.
type Load struct {
	// Client is empty for Options.Client.
	Client          string
	Flows           []flowmix.Flow
	Rate            float64
	Start, Duration time.Duration
	// DrawPayloadSize, if set, replaces the reference payload mix.
	DrawPayloadSize func(*rand.Rand) int
	// ChannelCount, if set, makes the ordered messages use that many channels in turn. Loads share their channels.
	ChannelCount uint16
	// Slack, if set, makes each message's timeout its floor plus Slack.
	Slack time.Duration
}

func (l *Load) getEquivalentRate() float64 {
	if l.DrawPayloadSize == nil {
		return l.Rate
	}
	return getEquivalentRate(l.Rate, l.DrawPayloadSize(rand.New(rand.NewPCG(0, 0))))
}

// loadWorkload is a Load with its next arrival.
type loadWorkload struct {
	*Load
	poisson     *poissonWorkload
	index       uint8
	lastChannel uint16
	next        arrival
}

// drawNext sets w.next, and returns false after the load's end.
func (w *loadWorkload) drawNext(runID uint64) bool {
	next, err := w.poisson.getNext()
	next.offset, next.loadIndex, next.client = next.offset+w.Start, w.index, w.Client
	if w.DrawPayloadSize != nil {
		next.payloadSize = w.DrawPayloadSize(w.poisson.random)
	}
	if w.Slack > 0 && err == nil {
		next.timeout = next.route.floor + w.Slack
	}
	if next.ordered && w.ChannelCount > 0 {
		w.lastChannel = w.lastChannel%w.ChannelCount + 1
		next.channel, next.channelNumber = formatChannel(runID, int(w.lastChannel)-1), w.lastChannel
	}
	w.next = next
	return err == nil
}

// mergedWorkload merges Options.Loads in time order.
type mergedWorkload struct {
	runID     uint64
	remaining []*loadWorkload
}

func newMergedWorkload(options *Options, routes *routeTable, runID uint64) (*mergedWorkload, error) {
	merged := &mergedWorkload{runID: runID}
	for index, load := range options.Loads {
		var flows []flow
		for _, f := range load.Flows {
			r, err := routes.findRoute(f.Source, f.Destination, f.Via)
			if err != nil {
				return nil, fmt.Errorf("load %d: %w", index, err)
			}
			flows = append(flows, flow{route: r, weight: f.Weight, ordered: f.Ordered})
		}
		if len(flows) == 0 {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "load %d has no flows", index)
		}
		own := *options
		own.Rate, own.Duration, own.Seed = load.Rate, load.Duration, options.Seed<<8+uint64(index)
		w := &loadWorkload{Load: &load, poisson: newPoissonWorkload(&own, flows, runID), index: uint8(index)}
		if w.drawNext(runID) {
			merged.remaining = append(merged.remaining, w)
		}
	}
	return merged, nil
}

func (m *mergedWorkload) getNext() (arrival, error) {
	if len(m.remaining) == 0 {
		return arrival{}, io.EOF
	}
	first := slices.MinFunc(m.remaining, func(a, b *loadWorkload) int {
		return cmp.Compare(a.next.offset, b.next.offset)
	})
	next := first.next
	if !first.drawNext(m.runID) {
		m.remaining = slices.DeleteFunc(m.remaining, func(w *loadWorkload) bool { return w == first })
	}
	return next, nil
}
