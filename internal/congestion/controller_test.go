package congestion

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// fluidModel is sources with dead times in front of one FIFO server whose capacity varies by 20%.
// The load is normal, then from overloadStart to overloadEnd multiplied by factor, and then normal again.
type fluidModel struct {
	rates, deadTimes []float64
	capacity, factor float64
	// isLag puts the queue after admission.
	isLag bool
}

const modelStep, overloadStart, overloadEnd, modelEnd = 0.05, 30.0, 330.0, 370.0

type fluidResult struct {
	utilization, p99Delay, maxDelay float64
	// lastRefusalTime is relative to overloadEnd. lightRefusal is the refused fraction of the lightest source.
	lastRefusalTime, lightRefusal float64
	hasFinalLimit                 bool
}

type fluidBatch struct {
	source     int
	cost, time float64
}

func (m *fluidModel) run(random *rand.Rand) (result fluidResult) {
	var c controller
	var queue, delays []fluidBatch
	var delay, served float64
	arrivals := map[int][]fluidBatch{}
	countArrival := func(b fluidBatch) { c.addArrival(ir.LedgerID(b.source+1), b.cost, m.deadTimes[b.source]) }
	for step := range int(modelEnd / modelStep) {
		now := float64(step) * modelStep
		isOverloaded := now >= overloadStart && now < overloadEnd
		for source, rate := range m.rates {
			if isOverloaded {
				rate *= m.factor
			}
			if c.limit > 0 && rate > c.limit {
				if source == len(m.rates)-1 {
					result.lightRefusal += (1 - c.limit/rate) * modelStep / modelEnd
				}
				rate, result.lastRefusalTime = c.limit, now-overloadEnd
			}
			arrival := step + int(m.deadTimes[source]/modelStep)
			arrivals[arrival] = append(arrivals[arrival],
				fluidBatch{source, rate * modelStep * (0.7 + 0.6*random.Float64()), float64(arrival) * modelStep})
		}
		for _, batch := range arrivals[step] {
			if queue = append(queue, batch); m.isLag {
				countArrival(batch)
			}
		}
		delete(arrivals, step)
		for budget := m.capacity * modelStep * (0.8 + 0.4*random.Float64()); budget > 0 && len(queue) > 0; {
			part := queue[0]
			part.cost, delay = min(part.cost, budget), now-part.time
			budget -= part.cost
			if queue[0].cost -= part.cost; queue[0].cost == 0 {
				queue = queue[1:]
			}
			if !m.isLag {
				countArrival(part)
			}
			if isOverloaded {
				served, delays = served+part.cost, append(delays, fluidBatch{cost: part.cost, time: delay})
			}
		}
		if step%5 == 4 && m.isLag {
			c.update(5*modelStep, measurement{lag: delay, isBusy: delay >= busyDelay}, onsetDelay)
		} else if step%5 == 4 {
			c.update(5*modelStep, measurement{wait: delay, isBusy: delay >= busyDelay}, onsetDelay)
		}
	}
	slices.SortFunc(delays, func(a, b fluidBatch) int { return cmp.Compare(b.time, a.time) })
	for index, tail := 0, 0.0; tail < served/100; index++ {
		tail, result.p99Delay = tail+delays[index].cost, delays[index].time
	}
	result.utilization = served / m.capacity / (overloadEnd - overloadStart)
	result.maxDelay, result.hasFinalLimit = delays[0].time, c.limit > 0
	return result
}

// newZipfModel returns sourceCount sources that normally use 70% of the capacity, and twice the capacity in overload.
func newZipfModel(random *rand.Rand, sourceCount int, deadTimes ...float64) *fluidModel {
	m := &fluidModel{factor: 2 / 0.7}
	for rank := range sourceCount {
		m.rates = append(m.rates, 5000/math.Pow(float64(rank+1), 1.1))
		m.deadTimes = append(m.deadTimes, deadTimes[random.IntN(len(deadTimes))])
		m.capacity += m.rates[rank] / 0.7
	}
	return m
}

func TestControllerKeepsThroughputAndBoundsDelayAtTwiceTheCapacity(t *testing.T) {
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newZipfModel(random, 40, 0.5, 0.8, 1, 1, 1.5, 2, 2, 3, 6, 6, 12, 12)
		if seed >= 12 {
			m = newZipfModel(random, 8, 0.5, 1)
		}
		m.isLag = seed%2 == 1
		result := m.run(random)
		t.Logf("seed %d, dead times %v: %+.3v", seed, m.deadTimes[:3], result)
		// What was sent before the first sign of overload sets the p99.
		if result.utilization < 0.95 || result.p99Delay > 2 || result.lastRefusalTime > 10 ||
			result.lightRefusal > 0.01 || result.hasFinalLimit {
			t.Errorf("seed %d misses a target", seed)
		}
	}
}
