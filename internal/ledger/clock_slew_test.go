package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/monotonic"
)

// slewedEnvironment has the runtime's monotonic clock, on a machine whose system clock has gained *offset.
type slewedEnvironment struct {
	actor.Environment
	clock *monotonic.Clock
	start time.Duration
}

func newSlewedEnvironment(env actor.Environment, offset *time.Duration) slewedEnvironment {
	readSystem := func() time.Duration { return env.Elapsed() + *offset }
	return slewedEnvironment{Environment: env, clock: monotonic.NewClock(readSystem, env.Elapsed), start: env.Elapsed()}
}

func (e slewedEnvironment) Elapsed() time.Duration { return e.start + e.clock.Elapsed() }

// runSlew changes the rate of the wall clocks and monotonic clocks of slewed alike, under load. It returns their gain.
func (g *testGroup) runSlew(gainDivisor, duration time.Duration, slewed ...*testReplica) (offset time.Duration) {
	for _, replica := range slewed {
		replica.env.Environment = newSlewedEnvironment(replica.env.Environment, &offset)
	}
	const interval = 12 * time.Millisecond
	for index := range duration / interval {
		offset += interval / gainDivisor
		g.setClocks(offset, slewed...)
		if index%8 == 0 {
			g.submitNext(g.waitForLeader())
		}
		g.world.RunFor(interval)
	}
	g.commitNext()
	return offset
}

// checkWindowsWithoutSteps is checkWindows for the block time that the blocks' ClockSteps leave.
func (g *testGroup) checkWindowsWithoutSteps(limit time.Duration) {
	g.t.Helper()
	var stepSum time.Duration
	minOffset := eventloop.Never
	for index, block := range g.blocks {
		if stepSum += block.clockStep.Std(); block.admission.blockTime != 0 {
			offset := block.admission.blockTime.Std().Sub(block.admission.admittedAt) - stepSum
			if minOffset = min(minOffset, offset); offset-minOffset > limit {
				g.t.Fatalf("a window that ends at block %d is %s shorter in true time, expected at most %s", index+1, offset-minOffset, limit)
			}
		}
	}
}

func useMonotonicLead(config *Config) { config.MaxMonotonicLead = monotonic.MaxLead }

func TestSlewOfMostClocksIsReportedAsAStep(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, useMonotonicLead)
		g.commitNext()
		offset := g.runSlew(12, 24*time.Second, g.replicas...)
		block := g.blocks[len(g.blocks)-1]
		gain, reported := block.time.Std().Sub(block.admission.admittedAt), g.waitForLeader().GetStatus().ClockOffset.Std()
		if gain > 370*time.Millisecond || (gain+reported-offset).Abs() > 50*time.Millisecond {
			t.Fatalf("of a slew by %s, block time gains %s and the leader reports %s", offset, gain, reported)
		}
	})
}

// The group also checks every block's finality delay in true time.
func TestSlewShortensNoDelayAndNoWindow(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, useMonotonicLead)
		g.commitNext()
		leader := g.waitForLeader()
		slewed := [][]*testReplica{g.replicas, {leader}, g.getOthers(leader)[:1]}[seed%3]
		g.runSlew([]time.Duration{12, 2000}[seed%2], time.Minute, slewed...)
		g.checkWindowsWithoutSteps(2 * maxWindowShortening)
	})
}

func TestSmallClockStepShortensNoWindow(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		for offset := 80 * time.Millisecond; offset < clock.MaxClockStep; offset += 80 * time.Millisecond {
			g.setClocks(offset, g.replicas...)
			if g.world.RunFor(time.Second); seed%2 == 0 {
				g.start(g.waitForLeader())
			}
			g.checkOffsets(offset, 0)
		}
		g.checkWindowsWithoutSteps(maxWindowShortening)
	})
}

// The second step is the new leader's, before it closes blocks and while the block of the first one is not final.
func TestClockStepsOnBothSidesOfAHandoverShortenNoWindow(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), func(config *Config) { config.FinalityDelay = 3000 })
		g.commitNext()
		leader := g.waitForLeader()
		g.startLoad(10 * time.Millisecond)
		g.world.RunFor(time.Second)
		g.setClocks(80*time.Millisecond, g.replicas...)
		g.world.RunFor(1500 * time.Millisecond)
		g.world.Post(leader.name, func() { leader.env.RunEvent(leader.handOverLeadership) })
		g.waitUntil("end of the leadership", 5*time.Second, func() bool { return !leader.node.IsLeader() })
		g.setClocks(160*time.Millisecond, g.replicas...)
		g.world.RunFor(5 * time.Second)
		g.checkWindowsWithoutSteps(maxWindowShortening)
	})
}

func TestDriftLengthensNoWindow(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	g.commitNext()
	g.runSlew(10_000, 2*time.Minute, g.replicas...)
	for index, block := range g.blocks {
		if block.clockStep != 0 {
			t.Fatalf("at a drift of 100 ppm, block %d has a ClockStep of %d ms, expected 0", index+1, block.clockStep)
		}
	}
}
