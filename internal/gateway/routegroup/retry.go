package routegroup

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// OverdueSlack is the least time by which an overdue attempt follows its expected acknowledgement. It covers a
	// leader change or a relayer failover, neither of which should cause a retry.
	OverdueSlack       ir.Duration = 2000
	overdueSlackPerHop ir.Duration = 250
	maxBackoff                     = 30 * ir.Second
	// maxCongestionDelay is how much longer a path may take while it still settles messages in order.
	// Resending what a congested path has only delayed would add to the congestion.
	maxCongestionDelay = 8 * ir.Second

	// The first probe after a failure has maxProbeSize messages, and a later one has one per probeMessageTime
	// of its round trip. Ordered messages in several route groups would otherwise need a long round trip each.
	maxProbeSize     = 64
	probeMessageTime = 15 * ir.Second

	// maxRetriesPerBlock bounds one group's share of a block.
	maxRetriesPerBlock = 512
)

// retryState is a group's recovery from overdue messages. The group probes a path with its oldest
// messages, with backoff. Once the probe is acknowledged it resends the rest at a bounded rate.
// Links are FIFO, so by then whatever was only delayed on that path has settled and is not resent.
type retryState struct {
	// Probe is in flight, Resend is in progress, and Resent is the last completed resend.
	Probe, Resend, Resent *retryPass
	// FailureCount counts the timeouts since OverdueSince.
	FailureCount int
	OverdueSince ir.Time
	// AnsweredCount is the FailureCount of the last probe that was acknowledged within its round trip.
	AnsweredCount int `json:",omitempty"`
	// BlockedProbeCount counts the consecutive probes that timed out while isBlockedOnWorkingPath.
	BlockedProbeCount int `json:",omitempty"`
	// HighestAcknowledged is the highest sequence acknowledged over the group's current path,
	// and AcknowledgedAt the time of the last such acknowledgement.
	HighestAcknowledged uint64
	AcknowledgedAt      ir.Time
	// DroppedAt is the time of the last drop notice over that path, or 0.
	DroppedAt ir.Time         `json:",omitempty"`
	Extension resendExtension `json:",omitzero"`
}

// retryPass is one attempt of a range of a group's messages.
type retryPass struct {
	Attempt inspect.AttemptStatus
	// Next is the first sequence that has not made the attempt. Through is the last to be resent.
	Next, Through uint64
	// FailsAt, unless 0, is when a resend counts as a failed probe. Each acknowledgement over its path postpones that.
	FailsAt ir.Time `json:",omitempty"`
	// Oldest is the group's lowest sequence when FailsAt was set.
	Oldest uint64 `json:",omitempty"`
	// IsBlocked marks a probe whose first message had an unsettled predecessor at its start.
	IsBlocked bool `json:",omitempty"`
	// PendingRoute is the route of a probe that the group selects only once it is confirmed; see keepsRouteDuringProbe.
	PendingRoute *routing.Route `json:",omitempty"`
}

func (r *retryState) isResending(now ir.Time) bool {
	return r.Resend != nil && (r.Resend.FailsAt == 0 || now < r.Resend.FailsAt)
}

// GetRoundTrip returns the block time from an attempt over path until it is overdue.
func (s *Scheduler) GetRoundTrip(stream *GroupedStream, path ir.Path) ir.Duration {
	floor := routing.GetFloor(s.block.Registry, path)
	ends := s.block.Ledger.FinalityDelay + s.block.Registry.GetLedger(stream.Stream.Destination).FinalityDelay
	return 2*(floor+s.sumBlockIntervals(path)) - ends + streamrules.AcknowledgementInterval + getOverdueSlack(path,
		floor)
}

// getOverdueSlack returns the part of the round trip that follows the expected time of the acknowledgement.
func getOverdueSlack(path ir.Path, floor ir.Duration) ir.Duration {
	return OverdueSlack + overdueSlackPerHop*ir.Duration(path.Len()) + floor/20
}

// sumBlockIntervals adds up the configured block intervals of the ledgers on path. The slack covers the default ones.
func (s *Scheduler) sumBlockIntervals(path ir.Path) ir.Duration {
	if !s.block.HasRulesV3() {
		return 0
	}
	sum := s.block.Ledger.BlockInterval
	for _, link := range path.Links() {
		sum += s.block.Registry.GetProfile(link).To.BlockInterval
	}
	return sum
}

// getBackoff returns the extra wait for an attempt over path. It grows with that path's own failures and blocked
// probes, so a group searches its untried paths without delay.
func (group *Group) getBackoff(path ir.Path) ir.Duration {
	failureCount := group.Retry.FailureCount - group.Retry.AnsweredCount
	if !group.IsSettlement && !group.IsDeferred() {
		failureCount = min(failureCount, group.Failover.getFailureCount(path)+group.Retry.BlockedProbeCount)
	}
	if failureCount <= 2 {
		return 0
	}
	return min(ir.Second<<min(failureCount-3, 16), maxBackoff)
}

// GetLastAttempt returns the last attempt that the group's schedule made of message. For a completed
// resend, the height and time are those of its end.
func (group *Group) GetLastAttempt(message *backlog.Message) inspect.AttemptStatus {
	for _, pass := range []*retryPass{group.Retry.Resend, group.Retry.Probe, group.Retry.Resent} {
		if pass != nil && message.Sequence < pass.Next && !pass.skipsMessage(message) {
			return pass.Attempt
		}
	}
	if group.IsSettlement { // the first expire attempt follows the deadline
		return inspect.AttemptStatus{
			Number: message.First.Number + 1, Path: group.Route.Path, Time: message.DecodeHeader().Deadline,
		}
	}
	return message.First
}

func (s *Scheduler) getDueTime(stream *GroupedStream, group *Group, attempt inspect.AttemptStatus) ir.Time {
	return attempt.Time.Add(s.getAttemptTimeout(stream, group, attempt.Path) + group.getBackoff(attempt.Path))
}

// getAttemptTimeout is GetRoundTrip, without the block intervals if the group's timeouts leave no time for them.
func (s *Scheduler) getAttemptTimeout(stream *GroupedStream, group *Group, path ir.Path) ir.Duration {
	timeout := s.GetRoundTrip(stream, path)
	if group.Expiry.MinTimeout < 4*timeout {
		timeout -= 2 * s.sumBlockIntervals(path)
	}
	return timeout
}

// checkGroup continues a resend, or probes if the group's oldest message is overdue.
func (s *Scheduler) checkGroup(stream *GroupedStream, group *Group) {
	retry, now := &group.Retry, s.block.Time
	if retry.isResending(now) {
		s.continueResend(stream, group)
		return
	}
	if resend := retry.Resend; resend != nil {
		resend.Attempt.Time = resend.FailsAt.Add(-s.GetRoundTrip(stream, resend.Attempt.Path))
		retry.Probe, retry.Resend = resend, nil
	}
	oldest := stream.LoadMessage(group.Unsettled.Minimum())
	attempt := group.GetLastAttempt(oldest)
	if retry.Probe != nil && oldest.Sequence > retry.Probe.Through ||
		retry.Probe == nil && attempt.Number == 1 && s.getDueTime(stream, group, attempt) > now {
		// Everything overdue has settled.
		*retry = retryState{
			HighestAcknowledged: retry.HighestAcknowledged, AcknowledgedAt: retry.AcknowledgedAt,
			DroppedAt: retry.DroppedAt,
		}
	}
	if retry.Probe != nil {
		attempt = retry.Probe.Attempt
	}
	due := s.getDueTime(stream, group, attempt)
	if retry.FailureCount == 0 && retry.HighestAcknowledged < oldest.Sequence {
		due = max(due, min(retry.AcknowledgedAt.Add(streamrules.GetAcknowledgementInterval(s.block.Registry,
			attempt.Path)+OverdueSlack), due.Add(maxCongestionDelay)))
	}
	if due > now {
		group.CheckAt = s.scheduleCheck(stream, group, due)
		return
	}
	if s.moveBlockedMessages(stream, group) {
		return // the timer stays due
	}
	retry.FailureCount++
	if retry.OverdueSince == 0 {
		retry.OverdueSince = now
	}
	if group.IsSettlement && s.block.HasRulesV3() {
		stream.IsUnreachable = true
	}
	if group.NoPath != nil {
		retry.Probe, group.CheckAt = nil, ir.Never // RefreshRoute restarts the timer
		return
	}
	// If a later message came through, the path works and the oldest was lost on the way, or dropped at its end.
	isLoss := retry.FailureCount == 1 && retry.HighestAcknowledged > oldest.Sequence ||
		retry.Probe == nil && s.hasRecentDrops(stream, group)
	isAnswered := group.IsDeferred() && retry.Probe == nil
	isBlocked := s.isBlockedOnWorkingPath(stream, group, attempt.Path)
	if isBlocked && retry.Probe != nil {
		retry.BlockedProbeCount++
	} else {
		retry.BlockedProbeCount = 0
	}
	if !isLoss && !isAnswered && !isBlocked && !group.IsSettlement {
		if s.block.HasRulesV3() && retry.Extension.FailedPath == (ir.Path{}) {
			retry.Extension.FailedPath = group.Route.Path
		}
		route := s.avoidPath(stream, group, attempt.Path, oldest)
		if s.keepsRouteDuringProbe(stream, group, route, oldest) {
			s.selectRoute(stream, group, group.Route)
			s.startProbe(stream, group, route.Path, oldest)
			retry.Probe.PendingRoute = &route
			return
		}
		s.selectRoute(stream, group, route)
		if s.block.HasRulesV3() && route.Path != attempt.Path && !s.canWaitForProbe(stream, group, route, oldest) {
			s.startResend(stream, group, group.Route.Path, group.Unsettled.Maximum())
			return
		}
	}
	if s.startProbe(stream, group, group.Route.Path, oldest); isAnswered {
		s.resendDropped(stream, group, retry.Probe)
	}
}

// canWaitForProbe reports whether every message of the group still arrives in time if its resend follows a probe.
func (s *Scheduler) canWaitForProbe(
	stream *GroupedStream, group *Group, route routing.Route, oldest *backlog.Message,
) bool {
	needed := s.GetRoundTrip(stream, route.Path) + route.Floor + OverdueSlack
	if s.isMuchSlower(stream, route, group.Preferred) {
		needed += group.estimateResendTime(oldest)
	}
	return group.getEarliestDeadline(oldest).Sub(s.block.Time) > needed
}

func (s *Scheduler) startProbe(stream *GroupedStream, group *Group, path ir.Path, oldest *backlog.Message) {
	probe := &retryPass{Attempt: stream.StartAttempt(path), Through: group.Unsettled.Maximum()}
	probe.IsBlocked = s.hasUnsettledPredecessor(stream, group, oldest)
	size := maxProbeSize
	if group.Retry.FailureCount != 1 {
		size = int(min(max(s.GetRoundTrip(stream, path)/probeMessageTime, 1), maxProbeSize))
	}
	for index, sequence := range group.Unsettled.List(0, size) {
		if index > 0 && !s.canRetry(stream, group.Owner) {
			break
		}
		s.retryFromBudget(stream, group, stream.LoadMessage(sequence), probe.Attempt)
		probe.Next = sequence + 1
	}
	group.Retry.Probe, group.CheckAt = probe, s.scheduleCheck(stream, group, s.getDueTime(stream, group, probe.Attempt))
}

// confirmPath handles an acknowledgement of attempts up to number that took path.
func (s *Scheduler) confirmPath(stream *GroupedStream, group *Group, path ir.Path, number uint64) {
	s.confirmPreferredPath(stream, group, path, number)
	if resend := group.Retry.Resend; resend != nil && resend.Attempt.Path == path && !group.isResendStalled() {
		s.extendResend(stream, group)
	}
	if probe := group.Retry.Probe; probe != nil && probe.Attempt.Path == path && number >= probe.Attempt.Number {
		if group.skipsResend() {
			group.Retry.Probe, group.Retry.Resent = nil, probe
		} else {
			s.resetBackoff(stream, group, probe)
			s.startResend(stream, group, path, probe.Through)
			s.startChannelResends(stream, group, path)
		}
	}
}

// resetBackoff ends the backoff if probe is acknowledged in time. A congested path needs it to answer any probe.
func (s *Scheduler) resetBackoff(stream *GroupedStream, group *Group, probe *retryPass) {
	if s.block.HasRulesV3() && group.AcceptsDeferral() &&
		s.block.Time.Sub(probe.Attempt.Time) <= s.GetRoundTrip(stream, probe.Attempt.Path) {
		group.Retry.AnsweredCount = group.Retry.FailureCount
	}
}

// startResend replaces any probe or resend with a resend over path of the messages up to sequence through.
func (s *Scheduler) startResend(stream *GroupedStream, group *Group, path ir.Path, through uint64) {
	group.Retry.Probe, group.Retry.BlockedProbeCount, group.CheckAt = nil, 0, s.block.Time
	group.Retry.Resend = &retryPass{Attempt: stream.StartAttempt(path), Through: through}
	group.Retry.Extension.RampUpEnd, group.Retry.Extension.MinLag = 0, 0
	s.extendResend(stream, group)
}

func (s *Scheduler) extendResend(stream *GroupedStream, group *Group) {
	if resend := group.Retry.Resend; s.block.HasRulesV3() && group.AcceptsDeferral() {
		resend.FailsAt = s.block.Time.Add(s.GetRoundTrip(stream, resend.Attempt.Path) + maxCongestionDelay)
		resend.Oldest = group.Unsettled.Minimum()
	}
}

func (s *Scheduler) continueResend(stream *GroupedStream, group *Group) {
	retry := &group.Retry
	s.checkResendLag(stream, group)
	isComplete := s.resendThrough(stream, group, retry.getResendEnd())
	retry.Resend.Attempt.Height, retry.Resend.Attempt.Time, group.CheckAt = s.block.Height, s.block.Time, s.block.Time
	if isComplete {
		retry.Resend, retry.Resent, retry.Extension = nil, retry.Resend, resendExtension{}
		s.checkGroup(stream, group)
	}
}

// getResendEnd returns the last sequence of the resend in progress.
func (r *retryState) getResendEnd() uint64 { return max(r.Resend.Through, r.Extension.Through) }

// resendThrough advances the group's resend by a bounded step, and reports whether it has passed sequence through.
func (s *Scheduler) resendThrough(stream *GroupedStream, group *Group, through uint64) bool {
	resend, addedCount := group.Retry.Resend, group.Retry.Extension.AddedCount
	limit := addedCount + max(maxRetriesPerBlock, addedCount/2)
	group.Retry.Extension.AddedCount = 0
	iterator := group.Unsettled.GetBitmap().Iterator()
	for iterator.AdvanceIfNeeded(resend.Next); limit > 0; limit-- {
		if !iterator.HasNext() || iterator.PeekNext() > through {
			return true
		}
		if !s.canRetry(stream, group.Owner) {
			return false
		}
		message := stream.LoadMessage(iterator.Next())
		if !s.resendPredecessor(stream, group, message) {
			return false
		}
		if !resend.skipsMessage(message) {
			s.retryFromBudget(stream, group, message, resend.Attempt)
		}
		resend.Next = message.Sequence + 1
	}
	return false
}

// retryFromBudget makes an attempt. One that does not fit in the outbox counts as lost.
func (s *Scheduler) retryFromBudget(
	stream *GroupedStream, group *Group, message *backlog.Message, attempt inspect.AttemptStatus,
) {
	s.takeRetryTokens(group.Owner, message)
	_ = stream.RepeatMessage(group.Owner, message, attempt)
}

// GetOverdueSince returns since when the group has had overdue messages, or 0.
func (group *Group) GetOverdueSince() ir.Time { return group.Retry.OverdueSince }
