package share

import "time"

// A Meter covers the last one to two meterPeriods.
const meterPeriod = 5 * time.Second

// Meter measures the owners' recent amounts. The zero value is ready for use.
type Meter struct {
	current, previous Quota
	// startedAt is the start of current.
	startedAt time.Duration
}

// Add counts amount for owner at the monotonic time now.
func (m *Meter) Add(owner string, amount uint64, now time.Duration) {
	if elapsed := now - m.startedAt; elapsed >= 2*meterPeriod {
		*m = Meter{startedAt: now}
	} else if elapsed >= meterPeriod {
		*m = Meter{previous: m.current, startedAt: now}
	}
	m.current.Add(owner, amount)
}

// IsLight reports whether owner had less than half of the mean amount at the last Add.
func (m *Meter) IsLight(owner string) bool {
	amount, ownerCount := m.current.Used.Get(owner)+m.previous.Used.Get(owner), max(m.current.Used.Len(), m.previous.Used.Len())
	return 2*amount*uint64(ownerCount) < m.current.Total+m.previous.Total
}
