package health_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// idleReplica is the environment and the actor of A-r1. It discards all frames.
type idleReplica struct {
	actor.Environment
	actor.Actor
	elapsed time.Duration
}

func (*idleReplica) Name() string             { return "A-r1" }
func (r *idleReplica) Elapsed() time.Duration { return r.elapsed }
func (*idleReplica) Send(string, []byte)      {}
func (*idleReplica) Receive(string, []byte)   {}

// The relayer's frames keep arriving, and its answers to the pings wait behind them.
func TestFullLinkIsNotReportedAsAPartition(t *testing.T) {
	const relayer, frameInterval = "relayer-1", 100 * time.Millisecond
	replica := &idleReplica{elapsed: time.Hour}
	monitor, startedAt := probe.NewMonitor(replica), replica.elapsed
	monitor.MarkUsed(relayer)
	var silentPeers []string
	for ; replica.elapsed <= startedAt+probe.PingTimeout; replica.elapsed += frameInterval {
		monitor.WrapActor(replica).Receive(relayer, []byte("batch"))
		silentPeers = monitor.PingPeers(startedAt, func(string) bool { return true })
	}
	o := newHealthyObservation(testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")}).LoadRegistry())
	o.editProcess(replica.Name(), func(p *health.ProcessObservation) { p.SilentPeers = silentPeers })
	isCutOff := slices.ContainsFunc(health.Diagnose(*o.Observation), func(finding health.Finding) bool {
		return strings.Contains(finding.Reason, "is cut off from")
	})
	if isCutOff {
		t.Error("health says that a relayer is cut off from a replica that receives its frames")
	}
}
