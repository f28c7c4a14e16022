package optimistic

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Nobody can challenge a claim while the receiver accepts no transactions, whatever the cause. From rules
// version 3 on, a window therefore counts only the link's uptime: the block time that is covered by its
// transactions. Watchers submit heartbeats while a window is open and the link has no other transaction.

const (
	heartbeatsPerWindow  = 12
	minHeartbeatInterval = ir.Second / 3
	maxHeartbeatInterval = 2 * ir.Second
	// maxGapIntervals is the number of heartbeat intervals without a transaction that is not yet an outage.
	maxGapIntervals = 3
)

// GetHeartbeatInterval returns the greatest interval at which a watcher must check whether a heartbeat is due.
func GetHeartbeatInterval(profile *registry.Profile) ir.Duration {
	return min(max(profile.Link.ChallengeWindow/heartbeatsPerWindow, minHeartbeatInterval), maxHeartbeatInterval)
}

// getWindow returns the uptime for which a claim must stand.
func (s *state) getWindow() ir.Duration {
	if s.link.Profile.To.HasRulesV5() {
		return max(s.link.Profile.Link.ChallengeWindow, MinWindow)
	}
	return s.link.Profile.Link.ChallengeWindow
}

// uptimeClock converts block time to uptime, which is block time minus downtime. It is zero before rules version 3.
type uptimeClock struct {
	// activeAt is the block time of the link's last transaction, and downtime the total of the outages before it.
	activeAt ir.Time
	downtime ir.Duration
	// restartUptime is the least start of any window, and lastStartUptime the start of the newest.
	restartUptime, lastStartUptime ir.Time
}

// getDowntime returns the total of the outages up to the current block time.
func (s *state) getDowntime() ir.Duration {
	profile := s.link.Profile
	interval, gap := GetHeartbeatInterval(profile), s.link.Now.Sub(s.clock.activeAt)
	if !s.hasRulesV3() || gap <= maxGapIntervals*interval+2*profile.To.BlockInterval {
		return s.clock.downtime
	}
	// The start of a gap counts as uptime, so that a window also ends if every heartbeat is late.
	return s.clock.downtime + gap - min(interval, (profile.Link.ChallengeWindow+3)/4)
}

// recordActivity notes that the receiver accepts a transaction at the current block time.
func (s *state) recordActivity() {
	if s.hasRulesV3() {
		s.clock.downtime, s.clock.activeAt = s.getDowntime(), max(s.clock.activeAt, s.link.Now)
	}
}

// getRecordedUptime returns the uptime at the link's last transaction.
func (s *state) getRecordedUptime() ir.Time { return s.clock.activeAt.Add(-s.clock.downtime) }

// restartWindows gives every claim a whole window from the current block time on.
func (s *state) restartWindows() {
	s.recordActivity()
	s.clock.restartUptime, s.clock.lastStartUptime = s.getRecordedUptime(), s.getRecordedUptime()
}

// getUptimeStart returns the block time from which all of the time until now was uptime for stored.
func (s *state) getUptimeStart(stored claim) ir.Time {
	return max(stored.postedAt.Add(-stored.downtime), s.clock.restartUptime).Add(s.getDowntime())
}

// getHeartbeatDueAt returns the block time from which a heartbeat is accepted, or 0 if no window needs one.
func (s *state) getHeartbeatDueAt() ir.Time {
	windowEnd := s.clock.lastStartUptime.Add(s.getWindow())
	switch {
	case !s.hasRulesV3() || s.logNext == 0:
		return 0
	case s.hasUnsavedRevision:
		return 1
	case s.getRecordedUptime() >= windowEnd:
		return 0
	}
	return s.clock.activeAt.Add(GetHeartbeatInterval(s.link.Profile) / 2)
}

// checkHeartbeat refuses a heartbeat that is not due, such as a second watcher's.
func (s *state) checkHeartbeat() *ir.Error {
	if dueAt := s.getHeartbeatDueAt(); dueAt == 0 || s.link.Now < dueAt {
		return ir.Errorf(ir.CodeDuplicateBatch, "no heartbeat is due at time %d", s.link.Now)
	}
	return nil
}
