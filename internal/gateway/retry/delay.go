package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// An overloaded ledger misses heartbeats and admits no batch for seconds, like one that has failed. A resend of what it
// has only delayed adds to the overload. So a message that shows a sign of delay waits for evidence of a failure.

const (
	// maxDelayedSilence is the time for which a path that is only delayed may be stopped, or answer nothing.
	maxDelayedSilence = 15 * ir.Second
	// maxDelayedWait bounds the wait beyond the round trip, because a faulty hub can answer just often enough.
	maxDelayedWait = 2 * ir.Minute
	// relapseTime is how long after the end of a link's fault its next stop counts as a sign of delay.
	relapseTime = ir.Minute
	// loadPollInterval is the time between the checks of a flight that waits, which follow the load report.
	loadPollInterval ir.Duration = 500
)

// mayBeDelayed reports whether the failure of the path of f, which is held or overdue, may be only a delay: that path has
// been late, or the cause may be common to it and to the path of the resends.
func (s *Scheduler) mayBeDelayed(stream *Stream, f *flight, resendPath ir.Path) bool {
	path := f.Attempt.Path
	links := s.summarizeLinks(path)
	if f.State == stateHeld { // Once the resends have started, a queue is theirs, and the pace follows it.
		return !f.HasBetterRoute && (links.hasBeenLate || s.hasQueue(resendPath))
	}
	isLate := func(record *pathRecord) bool {
		return record != nil && record.Condition == conditionDegraded && s.hasRecentAnswer(record)
	}
	return links.hasBeenLate || s.hasQueue(path) || s.hasQueue(resendPath) ||
		isLate(stream.findPath(path)) || isLate(stream.findPath(resendPath))
}

// isOnlySlow reports whether nothing but the report of a slow link is against path.
func (s *Scheduler) isOnlySlow(stream *Stream, path ir.Path) bool {
	record := stream.findPath(path)
	return s.summarizeLinks(path).condition == conditionDegraded && (record == nil || record.Condition == conditionWorking)
}

// addsLoad reports whether traffic that moves from the path current to alternate would join a queue, or take more of a
// CPU that is short. The links of a long path have little traffic, so they are the last to be late in an overload.
func (s *Scheduler) addsLoad(alternate, current ir.Path) bool {
	return slices.ContainsFunc(alternate.Links(), func(id ir.LinkID) bool {
		load := s.getLinkLoad(id)
		return !slices.Contains(current.Links(), id) && (load == ir.LoadQueued || load == ir.LoadBusy && alternate.Len() > current.Len())
	})
}

// getLastLateTime returns when a ledger that path has and resendPath lacks last said that it is late with its blocks, or 0.
// Such a ledger is alive, however long it passes nothing.
func (s *Scheduler) getLastLateTime(path, resendPath ir.Path) (lateAt ir.Time) {
	getReceiver := func(id ir.LinkID) ir.LedgerID { return s.block.Registry.GetProfile(id).To.ID }
	for _, id := range path.Links() {
		switch ledger := getReceiver(id); {
		case slices.ContainsFunc(resendPath.Links(), func(other ir.LinkID) bool { return getReceiver(other) == ledger }):
		case s.state.Load.GetLedgerLoad(ledger) == ir.LoadQueued:
			return s.block.Time
		default:
			lateAt = max(lateAt, s.state.LateAt[ledger])
		}
	}
	return lateAt
}

// getDelayedWaitEnd returns when the oldest message of f is resent over the group's ResendRoute, although it may be only
// delayed.
func (s *Scheduler) getDelayedWaitEnd(stream *Stream, group *Group, f *flight) ir.Time {
	path, oldest := f.Attempt.Path, f.Sequences.Minimum()
	dueAt := stream.getSentTime(f, oldest).Add(s.GetRoundTrip(path))
	silentSince := dueAt
	if record := stream.findPath(path); f.State == stateHeld {
		silentSince = min(silentSince, s.summarizeLinks(path).stoppedAt)
	} else if record != nil {
		silentSince = max(silentSince, record.AnsweredAt)
	}
	silentSince = max(silentSince, s.getLastLateTime(path, group.ResendRoute.Path))
	silence := maxDelayedSilence
	if record := stream.findPath(group.ResendRoute.Path); f.State == stateOverdue && s.hasRecentAnswer(record) {
		silence = max(silence, 2*record.AnsweredAt.Sub(record.AnsweredThrough)) // The silent path may be as late as this one.
	}
	latestTime := stream.messages.LoadMessage(oldest).First.Time.Add(group.getMinTimeout() - group.ResendRoute.Floor)
	return min(silentSince.Add(silence), dueAt.Add(min(maxDelayedWait, group.getMinTimeout()/4)),
		latestTime.Add(-detourLead))
}
