package gateway

import (
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxGroups bounds a stream's groups. Above idleGroups, empty ones are dropped.
	maxGroups, idleGroups = 256, 8
	// timerInterval is the granularity of the groups' timers.
	timerInterval ir.Duration = 250
)

// routeGroup is the unsettled messages of a stream that are routed and retried alike: those with one
// policy, one pinned path and timeouts within a factor of two. Retry state is kept per group and not
// per message, so it does not grow with the backlog.
type routeGroup struct {
	Policy       ir.Policy
	Via          []ir.LedgerID
	TimeoutClass int
	// Channel is "sender/channel" in a group of openChannelGroup, and otherwise empty.
	Channel string
	// IsSettlement marks the group to which messages move after their deadline.
	IsSettlement bool
	// NeedsResolution marks the group of the messages whose outcome is unknown. It has no route and no timer.
	NeedsResolution bool
	Unsettled       sequenceSet

	// Preferred is the result of routing.FindPreferred, and Route the path that attempts take now.
	// Both are zero while NoPath is set.
	Preferred, Route routing.Route
	NoPath           *ir.Error

	// CheckAt is when checkGroup next has work to do, or ir.Never.
	CheckAt  ir.Time
	Retry    retryState
	Failover failoverState `json:"Detour"`
	Expiry   expiryState
}

func newRouteGroup() *routeGroup { return &routeGroup{CheckAt: ir.Never, Expiry: newExpiryState()} }

// matchGroup returns the stream's group with these parameters, or nil.
func (s *outStream) matchGroup(policy *ir.Policy, via []ir.LedgerID, timeoutClass int, channel string) *routeGroup {
	for _, group := range s.Groups {
		if group.TimeoutClass == timeoutClass && group.Channel == channel && slices.Equal(group.Via, via) &&
			group.Policy.MinThreshold == policy.MinThreshold && group.Policy.MaxHops == policy.MaxHops &&
			slices.Equal(group.Policy.Protocols, policy.Protocols) && slices.Equal(group.Policy.ExcludedLedgers, policy.ExcludedLedgers) {
			return group
		}
	}
	return nil
}

// openChannelGroup returns the group for an ordered message that belongs in shared, but whose
// predecessor is in another group. A group probes with its oldest message, so one that waits for
// another group would keep all others in shared from being retried. Above half of maxGroups it
// returns shared, to leave room for the groups without which a send is refused.
func (s *outStream) openChannelGroup(shared *routeGroup, channel string) *routeGroup {
	if group := s.matchGroup(&shared.Policy, shared.Via, shared.TimeoutClass, channel); group != nil {
		return group
	}
	if len(s.Groups) >= maxGroups/2 {
		return shared
	}
	group := newRouteGroup()
	group.Policy = shared.Policy
	group.Via = shared.Via
	group.TimeoutClass = shared.TimeoutClass
	group.Channel = channel
	group.Preferred = shared.Preferred
	group.Route = shared.Route
	group.Failover = shared.Failover
	group.Failover.Failures = slices.Clone(group.Failover.Failures)
	s.Groups = append(s.Groups, group)
	return group
}

// openGroup returns the group for send, which has a path.
func (g *Gateway) openGroup(stream *outStream, send *ir.Send, timeout ir.Duration) (*routeGroup, *ir.Error) {
	timeoutClass := bits.Len64(uint64(timeout))
	if group := stream.matchGroup(&send.Policy, send.Via, timeoutClass, ""); group != nil {
		return group, group.NoPath
	}
	if len(stream.Groups) >= maxGroups {
		return nil, ir.Errorf(ir.CodeBacklogFull, "the stream has unsettled messages with %d different policies, paths and timeouts; reuse one or retry later", maxGroups)
	}
	group := newRouteGroup()
	group.Policy = send.Policy
	group.Via = send.Via
	group.TimeoutClass = timeoutClass
	g.refreshRoute(stream, group)
	if group.NoPath == nil {
		stream.Groups = append(stream.Groups, group)
	}
	return group, group.NoPath
}

func (g *Gateway) openSettlementGroup(stream *outStream) *routeGroup {
	if index := slices.IndexFunc(stream.Groups, func(group *routeGroup) bool { return group.IsSettlement }); index >= 0 {
		return stream.Groups[index]
	}
	group := newRouteGroup()
	path := ir.NewPath(ir.GetSettlementLink(stream.Stream.Source, stream.Stream.Destination))
	group.IsSettlement, group.Route = true, routing.Route{Path: path, Floor: routing.GetFloor(g.registry, path)}
	group.Preferred, stream.Groups = group.Route, append(stream.Groups, group)
	return group
}

func (g *Gateway) newRouteRequest(stream *outStream, group *routeGroup) routing.Request {
	return routing.Request{
		Source: stream.Stream.Source, Destination: stream.Stream.Destination, Via: group.Via,
		Policies: []*ir.Policy{&g.registry.GetApplication(stream.Stream.Application).Policy, &group.Policy},
	}
}

// refreshRoute adapts a group to the registry in force. It keeps an alternate path that is still allowed.
func (g *Gateway) refreshRoute(stream *outStream, group *routeGroup) {
	if group.IsSettlement || group.NeedsResolution {
		return
	}
	request, before := g.newRouteRequest(stream, group), group.Route
	isFailedOver := group.Route != group.Preferred
	group.Preferred, group.NoPath = routing.FindPreferred(g.registry, request)
	if !isFailedOver || !routing.IsAllowed(g.registry, request, group.Route.Path) {
		group.Route = group.Preferred
	}
	if group.Route != before && !group.Unsettled.IsEmpty() {
		group.Retry.Probe = nil
		group.Retry.Resend = nil
		group.CheckAt = g.state.Time
	}
}

// scheduleAt returns the time for a group's timer that must not fire before t.
func (g *Gateway) scheduleAt(t ir.Time) ir.Time { return roundUp(t, timerInterval, g.getPhase()) }

// addToGroup starts the timers for a message that has just made an attempt on the group's path.
func (g *Gateway) addToGroup(stream *outStream, group *routeGroup, message *savedMessage, deadline ir.Time) {
	group.Unsettled.Add(message.sequence)
	if group.CheckAt == ir.Never && group.NoPath == nil {
		group.CheckAt = g.scheduleAt(g.state.Time.Add(g.getRoundTrip(stream, group.Route.Path)))
	}
	if !group.IsSettlement {
		group.Expiry.At = min(group.Expiry.At, g.scheduleAt(deadline+1))
		group.Expiry.MinTimeout = min(group.Expiry.MinTimeout, deadline.Sub(g.state.Time))
	}
}

// remove takes sequence out of the group, and stops the timers once the group is empty.
func (group *routeGroup) remove(sequence uint64) {
	group.Unsettled.Remove(sequence)
	if group.Unsettled.IsEmpty() {
		group.CheckAt, group.Retry, group.Expiry = ir.Never, retryState{}, newExpiryState()
	}
}

// serviceGroups runs the timers that are due. The first stream rotates, so all share the retry budget.
func (g *Gateway) serviceGroups() {
	streams := g.state.OutStreams
	for offset := range streams {
		stream := streams[(g.state.Height+uint64(offset))%uint64(len(streams))]
		for _, group := range stream.Groups {
			if group.Expiry.At <= g.state.Time {
				g.sweepExpired(stream, group)
			}
			if group.CheckAt <= g.state.Time {
				g.checkGroup(stream, group)
			}
		}
		if len(stream.Groups) > idleGroups {
			stream.Groups = slices.DeleteFunc(stream.Groups, func(group *routeGroup) bool { return group.Unsettled.IsEmpty() })
		}
	}
}
