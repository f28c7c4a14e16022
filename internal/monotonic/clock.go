// Package monotonic is a monotonic clock that a slew cannot accelerate by more than 0.1%.
//
// NTP corrects a wall clock that is behind by running it up to 8% fast, and the system's monotonic clock with it. That
// would shorten every challenge window. The raw clock is not slewed, but lacks NTP's correction of the oscillator's
// frequency, which is at most 0.05%. So Clock follows the system's clock, up to 1.001 times the raw clock's rate.
// journal/decisions/clock-lag-and-slew.md has the options.
package monotonic

import (
	"sync"
	"time"
)

const (
	// maxGainDivisor allows a gain of 0.1% on the raw clock.
	maxGainDivisor = 1000
	// sampleInterval is long enough that the duration of a sample's own reads adds little to that gain.
	sampleInterval = 100 * time.Millisecond
	// checkInterval bounds the reads of the raw clock outside a slew, each of which is a system call.
	checkInterval = time.Millisecond
)

// Clock is safe for concurrent use.
type Clock struct {
	readSystem, readRaw func() time.Duration

	mutex sync.Mutex
	// The last sample has the system's time sampledAt, a raw time from just before that, and this clock's time base.
	sampledAt, rawBefore, base time.Duration
	// checkedAfter is the system's time from that sample to the last read of the raw clock.
	checkedAfter time.Duration
	// isSlewing is set if that sample or a later check has discarded time. Each read then checks the raw clock.
	isSlewing bool
	last      time.Duration
}

// NewClock returns a Clock that starts at 0, and limits the rate of readSystem by that of readRaw.
func NewClock(readSystem, readRaw func() time.Duration) *Clock {
	rawBefore := readRaw()
	return &Clock{readSystem: readSystem, readRaw: readRaw, rawBefore: rawBefore, sampledAt: readSystem()}
}

// NewSystemClock returns a Clock on this machine's clocks. Without a raw clock it equals the monotonic one.
func NewSystemClock() *Clock {
	startTime := time.Now()
	readSystem := func() time.Duration { return time.Since(startTime) }
	if _, err := readRawClock(); err != nil {
		return NewClock(readSystem, readSystem)
	}
	return NewClock(readSystem, func() time.Duration {
		elapsed, _ := readRawClock() // It fails only for a clock that the kernel lacks.
		return elapsed
	})
}

// Elapsed returns the time since the clock's start. It never decreases.
func (c *Clock) Elapsed() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sinceSample := c.readSystem() - c.sampledAt
	if sinceSample >= sampleInterval {
		c.takeSample()
		sinceSample = 0
	} else if c.isSlewing || sinceSample-c.checkedAfter >= checkInterval {
		c.checkedAfter, sinceSample = sinceSample, c.limitInterval(sinceSample)
		c.isSlewing = c.isSlewing || sinceSample < c.checkedAfter
	}
	c.last = max(c.last, c.base+sinceSample)
	return c.last
}

// takeSample reads the raw clock on both sides of the system's, so that a preemption between them is no excess.
func (c *Clock) takeSample() {
	rawBefore := c.readRaw()
	now := c.readSystem()
	interval := now - c.sampledAt
	counted := c.limitInterval(interval)
	c.sampledAt, c.rawBefore, c.checkedAfter = now, rawBefore, 0
	c.base, c.isSlewing = c.base+counted, counted < interval
}

// limitInterval returns how much counts of interval, which is the system's time since the last sample.
func (c *Clock) limitInterval(interval time.Duration) time.Duration {
	maxRawInterval := c.readRaw() - c.rawBefore
	return min(interval, maxRawInterval+maxRawInterval/maxGainDivisor)
}
