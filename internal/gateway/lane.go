package gateway

import (
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxLanes bounds a stream's lanes. Above idleLanes, empty ones are dropped.
	maxLanes, idleLanes = 256, 8
	// timerInterval is the granularity of the lanes' timers.
	timerInterval ir.Duration = 250
)

// lane is the unsettled messages of a stream that are routed and retried alike: those with one
// policy, one pinned path and timeouts within a factor of two. Retry state is kept per lane and not
// per message, so it does not grow with the backlog.
type lane struct {
	Policy       ir.Policy
	Via          []ir.LedgerID
	TimeoutClass int
	// Channel is "sender/channel" in a lane of openChannelLane, and otherwise empty.
	Channel string
	// IsSettlement marks the lane to which messages move after their deadline.
	IsSettlement bool
	Unsettled    sequenceSet

	// Preferred is the result of routing.FindPreferred, and Route the path that attempts take now.
	// Both are zero while NoPath is set.
	Preferred, Route routing.Route
	NoPath           *ir.Error

	// CheckAt is when checkLane next has work to do, or ir.Never.
	CheckAt ir.Time
	Retry   retryState
	Detour  detourState
	Expiry  expiryState
}

func newLane() *lane { return &lane{CheckAt: ir.Never, Expiry: newExpiryState()} }

// matchLane returns the stream's lane with these parameters, or nil.
func (s *outStream) matchLane(policy *ir.Policy, via []ir.LedgerID, timeoutClass int, channel string) *lane {
	for _, l := range s.Lanes {
		if l.TimeoutClass == timeoutClass && l.Channel == channel && slices.Equal(l.Via, via) &&
			l.Policy.MinThreshold == policy.MinThreshold && l.Policy.MaxHops == policy.MaxHops &&
			slices.Equal(l.Policy.Protocols, policy.Protocols) && slices.Equal(l.Policy.ExcludedLedgers, policy.ExcludedLedgers) {
			return l
		}
	}
	return nil
}

// openChannelLane returns the lane for an ordered message that belongs in shared, but whose
// predecessor is in another lane. A lane probes with its oldest message, so one that waits for
// another lane would keep all others in shared from being retried. Above half of maxLanes it
// returns shared, to leave room for the lanes without which a send is refused.
func (s *outStream) openChannelLane(shared *lane, channel string) *lane {
	if l := s.matchLane(&shared.Policy, shared.Via, shared.TimeoutClass, channel); l != nil {
		return l
	}
	if len(s.Lanes) >= maxLanes/2 {
		return shared
	}
	l := newLane()
	l.Policy = shared.Policy
	l.Via = shared.Via
	l.TimeoutClass = shared.TimeoutClass
	l.Channel = channel
	l.Preferred = shared.Preferred
	l.Route = shared.Route
	l.Detour = shared.Detour
	l.Detour.Failures = slices.Clone(l.Detour.Failures)
	s.Lanes = append(s.Lanes, l)
	return l
}

// openLane returns the lane for send, which has a path.
func (g *Gateway) openLane(stream *outStream, send *ir.Send, timeout ir.Duration) (*lane, *ir.Error) {
	timeoutClass := bits.Len64(uint64(timeout))
	if l := stream.matchLane(&send.Policy, send.Via, timeoutClass, ""); l != nil {
		return l, l.NoPath
	}
	if len(stream.Lanes) >= maxLanes {
		return nil, ir.Errorf(ir.CodeBacklogFull, "the stream has unsettled messages with %d different policies, paths and timeouts; reuse one or retry later", maxLanes)
	}
	l := newLane()
	l.Policy = send.Policy
	l.Via = send.Via
	l.TimeoutClass = timeoutClass
	g.refreshRoute(stream, l)
	if l.NoPath == nil {
		stream.Lanes = append(stream.Lanes, l)
	}
	return l, l.NoPath
}

func (g *Gateway) openSettlementLane(stream *outStream) *lane {
	if index := slices.IndexFunc(stream.Lanes, func(l *lane) bool { return l.IsSettlement }); index >= 0 {
		return stream.Lanes[index]
	}
	l := newLane()
	path := ir.NewPath(ir.GetSettlementLink(stream.Stream.Source, stream.Stream.Destination))
	l.IsSettlement, l.Route = true, routing.Route{Path: path, Floor: routing.GetFloor(g.registry, path)}
	l.Preferred, stream.Lanes = l.Route, append(stream.Lanes, l)
	return l
}

func (g *Gateway) newRouteRequest(stream *outStream, l *lane) routing.Request {
	return routing.Request{
		Source: stream.Stream.Source, Destination: stream.Stream.Destination, Via: l.Via,
		Policies: []*ir.Policy{&g.registry.GetApplication(stream.Stream.Application).Policy, &l.Policy},
	}
}

// refreshRoute adapts a lane to the registry in force. It keeps a detour that is still allowed.
func (g *Gateway) refreshRoute(stream *outStream, l *lane) {
	if l.IsSettlement {
		return
	}
	request, before := g.newRouteRequest(stream, l), l.Route
	isDetour := l.Route != l.Preferred
	l.Preferred, l.NoPath = routing.FindPreferred(g.registry, request)
	if !isDetour || !routing.IsAllowed(g.registry, request, l.Route.Path) {
		l.Route = l.Preferred
	}
	if l.Route != before && !l.Unsettled.IsEmpty() {
		l.Retry.Probe = nil
		l.Retry.Resend = nil
		l.CheckAt = g.state.Time
	}
}

// scheduleAt returns the time for a lane's timer that must not fire before t.
func (g *Gateway) scheduleAt(t ir.Time) ir.Time { return roundUp(t, timerInterval, g.getPhase()) }

// addToLane starts the timers for a message that has just made an attempt on the lane's path.
func (g *Gateway) addToLane(stream *outStream, l *lane, message *savedMessage, deadline ir.Time) {
	l.Unsettled.Add(message.sequence)
	if l.CheckAt == ir.Never && l.NoPath == nil {
		l.CheckAt = g.scheduleAt(g.state.Time.Add(g.getRoundTrip(stream, l.Route.Path)))
	}
	if !l.IsSettlement {
		l.Expiry.At = min(l.Expiry.At, g.scheduleAt(deadline+1))
		l.Expiry.MinTimeout = min(l.Expiry.MinTimeout, deadline.Sub(g.state.Time))
	}
}

// remove takes sequence out of the lane, and stops the timers once the lane is empty.
func (l *lane) remove(sequence uint64) {
	l.Unsettled.Remove(sequence)
	if l.Unsettled.IsEmpty() {
		l.CheckAt, l.Retry, l.Expiry = ir.Never, retryState{}, newExpiryState()
	}
}

// serviceLanes runs the timers that are due. The first stream rotates, so all share the retry budget.
func (g *Gateway) serviceLanes() {
	streams := g.state.OutStreams
	for offset := range streams {
		stream := streams[(g.state.Height+uint64(offset))%uint64(len(streams))]
		for _, l := range stream.Lanes {
			if l.Expiry.At <= g.state.Time {
				g.sweepExpired(stream, l)
			}
			if l.CheckAt <= g.state.Time {
				g.checkLane(stream, l)
			}
		}
		if len(stream.Lanes) > idleLanes {
			stream.Lanes = slices.DeleteFunc(stream.Lanes, func(l *lane) bool { return l.Unsettled.IsEmpty() })
		}
	}
}
