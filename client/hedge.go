package client

import (
	"sync"
	"time"
)

const (
	// minHedgeDelay keeps scheduling noise on a fast network from causing hedges.
	minHedgeDelay     = 2 * time.Millisecond
	initialHedgeDelay = 8 * time.Millisecond
	// One read in hedgePeriod is hedged once the delay has converged.
	hedgePeriod = 10
	// A read that needs no hedge shortens the delay by 1/hedgeStepDivisor.
	hedgeStepDivisor = 100
)

// hedgeDelay is the time after which a read also asks a second replica. It follows the 90th
// percentile of one method's latency, so hedging adds a tenth to the requests at any round-trip time
// or load. The zero value is valid.
type hedgeDelay struct {
	mutex sync.Mutex
	// offset is the delay minus initialHedgeDelay.
	offset time.Duration
}

func (h *hedgeDelay) getDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return initialHedgeDelay + h.offset
}

func (h *hedgeDelay) recordLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delay := initialHedgeDelay + h.offset
	if step := delay / hedgeStepDivisor; latency > delay {
		h.offset += (hedgePeriod - 1) * step
	} else if delay-step >= minHedgeDelay {
		h.offset -= step
	}
}

// selectClockHedge returns hedge with ClockReads. Otherwise it returns nil, because a second replica
// would wait for the same leader.
func (c *Client) selectClockHedge(hedge *hedgeDelay) *hedgeDelay {
	if c.config.ClockReads {
		return hedge
	}
	return nil
}
