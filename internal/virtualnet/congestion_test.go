package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/ir"
)

// The floors up to sink's block.
const eastFloor, westFloor ir.Duration = 1200, 700

func TestClientThatSaturatesARateLimitedLinkDelaysOnlyItself(t *testing.T) {
	n := startStar(t, "rate_limit: 500")
	heavy := n.startLoad(east, "heavy", newSends(2000, east, hub, sink)...)
	light := n.startLoad(east, "light", newSends(10)...)
	n.World.RunFor(15 * time.Second)
	n.finishLoads(8 * time.Second)
	n.expectRefusal(heavy, "link hub->sink (light_client) is at its rate limit")
	n.expectRange("the heavy client's message count", len(heavy.submitTimes), 6000, 8000)
	n.expectRange("the light client's refusal count", len(light.refusals), 0, 0)
	n.expectRange("the retry count", int(n.getOverview(east).Totals.Retried), 0, 0)
	n.expectLatency(light, 0, eastFloor+500)
}

func TestQueueOfAnIdleSourceDrainsBeforeItsFirstBlockIsFinal(t *testing.T) {
	n := startStar(t, "rate_limit: 500")
	burst := n.startLoad(east, "heavy", newSends(500)...)
	n.finishLoads(4 * time.Second)
	n.expectLatency(burst, 0, eastFloor+1400)
}

func TestSendsOfAnApplicationCountAgainstItsCaller(t *testing.T) {
	n := startStar(t, "rate_limit: 500")
	heavy := n.startLoad(east, "heavy", &ir.Call{Application: inbox.Name, Input: []byte("payload")})
	light := n.startLoad(east, "light", newSends(10)...)
	n.World.RunFor(15 * time.Second)
	n.finishLoads(8 * time.Second)
	n.expectRefusal(heavy, "link hub->sink")
	n.expectRange("the light client's refusal count", len(light.refusals), 0, 0)
	n.expectLatency(light, 0, eastFloor+500)
	n.expectLatency(heavy, 0, eastFloor+4000)
}

// Each source keeps to the link's limit by itself, so only the receiver's reports can divide it between them.
func TestSourcesShareACongestedLink(t *testing.T) {
	n := startStar(t, "rate_limit: 500")
	eastLoad := n.startLoad(east, "heavy", newSends(40, east, hub, sink)...)
	westLoad := n.startLoad(west, "heavy", newSends(40, west, hub, sink)...)
	light := n.startLoad(east, "light", newSends(2)...)
	start := n.getTime()
	n.World.RunFor(40 * time.Second)
	n.finishLoads(15 * time.Second)
	n.expectRefusal(eastLoad, "link hub->sink (light_client) is congested")
	n.expectRange("east's message count", len(eastLoad.submitTimes), 8600, 10600)
	n.expectRange("west's message count", len(westLoad.submitTimes), 8600, 10600)
	n.expectRange("the light client's refusal count", len(light.refusals), 0, 0)
	n.expectRange("the retry count", int(n.getOverview(east).Totals.Retried+n.getOverview(west).Totals.Retried), 0, 0)
	n.expectLatency(eastLoad, start.Add(10*ir.Second), eastFloor+2000)
	n.expectLatency(light, start.Add(10*ir.Second), eastFloor+2000)

	normal := n.startLoad(west, "heavy", newSends(40)...)
	n.World.RunFor(3 * time.Second)
	n.finishLoads(2 * time.Second)
	n.expectRange("the refusal count after the overload", len(normal.refusals), 0, 0)
	n.expectLatency(normal, 0, westFloor+500)
}

func TestOutageIsNotCongestionAndItsBacklogIsNotResent(t *testing.T) {
	n := startStar(t, "")
	l := n.startLoad(east, "heavy", newSends(20)...)
	n.World.RunFor(3 * time.Second)
	replicas := n.Registry.GetValidators(sink).Members
	for _, name := range replicas {
		n.World.Pause(name)
	}
	n.World.RunFor(30 * time.Second)
	probeCount := int(n.getOverview(east).Totals.Retried)
	for _, name := range replicas {
		n.World.Resume(name)
	}
	resumedAt := n.getTime()
	n.World.RunFor(20 * time.Second)
	n.finishLoads(15 * time.Second)
	n.expectRange("the refusal count", len(l.refusals), 0, 0)
	n.expectRange("the retry count", int(n.getOverview(east).Totals.Retried), probeCount, probeCount+2)
	n.expectLatency(l, resumedAt.Add(2*ir.Second), eastFloor+500)
}

// A destination learns from its state that an acknowledgement is due only a finality delay after the decision.
func TestIdleDestinationWithSlowFinalityAcknowledgesInTime(t *testing.T) {
	n := startStar(t, "")
	sends := newSends(1)
	sends[0].(*ir.Send).Destination = slow
	n.startLoad(east, "light", sends...).isStopped = true
	n.World.RunFor(18 * time.Second)
	totals := n.getOverview(east).Totals
	n.expectRange("the settled count", int(totals.Settled), 1, 1)
	n.expectRange("the retry count", int(totals.Retried), 0, 0)
}
