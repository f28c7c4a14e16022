package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/election"
	"github.com/fallowmere/hopgate/ir"
)

func useLowBusyRate(config *Config) { config.BusyLogRate = 25_000 }

// startBusyLoad makes the log grow by 50 KB/s, which is above the rate of useLowBusyRate.
func (g *testGroup) startBusyLoad() (stop func()) {
	return g.repeat(20*time.Millisecond, func() {
		if leader := g.findLeader(); leader != nil {
			g.sentCount++
			g.submit(leader, fmt.Sprint(g.sentCount, strings.Repeat(" ", 1000)))
		}
	})
}

func TestBusyLedgerAndItsAgentsReplaceAHungLeaderInHalfASecond(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), func(config *Config) {
			useLowBusyRate(config)
			config.FinalityDelay = 400 + ir.Duration(seed%3)*25
			if seed > 8 {
				config.FinalityDelay = []ir.Duration{2000, 5000}[seed/2%2]
			}
		})
		agent, oldLeader := g.startAgent(), g.waitForLeader()
		g.subscribe(agent)
		defer g.startBusyLoad()()
		if g.config.FinalityDelay > ir.Second { // The entries become short after one window at the busy rate.
			g.world.RunFor(4 * time.Second)
		}
		g.world.RunFor(12*time.Second + time.Duration(seed)*37*time.Millisecond)
		hasNewLeader, isCutOff := false, seed%2 == 0
		agent.WatchLeader(func() { hasNewLeader = true })
		if isCutOff {
			g.world.Partition(getNames(oldLeader), append(getNames(g.getOthers(oldLeader)...), "agent"))
		} else {
			g.world.Pause(oldLeader.name)
		}
		g.waitUntil("new leader that the agent knows", 520*time.Millisecond, func() bool { return hasNewLeader })
		if isCutOff {
			g.waitUntil("step-down", 200*time.Millisecond, func() bool { return !oldLeader.GetStatus().Leader })
		}
	})
}

func TestHungLeaderIsReplacedInHalfASecondEarlyInALoad(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), useLowBusyRate)
		leader := g.waitForLeader()
		g.world.RunFor(time.Duration(seed-1) * 700 * time.Millisecond)
		defer g.startBusyLoad()()
		g.world.RunFor(5 * time.Second)
		g.world.Pause(leader.name)
		g.waitForSuccessor(leader, 570*time.Millisecond)
	})
}

func TestOnlyTheNextLeaderOfABusyLedgerStaysConnectedToItsAgents(t *testing.T) {
	g := newTestGroup(t, 1, 5, useLowBusyRate)
	agent, leader := g.startAgent(), g.waitForLeader()
	g.subscribe(agent)
	listFollowersThatSend := func() (names []string) {
		g.world.Filter = func(from, to string, _ []byte) bool {
			if to == "agent" && from != leader.name && !slices.Contains(names, from) {
				names = append(names, from)
			}
			return true
		}
		g.world.RunFor(6 * time.Second)
		g.world.Filter = nil
		return names
	}
	stopLoad := g.startLoad(20 * time.Millisecond)
	g.world.RunFor(12 * time.Second)
	if names := listFollowersThatSend(); len(names) > 0 {
		t.Errorf("%v send to the agent of a ledger that is not busy, expected none", names)
	}
	stopLoad()
	defer g.startBusyLoad()()
	g.world.RunFor(14 * time.Second)
	names := listFollowersThatSend()
	g.world.Pause(leader.name)
	if expected := getNames(g.waitForSuccessor(leader, time.Second)); !slices.Equal(names, expected) {
		t.Errorf("%v have sent to the agent, expected %v", names, expected)
	}
}

func TestSuccessorOfAHungLeaderWithWorkTellsTheAgentsAtOnce(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		agent, oldLeader := g.startAgent(), g.waitForLeader()
		g.subscribe(agent)
		defer g.startLoad(20 * time.Millisecond)()
		g.world.RunFor(6*time.Second + time.Duration(seed)*37*time.Millisecond)
		hasNewLeader := false
		agent.WatchLeader(func() { hasNewLeader = true })
		g.world.Pause(oldLeader.name)
		g.waitForSuccessor(oldLeader, 2*time.Second)
		g.waitUntil("new leader that the agent knows", 5*time.Millisecond, func() bool { return hasNewLeader })
	})
}

func TestOnlyASteadyLogShortensTheElectionTimeout(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, useLowBusyRate)
		leader := g.waitForLeader()
		term := leader.node.GetTerm()
		pauseAfterAppend := func(duration time.Duration) {
			lastIndex := leader.log.GetLast().Index
			g.waitUntil("append", time.Second, func() bool { return leader.log.GetLast().Index > lastIndex })
			g.world.Pause(leader.name)
			g.world.RunFor(duration)
			g.world.Resume(leader.name)
		}
		stopLoad := g.startLoad(20 * time.Millisecond)
		g.world.RunFor(12 * time.Second)
		pauseAfterAppend(650 * time.Millisecond)
		stopLoad()
		// A short stall announces the longer ones of an overload.
		stopLoad = g.startBusyLoad()
		g.world.RunFor(12 * time.Second)
		for _, duration := range []time.Duration{400 * time.Millisecond, 650 * time.Millisecond, 650 * time.Millisecond} {
			pauseAfterAppend(duration)
			g.world.RunFor(2 * time.Second)
		}
		g.world.RunFor(12*time.Second + time.Duration(seed)*37*time.Millisecond)
		stopLoad()
		if g.world.RunFor(2 * time.Second); g.findLeader() != leader || leader.node.GetTerm() != term {
			t.Fatalf("the term has changed from %d to %d", term, leader.node.GetTerm())
		}
	})
}

func TestFollowersThatStallThemselvesKeepTheLongTimeout(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, useLowBusyRate)
		leader := g.waitForLeader()
		defer g.startBusyLoad()()
		g.world.RunFor(12 * time.Second)
		term, lastIndex := leader.node.GetTerm(), leader.log.GetLast().Index
		g.waitUntil("append", time.Second, func() bool { return leader.log.GetLast().Index > lastIndex })
		g.world.RunFor(2 * time.Millisecond)
		for _, replica := range g.replicas {
			g.world.Pause(replica.name)
		}
		g.world.RunFor(640 * time.Millisecond)
		for _, follower := range g.getOthers(leader) {
			g.world.Resume(follower.name)
		}
		g.world.RunFor(40 * time.Millisecond)
		g.world.Resume(leader.name)
		if g.world.RunFor(2 * time.Second); leader.node.GetTerm() != term {
			t.Fatalf("the term has changed from %d to %d", term, leader.node.GetTerm())
		}
	})
}

// stopIntermittently lets replica run for 50 ms in each 500 ms.
func (g *testGroup) stopIntermittently(replica *testReplica) (stop func()) {
	return g.repeat(500*time.Millisecond, func() {
		g.world.Pause(replica.name)
		g.world.After(450*time.Millisecond, func() { g.world.Resume(replica.name) })
	})
}

func TestLeaderThatRunsATenthOfTheTimeHandsOver(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		oldLeader := g.waitForLeader()
		if seed%2 == 0 {
			defer g.startLoad(20 * time.Millisecond)()
		}
		g.world.RunFor(time.Second + time.Duration(seed)*37*time.Millisecond)
		defer g.stopIntermittently(oldLeader)()
		g.waitUntil("other leader", 4*time.Second, func() bool { return g.findLeader() != nil && g.findLeader() != oldLeader })
	})
}

func TestLedgerWhoseMembersAreAllShortOfCPUSeldomHandsOver(t *testing.T) {
	g := newTestGroup(t, 1, 4, nil)
	term := g.waitForLeader().node.GetTerm()
	for _, replica := range g.replicas {
		defer g.stopIntermittently(replica)()
	}
	g.world.RunFor(election.LateHandoverInterval)
	if changeCount := g.waitForLeader().node.GetTerm() - term; changeCount > uint64(len(g.replicas)) {
		t.Fatalf("the leader has changed %d times, expected at most once per member", changeCount)
	}
}

func TestBurstDoesNotMakeASlowlyGrowingLogSteady(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, useLowBusyRate)
		leader := g.waitForLeader()
		defer g.startLoad(20 * time.Millisecond)()
		g.world.RunFor(12 * time.Second)
		for index := range 500 { // The mean rate since the start is then above BusyLogRate.
			g.submit(leader, fmt.Sprint("burst ", index, strings.Repeat(" ", 1000)))
		}
		g.world.RunFor(time.Second)
		term, lastIndex := leader.node.GetTerm(), leader.log.GetLast().Index
		g.waitUntil("append", time.Second, func() bool { return leader.log.GetLast().Index > lastIndex })
		g.world.Pause(leader.name)
		g.world.RunFor(650 * time.Millisecond)
		g.world.Resume(leader.name)
		if g.world.RunFor(2 * time.Second); leader.node.GetTerm() != term {
			t.Fatalf("the term has changed from %d to %d", term, leader.node.GetTerm())
		}
	})
}
