package monotonic

import (
	"testing"
	"time"
)

// machine has a raw clock, and a system clock with another rate.
type machine struct {
	raw, system time.Duration
	// readDelay passes before each read of the raw clock.
	readDelay time.Duration
}

func (m *machine) newClock() *Clock {
	return NewClock(func() time.Duration { return m.system }, func() time.Duration {
		m.raw, m.system = m.raw+m.readDelay, m.system+m.readDelay
		return m.raw
	})
}

// runFor reads clock after each step of raw time, in which the system's clock gains gainPPM. It returns the increase.
func (m *machine) runFor(t *testing.T, clock *Clock, duration, step time.Duration, gainPPM int) time.Duration {
	start := clock.Elapsed()
	last := start
	for range duration / step {
		m.raw, m.system = m.raw+step, m.system+step+step*time.Duration(gainPPM)/1_000_000
		elapsed := clock.Elapsed()
		if elapsed < last {
			t.Fatalf("Elapsed decreases from %s to %s", last, elapsed)
		}
		last = elapsed
	}
	return last - start
}

func TestSlewGainsNoTime(t *testing.T) {
	for _, step := range []time.Duration{time.Millisecond, 70 * time.Millisecond, 7 * time.Second} {
		for gainPPM, duration := range map[int]time.Duration{500: 259 * time.Second, 900: 700 * time.Second, 83_333: 700 * time.Second} {
			m := &machine{raw: time.Hour}
			clock := m.newClock()
			m.runFor(t, clock, 4*time.Minute, step, 0)
			counted := m.runFor(t, clock, duration, step, gainPPM) + m.runFor(t, clock, 7*time.Second, step, 0)
			if gain := counted - duration - 7*time.Second; gain != 0 {
				t.Errorf("with a read every %s, a slew of %s at %d ppm gains %s, expected 0", step, duration, gainPPM, gain)
			}
		}
	}
}

func TestFrequencyCorrectionAndBackwardSlewPassUnchanged(t *testing.T) {
	for _, gainPPM := range []int{0, -500, -83_333} {
		m := &machine{}
		if counted := m.runFor(t, m.newClock(), frequencyPeriod+time.Minute, time.Millisecond, gainPPM); counted != m.system {
			t.Errorf("at %d ppm the clock counts %s of %s", gainPPM, counted, m.system)
		}
	}
}

func TestCorrectionOfASlowOscillatorPassesAfterOnePeriod(t *testing.T) {
	const gainPPM, duration = 500, frequencyPeriod + sampleInterval
	m := &machine{}
	clock := m.newClock()
	if counted := m.runFor(t, clock, duration, time.Millisecond, gainPPM); counted < m.raw || counted > m.system {
		t.Errorf("in the first period the clock counts %s, expected %s to %s", counted, m.raw, m.system)
	}
	start := m.system
	// The estimate's rounding loses up to 1 ns per sample.
	if counted := m.runFor(t, clock, 2*duration, time.Millisecond, gainPPM); (m.system - start - counted).Abs() > 2*duration/sampleInterval {
		t.Errorf("after the first period the clock counts %s of %s", counted, m.system-start)
	}
}

func TestPreemptionDuringASampleLosesNoTime(t *testing.T) {
	m := &machine{}
	clock := m.newClock()
	for round := range 100 {
		m.readDelay = time.Duration(round%3) * 5 * time.Millisecond
		m.runFor(t, clock, sampleInterval, sampleInterval, 0)
	}
	m.readDelay = 0
	if elapsed := clock.Elapsed(); elapsed != m.system {
		t.Errorf("the clock has counted %s of %s", elapsed, m.system)
	}
}

// A delay begins at each offset from the end of a slew, or ends at that offset from its start.
func TestStartAndEndOfASlewShortenNoDelay(t *testing.T) {
	const delay, step, slewPPM = 400 * time.Millisecond, 100 * time.Microsecond, 83_333
	const limit = delay + MaxLead
	for offset := time.Duration(0); offset < 2*sampleInterval; offset += 7 * time.Millisecond {
		m := &machine{}
		clock := m.newClock()
		if counted := m.runFor(t, clock, delay-offset, step, 0) + m.runFor(t, clock, offset, step, slewPPM); counted > limit {
			t.Errorf("%s that end %s after the start of a slew count as %s, expected at most %s", delay, offset, counted, limit)
		}
		m.runFor(t, clock, 930*time.Millisecond, step, slewPPM)
		m.runFor(t, clock, offset, step, 0)
		if counted := m.runFor(t, clock, delay, step, 0); counted > limit {
			t.Errorf("%s that begin %s after the end of a slew count as %s, expected at most %s", delay, offset, counted, limit)
		}
	}
}

func TestRawClockIsReadOncePerCheckInterval(t *testing.T) {
	m, readCount := &machine{}, 0
	clock := NewClock(func() time.Duration { return m.system }, func() time.Duration {
		readCount++
		return m.raw
	})
	m.runFor(t, clock, time.Second, time.Millisecond, 83_333)
	m.runFor(t, clock, time.Second, time.Millisecond, 0)
	readCount = 0
	m.runFor(t, clock, time.Second, 10*time.Microsecond, 0)
	if limit := int(time.Second/checkInterval + 2*time.Second/sampleInterval); readCount > limit {
		t.Errorf("the raw clock was read %d times in 1 s, expected at most %d", readCount, limit)
	}
}
