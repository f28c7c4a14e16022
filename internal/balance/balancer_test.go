package balance

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/wire"
)

const seedCount = 10

// runOnClusters runs test for each seed on 16 and 32 machines of two cores and on 64 of one.
func runOnClusters(t *testing.T, test func(t *testing.T, c *cluster, utilization float64)) {
	t.Parallel()
	for _, size := range []struct {
		machineCount           int
		coreCount, utilization float64
	}{{16, 2, 0.75}, {32, 2, 0.5}, {64, 1, 0.5}} {
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprintf("%dx%g/seed=%d", size.machineCount, size.coreCount, seed), func(t *testing.T) {
				test(t, newCluster(seed, size.machineCount, size.coreCount, size.utilization), size.utilization)
			})
		}
	}
}

func TestRolesConvergeWithoutOscillating(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, utilization float64) {
		for index := range c.roles { // The first elections favour the machines that start first.
			r := &c.roles[index]
			for _, id := range r.machines {
				r.holder = min(r.holder, id)
			}
		}
		before := c.getHighestDemand()
		earlyCount, _ := c.runFor(time.Minute)
		after, converged := c.getHighestDemand(), c.roles
		lateCount, _ := c.runFor(5 * time.Minute)
		t.Logf("RESULT before %.2f after %.2f moves %d later %d", before, after, earlyCount, lateCount)
		for index, r := range c.roles {
			if count := r.moveCount - converged[index].moveCount; count > 1 {
				t.Errorf("role %d moved %d times after the first minute, expected at most once", index, count)
			}
		}
		// A hub's leader cannot be divided.
		if limit := max(utilization, (c.machines[0].baseLoad+hubCost)/c.coreCount) + pressureMargin + leaderCost/c.coreCount; after > limit {
			t.Errorf("the highest demand is %.2f, expected at most %.2f", after, limit)
		}
	})
}

func TestRolesDoNotHerdOntoAnIdleMachine(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, _ float64) {
		// Every role can move to machine 0, and together they would saturate it.
		for index := range c.roles {
			if r := &c.roles[index]; r.holder != 0 {
				r.machines = append(r.machines, 0)
			}
		}
		c.runFor(time.Minute)
		highestDemand, initialCount := c.getHighestDemand(), c.countRoles(0)
		c.machines[0].baseLoad = 0
		moveCount, peakDemand := c.runFor(time.Minute)
		t.Logf("RESULT highest %.2f peak %.2f moves %d", highestDemand, peakDemand, moveCount)
		if c.countRoles(0) <= initialCount || peakDemand >= 1 || c.getDemands()[0] > highestDemand {
			t.Errorf("machine 0 went from %d to %d roles and a demand of %.2f after a peak of %.2f, expected more roles, at most %.2f and below 1",
				initialCount, c.countRoles(0), c.getDemands()[0], peakDemand, highestDemand)
		}
	})
}

func TestRolesLeaveAnImpairedMachineForGood(t *testing.T) {
	for name, fault := range map[string]struct {
		inject  func(*machine)
		timeout time.Duration
	}{
		"disk":    {func(m *machine) { m.localDelay = 300 * time.Millisecond }, 6 * time.Second},
		"network": {func(m *machine) { m.networkDelay = 100 * time.Millisecond }, 6 * time.Second},
		"CPU":     {func(m *machine) { m.baseLoad += 2 }, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnClusters(t, func(t *testing.T, c *cluster, _ float64) {
				c.runFor(time.Minute)
				impaired := c.roles[0].holder
				fault.inject(&c.machines[impaired])
				c.runFor(fault.timeout)
				for range 30 {
					if count := c.countRoles(impaired); count > 0 {
						t.Fatalf("the machine has %d roles at %s", count, c.now)
					}
					c.runFor(time.Second)
				}
			})
		})
	}
}

func TestRolesOfABusyMachineThatSaturatesLeaveOneByOne(t *testing.T) {
	const holderCount = 100
	random, light := rand.New(rand.NewPCG(1, 0)), []Candidate{{Report: Report{Load: actor.Load{Cores: 2}}}}
	moveCounts := map[time.Duration]int{}
	for range holderCount {
		var balancer Balancer
		for now, cause := tickInterval, CauseNone; cause == CauseNone; now += tickInterval {
			holder := Report{Load: actor.Load{Cores: 2, Utilization: 0.8, RunQueueRatio: 3}, MeanUtilization: 0.8}
			if now > 8*time.Second {
				holder.Utilization = 0.95
			}
			if _, cause = balancer.Decide(&holder, light, now, random); cause != CauseNone {
				moveCounts[now.Truncate(time.Second)]++
			}
		}
	}
	if peakCount := slices.Max(slices.Collect(maps.Values(moveCounts))); peakCount > holderCount/4 {
		t.Errorf("%d of %d roles moved in one second", peakCount, holderCount)
	}
}

func TestFluctuatingLoadMovesARoleSeldom(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, _ float64) {
		c.stealDeviation = 0.08
		c.runFor(time.Minute)
		moveCount, demandSum := 0, 0.0
		for range 120 {
			count, _ := c.runFor(time.Second)
			moveCount, demandSum = moveCount+count, demandSum+c.getDemands()[c.roles[0].holder]
		}
		t.Logf("RESULT moves %d hub %.3f", moveCount, demandSum/120)
		if moveCount > roleCount {
			t.Errorf("%d moves in two minutes, expected at most one per role", moveCount)
		}
	})
}

func TestNothingMovesBetweenEquallyImpairedMachines(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, _ float64) {
		for index := range c.machines {
			m := &c.machines[index]
			m.baseLoad, m.networkDelay, m.localDelay = 1.2*c.coreCount, 100*time.Millisecond, 300*time.Millisecond
		}
		if moveCount, _ := c.runFor(time.Minute); moveCount > 0 {
			t.Errorf("%d roles moved", moveCount)
		}
	})
}

func TestDelayThatFollowsARoleMovesItSeldom(t *testing.T) {
	c := newCluster(1, 16, 2, 0.3)
	c.followingDelay = time.Second
	c.runFor(10 * moveInterval)
	if count := c.roles[0].moveCount; count < freeMoveCount || count > freeMoveCount+10 {
		t.Errorf("the role moved %d times in 10 intervals, expected %d to %d", count, freeMoveCount, freeMoveCount+10)
	}
}

func TestOnlyAHolderThatWaitsForItsCPUIsBusy(t *testing.T) {
	idle := []Candidate{{Report: Report{Load: actor.Load{Cores: 2}}}}
	for load, expected := range map[actor.Load]Cause{
		{Cores: 2, Utilization: 0.7, RunQueueRatio: 1}:      CauseBusy,
		{Cores: 2, Utilization: 0.7, LoopBusyFraction: 0.8}: CauseBusy,
		{Cores: 2, Utilization: 1, RunQueueRatio: 3}:        CauseSaturated,
		{Cores: 2, Utilization: 0.7, RunQueueRatio: 0.1}:    CauseNone,
		{Cores: 32, Utilization: 0.7, RunQueueRatio: 1}:     CauseNone,
		{Cores: 2, Utilization: 0.3, LoopBusyFraction: 0.6}: CauseNone,
		{RunQueueRatio: 3}: CauseNone,
	} {
		holder := Report{Load: load, MeanUtilization: load.Utilization}
		if _, cause := ChooseTarget(&holder, idle, rand.New(rand.NewPCG(1, 0))); cause != expected {
			t.Errorf("%+v has the cause %q, expected %q", load, cause, expected)
		}
	}
}

func TestHolderThatFillsItsOwnMachineMovesOnlyToALargerOne(t *testing.T) {
	holder := Report{Load: actor.Load{Cores: 1, Utilization: 1, OwnCores: 0.8, RunQueueRatio: 2}, MeanUtilization: 1}
	for coreCount, expected := range map[float64]Cause{1: CauseNone, 2: CauseSaturated} {
		follower := Report{Load: actor.Load{Cores: coreCount, Utilization: 0.35 / coreCount, OwnCores: 0.3}}
		if _, cause := ChooseTarget(&holder, []Candidate{{Report: follower, Cost: 0.5}}, rand.New(rand.NewPCG(1, 0))); cause != expected {
			t.Errorf("with a follower on %g cores the cause is %q, expected %q", coreCount, cause, expected)
		}
	}
}

func TestReportRoundTrip(t *testing.T) {
	load := actor.Load{Cores: 1.5, Utilization: 0.25, OwnCores: 0.125, RunQueueRatio: 7, LoopBusyFraction: 0.5}
	for _, expected := range []Report{{}, new(Sampler).AddSample(load, time.Hour, time.Second/2, time.Hour)} {
		reader := wire.NewReader(expected.Append(nil))
		if actual := ReadReport(reader); actual != expected || reader.Finish() != nil {
			t.Errorf("decoded %+v with the error %v, expected %+v", actual, reader.Err(), expected)
		}
	}
}

func TestRoundTripIgnoresAStallAndFollowsALastingDelay(t *testing.T) {
	var roundTrip RoundTrip
	for index, step := range []struct{ sample, expected time.Duration }{{1, 1}, {500, 1}, {2, 2}, {100, 2}, {100, 100}} {
		now := time.Duration(index) * time.Second
		if roundTrip.AddSample(step.sample, now); roundTrip.GetDelay(now) != step.expected {
			t.Errorf("the delay after sample %d is %s, expected %s", index, roundTrip.GetDelay(now), step.expected)
		}
	}
	if delay := roundTrip.GetDelay(time.Minute); delay != maxDelay {
		t.Errorf("the delay without samples is %s, expected %s", delay, maxDelay)
	}
}
