package routegroup

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxGroups bounds one owner's groups in a stream.
	maxGroups = 256
	// freeGroups of them are free, unless their policy is large. The others share a ledger's groupPoolSize,
	// and count one plus one per policyBytesPerGroup.
	freeGroups, groupPoolSize, policyBytesPerGroup = 8, 4096, 256
	// overflowChannel is the Channel of the group for the ordered channels that get no group of their own.
	overflowChannel = "*"
)

// Key has the Channel "sender/channel" or overflowChannel in a group of OpenChannelGroup, and none in one of OpenGroup.
// See also deferredChannel and blockedPrefix.
type Key = backlog.Key

// Group is messages that are routed and retried alike. Retry state is kept per group
// and not per message, so it does not grow with the backlog.
type Group struct {
	backlog.Group
	// Dropped holds the sequences that drop notices have named to a deferred group. NextDropped is the next to resend.
	Dropped     seqset.Set `json:",omitzero"`
	NextDropped uint64     `json:",omitempty"`

	// FormerPaths has the paths that a revision has replaced without a resend.
	FormerPaths []formerPath `json:",omitempty"`

	// RetainedUntil is until when a failover of the group's channel groups may still change its route.
	RetainedUntil ir.Time `json:",omitempty"`

	// CheckAt is when checkGroup next has work to do, or ir.Never.
	CheckAt  ir.Time
	Retry    retryState
	Failover failoverState `json:"Detour"`
	Expiry   expiryState
	Requests []*attemptRequest `json:",omitempty"`
}

// formerPath may still carry a group's messages up to the sequence Through.
type formerPath struct {
	Path    ir.Path
	Through uint64
}

func newRouteGroup(key Key) *Group {
	return &Group{Group: backlog.Group{Key: key}, CheckAt: ir.Never, Expiry: newExpiryState()}
}

// matchGroup returns the stream's group with key, with a current route. Without one, it returns nil and
// the number of the owner's groups.
func (s *Scheduler) matchGroup(stream *GroupedStream, key *Key) (_ *Group, ownedCount int) {
	for _, group := range stream.Groups {
		if group.Owner != key.Owner {
			continue
		}
		ownedCount++
		s.block.Work.AddWork(2 * len(key.Policy.Protocols))
		if group.IsEqual(key) {
			if group.IsRouteStale {
				s.RefreshRoute(stream, group)
			}
			return group, 0
		}
	}
	return nil, ownedCount
}

// getPoolCost returns the PoolCost of a group with key whose owner has ownedCount others in the stream.
func (s *Scheduler) getPoolCost(key *Key, ownedCount int) uint64 {
	policyCost := uint64(backlog.GetPolicySize(&key.Policy) / policyBytesPerGroup)
	if s.block.HasRulesV1() || ownedCount < freeGroups && policyCost == 0 {
		return 0
	}
	return 1 + policyCost
}

// canAddGroup reports whether owner stays within limit groups, and within the same fraction of groupPoolSize.
func (s *Scheduler) canAddGroup(owner string, ownedCount int, poolCost uint64, limit int) bool {
	return ownedCount < limit &&
		(poolCost == 0 || s.shares.Groups.Allows(owner, poolCost, uint64(groupPoolSize*limit/maxGroups)))
}

func (s *Scheduler) addGroup(stream *GroupedStream, group *Group, poolCost uint64) {
	group.PoolCost, stream.Groups = poolCost, append(stream.Groups, group)
	s.shares.Groups.Add(group.Owner, poolCost)
}

// dropIdleGroups drops the stream's empty groups. It keeps free ones that remember a failed path, or
// while the stream has few, and those of newRetentionFilter.
func (s *Scheduler) dropIdleGroups(stream *GroupedStream) {
	hasMany, isRetained := len(stream.Groups) > freeGroups, s.newRetentionFilter(stream)
	stream.Groups = slices.DeleteFunc(stream.Groups, func(group *Group) bool {
		hasFailures := group.Failover.ForgetAt >= s.block.Time && !s.block.HasRulesV1()
		if group.PoolCost == 0 && (!hasMany || hasFailures) || !group.Unsettled.IsEmpty() || isRetained(group) {
			return false
		}
		s.shares.Groups.Release(group.Owner, group.PoolCost)
		return true
	})
}

// OpenChannelGroup returns the group for an ordered message that belongs in shared, but whose
// predecessor is in another group. A group probes with its oldest message, so one that waits for
// another group would keep all others in shared from being retried. Such groups take at most half of
// each limit, to leave room for those without which a send is refused. Further channels share one.
func (s *Scheduler) OpenChannelGroup(stream *GroupedStream, shared *Group, channel string) *Group {
	if s.block.HasRulesV3() {
		shared.RetainedUntil = s.block.Time.Add(2 * (s.GetRoundTrip(stream,
			shared.Preferred.Path) + maxCongestionDelay))
	}
	key := shared.Key
	key.Channel = channel
	group, ownedCount := s.matchGroup(stream, &key)
	if group != nil {
		if group.hasOutdatedRoute(shared) && s.hasRecentOutcome(stream, shared) {
			group.copyRoute(shared)
		}
		return group
	}
	poolCost := s.getPoolCost(&key, ownedCount)
	hasRoom := s.canAddGroup(key.Owner, ownedCount, poolCost, maxGroups/2)
	switch {
	case !hasRoom && s.block.HasRulesV1():
		return shared
	case !hasRoom && channel != overflowChannel:
		return s.OpenChannelGroup(stream, shared, overflowChannel)
	}
	group = newRouteGroup(key)
	group.copyRoute(shared)
	s.addGroup(stream, group, poolCost)
	return group
}

// copyRoute sets the group's routes and failover state to those of shared, which has the same send options.
func (group *Group) copyRoute(shared *Group) {
	group.Preferred, group.Route, group.Failover = shared.Preferred, shared.Route, shared.Failover
	group.Failover.Failures = slices.Clone(group.Failover.Failures)
}

// OpenGroup returns the group with key, which has a path.
func (s *Scheduler) OpenGroup(stream *GroupedStream, key *Key) (*Group, *ir.Error) {
	group, ownedCount := s.matchGroup(stream, key)
	if group != nil {
		return group, group.NoPath
	}
	poolCost := s.getPoolCost(key, ownedCount)
	switch {
	case ownedCount >= maxGroups:
		return nil, ir.Errorf(ir.CodeBacklogFull, "the stream has unsettled messages with %d different policies, "+
			"paths and timeouts; reuse one or retry later", maxGroups)
	case poolCost > 0 && !s.shares.Groups.Allows(key.Owner, poolCost, groupPoolSize):
		return nil, ir.Errorf(ir.CodeBacklogFull, "%q has used its share of the ledger's %d different policies, "+
			"paths and timeouts; reuse one or retry later", key.Owner, groupPoolSize)
	}
	group = newRouteGroup(*key)
	if s.RefreshRoute(stream, group); group.NoPath == nil {
		s.addGroup(stream, group, poolCost)
	}
	return group, group.NoPath
}

// openSettlementGroup returns the group to which the messages of origin move after their deadline.
func (s *Scheduler) openSettlementGroup(stream *GroupedStream, origin *Group) *Group {
	for _, group := range stream.Groups {
		if group.IsSettlement && group.HasSameOwner(&origin.Key) {
			return group
		}
	}
	group := newRouteGroup(origin.GetOwnerKey())
	path := ir.NewPath(ir.GetSettlementLink(stream.Stream.Source, stream.Stream.Destination))
	group.IsSettlement, group.Route = true, routing.Route{Path: path, Floor: routing.GetFloor(s.block.Registry, path)}
	group.Preferred = group.Route
	s.addGroup(stream, group, 0)
	return group
}

// RefreshRoute adapts a group to the registry in force. It keeps an alternate path that is still allowed.
func (s *Scheduler) RefreshRoute(stream *GroupedStream, group *Group) {
	group.IsRouteStale = false
	if group.IsSettlement || group.NeedsResolution {
		return
	}
	request, before := group.NewRouteRequest(s.block, stream.Stream), group.Route
	isFailedOver := group.Route != group.Preferred
	group.Preferred, group.NoPath = routing.FindPreferred(s.block.Registry, request)
	if !isFailedOver || !routing.IsAllowed(s.block.Registry, request, group.Route.Path) {
		group.Route = group.Preferred
	}
	extension := &group.Retry.Extension
	if group.Route != before || !routing.IsAllowed(s.block.Registry, request, extension.FailedPath) {
		extension.FailedPath = ir.Path{}
	}
	group.FormerPaths = slices.DeleteFunc(group.FormerPaths, func(former formerPath) bool {
		return group.Unsettled.IsEmpty() || former.Through < group.Unsettled.Minimum()
	})
	isCut := group.NoPath == nil && slices.ContainsFunc(group.FormerPaths, func(former formerPath) bool {
		return !routing.IsAllowed(s.block.Registry, request, former.Path)
	})
	if group.Route == before && !isCut || group.Unsettled.IsEmpty() {
		return
	}
	// The timer follows the oldest message's last attempt. On a slow path that would leave lost messages, and all
	// later ones, without a retry for a whole round trip.
	if s.block.HasRulesV3() && group.NoPath == nil && (isCut || group.Retry.Resend != nil ||
		!routing.IsAllowed(s.block.Registry, request, before.Path) || s.isMuchSlower(stream, before, group.Route)) {
		s.startResend(stream, group, group.Route.Path, group.Unsettled.Maximum())
		group.FormerPaths = nil
		return
	}
	if s.block.HasRulesV3() && group.NoPath == nil {
		group.FormerPaths = append(group.FormerPaths, formerPath{Path: before.Path, Through: group.Unsettled.Maximum()})
	}
	group.Retry.Probe = nil
	group.Retry.Resend = nil
	group.CheckAt = s.block.Time
}

// AddToGroup starts the timers for a message that has just made an attempt on the group's path.
func (s *Scheduler) AddToGroup(stream *GroupedStream, group *Group, message *backlog.Message, deadline ir.Time) {
	group.Unsettled.Add(message.Sequence)
	if !group.IsSettlement {
		group.Expiry.At = min(group.Expiry.At, s.block.ScheduleAt(deadline+1))
		group.Expiry.MinTimeout = min(group.Expiry.MinTimeout, deadline.Sub(s.block.Time))
	}
	if group.CheckAt == ir.Never && group.NoPath == nil {
		timeout := s.getAttemptTimeout(stream, group, group.Route.Path)
		group.CheckAt = s.scheduleCheck(stream, group, s.block.Time.Add(timeout))
	}
}

// Remove takes sequence out of the group, and stops the timers once the group is empty.
func (group *Group) Remove(sequence uint64) {
	group.Unsettled.Remove(sequence)
	if group.Unsettled.IsEmpty() {
		group.CheckAt, group.Retry, group.Expiry = ir.Never, retryState{}, newExpiryState()
		group.Dropped.Clear()
	}
}

// RefreshRoutes adapts the groups to a revision, and leaves those beyond the budget to their timers.
func (s *Scheduler) RefreshRoutes() {
	defer s.block.Work.SetClass(s.block.Work.SetClass(block.WorkTimers))
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			group.Failover.Candidate = nil
			if probe := group.Retry.Probe; probe != nil && probe.PendingRoute != nil { // it may be forbidden now
				group.Retry.Probe, group.CheckAt = nil, s.block.Time
			}
			if group.IsRouteStale = true; !s.block.Work.IsSpent() {
				s.RefreshRoute(stream, group)
			}
		}
	}
}

// FindGroup returns the group of sequence, or nil if it is not unsettled.
func (s *GroupedStream) FindGroup(sequence uint64) *Group {
	hasSequence := func(group *Group) bool { return group.Unsettled.Contains(sequence) }
	if index := slices.IndexFunc(s.Groups, hasSequence); index >= 0 {
		return s.Groups[index]
	}
	return nil
}
