package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
)

const (
	catchUpLedger, catchUpReplica = "a", "a-r4"
	catchUpRoundTrip              = 80 * time.Millisecond
	catchUpPayloadBytes           = 128 << 10
	// The log grows by catchUpLogRate bytes per second during the catch-up, and by backlogLogRate before it.
	catchUpLogRate, backlogLogRate = 12e6, 25e6
	// maxCurrentHeightLag is the number of blocks by which a current replica may be behind the others.
	maxCurrentHeightLag = 20
)

func newBulkLoad(r *run, source string, bytesPerSecond float64, duration time.Duration) bench.Load {
	return bench.Load{
		Flows: selectFlows(r.flows, func(p path) bool { return p.GetSource() == source }),
		Rate:  bytesPerSecond / catchUpPayloadBytes, Duration: duration,
		DrawPayloadSize: func(*rand.Rand) int { return catchUpPayloadBytes },
	}
}

// startLargeLedger starts a network in which catchUpLedger has about r.stateBytes of backlog, and returns its size.
func (r *run) startLargeLedger(replicaCount int) (stateBytes float64) {
	r.fixedTopology = &topology.Topology{
		Ledgers: []topology.Ledger{
			{Name: catchUpLedger, Replicas: replicaCount, FinalityDelay: 400, Limits: topology.Limits{BacklogBytes: 8 * uint64(r.stateBytes)}},
			{Name: "b", Replicas: 4, FinalityDelay: 400}, {Name: "c", Replicas: 4, FinalityDelay: 400},
		},
		Links: []topology.Link{
			{Between: []string{catchUpLedger, "b"}, Protocol: "light_client"},
			{Between: []string{catchUpLedger, "c"}, Protocol: "light_client"},
		},
	}
	r.fixedFlows = []topology.Flow{
		{Source: "b", Destination: catchUpLedger, Weight: 1}, {Source: catchUpLedger, Destination: "c", Weight: 1},
	}
	r.startNetwork()
	requireValue(r.injector.HaltLink(r.ctx, catchUpLedger, "c", false))
	// The source withholds the messages behind the stopped link, so the state has each payload once.
	duration := time.Duration(float64(r.stateBytes) / backlogLogRate * float64(time.Second))
	filling := *r
	filling.warmup, filling.drainTimeout = 0, 3*time.Second
	filling.sendTraffic(traffic{loads: []bench.Load{newBulkLoad(r, catchUpLedger, backlogLogRate, duration)}})
	return catchUpPayloadBytes * float64(filling.report.Sent-filling.report.Refused)
}

// isReplicaCurrent reports whether catchUpReplica serves, and has applied nearly as many blocks as any other.
func (r *run) isReplicaCurrent(network *client.Client) bool {
	statuses := requireValue(network.ListReplicas(r.ctx, catchUpLedger))
	own := statuses[slices.IndexFunc(statuses, func(s client.ReplicaStatus) bool { return s.Name == catchUpReplica })]
	return own.Err == nil && !own.Recovering && !slices.ContainsFunc(statuses, func(s client.ReplicaStatus) bool {
		return s.Height > own.Height+maxCurrentHeightLag
	})
}

// runReplicaCatchUp wipes a distant replica of a large and busy ledger. With hasFailover, it kills the leader when half
// of the state can have arrived.
func runReplicaCatchUp(r *run, hasFailover bool) {
	setDefault(&r.stateBytes, 5e9)
	setDefault(&r.linkRate, 100e6)
	setDefault(&r.warmup, 5*time.Second)
	if r.linkRate <= catchUpLogRate {
		checkError(fmt.Errorf("-link-rate is %d, expected more than the log's %.0f", r.linkRate, catchUpLogRate))
	}
	replicaCount := 4
	if hasFailover {
		replicaCount = 5 // A majority must remain without the leader and the wiped replica.
	}
	stateBytes, linkRate := r.startLargeLedger(replicaCount), float64(r.linkRate)
	setDefault(&r.duration, 10*time.Second+time.Duration(stateBytes/(0.7*linkRate-catchUpLogRate/2)*float64(time.Second)))
	network := requireValue(client.Open(string(r.directory), client.Options{}))
	defer network.Close()
	wipe := requireValue(r.injector.Wipe(r.ctx, []string{catchUpReplica}))
	link := netdir.Degradation{Delay: catchUpRoundTrip, BytesPerSecond: r.linkRate}
	requireValue(r.injector.Degrade(r.ctx, []string{catchUpReplica}, link))
	catchUpTime, failoverAt := math.Inf(1), time.Duration(math.MaxInt64)
	r.runTraffic(traffic{loads: []bench.Load{newBulkLoad(r, "b", catchUpLogRate, r.warmup+r.duration)}, disturb: func() {
		start, started := time.Now(), make(chan error, 1)
		go func() { started <- wipe.Undo(r.ctx) }()
		for ; r.ctx.Err() == nil && time.Since(start) < r.duration; time.Sleep(leaderPollInterval) {
			if hasFailover && time.Since(start).Seconds() > stateBytes/2/linkRate {
				hasFailover, failoverAt = false, time.Since(r.start)
				leader := requireValue(r.injector.ResolveTarget(r.ctx, chaos.Target{LeadersOf: []string{catchUpLedger}}))
				requireValue(r.injector.Kill(r.ctx, leader))
			}
			if r.isReplicaCurrent(network) {
				catchUpTime = time.Since(start).Seconds()
				break
			}
		}
		if err := <-started; !math.IsInf(catchUpTime, 1) {
			checkError(err)
		}
	}})
	r.addFigure("State, MB", stateBytes/1e6, noTarget, 0)
	r.addFigure("Time until the replica is current, s", catchUpTime, noTarget, 0)
	r.addFigure("State and log in that time, % of the link's speed", 100*(stateBytes/catchUpTime+catchUpLogRate)/linkRate, atLeast, 80)
	r.checkOverhead("the ledger's messages, except at a failover", disturbedLimit, func(m *bench.Message) bool {
		return m.ScheduledAt >= r.warmup && (m.FloorEnd < failoverAt-time.Second || m.ScheduledAt-gracePeriod > failoverAt)
	})
}
