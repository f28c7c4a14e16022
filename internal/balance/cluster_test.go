package balance

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	tickInterval = 200 * time.Millisecond
	// The model has the reference network's ledgers. Loads are in cores.
	roleCount, memberCount = 60, 5
	hubCost, leaderCost    = 0.3, 0.06
	// loadNoise is the standard deviation of a machine's utilization in one second.
	loadNoise = 0.04
	// stealPeriod is in seconds.
	stealPeriod = 10.0
)

type machine struct {
	baseLoad float64
	// stolenLoad is a random walk around 0, with the cluster's stealDeviation and a memory of stealPeriod.
	stolenLoad               float64
	networkDelay, localDelay time.Duration
	sampler                  Sampler
	// reported is what other machines know, which is one interval older than measured.
	measured, reported Report
}

type role struct {
	Balancer
	machines []int
	// holder is an element of machines.
	holder    int
	cost      float64
	moveCount int
}

// cluster models machines that measure their noisy load once a second.
type cluster struct {
	random         *rand.Rand
	now            time.Duration
	coreCount      float64
	machines       []machine
	roles          [roleCount]role
	stealDeviation float64
	// followingDelay is added to the local delay of the holder of the first role.
	followingDelay time.Duration
}

// newCluster returns machineCount machines with the mean utilization, on which the roles are placed at random.
func newCluster(seed uint64, machineCount int, coreCount, utilization float64) *cluster {
	c := &cluster{random: rand.New(rand.NewPCG(seed, 0)), coreCount: coreCount, machines: make([]machine, machineCount)}
	for index := range c.roles {
		machines := c.random.Perm(machineCount)[:memberCount]
		c.roles[index] = role{machines: machines, holder: machines[0], cost: leaderCost}
	}
	c.roles[0].cost, c.roles[1].cost = hubCost, hubCost
	for index := range c.machines {
		c.machines[index].baseLoad = coreCount*utilization - (2*hubCost+(roleCount-2)*leaderCost)/float64(machineCount)
	}
	return c
}

// getDemands returns the work of each machine as a fraction of its cores.
func (c *cluster) getDemands() (demands []float64) {
	for _, m := range c.machines {
		demands = append(demands, m.baseLoad/c.coreCount+m.stolenLoad)
	}
	for _, r := range c.roles {
		demands[r.holder] += r.cost / c.coreCount
	}
	return demands
}

func (c *cluster) getHighestDemand() float64 { return slices.Max(c.getDemands()) }

// runFor returns the number of moves, and the highest demand of machine 0.
func (c *cluster) runFor(duration time.Duration) (moveCount int, peakDemand float64) {
	for range duration / time.Second {
		demands := c.getDemands()
		peakDemand = max(peakDemand, demands[0])
		for range time.Second / tickInterval {
			c.now += tickInterval
			for index := range c.roles {
				moveCount += c.decideMove(index)
			}
		}
		for index, demand := range demands {
			m, utilization := &c.machines[index], min(max(demand+loadNoise*c.random.NormFloat64(), 0), 1)
			load := actor.Load{Cores: c.coreCount, Utilization: utilization, RunQueueRatio: demand * demand * 2}
			if c.stealDeviation > 0 {
				m.stolenLoad += c.stealDeviation*math.Sqrt(2/stealPeriod)*c.random.NormFloat64() - m.stolenLoad/stealPeriod
			}
			m.reported, m.measured = m.measured, m.sampler.AddSample(load, m.networkDelay, m.localDelay, c.now)
		}
	}
	return moveCount, peakDemand
}

func (c *cluster) decideMove(index int) (moveCount int) {
	r := &c.roles[index]
	holder := c.machines[r.holder].measured
	holder.OwnCores = r.cost / overheadFactor
	if holder.Utilization >= busyPressure { // That gives the most moves.
		holder.WorkDelay = MinLateDelay
	}
	candidates := make([]Candidate, 0, memberCount)
	for _, id := range r.machines {
		report := c.machines[id].reported
		if holder.IsLate() { // It asks at every tick.
			report = c.machines[id].measured
		}
		if id != r.holder {
			candidates = append(candidates, Candidate{Report: report, ID: id, Cost: r.cost})
		}
	}
	if index == 0 {
		holder.LocalDelay += c.followingDelay
	}
	target, cause := r.Decide(&holder, candidates, c.now, c.random)
	if cause == CauseNone {
		return 0
	}
	r.holder = target
	r.moveCount++
	r.RecordMove(c.now)
	return 1
}

func (c *cluster) countRoles(machineIndex int) (count int) {
	for _, r := range c.roles {
		if r.holder == machineIndex {
			count++
		}
	}
	return count
}
