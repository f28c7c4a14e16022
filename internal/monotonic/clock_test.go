package monotonic

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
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

func TestSlewGainsAtMostOnePermille(t *testing.T) {
	for _, step := range []time.Duration{time.Millisecond, 70 * time.Millisecond, 7 * time.Second} {
		m := &machine{raw: time.Hour}
		clock := m.newClock()
		counted := m.runFor(t, clock, 70*time.Second, step, 83_333) + m.runFor(t, clock, 7*time.Second, step, 0)
		if gain := counted - 77*time.Second; gain < 69*time.Millisecond || gain > 77*time.Millisecond {
			t.Errorf("with a read every %s, a slew of 70 s gains %s, expected 70 ms", step, gain)
		}
	}
}

func TestFrequencyCorrectionAndBackwardSlewPassUnchanged(t *testing.T) {
	for _, gainPPM := range []int{500, 0, -500, -83_333} {
		m := &machine{}
		if counted := m.runFor(t, m.newClock(), time.Minute, time.Millisecond, gainPPM); counted != m.system {
			t.Errorf("at %d ppm the clock counts %s of %s", gainPPM, counted, m.system)
		}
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

// The clock lags until its next sample, and then catches up.
func TestKnownIssueEndOfASlewShortensADelay(t *testing.T) {
	m := &machine{}
	clock := m.newClock()
	m.runFor(t, clock, 930*time.Millisecond, time.Millisecond, 83_333)
	m.runFor(t, clock, 90*time.Millisecond, time.Millisecond, 0)
	counted := m.runFor(t, clock, 400*time.Millisecond, time.Millisecond, 0)
	knownissue.Expect(t, counted > 401*time.Millisecond, "400 ms that begin just after a slew count as "+counted.String())
}
