package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/wire"
)

const testTickInterval = 200 * time.Millisecond

type testRole struct {
	Balancer
	machines []int
	// holder is an index of machines.
	holder    int
	cost      actor.Millicores
	moveCount int
}

// testCluster has 16 machines of two cores, whose noisy load is reported once a second, and 60 roles with 6 processes.
type testCluster struct {
	random    *rand.Rand
	now       time.Duration
	baseLoads [16]actor.Millicores
	reports   [16]Report
	roles     [60]testRole
}

func newTestCluster(seed uint64, baseLoad actor.Millicores) *testCluster {
	c := &testCluster{random: rand.New(rand.NewPCG(seed, 0))}
	for index := range c.baseLoads {
		c.baseLoads[index] = baseLoad
	}
	for index := range c.roles {
		c.roles[index] = testRole{machines: c.random.Perm(len(c.baseLoads))[:6], cost: 100}
	}
	c.roles[0].cost, c.roles[1].cost = 500, 500
	return c
}

func (c *testCluster) getLoads() []actor.Millicores {
	loads := c.baseLoads
	for _, role := range c.roles {
		loads[role.machines[role.holder]] += role.cost
	}
	return loads[:]
}

// runSeconds returns the number of moves, and the highest load of machine 0.
func (c *testCluster) runSeconds(count int) (moveCount int, peakLoad actor.Millicores) {
	for range count {
		loads := c.getLoads()
		peakLoad = max(peakLoad, loads[0])
		for range time.Second / testTickInterval {
			c.now += testTickInterval
			for index := range c.roles {
				moveCount += c.decideMove(&c.roles[index])
			}
		}
		for index, load := range loads {
			idle := max(2*actor.Core-load+actor.Millicores(100*c.random.NormFloat64()), 0)
			measured := actor.MachineLoad{Machine: uint32(index + 1), Capacity: 2 * actor.Core, Idle: idle}
			c.reports[index].Update(measured, 0, 0, time.Second)
		}
	}
	return moveCount, peakLoad
}

func (c *testCluster) decideMove(role *testRole) (moveCount int) {
	var candidates []Candidate
	for _, machine := range role.machines {
		candidates = append(candidates, Candidate{Report: c.reports[machine], Cost: role.cost})
	}
	target, cause := role.Decide(&candidates[role.holder].Report, candidates, c.now, c.random)
	if cause == CauseNone {
		return 0
	}
	role.holder = target
	role.moveCount++
	role.RecordMove(c.now)
	return 1
}

func TestRolesConvergeWithoutOscillating(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(seed, actor.Core)
		before := slices.Max(c.getLoads())
		earlyCount, _ := c.runSeconds(60)
		after := slices.Max(c.getLoads())
		converged := c.roles
		lateCount, _ := c.runSeconds(300)
		for index, role := range c.roles {
			if count := role.moveCount - converged[index].moveCount; count > 1 {
				t.Errorf("seed %d: role %d moved %d times more, expected at most once", seed, index, count)
			}
		}
		t.Logf("seed %d: highest load %d, then %d; %d moves, then %d", seed, before, after, earlyCount, lateCount)
		// The mean load is 1,425, and the margin 300.
		if after > 1725 {
			t.Errorf("seed %d: expected a highest load of at most 1725", seed)
		}
	}
}

func TestRolesDoNotHerdOntoAnIdleMachine(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(seed, 1200)
		c.runSeconds(120)
		highestLoad := slices.Max(c.getLoads())
		// About 22 roles, with 2.5 cores, could move there.
		c.baseLoads[0] = 0
		moveCount, peakLoad := c.runSeconds(60)
		t.Logf("seed %d: %d moves, peak load %d, previous highest load %d", seed, moveCount, peakLoad, highestLoad)
		if peakLoad < actor.Core || peakLoad > highestLoad {
			t.Errorf("seed %d: expected a peak load from 1000 to the previous highest load", seed)
		}
	}
}

func TestReportRoundTrip(t *testing.T) {
	var measured Report
	load := actor.MachineLoad{Machine: 1 << 31, Capacity: 1 << 30, Idle: 1 << 29, Own: 1 << 28}
	measured.Update(load, time.Hour, time.Second/2, time.Hour)
	for _, expected := range []Report{{}, measured} {
		encoded := expected.Append(nil)
		reader := wire.NewReader(encoded)
		if actual := ReadReport(reader); actual != expected || reader.Finish() != nil || len(encoded) > MaxReportSize {
			t.Errorf("%d bytes decode to %+v with the error %v, expected %+v",
				len(encoded), actual, reader.Err(), expected)
		}
	}
}
