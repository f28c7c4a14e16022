package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

// startTwinHubs joins gamma to delta, the ends of startTraffic, through alpha and through beta.
func startTwinHubs(t *testing.T) *pair {
	t.Parallel()
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: 4, finality_delay_ms: 250}
  - {name: gamma, replicas: 4, finality_delay_ms: 200}
  - {name: delta, replicas: 4, finality_delay_ms: 200}
links:
  - {between: [gamma, alpha], protocol: light_client}
  - {between: [gamma, beta], protocol: light_client}
  - {between: [alpha, delta], protocol: light_client}
  - {between: [beta, delta], protocol: light_client}`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}})
	n.requireNoError(err)
	n.World.RunFor(5 * time.Second)
	return n
}

func (n *pair) requireSettlement(id ir.LedgerID, timeout time.Duration) {
	n.t.Helper()
	for end := n.World.Elapsed() + timeout; ; n.World.RunFor(100 * time.Millisecond) {
		totals := n.getOverview(id).Totals
		if totals.Saved > 0 && totals.Settled == totals.Saved {
			return
		}
		if n.World.Elapsed() > end {
			n.t.Fatalf("after %s ledger %d has settled %d of %d messages", timeout, id, totals.Settled, totals.Saved)
		}
	}
}

func TestSourceLogsTheLoadOfOtherLedgers(t *testing.T) {
	n := startTwinHubs(t)
	requireLoad := func(expected ir.LoadReport, timeout time.Duration) {
		t.Helper()
		if !n.World.RunUntil(func() bool { return n.GetGateway(gamma).GetLoggedLoad().IsEqual(&expected) }, timeout) {
			t.Fatalf("gamma has logged %+v, expected %+v", n.GetGateway(gamma).GetLoggedLoad(), expected)
		}
	}
	n.World.SetLoad(n.GetLeader(delta), actor.Load{Cores: 2, Utilization: 0.7})
	requireLoad(ir.LoadReport{BusyLedgers: []ir.LedgerID{delta}}, time.Second)
	n.World.SetLoad(n.GetLeader(delta), actor.Load{})
	requireLoad(ir.LoadReport{}, 6*time.Second)

	defer n.startTraffic(1)()
	for _, relayer := range n.Registry.GetLedger(alpha).Relayers {
		n.World.SetLinkDelay(relayer, n.GetLeader(delta), 400*time.Millisecond)
	}
	requireLoad(ir.LoadReport{QueuedLinks: []ir.LinkID{6}}, 3*time.Second)
	for _, relayer := range n.Registry.GetLedger(alpha).Relayers {
		n.World.SetLinkDelay(relayer, n.GetLeader(delta), 0)
	}
	requireLoad(ir.LoadReport{}, 2*time.Second)
}

func TestLinkOfBusyMachinesIsQueuedOnlyFromThreeTicks(t *testing.T) {
	n := startTwinHubs(t)
	defer n.startTraffic(1)()
	for _, replica := range n.Registry.GetValidators(alpha).Members {
		n.World.SetLoad(replica, actor.Load{Cores: 2, LoopBusyFraction: 1})
	}
	n.World.RunFor(5 * time.Second)
	for _, delay := range []time.Duration{400 * time.Millisecond, 1300 * time.Millisecond} {
		for _, relayer := range n.Registry.GetLedger(alpha).Relayers {
			n.World.SetLinkDelay(relayer, n.GetLeader(delta), delay)
		}
		isQueued := n.World.RunUntil(func() bool { return len(n.GetGateway(gamma).GetLoggedLoad().QueuedLinks) > 0 }, 4*time.Second)
		if isQueued != (delay > time.Second) {
			t.Errorf("at a delay of %s and ticks of 280 ms isQueued is %t", delay, isQueued)
		}
	}
}

// Every disk write and signature check of every process takes up to 1.8 s, as on one saturated machine. With more,
// the ledgers lose their leaders, which is an outage.
func TestSlowMachineCausesNoResend(t *testing.T) {
	n := startTwinHubs(t)
	stopTraffic := n.startTraffic(20)
	n.World.RunFor(5 * time.Second)
	normal := n.World.GetOptions()
	slow := normal
	for _, delay := range []time.Duration{200, 400, 800, 900, 900, 900} {
		slow.OffloadDelay = actortest.Range{Max: delay * time.Millisecond}
		n.World.SetOptions(slow)
		n.World.RunFor(10 * time.Second)
	}
	n.World.SetOptions(normal)
	stopTraffic()
	n.requireSettlement(gamma, time.Minute)
	if totals := n.getOverview(gamma).Totals; totals.Retried > 20 {
		t.Errorf("gamma has made %d retries of %d messages, expected at most 20 probes", totals.Retried, totals.Saved)
	}
}

// Each ledger's backlog waits for the other, and both report a full CPU throughout.
func TestBacklogsOfTwoBusyLedgersDrainIntoEachOther(t *testing.T) {
	n := startTwinHubs(t)
	var relayers []string
	for _, record := range n.Registry.Records().Ledgers {
		relayers = append(relayers, record.Relayers...)
		for _, name := range n.listReplicas(record.ID) {
			n.World.SetLoad(name, actor.Load{Cores: 1, Utilization: 1, LoopBusyFraction: 1})
		}
	}
	slices.Sort(relayers)
	relayers = slices.Compact(relayers)
	n.powerOff(relayers)
	for range 20 {
		for _, ends := range [][2]ir.LedgerID{{gamma, delta}, {delta, gamma}} {
			send := &ir.Send{Destination: ends[1], Application: inbox.Name}
			n.Submit(ends[0], n.SignOperations(ends[0], slices.Repeat([]ir.Operation{send}, 250)...), func(ir.Response) {})
		}
		n.World.RunFor(time.Second)
	}
	n.startAll(relayers)
	n.requireSettlement(gamma, 15*time.Second)
	n.requireSettlement(delta, 5*time.Second)
}
