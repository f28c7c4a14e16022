package ledger

import (
	"testing"
	"time"
)

// resumeSuspended resumes a paused replica whose monotonic clock has not counted the time since pausedAt.
func (g *testGroup) resumeSuspended(replica *testReplica, pausedAt time.Duration) {
	replica.env = suspendedEnvironment{Environment: replica.env, suspendedTime: g.world.Elapsed() - pausedAt}
	g.world.Resume(replica.name)
}

// The followers elect a leader before the next heartbeat, so the previous leader has only answered their polls.
func TestRestartedFollowersTakeTheTimeOfTheirLeader(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		for range len(g.replicas) - 1 {
			g.start(g.waitForLeader())
			g.world.RunFor(time.Second + time.Duration(seed)*5*time.Millisecond)
		}
		followers := g.getOthers(g.waitForLeader())
		g.start(followers...)
		g.setClocks(48*time.Hour, followers...)
		g.world.RunFor(time.Second)
		g.checkOffsets(0, 48*time.Hour)
	})
}

func TestLeaderFailsDuringClockStep(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		step := []time.Duration{4 * time.Second, -48 * time.Hour, 48 * time.Hour}[seed%3]
		g.commitNext()
		stopLoad := g.startLoad(30 * time.Millisecond)
		for _, replica := range g.replicas {
			g.world.After(time.Duration(g.world.Random().Int64N(int64(2*time.Second))), func() { g.setClocks(step, replica) })
		}
		leader := g.waitForLeader()
		g.world.PowerOff(leader.name)
		g.world.RunFor(3 * time.Second)
		for _, replica := range append([]*testReplica{leader}, g.replicas...) {
			g.start(replica)
			g.world.RunFor(time.Duration(seed%5)*200*time.Millisecond + 100*time.Millisecond)
		}
		stopLoad()
		g.checkOffsets(0, step)
		g.checkWindows()
	})
}

// NTP corrects a clock by a slew, which changes the rate of the monotonic clock too.
func TestSlewOfTheLeadersClockNeedsNoOperator(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		leader := g.waitForLeader()
		const stepCount = 2000
		step, env := []time.Duration{1, -1}[seed/5]*time.Millisecond, leader.env
		for index := range time.Duration(stepCount + 1) {
			g.setClocks((stepCount-index)*step, leader)
			leader.env = suspendedEnvironment{Environment: env, suspendedTime: index * step}
			g.world.RunFor([]time.Duration{12, 300}[seed%2] * time.Millisecond)
		}
		g.checkOffsets(0, 0)
	})
}

func TestDriftOfAllClocksIsFollowed(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, nil)
		g.commitNext()
		// 150 parts per million, corrected in steps.
		step, offset := []time.Duration{90, -90}[seed%2]*time.Millisecond, time.Duration(0)
		for range 12 {
			g.world.RunFor(10 * time.Minute)
			offset += step
			g.setClocks(offset, g.replicas...)
			g.start(g.waitForLeader())
		}
		g.world.RunFor(time.Second)
		g.checkOffsets(offset, 0)
	})
}
