package ledger

import (
	"testing"
	"time"
)

const longFinalityDelay = 12 * time.Second

func useLongFinality(config *Config) { config.FinalityDelay, config.CommitInterval = 12_000, time.Hour }

// restartBriefly restarts, by seed, all replicas with the saved times of all or of one, or a majority with none.
func (g *testGroup) restartBriefly(seed uint64) {
	stopped, keepingTime := g.replicas, [][]*testReplica{g.replicas, g.replicas[:1], nil}[seed%3]
	if keepingTime == nil {
		stopped = g.getOthers(g.getOthers(g.waitForLeader())[0])
	}
	g.runOutage(200*time.Millisecond, stopped, keepingTime)
	g.start(stopped...)
}

// The group checks every block's finality delay in true time.
func TestRestartAfterAForwardStepShortensNoFinalityDelay(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		for _, step := range []time.Duration{230 * time.Millisecond, 30 * time.Second} {
			g := newTestGroup(t, seed, 4+int(seed%2), useLongFinality)
			g.submitNext(g.waitForLeader())
			g.world.RunFor(1500 * time.Millisecond)
			if g.setClocks(step, g.replicas...); step > time.Second {
				g.world.RunFor(500 * time.Millisecond)
				g.acceptClockOffset()
			}
			g.submitNext(g.waitForLeader())
			if g.world.RunFor(2 * time.Second); seed > 9 {
				g.runOutage(200*time.Millisecond, g.replicas, nil)
				g.start(g.replicas...)
			} else {
				g.restartBriefly(seed)
			}
			g.world.RunFor(longFinalityDelay + 2*time.Second)
			if admittedCount := g.countAdmittedBlocks(); admittedCount != 2 {
				t.Fatalf("after a step of %s, %d blocks with a transaction are applied, expected 2", step, admittedCount)
			}
		}
	})
}

func (g *testGroup) countAdmittedBlocks() (count int) {
	for _, block := range g.blocks {
		if block.admission.blockTime != 0 {
			count++
		}
	}
	return count
}

// The group checks that a read sees every block that was applied before it.
func TestRestartAfterABackwardStepCausesNoStaleRead(t *testing.T) {
	runSeeds(t, 9, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%2), useLongFinality)
		leader := g.waitForLeader()
		g.setClocks(-5*time.Second, g.replicas...)
		g.world.RunFor(500 * time.Millisecond)
		g.submitNext(leader)
		g.waitUntil("the block", 2*longFinalityDelay, func() bool { return g.countAdmittedBlocks() == 1 })
		g.acceptClockOffset()
		g.world.RunFor(700 * time.Millisecond)
		g.restartBriefly(seed)
		var results []*outcome
		g.repeat(100*time.Millisecond, func() { results = append(results, g.read(g.replicas[len(results)%len(g.replicas)])) })
		g.world.RunFor(2 * longFinalityDelay)
		g.expectCode(results[len(results)-1], "")
	})
}

func TestRestartBeforeTheBlockOfASmallStepShortensNoWindow(t *testing.T) {
	runSeeds(t, 9, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%2), nil)
		g.commitNext()
		g.setClocks(230*time.Millisecond, g.replicas...)
		g.world.RunFor(650 * time.Millisecond)
		g.restartBriefly(seed)
		g.commitNext()
		g.checkWindowsWithoutSteps(maxWindowShortening)
	})
}

// The block of the first step is in the open entry when the second step starts a new sum.
func TestCrashBeforeTheEntryOfAStepShortensNoWindow(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%2), func(config *Config) { config.FinalityDelay = 6000 })
		leader := g.waitForLeader()
		g.startLoad(10 * time.Millisecond)
		g.world.RunFor(3 * time.Second)
		g.waitUntil("a new entry", 2*time.Second, func() bool { return len(leader.proposer.openEntry.blocks) == 1 })
		for _, offset := range []time.Duration{200 * time.Millisecond, 220 * time.Millisecond} {
			g.setClocks(offset, g.replicas...)
			g.world.RunFor(350 * time.Millisecond)
		}
		g.world.PowerOff(leader.name)
		g.world.RunFor(10 * time.Second)
		g.checkWindowsWithoutSteps(maxWindowShortening)
	})
}

// The saved time of the replica that has missed the backward step is the latest, and has no recent step.
func TestOutdatedSavedTimeHidesNoForwardStep(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%2), useLongFinality)
		outdated := g.getOthers(g.waitForLeader())[0]
		g.world.RunFor(time.Second)
		bounds, _ := outdated.GetTimeBounds()
		stoppedAt, running := g.world.Elapsed(), g.getOthers(outdated)
		g.world.PowerOff(outdated.name)
		stepClocks := func(offset time.Duration) {
			g.setClocks(offset, g.replicas...)
			g.world.RunFor(500 * time.Millisecond)
			g.acceptClockOffset()
		}
		stepClocks(-10 * time.Second)
		g.world.RunFor(time.Minute)
		g.submitNext(g.waitForLeader())
		g.world.RunFor(time.Second)
		stepClocks(-100 * time.Millisecond)
		g.world.RunFor(2 * time.Second)
		g.runOutage(200*time.Millisecond, running, running)
		outdated.savedTime = new(bounds.Advance(g.world.Elapsed() - stoppedAt))
		g.start(g.replicas...)
		g.waitUntil("the block", 2*longFinalityDelay, func() bool { return g.countAdmittedBlocks() == 1 })
	})
}
