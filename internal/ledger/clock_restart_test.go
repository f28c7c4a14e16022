package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/longtest"
)

// moveTimeBack makes the ledger follow two backward steps, and then corrects the clocks in one step, which the
// ledger refuses. It returns by how much block time is behind.
func (g *testGroup) moveTimeBack() time.Duration {
	const step = 200 * time.Millisecond
	for _, offset := range []time.Duration{-step, -2 * step, 0} {
		g.setClocks(offset, g.replicas...)
		g.world.RunFor(time.Second)
	}
	g.checkOffsets(-2*step, 2*step)
	return 2 * step
}

// In seeds above 8, the next leader has restarted since the steps, so it has not observed them.
func TestMemberThatMissedBackwardStepsAllowsNoForwardStep(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5+int(seed%3), nil)
		g.commitNext()
		leader := g.waitForLeader()
		followers := g.getOthers(leader)
		g.world.Partition(getNames(followers[0]), getNames(g.getOthers(followers[0])...))
		lag := g.moveTimeBack()
		if seed > 8 {
			for _, follower := range followers[1:] {
				g.start(follower)
				g.world.RunFor(time.Second)
			}
		}
		g.world.PowerOff(leader.name)
		g.world.Heal()
		g.world.RunFor(3 * time.Second)
		g.checkOffsets(-lag, lag)
	})
}

// The outdated member takes part in the group's restart, and then starts with the same saved time at an election.
func TestSavedTimeFromBeforeBackwardStepsAllowsNoForwardStep(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5+int(seed%3), nil)
		g.commitNext()
		outdated, stoppedAt := g.getOthers(g.waitForLeader())[0], g.world.Elapsed()
		bounds, _ := outdated.GetTimeBounds()
		g.world.PowerOff(outdated.name)
		lag := g.moveTimeBack()
		g.runOutage(time.Second, g.getOthers(outdated), g.getOthers(outdated))
		outdated.savedTime = new(bounds.Advance(g.world.Elapsed() - stoppedAt))
		g.start(g.replicas...)
		g.world.RunFor(time.Second)
		g.checkOffsets(-lag, lag)
		g.world.PowerOff(g.waitForLeader().name)
		outdated.savedTime = new(bounds.Advance(g.world.Elapsed() - stoppedAt))
		g.start(outdated)
		g.world.RunFor(3 * time.Second)
		g.checkOffsets(-lag, lag)
	})
}

// The followers' monotonic clocks gain on the leader's, so the saved times of their start appear to be ahead.
func TestOldSampleOfTheLedgerTimeAllowsNoForwardStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		g.runOutage(time.Second, g.replicas, g.replicas)
		g.start(g.replicas...)
		g.checkOffsets(0, 0)
		leader := g.waitForLeader()
		for range 100 { // 500 ms at 167 parts per million
			for _, follower := range g.getOthers(leader) {
				env, isWrapped := follower.env.Environment.(suspendedEnvironment)
				if !isWrapped {
					env.Environment = follower.env.Environment
				}
				env.suspendedTime -= 5 * time.Millisecond
				follower.env.Environment = env
			}
			g.world.RunFor(30 * time.Second)
		}
		const step = 400 * time.Millisecond
		g.setClocks(step, g.replicas...)
		g.checkOffsets(0, step)
		g.world.PowerOff(leader.name)
		g.world.RunFor(3 * time.Second)
		g.checkOffsets(0, step)
	})
}

// The second of two refused steps omits one clock, and is undone while every machine reboots.
func TestUnchangedClockKeepsARefusedStepAcrossReboots(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		const step = 4 * time.Second
		g.setClocks(step, g.replicas...)
		g.checkOffsets(0, step)
		g.setClocks(2*step, g.replicas[1:]...)
		g.checkOffsets(0, 2*step)
		g.runOutage(time.Second, g.replicas, nil)
		g.setClocks(step, g.replicas...)
		g.start(g.replicas...)
		g.world.RunFor(time.Second)
		g.checkOffsets(0, step)
	})
}
