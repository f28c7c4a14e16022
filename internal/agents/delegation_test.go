package agents_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

var lightLoad = actor.Load{Cores: 2, Utilization: 0.3, OwnCores: 0.1}

// separateRelayers gives each of the source's relayers its own host with lightLoad.
func (f *fixture) separateRelayers() (primary, standby string) {
	return f.separateAgents(f.profile.GetRelayers())
}

func (f *fixture) separateAgents(names []string) (primary, standby string) {
	var processes []registry.Process
	for _, name := range names {
		process := *f.current.GetProcess(name)
		process.Host = name
		processes = append(processes, process)
		f.World.SetLoad(name, lightLoad)
	}
	f.revise(registry.Records{Processes: processes}, source, destination)
	f.send(3 * time.Second)
	return processes[0].Name, processes[1].Name
}

func (f *fixture) delayFramesOf(name string, delay time.Duration) {
	for _, process := range f.current.Records().Processes {
		f.World.SetLinkDelay(name, process.Name, delay)
	}
}

// checkOnlyRelayer sends for 2 s, and fails unless the relayer called expected submits every delivery.
func (f *fixture) checkOnlyRelayer(expected string) {
	f.t.Helper()
	counts := map[string]int{}
	f.World.Filter = func(from, _ string, frame []byte) bool {
		if isDelivery(frame) {
			counts[from]++
		}
		return true
	}
	if f.send(2 * time.Second); len(counts) != 1 || counts[expected] == 0 {
		f.t.Fatalf("the relayers submitted %v, expected deliveries only of %s", counts, expected)
	}
}

func TestStandbyDeliversWhileThePrimarysNetworkIsSlow(t *testing.T) {
	runForEachProtocol(t, func(_ *testing.T, f *fixture) {
		primary, standby := f.separateRelayers()
		f.delayFramesOf(primary, 100*time.Millisecond)
		f.send(8 * time.Second)
		f.checkOnlyRelayer(standby)
		f.World.RunFor(40 * time.Second)
		f.checkOnlyRelayer(standby)
		f.delayFramesOf(primary, 0)
		f.World.RunFor(33 * time.Second)
		f.checkOnlyRelayer(primary)
		f.waitForExecution(time.Second)
		f.waitForRelease()
	})
}

func TestStandbyClaimsWhileThePrimaryProposersNetworkIsSlow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "optimistic", ir.Second)
	primary, standby := f.separateAgents(f.profile.KeySets[optimistic.RoleProposer].Members)
	checkOnlyProposer := func(expected, other string) {
		t.Helper()
		clear(f.submissions)
		if f.send(2 * time.Second); f.submissions[expected] == 0 || f.submissions[other] > 0 {
			t.Fatalf("the agents submitted %v, expected claims only of %s", f.submissions, expected)
		}
	}
	f.delayFramesOf(primary, 100*time.Millisecond)
	f.send(10 * time.Second)
	checkOnlyProposer(standby, primary)
	f.delayFramesOf(primary, 0)
	f.World.RunFor(30 * time.Second)
	f.send(6 * time.Second)
	checkOnlyProposer(primary, standby)
	f.waitForExecution(time.Second)
}

func TestDelegationEndsWhenEitherRelayerFails(t *testing.T) {
	for failedIndex := range 2 {
		f := newFixture(t, "committee", 0)
		primary, standby := f.separateRelayers()
		f.World.SetLoad(primary, actor.Load{Cores: 2, Utilization: 1, OwnCores: 0.1, RunQueueRatio: 3})
		f.send(11 * time.Second)
		f.checkOnlyRelayer(standby)
		f.World.PowerOff(f.profile.GetRelayers()[failedIndex])
		f.send(6 * time.Second)
		f.checkOnlyRelayer(f.profile.GetRelayers()[1-failedIndex])
		f.waitForExecution(time.Second)
	}
}

func TestPrimaryKeepsItsLinksIfTheLedgerIsSlow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "light_client", 0)
	primary, _ := f.separateRelayers()
	f.World.SetLinkDelay(f.GetLeader(source), primary, 100*time.Millisecond)
	f.send(10 * time.Second)
	f.checkOnlyRelayer(primary)
}

func TestRelayersOnOneHostExchangeNoLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "light_client", 0)
	f.World.Filter = func(from, _ string, frame []byte) bool {
		if agent.FrameKind(frame[0]) == agent.FrameLoadQuery {
			t.Errorf("%s sent a load query", from)
		}
		return true
	}
	f.send(3 * time.Second)
}

func TestStarvedStandbyWaitsLongerForALatePrimary(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		f := newFixture(t, "optimistic", ir.Second)
		standby, submissionCount := f.profile.KeySets[optimistic.RoleProposer].Members[1], 0
		if isStarved {
			f.World.SetLoad(standby, actor.Load{Cores: 2, Utilization: 0.95, RunQueueRatio: 12})
		}
		f.send(time.Second)
		f.World.Filter = func(from, _ string, frame []byte) bool {
			if from == standby && clientwire.Kind(frame[0]) == clientwire.KindSubmit {
				submissionCount++
			}
			return true
		}
		primary := f.profile.KeySets[optimistic.RoleProposer].Members[0]
		f.World.Pause(primary)
		if f.send(1500 * time.Millisecond); (submissionCount == 0) != isStarved {
			t.Errorf("with isStarved %t, the standby submitted %d claims", isStarved, submissionCount)
		}
		f.waitForExecution(4 * time.Second)
	}
}

func TestEveryOutboxDrainsAfterRandomFaultsDuringADelegation(t *testing.T) {
	for seed := range uint64(3) {
		f := newFixture(t, "optimistic", ir.Second)
		for _, pair := range [][]string{f.profile.GetRelayers(), f.profile.KeySets[optimistic.RoleProposer].Members} {
			primary, _ := f.separateAgents(pair)
			f.delayFramesOf(primary, 100*time.Millisecond)
		}
		f.send(4 * time.Second)
		f.injectRandomFaults(rand.New(rand.NewPCG(seed, 0)), 10*time.Second)
		f.send(10 * time.Second)
		f.World.RunFor(6 * time.Second)
		f.savedCount = f.getOverview(source).Totals.Saved
		f.waitForExecution(3 * time.Second)
		f.waitForRelease()
	}
}
