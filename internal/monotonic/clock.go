// Package monotonic is a monotonic clock that a slew does not accelerate.
//
// NTP corrects a wall clock that is behind by running it up to 8% fast, and the system's monotonic clock with it. That
// would shorten every finality delay and challenge window. The raw clock is not slewed, but lacks NTP's correction of the
// oscillator's frequency, which is at most 0.05% and lasts. So Clock follows the system's clock, up to the raw clock's rate
// plus the gain that the system's clock has sustained. journal/decisions/clock-lag-and-slew.md has the options.
package monotonic

import (
	"sync"
	"time"
)

const (
	// MaxLead bounds the gain of a slew until the next read of the raw clock. Linux slews by at most 10%.
	MaxLead = checkInterval / 10
	// maxFrequencyGain is the kernel's limit of 0.05%, plus the error of a sample.
	maxFrequencyGain = 600e-6
	// frequencyPeriod outlasts the longest slew at that rate: ntpd corrects at most 128 ms, in 256 s.
	frequencyPeriod = 5 * time.Minute
	// sampleInterval is long enough that the duration of a sample's own reads adds little to the gain.
	sampleInterval = 100 * time.Millisecond
	// checkInterval bounds the reads of the raw clock, each of which is a system call.
	checkInterval = time.Millisecond
)

// Clock is safe for concurrent use.
type Clock struct {
	readSystem, readRaw func() time.Duration

	mutex sync.Mutex
	// The last sample has the system's time sampledAt, a raw time from just before that, and this clock's time base.
	sampledAt, rawBefore, base time.Duration
	// rawAfter is a raw time from just after sampledAt.
	rawAfter  time.Duration
	frequency frequencyEstimate
	// checkedAfter is the system's time from that sample to the last read of the raw clock. discarded does not count of it.
	checkedAfter, discarded time.Duration
	last                    time.Duration
}

// NewClock returns a Clock that starts at 0, and limits the rate of readSystem by that of readRaw.
func NewClock(readSystem, readRaw func() time.Duration) *Clock {
	return &Clock{readSystem: readSystem, readRaw: readRaw, rawBefore: readRaw(), sampledAt: readSystem(), rawAfter: readRaw()}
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
	} else if sinceSample-c.checkedAfter >= checkInterval {
		c.checkedAfter, c.discarded = sinceSample, sinceSample-c.limitInterval(sinceSample, c.readRaw())
	}
	c.last = max(c.last, c.base+sinceSample-c.discarded)
	return c.last
}

// takeSample reads the raw clock on both sides of the system's, so that a preemption between them is no excess.
func (c *Clock) takeSample() {
	rawBefore := c.readRaw()
	now := c.readSystem()
	interval, rawAfter := now-c.sampledAt, c.readRaw()
	c.base += c.limitInterval(interval, rawAfter)
	c.frequency.addSample(interval, rawBefore-c.rawAfter, rawAfter-c.rawBefore)
	c.sampledAt, c.rawBefore, c.rawAfter, c.checkedAfter, c.discarded = now, rawBefore, rawAfter, 0, 0
}

// limitInterval returns how much counts of interval, which is the system's time from the last sample to the raw time rawNow.
func (c *Clock) limitInterval(interval, rawNow time.Duration) time.Duration {
	maxRawInterval := rawNow - c.rawBefore
	return min(interval, maxRawInterval+time.Duration(float64(maxRawInterval)*c.frequency.gain))
}

// frequencyEstimate is the least relative gain of the system's clock on the raw one in the last frequencyPeriod.
type frequencyEstimate struct {
	gain float64
	// nextGain is the least gain of the samples since, which cover sampledDuration.
	nextGain        float64
	sampledDuration time.Duration
}

// addSample takes an interval of the system's clock, with the bounds of the raw clock's. It ignores an evident slew.
func (e *frequencyEstimate) addSample(interval, minRawInterval, maxRawInterval time.Duration) {
	minGain, maxGain := float64(interval)/float64(maxRawInterval)-1, float64(interval)/float64(max(minRawInterval, 1))-1
	if minGain > maxFrequencyGain || maxGain < -maxFrequencyGain {
		return
	}
	if e.sampledDuration == 0 {
		e.nextGain = maxFrequencyGain
	}
	e.nextGain, e.sampledDuration = min(e.nextGain, maxGain), e.sampledDuration+interval
	if e.sampledDuration >= frequencyPeriod {
		e.gain, e.sampledDuration = max(e.nextGain, 0), 0
	}
}
