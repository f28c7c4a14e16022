package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

var machineFaults = map[string]func(*actortest.Machine){
	"slow disk":    func(m *actortest.Machine) { m.OffloadDelay = 150 * time.Millisecond },
	"slow network": func(m *actortest.Machine) { m.SendDelay, m.RetransmissionRate = 100*time.Millisecond, 0.02 },
	"busy CPU":     func(m *actortest.Machine) { m.ForeignLoad = m.Capacity },
}

// newGroupOnMachines returns a group whose replicas have one machine each.
func newGroupOnMachines(t testing.TB, seed uint64, size int, configure func(*Config)) *testGroup {
	g := newTestGroup(t, seed, size, configure)
	for _, replica := range g.replicas {
		g.world.AddMachine(2*actor.Core, replica.name).OperationCost = 50 * time.Microsecond
	}
	return g
}

func runMachineFaults(t *testing.T, test func(t *testing.T, inject func(*actortest.Machine))) {
	t.Parallel()
	for name, inject := range machineFaults {
		t.Run(name, func(t *testing.T) { test(t, inject) })
	}
}

// startBulkLoad submits about 2 MB/s.
func (g *testGroup) startBulkLoad() (stop func()) {
	return g.repeat(20*time.Millisecond, func() {
		if leader := g.findLeader(); leader != nil {
			g.sentCount++
			g.submit(leader, fmt.Sprint("bulk ", g.sentCount, strings.Repeat(".", 40_000)))
		}
	})
}

func TestRolesLeaveAnImpairedMachine(t *testing.T) {
	runMachineFaults(t, func(t *testing.T, inject func(*actortest.Machine)) {
		g := newGroupOnMachines(t, 1, 5, nil)
		impaired := g.waitForLeader()
		g.subscribe(g.startAgent())
		g.startLoad(20 * time.Millisecond)
		g.world.RunFor(3 * time.Second)
		inject(g.world.GetMachine(impaired.name))
		g.world.RunFor(12 * time.Second)
		for range 60 {
			if leader := g.findLeader(); leader == impaired || leader.hardState.Term != genesisTerm+2 {
				t.Fatalf("%s leads in term %d, expected one handover", leader.name, leader.hardState.Term)
			}
			for _, replica := range g.replicas {
				if replica.IsImpaired() != (replica == impaired) {
					t.Fatalf("IsImpaired of %s is %t at %s", replica.name, replica.IsImpaired(), g.world.Elapsed())
				}
			}
			g.world.RunFor(time.Second)
		}
	})
}

func TestSigningLeavesAnImpairedMachine(t *testing.T) {
	runMachineFaults(t, func(t *testing.T, inject func(*actortest.Machine)) {
		g := newGroupOnMachines(t, 1, 5, nil)
		g.subscribe(g.startAgent())
		g.startLoad(20 * time.Millisecond)
		g.world.RunFor(3 * time.Second)
		isSigner := func(r *testReplica) bool { return r.certifier.isSignerRequested }
		signer := g.replicas[slices.IndexFunc(g.replicas, isSigner)]
		inject(g.world.GetMachine(signer.name))
		g.world.RunFor(12 * time.Second)
		signatureCount := signer.counters.Signatures
		g.world.RunFor(20 * time.Second)
		if added := signer.counters.Signatures - signatureCount; added > 0 {
			t.Fatalf("%s made %d more signatures, expected none", signer.name, added)
		}
	})
}

func TestNothingMovesWithoutABetterMachine(t *testing.T) {
	runMachineFaults(t, func(t *testing.T, inject func(*actortest.Machine)) {
		shared, separate := newTestGroup(t, 1, 5, nil), newGroupOnMachines(t, 1, 5, nil)
		shared.world.AddMachine(2*actor.Core, shared.config.Replicas...)
		for _, g := range []*testGroup{shared, separate} {
			leader := g.waitForLeader()
			for _, replica := range g.replicas {
				inject(g.world.GetMachine(replica.name))
			}
			g.startLoad(20 * time.Millisecond)
			g.world.RunFor(time.Minute)
			if leader.counters.Handovers > 0 || slices.ContainsFunc(g.replicas, (*testReplica).IsImpaired) {
				t.Fatalf("%d handovers, or a replica is impaired, among equal machines", leader.counters.Handovers)
			}
		}
	})
}

// The load follows the leader, so that handovers continue at their highest rate.
func TestHandoversAreShortSafeAndRateLimited(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		g := newGroupOnMachines(t, seed, 4+int(seed), nil)
		leader, servedAt := g.waitForLeader(), g.world.Elapsed()
		var submissions []*outcome
		stop := g.repeat(5*time.Millisecond, func() {
			submissions = append(submissions, g.submitNext(leader))
			g.readWith(leader, func(r *Replica, done func(statemachine.Machine, *ir.Error)) { r.readByLease(0, done) })
			if current := g.findLeader(); current != nil && current.handover.successor == nil {
				g.world.GetMachine(leader.name).ForeignLoad = 0
				leader, servedAt = current, g.world.Elapsed()
				g.world.GetMachine(leader.name).ForeignLoad = 2 * actor.Core
			}
			if pause := g.world.Elapsed() - servedAt; pause > 15*time.Millisecond {
				t.Fatalf("no leader has served for %s", pause)
			}
		})
		g.world.RunFor(80 * time.Second)
		stop()
		g.checkConvergence()
		if count := leader.hardState.Term - genesisTerm - 1; count != 4 {
			t.Errorf("%d handovers in 80 s, expected 2 at once and 1 per 30 s", count)
		}
		for _, submission := range submissions {
			if !submission.isDone || submission.err != nil && submission.err.Code != ir.CodeNotLeader {
				t.Fatalf("a submission has the unknown result %+v", submission)
			}
		}
	})
}

func TestLeaderContinuesIfItsSuccessorFails(t *testing.T) {
	g := newGroupOnMachines(t, 1, 5, nil)
	leader := g.waitForLeader()
	g.startLoad(20 * time.Millisecond)
	machineFaults["busy CPU"](g.world.GetMachine(leader.name))
	g.waitUntil("handover", 15*time.Second, func() bool { return leader.handover.successor != nil })
	g.world.PowerOff(leader.handover.successor.name)
	g.expectCode(g.submitNext(leader), ir.CodeNotLeader)
	g.world.RunFor(handoverTimeout)
	g.expectCode(g.submitNext(leader), "")
}

func TestBusyLeaderThatHangsIsReplacedQuickly(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 7, nil)
		hung, agent, changeCount := g.waitForLeader(), g.startAgent(), 0
		g.subscribe(agent)
		stop := g.startBulkLoad()
		g.world.RunFor(newLeaderHoldoff + time.Second + time.Duration(seed)*31*time.Millisecond)
		agent.WatchLeader(func() { changeCount++ })
		g.world.Pause(hung.name)
		g.waitUntil("agent with a new leader", 450*time.Millisecond, func() bool { return changeCount == 1 })
		g.world.Resume(hung.name)
		g.world.RunFor(newLeaderHoldoff + time.Second)
		stop()
		g.world.RunFor(10 * time.Second)
		if changeCount != 1 {
			t.Fatalf("%d leader changes, expected none at the end of the load", changeCount-1)
		}
	})
}

func TestBusyLeaderThatIsCutOffTurnsClientsAway(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 7, nil)
	leader := g.waitForLeader()
	isRefusing := func() bool {
		_, isSelf := leader.GetLeader()
		return !isSelf
	}
	g.startBulkLoad()
	if g.world.RunUntil(isRefusing, newLeaderHoldoff+time.Second) {
		t.Fatal("the connected leader turns clients away")
	}
	g.world.Partition(getNames(leader), getNames(g.getOthers(leader)...))
	g.waitUntil("refusal", shortElectionTimeout+shortHeartbeatInterval, isRefusing)
}

func TestLeaderAddsNoBlockDuringAHandover(t *testing.T) {
	t.Parallel()
	g := newGroupOnMachines(t, 1, 5, nil)
	leader := g.waitForLeader()
	g.expectCode(g.submit(leader, fmt.Sprint("wake ", g.world.Now().Add(600*time.Millisecond).UnixMilli())), "")
	g.world.Pause(leader.peers[0].name)
	leader.runEvent(func() { leader.startHandover(leader.peers[0], "test") })
	lastIndex := leader.log.last.index
	hasNewBlock := func() bool { return leader.log.last.index > lastIndex }
	if g.world.RunUntil(hasNewBlock, handoverTimeout-time.Millisecond) {
		t.Fatal("the leader made the block for a timer during the handover")
	}
	g.waitUntil("block after the failed handover", time.Second, hasNewBlock)
}

func TestFirstReplicaLeadsANewLedgerAlthoughItStartsLate(t *testing.T) {
	t.Parallel()
	g := newGroupOnMachines(t, 1, 5, nil)
	first := g.replicas[0]
	g.world.Crash(first.name)
	g.waitForLeader()
	g.start(first)
	g.waitUntil("handover", 3*time.Second, func() bool { return g.findLeader() == first })
}

func TestGrowingStallsDoNotDeposeTheLeader(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 7, nil)
	leader := g.waitForLeader()
	g.startBulkLoad()
	g.world.RunFor(newLeaderHoldoff + time.Second)
	for _, stall := range []time.Duration{280, 450, 800, 1300} {
		g.world.Pause(leader.name)
		g.world.RunFor(stall * time.Millisecond)
		g.world.Resume(leader.name)
		g.world.RunFor(100 * time.Millisecond)
		if g.findLeader() != leader {
			t.Fatalf("the leader was deposed in a stall of %d ms", stall)
		}
	}
	g.world.RunFor(extensionDecayDivisor * maxExtension)
	g.world.PowerOff(leader.name)
	g.waitUntil("new leader", 450*time.Millisecond, func() bool { return g.findLeader() != nil })
}
