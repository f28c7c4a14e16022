package pacing

import (
	"math"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// throughputSeconds is the time constant of a queue's rate. It spans several log entries.
	throughputSeconds = 1.5
	// basePeriod is half of the time over which the least lag is taken.
	basePeriod = 5 * ir.Second
	// maxLatency, in seconds, bounds what counts as latency.
	maxLatency = 0.5
)

// meter is the moving average of a rate.
type meter struct{ rate, pendingCost float64 }

// updateRate takes in the cost of the last seconds, which must be positive.
func (m *meter) updateRate(seconds, timeConstant float64) float64 {
	moveAverage(&m.rate, m.pendingCost/seconds, seconds/timeConstant)
	m.pendingCost = 0
	return m.rate
}

func moveAverage(average *float64, sample, weight float64) {
	*average += (sample - *average) * min(weight, 1)
}

// queue measures the commit or the application of blocks. The least recent lag is latency, such as that of
// a distant follower, which no lower rate would remove.
type queue struct {
	throughput meter
	// delay is the lag beyond that latency, in seconds.
	delay float64
	// minLags has the least lag of the current and of the previous basePeriod.
	minLags   [2]float64
	periodEnd ir.Time
}

// addSample records that cost has passed in seconds. With neither cost nor lag, the queue was idle.
func (q *queue) addSample(lag, cost, seconds float64, now ir.Time) {
	q.throughput.pendingCost = cost
	q.throughput.updateRate(seconds, throughputSeconds)
	if q.delay = 0; lag == 0 && cost == 0 {
		return
	}
	if now >= q.periodEnd {
		q.minLags, q.periodEnd = [2]float64{math.Inf(1), q.minLags[0]}, now.Add(basePeriod)
	}
	q.minLags[0] = min(q.minLags[0], lag)
	q.delay = lag - min(q.minLags[0], q.minLags[1], maxLatency)
}
