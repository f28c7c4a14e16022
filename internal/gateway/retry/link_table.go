package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxReportedDelay bounds the delay of a slow link, because the report may be false.
	maxReportedDelay = ir.Minute
	// heldSinceMargin covers the overhead of an attempt's hops before a stopped link.
	heldSinceMargin = ir.Second
	// suspicionListTime exceeds the longest interval between probes.
	suspicionListTime  = ir.Minute
	maxCachedSummaries = 4096
)

// linkRecord is what a source knows of one direction of a link.
type linkRecord struct {
	// Reports has the last reports of the link's sender and of its receiver.
	Reports [2]ir.LinkReport `json:",omitzero"`
	// StoppedAt and ResumedAt are the start and the end of the last reported stop. ResumedAt is 0 until its end.
	StoppedAt, ResumedAt ir.Time `json:",omitempty"`
	// IsRelapse is set if that stop followed another fault within relapseTime.
	IsRelapse bool `json:",omitempty"`
	// RecoveredAt is when the last fault of any kind was withdrawn.
	RecoveredAt ir.Time `json:",omitempty"`
	// FailureCount counts the paths with the link that have timed out since its last timely acknowledgement. A source
	// cannot tell which link of a path failed, but the faulty one is in every failed path and so counts highest.
	FailureCount int `json:",omitempty"`
	// HoldUntil is when an acknowledgement may first reset FailureCount.
	HoldUntil ir.Time `json:",omitempty"`
}

func (r *linkRecord) isStopped() bool {
	return r != nil && (r.Reports[0].Fault.IsStopped() || r.Reports[1].Fault.IsStopped())
}

func (r *linkRecord) hasFault() bool {
	return r != nil && (r.Reports[0].Fault != 0 || r.Reports[1].Fault != 0)
}

// getDelay returns what a slow link adds to its floor, within a factor of two. Only an end that reports ir.LinkSlow
// counts: no leader withdraws a report without a fault, so its Delay would apply to every later fault of the link.
func (r *linkRecord) getDelay() (delay ir.Duration) {
	for _, report := range r.Reports {
		if report.Fault == ir.LinkSlow || report.Fault == ir.LinkLimited {
			delay = max(delay, report.Delay)
		}
	}
	return min(delay, maxReportedDelay)
}

// getHeldSince returns the earliest block time of the sender whose batch a stopped link may hold. The receiver of a dead
// sender does not know its backlog, which only the sender's last report of a delay shows.
func (r *linkRecord) getHeldSince() ir.Time {
	heldSince := ir.Never
	for _, report := range r.Reports {
		if report.Fault.IsStopped() {
			heldSince = min(heldSince, report.HeldSince)
		}
	}
	return heldSince.Add(-2 * r.getDelay())
}

// ApplyLinkReport enters report into the table. It ignores one whose reporter is no end of a registered link.
func (s *Scheduler) ApplyLinkReport(report *ir.LinkReport) {
	profile := s.block.Registry.GetProfile(report.Link)
	if profile == nil || report.Link.IsSettlement() {
		return
	}
	end := slices.Index([]ir.LedgerID{profile.From.ID, profile.To.ID}, report.Reporter)
	if end < 0 {
		return
	}
	link := collections.OpenEntry(&s.state.Links, report.Link)
	wasStopped, hadFault := link.isStopped(), link.hasFault()
	isSameFault := link.Reports[end].Fault == ir.LinkSlow && report.Fault == ir.LinkSlow
	link.Reports[end] = *report
	clear(s.summaries)
	// An overloaded network changes a delay in almost every block. Groups with a slow link see it within routeLifetime.
	if !isSameFault {
		s.state.Version++
	} else if s.block.Time.Sub(s.state.DelayChangedAt) >= minSearchInterval {
		s.state.Version, s.state.DelayChangedAt = s.state.Version+1, s.block.Time
	}
	switch {
	case !wasStopped && link.isStopped():
		link.StoppedAt, link.ResumedAt = s.block.Time, 0
		link.IsRelapse = hadFault || s.block.Time.Sub(link.RecoveredAt) < relapseTime
	case wasStopped && !link.isStopped():
		link.ResumedAt = s.block.Time
	}
	if hadFault && !link.hasFault() {
		link.RecoveredAt = s.block.Time
		s.clearTimeouts(report.Link)
	}
}

// clearTimeouts takes the end of a fault of id as the evidence that the failed paths with it work again. A probe of a
// path with a challenge window would take two windows. It clears nothing that is in its hold-down time, so false
// reports bring a path back no more often than probes do.
func (s *Scheduler) clearTimeouts(id ir.LinkID) {
	for _, stream := range s.streams {
		s.block.Work.AddWork(block.StepWork * len(stream.Paths))
		for _, record := range stream.Paths {
			if record.Condition != conditionWorking &&
				(slices.Contains(record.Path.Links(), id) || slices.Contains(record.Path.Links(), id.Reverse())) {
				s.restorePath(stream, record)
			}
		}
	}
}

// linkSummary is what the table says of the links of a path and of its reverse, which acknowledgements take.
type linkSummary struct {
	// condition is that which the reports alone give.
	condition condition
	// stoppedAt is the start of the latest stop among the links that are stopped now, or 0.
	stoppedAt ir.Time
	// delay is the sum of the delays of the path's slow links, and answerDelay that of its reverse.
	delay, answerDelay ir.Duration
	// hasBeenLate is set if a link is slow, or is stopped in a relapse.
	hasBeenLate  bool
	failureCount int
}

func (s *Scheduler) summarizeLinks(path ir.Path) linkSummary {
	if len(s.state.Links) == 0 {
		return linkSummary{}
	}
	summary, isCached := s.summaries[path]
	if !isCached {
		if summary = s.computeSummary(path); len(s.summaries) < maxCachedSummaries {
			s.summaries[path] = summary
		}
	}
	return summary
}

func (s *Scheduler) computeSummary(path ir.Path) (summary linkSummary) {
	addLink := func(link *linkRecord, ifStopped condition, delay *ir.Duration) {
		switch {
		case link.isStopped():
			summary.condition, summary.stoppedAt = max(summary.condition, ifStopped), max(summary.stoppedAt, link.StoppedAt)
			summary.hasBeenLate = summary.hasBeenLate || link.IsRelapse
		case link.hasFault():
			summary.condition, summary.hasBeenLate = max(summary.condition, conditionDegraded), true
			*delay += link.getDelay()
		}
	}
	for _, id := range path.Links() {
		if link := s.state.Links[id]; link != nil {
			summary.failureCount += link.FailureCount
			addLink(link, conditionDown, &summary.delay)
		}
		addLink(s.state.Links[id.Reverse()], conditionOneWay, &summary.answerDelay)
	}
	return summary
}

// getOutageDelay returns the most that a stop which has ended has delayed an attempt over path at sentAt.
func (s *Scheduler) getOutageDelay(path ir.Path, sentAt ir.Time) (delay ir.Duration) {
	for _, id := range path.Links() {
		for _, link := range []*linkRecord{s.state.Links[id], s.state.Links[id.Reverse()]} {
			if link != nil && link.ResumedAt > sentAt {
				delay = max(delay, link.ResumedAt.Sub(max(link.StoppedAt, sentAt))+OverdueSlack)
			}
		}
	}
	return delay
}

// hasReportedFault reports whether a link of path or of its reverse has had a reported fault at any time from since on.
func (s *Scheduler) hasReportedFault(path ir.Path, since ir.Time) bool {
	hasFault := func(id ir.LinkID) bool {
		link := s.state.Links[id]
		return link.hasFault() || link != nil && link.RecoveredAt >= since
	}
	return slices.ContainsFunc(path.Links(), func(id ir.LinkID) bool { return hasFault(id) || hasFault(id.Reverse()) })
}

// getHeldTime returns the source's time from which on the attempts over path may not have passed a stopped link, or
// ir.Never. An earlier attempt that was late is left to its timeout.
func (s *Scheduler) getHeldTime(path ir.Path) ir.Time {
	heldTime := ir.Never
	for index, id := range path.Links() {
		if link := s.state.Links[id]; link.isStopped() {
			var lead ir.Duration
			if index > 0 {
				lead = routing.GetFloor(s.block.Registry, ir.NewPath(path[:index]...)) + heldSinceMargin
			}
			heldTime = min(heldTime, link.getHeldSince().Add(-lead))
		}
	}
	return heldTime
}

// ListSuspectedLinks returns the links that the source avoids because of its own timeouts, in order. It omits those of
// paths that no message has needed for suspicionListTime: nothing would probe them and take them off the list.
func (s *Scheduler) ListSuspectedLinks(now ir.Time) (links []ir.LinkID) {
	for _, stream := range s.streams {
		for _, record := range stream.Paths {
			if record.Condition == conditionWorking || now.Sub(max(record.FailedAt, record.LastProbe.Time)) > suspicionListTime {
				continue
			}
			for _, id := range record.Path.Links() {
				if link := s.state.Links[id]; link != nil && link.FailureCount > 0 && !s.block.Registry.GetProfile(id).Link.Removed {
					links = append(links, id)
				}
			}
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}
