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

func TestSaturatedHolderMovesToLessOtherLoad(t *testing.T) {
	holder := Report{Load: actor.Load{Cores: 2, Utilization: 1, OwnCores: 1.25, RunQueueRatio: 1}, MeanUtilization: 1}
	for utilization, expected := range map[float64]Cause{0.4: CauseSaturated, 0.7: CauseNone} {
		follower := Report{Load: actor.Load{Cores: 2, Utilization: utilization, OwnCores: 0.35, RunQueueRatio: 0.5}}
		candidate := Candidate{Report: follower, Cost: EstimateCost(holder.OwnCores - follower.OwnCores)}
		if _, cause := ChooseTarget(&holder, []Candidate{candidate}, rand.New(rand.NewPCG(1, 0))); cause != expected {
			t.Errorf("with a follower at a utilization of %.1f the cause is %q, expected %q", utilization, cause, expected)
		}
	}
}

func TestCandidatesThatOutpaceEachOtherAreComparedWithTheHolder(t *testing.T) {
	holder := Report{Load: actor.Load{Cores: 2, Utilization: 1, RunQueueRatio: 3}, NetworkDelay: 20 * time.Millisecond, LocalDelay: 50 * time.Millisecond}
	light := actor.Load{Cores: 2, Utilization: 0.4}
	candidates := []Candidate{{Report: Report{Load: light, NetworkDelay: 40 * time.Millisecond}}, {Report: Report{Load: light, LocalDelay: 150 * time.Millisecond}}}
	if _, cause := ChooseTarget(&holder, candidates, rand.New(rand.NewPCG(1, 0))); cause != CauseSaturated {
		t.Errorf("the cause is %q, expected %q", cause, CauseSaturated)
	}
}

func TestLateHolderMovesQuicklyOnlyForAClearGain(t *testing.T) {
	for _, test := range []struct {
		workDelay         time.Duration
		targetUtilization float64
		expected          bool
	}{{0, 0.5, false}, {MinLateDelay, 0.5, true}, {MinLateDelay, 0.7, false}, {severeWorkDelay, 0.7, true}, {severeWorkDelay, 0.85, false}} {
		var balancer Balancer
		holder := Report{Load: actor.Load{Cores: 1, Utilization: 1, RunQueueRatio: 3}, MeanUtilization: 0.6, WorkDelay: test.workDelay}
		candidates := []Candidate{{Report: Report{Load: actor.Load{Cores: 1, Utilization: test.targetUtilization}}}}
		random, cause := rand.New(rand.NewPCG(1, 0)), CauseNone
		for now := tickInterval; now <= 1200*time.Millisecond && cause == CauseNone; now += tickInterval {
			_, cause = balancer.Decide(&holder, candidates, now, random)
		}
		if (cause != CauseNone) != test.expected {
			t.Errorf("%+v: the cause within 1.2 s is %q", test, cause)
		}
	}
}

// The loads were measured on one-core machines with tunnels. Each of these moves saturated its target.
func TestHubLeaderStaysUnlessItsTargetHasRoomForItsFrames(t *testing.T) {
	for name, test := range map[string]struct {
		load                actor.Load
		localDelay          time.Duration
		followerUtilization float64
	}{
		"busy":      {actor.Load{Cores: 1, Utilization: 0.83, OwnCores: 0.38, RunQueueRatio: 1.45}, 38 * time.Millisecond, 0.23},
		"saturated": {actor.Load{Cores: 1, Utilization: 0.99, OwnCores: 0.38, RunQueueRatio: 2.1}, 236 * time.Millisecond, 0.4},
	} {
		holder := Report{Load: test.load, MeanUtilization: test.load.Utilization, LocalDelay: test.localDelay}
		getCause := func(coreCount float64) Cause {
			load := actor.Load{Cores: coreCount, Utilization: test.followerUtilization / coreCount, OwnCores: 0.12, RunQueueRatio: 0.5}
			candidate := Candidate{Report: Report{Load: load}, Cost: EstimateCost(holder.OwnCores - load.OwnCores)}
			_, cause := ChooseTarget(&holder, []Candidate{candidate}, rand.New(rand.NewPCG(1, 0)))
			return cause
		}
		if cause := getCause(1); cause != CauseNone {
			t.Errorf("the %s leader moves to one core with the cause %q, expected no move", name, cause)
		}
		if getCause(2) == CauseNone {
			t.Errorf("the %s leader does not move to two cores", name)
		}
		if holder.LocalDelay = maxDelay; getCause(1) != CauseSlow {
			t.Errorf("the %s leader with a local delay of %s has the cause %q, expected %q", name, maxDelay, getCause(1), CauseSlow)
		}
	}
}

// newStolenReport returns the report of a machine of two cores that has had load for long.
func newStolenReport(utilization, stolenFraction float64) Report {
	load := actor.Load{Cores: 2, Utilization: utilization, StolenFraction: stolenFraction, RunQueueRatio: 1}
	return new(Sampler).AddSample(load, 0, 0, 0)
}

func TestStolenTimeDecidesBeforeUtilization(t *testing.T) {
	slowDisk, paused := newStolenReport(0.5, 0), newStolenReport(0.3, 0.4)
	slowDisk.LocalDelay, paused.StolenFraction = time.Second, 0
	for name, test := range map[string]struct {
		holder, candidate Report
		expected          Cause
	}{
		"to a busier machine":           {newStolenReport(0.45, 0.3), newStolenReport(0.7, 0.02), CauseStolen},
		"not back to the idler one":     {newStolenReport(0.8, 0.02), newStolenReport(0.35, 0.3), CauseNone},
		"not by the current value only": {newStolenReport(0.45, 0.3), paused, CauseNone},
		"not for little stolen time":    {newStolenReport(0.45, 0.2), newStolenReport(0.4, 0), CauseNone},
		"not if all have stolen time":   {newStolenReport(0.7, 0.4), newStolenReport(0.65, 0.25), CauseNone},
		"not to a machine that is full": {newStolenReport(0.7, 0.4), newStolenReport(0.88, 0), CauseNone},
		"not to a slow disk":            {newStolenReport(0.7, 0.4), slowDisk, CauseNone},
		"from a slow disk":              {slowDisk, newStolenReport(0.7, 0.4), CauseSlow},
	} {
		if _, cause := ChooseTarget(&test.holder, []Candidate{{Report: test.candidate, Cost: 0.1}}, rand.New(rand.NewPCG(1, 0))); cause != test.expected {
			t.Errorf("%s: the cause is %q, expected %q", name, cause, test.expected)
		}
	}
}

func TestHolderThatIsLateAtEveryOtherTickLeavesLessStolenTime(t *testing.T) {
	var balancer Balancer
	holder, candidates := newStolenReport(0.6, 0.22), []Candidate{{Report: newStolenReport(0.5, 0.02)}}
	random, cause := rand.New(rand.NewPCG(1, 0)), CauseNone
	for now := tickInterval; now <= 5*time.Second && cause == CauseNone; now += tickInterval {
		holder.WorkDelay = now / tickInterval % 2 * MinLateDelay
		_, cause = balancer.Decide(&holder, candidates, now, random)
	}
	if cause != CauseStolen {
		t.Errorf("the cause within 5 s is %q, expected %q", cause, CauseStolen)
	}
}

// The loads are those of a hub's new leader, which moved again after 1.5 s and 2 s.
func TestNewHolderStaysWhileItsTakeoverFillsItsMachine(t *testing.T) {
	var balancer Balancer
	load := actor.Load{Cores: 1, Utilization: 1, StolenFraction: 0.2, OwnCores: 0.3, RunQueueRatio: 2}
	holder, random := Report{Load: load, MeanUtilization: 0.4, WorkDelay: 140 * time.Millisecond}, rand.New(rand.NewPCG(1, 0))
	candidates := []Candidate{{Report: Report{Load: actor.Load{Cores: 1, Utilization: 0.2}}, Cost: 0.4}}
	balancer.RecordTakeover(0)
	now, cause := time.Duration(0), CauseNone
	for cause == CauseNone && now < time.Minute {
		now += tickInterval
		_, cause = balancer.Decide(&holder, candidates, now, random)
	}
	if now < 3*time.Second || now > 4*time.Second {
		t.Errorf("the holder moves %s after its takeover, expected 3 to 4 s", now)
	}
}

// The delays are those of a hub on 16 machines of two cores, which moved four times in 7 s to machines as full.
func TestWaitsForTheCPUAreNoSlowDiskOrNetwork(t *testing.T) {
	for _, test := range []struct {
		runQueueRatio            float64
		networkDelay, localDelay time.Duration
		isSlow                   bool
	}{{8.5, 10, 174, false}, {7.4, 12, 345, false}, {7, 67, 157, false}, {5.5, 40, 87, false}, {4, 100, 10, true}, {4, 5, 400, true}} {
		holder := Report{
			Load:         actor.Load{Cores: 2, Utilization: 0.8, OwnCores: 0.3, RunQueueRatio: test.runQueueRatio},
			NetworkDelay: test.networkDelay * time.Millisecond, LocalDelay: test.localDelay * time.Millisecond,
		}
		candidate := Candidate{Report: Report{Load: actor.Load{Cores: 2, Utilization: 0.69}, NetworkDelay: 3 * time.Millisecond}, Cost: 0.4}
		if _, cause := ChooseTarget(&holder, []Candidate{candidate}, rand.New(rand.NewPCG(1, 0))); (cause == CauseSlow) != test.isSlow {
			t.Errorf("%+v: the cause is %q", test, cause)
		}
	}
}

// The loads are those of 16 machines of two cores at twice their capacity, where leaders moved 218 times in 150 s.
func TestStarvedHolderAmongFullMachinesMovesOnlyToClearRoom(t *testing.T) {
	holder := Report{
		Load: actor.Load{Cores: 2, Utilization: 1, StolenFraction: 0.13, OwnCores: 0.2, RunQueueRatio: 8}, MeanUtilization: 0.9,
		NetworkDelay: 500 * time.Millisecond, LocalDelay: time.Second, WorkDelay: time.Second,
	}
	for _, test := range []struct {
		utilizations []float64
		expected     Cause
	}{{[]float64{0.7, 0.88, 0.95}, CauseNone}, {[]float64{0.7, 0.72, 0.95}, CauseSaturated}, {[]float64{0.5, 0.88, 0.95}, CauseSlow}} {
		var candidates []Candidate
		for _, utilization := range test.utilizations {
			candidates = append(candidates, Candidate{Report: Report{Load: actor.Load{Cores: 2, Utilization: utilization, RunQueueRatio: 4}}, Cost: 0.3})
		}
		if _, cause := ChooseTarget(&holder, candidates, rand.New(rand.NewPCG(1, 0))); cause != test.expected {
			t.Errorf("with followers at %v the cause is %q, expected %q", test.utilizations, cause, test.expected)
		}
	}
}

func TestStandbyHoldsARoleWhileThePrimaryHasStolenTime(t *testing.T) {
	var delegator Delegator
	var sampler Sampler
	random, standby := rand.New(rand.NewPCG(1, 0)), newStolenReport(0.6, 0.01)
	const stolenUntil = 2 * time.Minute
	for now := time.Second; now < stolenUntil+time.Minute; now += time.Second {
		load := actor.Load{Cores: 2, Utilization: 0.4}
		if now < stolenUntil && now%(10*time.Second) < 8*time.Second {
			load.Utilization, load.StolenFraction = 0.7, 0.4
		}
		primary := sampler.AddSample(load, 0, 0, now)
		isDelegated := delegator.Decide(&primary, &standby, 0.1, now, random)
		if !isDelegated && now > minPersistence+slowSpread && now < stolenUntil || isDelegated && now > stolenUntil+returnPersistence+2*meanPeriod {
			t.Fatalf("the delegation is %t at %s, with stolen time until %s", isDelegated, now, stolenUntil)
		}
	}
}

// The first load is that of a hub with 65 links, whose successor on an idle machine then fell 17 s behind.
func TestLeaderThatSaturatesItsOwnHostLeavesOnlyForAnotherCause(t *testing.T) {
	saturated := actor.Load{Cores: 1, Utilization: 1, StolenFraction: 0.28, OwnCores: 0.32, RunQueueRatio: 2}
	stolen, crowded := saturated, saturated
	stolen.StolenFraction, stolen.OwnCores, crowded.OwnCores = 0.5, 0.22, 0.2
	for name, test := range map[string]struct {
		load                 actor.Load
		hasOwnHost, expected bool
	}{
		"its own load": {saturated, true, false}, "a shared host": {saturated, false, true},
		"another tenant's stolen time": {stolen, true, true}, "other programs": {crowded, true, true},
	} {
		holder := Report{Load: test.load, MeanUtilization: 1, LocalDelay: 450 * time.Millisecond, HasOwnHost: test.hasOwnHost}
		follower := Report{Load: actor.Load{Cores: 1, Utilization: 0.2, OwnCores: 0.11, RunQueueRatio: 0.4}}
		candidate := Candidate{Report: follower, Cost: EstimateCost(holder.OwnCores - follower.OwnCores)}
		if _, cause := ChooseTarget(&holder, []Candidate{candidate}, rand.New(rand.NewPCG(1, 0))); (cause != CauseNone) != test.expected {
			t.Errorf("with %s the cause is %q, expected a move: %t", name, cause, test.expected)
		}
	}
}

func TestReportRoundTrip(t *testing.T) {
	load := actor.Load{Cores: 1.5, Utilization: 0.25, StolenFraction: 0.375, OwnCores: 0.125, RunQueueRatio: 7, LoopBusyFraction: 0.5}
	for _, expected := range []Report{{}, new(Sampler).AddSample(load, time.Hour, time.Second/2, time.Hour)} {
		reader := wire.NewReader(expected.Append(nil, true))
		if actual := ReadReport(reader); actual != expected || reader.Finish() != nil {
			t.Errorf("decoded %+v with the error %v, expected %+v", actual, reader.Err(), expected)
		}
	}
}

func TestReportBeforeRulesV5IsThatOfRelease54749450(t *testing.T) {
	released := []byte{0xd0, 0x0f, 0, 0, 0, 0, 0xf4, 0x03, 0xc0, 0x84, 0x3d, 0, 0}
	expected := Report{Load: actor.Load{Cores: 2}, MeanUtilization: 0.5, NetworkDelay: time.Millisecond}
	if actual := expected.Append(nil, false); string(actual) != string(released) {
		t.Errorf("the report is %x, expected %x", actual, released)
	}
	reader := wire.NewReader(released)
	if actual := ReadReport(reader); actual != expected || reader.Finish() != nil {
		t.Errorf("decoded %+v with the error %v, expected %+v", actual, reader.Err(), expected)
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
