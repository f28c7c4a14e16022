package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

func TestLeaderLeavesASlowDiskAfterElections(t *testing.T) {
	t.Parallel()
	g, leader, _ := newLoadedGroup(t, 1, useOwnHosts)
	for range 3 {
		paused := leader
		g.world.Pause(paused.name)
		leader = g.waitForSuccessor(paused, 5*time.Second)
		g.world.Resume(paused.name)
		g.world.RunFor(2 * time.Second)
	}
	impairments["disk"](g, leader)
	g.waitForSuccessor(leader, 5*time.Second)
}

func TestLateLeaderLeavesWithinTwoSeconds(t *testing.T) {
	for _, name := range []string{"disk", "network", "threads"} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 8, func(t *testing.T, seed uint64) {
				g, leader, _ := newLoadedGroup(t, seed, useOwnHosts)
				g.subscribe(g.startAgent())
				g.world.RunFor(time.Second + time.Duration(seed)*130*time.Millisecond)
				impairedAt := g.world.Elapsed()
				impairments[name](g, leader)
				g.waitForSuccessor(leader, 10*time.Second)
				if delay := g.world.Elapsed() - impairedAt; delay > 2*time.Second {
					t.Errorf("the successor leads after %s, expected at most 2 s", delay)
				}
			})
		})
	}
}

func TestLeaderWhoseLogWriteStallsLeavesWithinASecond(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g, leader, _ := newLoadedGroup(t, seed, useOwnHosts)
		g.world.RunFor(time.Second + time.Duration(seed)*130*time.Millisecond)
		delayLogWrites(3*time.Second, leader)
		g.waitForSuccessor(leader, time.Second)
	})
}

func TestBusyLeaderThatIsOnTimeStays(t *testing.T) {
	t.Parallel()
	g, leader, _ := newLoadedGroup(t, 1, useOwnHosts)
	g.setLoad(actor.Load{Cores: 2, Utilization: 0.75, OwnCores: 0.2, RunQueueRatio: 2}, leader)
	if g.world.RunFor(40 * time.Second); leader.counters.Handovers > 0 {
		t.Errorf("%s has handed over", leader.name)
	}
}

// Each member counts the moves of the others too.
func TestLoadThatFollowsTheLeadershipMovesItAtALimitedRate(t *testing.T) {
	t.Parallel()
	g, leader, _ := newLoadedGroup(t, 3, useOwnHosts)
	term := leader.node.GetTerm()
	for range 50 {
		if current := g.findLeader(); current != nil {
			leader = current
		}
		g.setLoad(lightLoad, g.replicas...)
		g.setLoad(saturatedLoad, leader)
		g.world.RunFor(time.Second)
	}
	if moveCount := g.waitForLeader().node.GetTerm() - term; moveCount < 3 || moveCount > 5 {
		t.Errorf("the leadership moved %d times in 50 s, expected 3 at once and then one per 20 s", moveCount)
	}
}
