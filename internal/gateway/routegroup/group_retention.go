package routegroup

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
)

// maxRetainedGroups is the number of an owner's groups in a stream above which no empty pooled one is retained.
// It exceeds the limit of OpenChannelGroup, and leaves capacity for the groups without which a send is refused.
const maxRetainedGroups = maxGroups * 3 / 4

// needsFailoverState reports whether a replacement of the empty group would start on a path that may have failed.
func (s *Scheduler) needsFailoverState(group *Group) bool {
	failover, now := &group.Failover, s.block.Time
	isFailedOver := group.Route != group.Preferred || failover.Candidate != nil
	return s.block.HasRulesV3() && !group.isBlockedGroup() && (now <= max(failover.ExpiryDueAt, group.RetainedUntil) ||
		isFailedOver && now <= max(failover.ForgetAt, failover.TestAt.Add(failureMemory)))
}

// hasOutdatedRoute reports whether the group is empty, and shared has selected another route since the group's own
// was selected or last carried an outcome.
func (group *Group) hasOutdatedRoute(shared *Group) bool {
	return group.Unsettled.IsEmpty() && group.Route != shared.Route &&
		shared.Failover.SelectedAt > max(group.Failover.SelectedAt, group.Retry.AcknowledgedAt)
}

// ShareFailover copies a channel group's new route, at its first outcome, to the empty group from which new channel
// groups take theirs. That outcome shows that their timeouts leave the time to fail over from that route too.
func (s *Scheduler) ShareFailover(stream *GroupedStream, group *Group, path ir.Path) {
	if group.Retry.FailureCount == 0 || group.Retry.HighestAcknowledged > 0 || !s.block.HasRulesV3() ||
		!group.isChannelGroup() || group.IsRouteStale || path != group.Route.Path ||
		s.isMuchSlower(stream, group.Route, group.Preferred) {
		return
	}
	key := group.Key
	key.Channel = ""
	if shared, _ := s.matchGroup(stream, &key); shared != nil && shared.hasOutdatedRoute(group) &&
		group.Failover.getFailureCount(shared.Route.Path) > 0 && !s.hasTimelyOutcome(stream, shared) {
		shared.copyRoute(group)
		shared.Retry.HighestAcknowledged = 0
	}
}

// hasRecentOutcome reports whether the group's route has carried an outcome within the preferred path's round trip.
// An idle group keeps its route for minutes, and does not notice when that fails.
func (s *Scheduler) hasRecentOutcome(stream *GroupedStream, group *Group) bool {
	return group.Retry.HighestAcknowledged > 0 &&
		s.block.Time.Sub(group.Retry.AcknowledgedAt) <= s.GetRoundTrip(stream, group.Preferred.Path)
}

// newRetentionFilter returns a predicate for the stream's empty groups that are needed and within their owner's limits.
func (s *Scheduler) newRetentionFilter(stream *GroupedStream) func(*Group) bool {
	// An idle stream holds no share of the pool, because no block may follow to release it.
	isActive := slices.ContainsFunc(stream.Groups, func(group *Group) bool { return !group.Unsettled.IsEmpty() })
	var ownedCounts map[string]int
	if len(stream.Groups) > maxRetainedGroups {
		ownedCounts = map[string]int{}
		for _, group := range stream.Groups {
			ownedCounts[group.Owner]++
		}
	}
	return func(group *Group) bool {
		return s.needsFailoverState(group) && (group.PoolCost == 0 ||
			isActive && ownedCounts[group.Owner] <= maxRetainedGroups &&
				s.shares.Groups.Allows(group.Owner, group.PoolCost, groupPoolSize/2))
	}
}

// sharePathTest lets the test with attemptNumber that tester has made count for its owner's empty groups with the
// same routes. Each would otherwise repeat its next message, and stay on its alternate path until then.
func (s *Scheduler) sharePathTest(stream *GroupedStream, tester *Group, attemptNumber uint64) {
	if !s.block.HasRulesV3() || s.isMuchSlower(stream, tester.Route, tester.Preferred) {
		return
	}
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	for _, group := range stream.Groups {
		if failover := &group.Failover; group.Unsettled.IsEmpty() && group.HasSameOwner(&tester.Key) &&
			group.Route == tester.Route && group.Preferred == tester.Preferred && failover.Candidate == nil {
			failover.TestNumber = cmp.Or(failover.TestNumber, attemptNumber)
			failover.TestAt = max(failover.TestAt, s.block.Time.Add(minTestInterval))
		}
	}
}
