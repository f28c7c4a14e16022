package gateway

import (
	"math/bits"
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

// groupKey is what the messages of a group have in common.
type groupKey struct {
	// Owner is charged for the messages and their retries; see shares. Sender is as in their headers,
	// unless Owner is empty.
	Owner, Sender string `json:",omitempty"`
	Policy        ir.Policy
	Via           []ir.LedgerID
	TimeoutClass  int
	// Channel is "sender/channel" or overflowChannel in a group of openChannelGroup, and empty in one of openGroup.
	// See also deferredChannel and blockedPrefix.
	Channel string
}

// routeGroup is the unsettled messages of a stream that are routed and retried alike: those with one
// owner, one policy, one pinned path and timeouts within a factor of two. Retry state is kept per group
// and not per message, so it does not grow with the backlog.
type routeGroup struct {
	groupKey
	// PoolCost is what the group counts against groupPoolSize.
	PoolCost uint64 `json:",omitempty"`
	// IsSettlement marks the group to which messages move after their deadline.
	IsSettlement bool
	// NeedsResolution marks the group of the messages whose outcome is unknown. It has no route and no timer.
	NeedsResolution bool
	Unsettled       seqset.Set
	// Dropped holds the sequences that drop notices have named to a deferred group. NextDropped is the next to resend.
	Dropped     seqset.Set `json:",omitzero"`
	NextDropped uint64     `json:",omitempty"`

	// Preferred is the result of routing.FindPreferred, and Route the path that attempts take now.
	// Both are zero while NoPath is set.
	Preferred, Route routing.Route
	NoPath           *ir.Error
	// IsRouteStale is set from a revision until refreshRoute.
	IsRouteStale bool `json:",omitempty"`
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

func newRouteGroup(key groupKey) *routeGroup {
	return &routeGroup{groupKey: key, CheckAt: ir.Never, Expiry: newExpiryState()}
}

func getTimeoutClass(timeout ir.Duration) int { return bits.Len64(uint64(timeout)) }

// getOwnerKey returns the key of the owner's groups that have no send options.
func (k *groupKey) getOwnerKey() groupKey { return groupKey{Owner: k.Owner, Sender: k.Sender} }

func (k *groupKey) hasSameOwner(other *groupKey) bool {
	return k.Owner == other.Owner && k.Sender == other.Sender
}

// getPolicySize returns the approximate number of bytes in the lists of policy.
func getPolicySize(policy *ir.Policy) int {
	size := 2 * len(policy.ExcludedLedgers)
	for _, name := range policy.Protocols {
		size += 1 + len(name)
	}
	return size
}

// matchGroup returns the stream's group with key, with a current route. Without one, it returns nil and
// the number of the owner's groups.
func (g *Gateway) matchGroup(stream *outStream, key *groupKey) (_ *routeGroup, ownedCount int) {
	for _, group := range stream.Groups {
		if group.Owner != key.Owner {
			continue
		}
		ownedCount++
		a, b := &group.Policy, &key.Policy
		g.block.Work.AddWork(2 * len(b.Protocols))
		if group.TimeoutClass == key.TimeoutClass && group.Channel == key.Channel && group.Sender == key.Sender &&
			slices.Equal(group.Via, key.Via) && a.MinThreshold == b.MinThreshold && a.MaxHops == b.MaxHops &&
			slices.Equal(a.Protocols, b.Protocols) && slices.Equal(a.ExcludedLedgers, b.ExcludedLedgers) {
			if group.IsRouteStale {
				g.refreshRoute(stream, group)
			}
			return group, 0
		}
	}
	return nil, ownedCount
}

// getPoolCost returns the PoolCost of a group with key whose owner has ownedCount others in the stream.
func (g *Gateway) getPoolCost(key *groupKey, ownedCount int) uint64 {
	policyCost := uint64(getPolicySize(&key.Policy) / policyBytesPerGroup)
	if g.block.HasRulesV1() || ownedCount < freeGroups && policyCost == 0 {
		return 0
	}
	return 1 + policyCost
}

// canAddGroup reports whether owner stays within limit groups, and within the same fraction of groupPoolSize.
func (g *Gateway) canAddGroup(owner string, ownedCount int, poolCost uint64, limit int) bool {
	return ownedCount < limit &&
		(poolCost == 0 || g.state.Shares.Groups.Allows(owner, poolCost, uint64(groupPoolSize*limit/maxGroups)))
}

func (g *Gateway) addGroup(stream *outStream, group *routeGroup, poolCost uint64) {
	group.PoolCost, stream.Groups = poolCost, append(stream.Groups, group)
	g.state.Shares.Groups.Add(group.Owner, poolCost)
}

// dropIdleGroups drops the stream's empty groups. It keeps free ones that remember a failed path, or
// while the stream has few, and those of newRetentionFilter.
func (g *Gateway) dropIdleGroups(stream *outStream) {
	hasMany, isRetained := len(stream.Groups) > freeGroups, g.newRetentionFilter(stream)
	stream.Groups = slices.DeleteFunc(stream.Groups, func(group *routeGroup) bool {
		hasFailures := group.Failover.ForgetAt >= g.block.Time && !g.block.HasRulesV1()
		if group.PoolCost == 0 && (!hasMany || hasFailures) || !group.Unsettled.IsEmpty() || isRetained(group) {
			return false
		}
		g.state.Shares.Groups.Release(group.Owner, group.PoolCost)
		return true
	})
}

// openChannelGroup returns the group for an ordered message that belongs in shared, but whose
// predecessor is in another group. A group probes with its oldest message, so one that waits for
// another group would keep all others in shared from being retried. Such groups take at most half of
// each limit, to leave room for those without which a send is refused. Further channels share one.
func (g *Gateway) openChannelGroup(stream *outStream, shared *routeGroup, channel string) *routeGroup {
	if g.block.HasRulesV3() {
		shared.RetainedUntil = g.block.Time.Add(2 * (g.getRoundTrip(stream, shared.Preferred.Path) + maxCongestionDelay))
	}
	key := shared.groupKey
	key.Channel = channel
	group, ownedCount := g.matchGroup(stream, &key)
	if group != nil {
		if group.hasOutdatedRoute(shared) && g.hasRecentOutcome(stream, shared) {
			group.copyRoute(shared)
		}
		return group
	}
	poolCost := g.getPoolCost(&key, ownedCount)
	hasRoom := g.canAddGroup(key.Owner, ownedCount, poolCost, maxGroups/2)
	switch {
	case !hasRoom && g.block.HasRulesV1():
		return shared
	case !hasRoom && channel != overflowChannel:
		return g.openChannelGroup(stream, shared, overflowChannel)
	}
	group = newRouteGroup(key)
	group.copyRoute(shared)
	g.addGroup(stream, group, poolCost)
	return group
}

// copyRoute sets the group's routes and failover state to those of shared, which has the same send options.
func (group *routeGroup) copyRoute(shared *routeGroup) {
	group.Preferred, group.Route, group.Failover = shared.Preferred, shared.Route, shared.Failover
	group.Failover.Failures = slices.Clone(group.Failover.Failures)
}

// openGroup returns the group with key, which has a path.
func (g *Gateway) openGroup(stream *outStream, key *groupKey) (*routeGroup, *ir.Error) {
	group, ownedCount := g.matchGroup(stream, key)
	if group != nil {
		return group, group.NoPath
	}
	poolCost := g.getPoolCost(key, ownedCount)
	switch {
	case ownedCount >= maxGroups:
		return nil, ir.Errorf(ir.CodeBacklogFull, "the stream has unsettled messages with %d different policies, "+
			"paths and timeouts; reuse one or retry later", maxGroups)
	case poolCost > 0 && !g.state.Shares.Groups.Allows(key.Owner, poolCost, groupPoolSize):
		return nil, ir.Errorf(ir.CodeBacklogFull, "%q has used its share of the ledger's %d different policies, "+
			"paths and timeouts; reuse one or retry later", key.Owner, groupPoolSize)
	}
	group = newRouteGroup(*key)
	if g.refreshRoute(stream, group); group.NoPath == nil {
		g.addGroup(stream, group, poolCost)
	}
	return group, group.NoPath
}

// openSettlementGroup returns the group to which the messages of origin move after their deadline.
func (g *Gateway) openSettlementGroup(stream *outStream, origin *routeGroup) *routeGroup {
	for _, group := range stream.Groups {
		if group.IsSettlement && group.hasSameOwner(&origin.groupKey) {
			return group
		}
	}
	group := newRouteGroup(origin.getOwnerKey())
	path := ir.NewPath(ir.GetSettlementLink(stream.Stream.Source, stream.Stream.Destination))
	group.IsSettlement, group.Route = true, routing.Route{Path: path, Floor: routing.GetFloor(g.block.Registry, path)}
	group.Preferred = group.Route
	g.addGroup(stream, group, 0)
	return group
}

func (g *Gateway) newRouteRequest(stream *outStream, group *routeGroup) routing.Request {
	return routing.Request{
		Source: stream.Stream.Source, Destination: stream.Stream.Destination, Via: group.Via,
		Policies:   []*ir.Policy{&g.block.Registry.GetApplication(stream.Stream.Application).Policy, &group.Policy},
		CountSteps: func(stepCount int) { g.block.Work.AddWork(block.KeyWork + block.StepWork*stepCount) },
	}
}

// refreshRoute adapts a group to the registry in force. It keeps an alternate path that is still allowed.
func (g *Gateway) refreshRoute(stream *outStream, group *routeGroup) {
	group.IsRouteStale = false
	if group.IsSettlement || group.NeedsResolution {
		return
	}
	request, before := g.newRouteRequest(stream, group), group.Route
	isFailedOver := group.Route != group.Preferred
	group.Preferred, group.NoPath = routing.FindPreferred(g.block.Registry, request)
	if !isFailedOver || !routing.IsAllowed(g.block.Registry, request, group.Route.Path) {
		group.Route = group.Preferred
	}
	extension := &group.Retry.Extension
	if group.Route != before || !routing.IsAllowed(g.block.Registry, request, extension.FailedPath) {
		extension.FailedPath = ir.Path{}
	}
	group.FormerPaths = slices.DeleteFunc(group.FormerPaths, func(former formerPath) bool {
		return group.Unsettled.IsEmpty() || former.Through < group.Unsettled.Minimum()
	})
	isCut := group.NoPath == nil && slices.ContainsFunc(group.FormerPaths, func(former formerPath) bool {
		return !routing.IsAllowed(g.block.Registry, request, former.Path)
	})
	if group.Route == before && !isCut || group.Unsettled.IsEmpty() {
		return
	}
	// The timer follows the oldest message's last attempt. On a slow path that would leave lost messages, and all
	// later ones, without a retry for a whole round trip.
	if g.block.HasRulesV3() && group.NoPath == nil && (isCut || group.Retry.Resend != nil ||
		!routing.IsAllowed(g.block.Registry, request, before.Path) || g.isMuchSlower(stream, before, group.Route)) {
		g.startResend(stream, group, group.Route.Path, group.Unsettled.Maximum())
		group.FormerPaths = nil
		return
	}
	if g.block.HasRulesV3() && group.NoPath == nil {
		group.FormerPaths = append(group.FormerPaths, formerPath{Path: before.Path, Through: group.Unsettled.Maximum()})
	}
	group.Retry.Probe = nil
	group.Retry.Resend = nil
	group.CheckAt = g.block.Time
}

// addToGroup starts the timers for a message that has just made an attempt on the group's path.
func (g *Gateway) addToGroup(stream *outStream, group *routeGroup, message *backlog.Message, deadline ir.Time) {
	group.Unsettled.Add(message.Sequence)
	if !group.IsSettlement {
		group.Expiry.At = min(group.Expiry.At, g.block.ScheduleAt(deadline+1))
		group.Expiry.MinTimeout = min(group.Expiry.MinTimeout, deadline.Sub(g.block.Time))
	}
	if group.CheckAt == ir.Never && group.NoPath == nil {
		timeout := g.getAttemptTimeout(stream, group, group.Route.Path)
		group.CheckAt = g.scheduleCheck(stream, group, g.block.Time.Add(timeout))
	}
}

// remove takes sequence out of the group, and stops the timers once the group is empty.
func (group *routeGroup) remove(sequence uint64) {
	group.Unsettled.Remove(sequence)
	if group.Unsettled.IsEmpty() {
		group.CheckAt, group.Retry, group.Expiry = ir.Never, retryState{}, newExpiryState()
		group.Dropped.Clear()
	}
}

// refreshRoutes adapts the groups to a revision, and leaves those beyond the budget to their timers.
func (g *Gateway) refreshRoutes() {
	defer g.block.Work.SetClass(g.block.Work.SetClass(block.WorkTimers))
	for _, stream := range g.state.OutStreams {
		for _, group := range stream.Groups {
			group.Failover.Candidate = nil
			if probe := group.Retry.Probe; probe != nil && probe.PendingRoute != nil { // it may be forbidden now
				group.Retry.Probe, group.CheckAt = nil, g.block.Time
			}
			if group.IsRouteStale = true; !g.block.Work.IsSpent() {
				g.refreshRoute(stream, group)
			}
		}
	}
}
