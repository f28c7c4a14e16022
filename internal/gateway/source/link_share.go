package source

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// maxLinkBacklog is how far a source may be ahead of a rate-limited link. A link is FIFO, so that is what another
// client's message waits.
const maxLinkBacklog = 5 * ir.Second

// getLinkRate returns the rate at which this ledger sends over link, or zero without a limit. It leaves a sixteenth
// to acknowledgements and resends.
func (s *Source) getLinkRate(link ir.LinkID) quota.RateLimit {
	limit := int64(s.block.Registry.GetProfile(link).Link.RateLimit)
	return quota.RateLimit{PerSecond: limit - limit/16, Burst: limit * int64(maxLinkBacklog/ir.Second)}
}

// checkLinkShares says whether owner may send a message of stream over route.
func (s *Source) checkLinkShares(stream *outStream, route routing.Route, owner string) *ir.Error {
	for _, link := range route.Path.Links() {
		rate := s.shares.Links[link]
		// The route of a group without a path can have a removed link.
		if rate != nil && s.block.Registry.GetProfile(link) != nil && s.isBottleneck(stream, route, link) &&
			!rate.HasTokens(owner, s.block.Time, s.getLinkRate(link)) {
			return ir.Errorf(ir.CodeRateLimited,
				ir.LinkSharePrefix+"%s accepts %d packets per second, and %q has used its share of the next %d ms",
				s.block.Registry.FormatLink(link), s.block.Registry.GetProfile(link).Link.RateLimit, owner,
				maxLinkBacklog)
		}
	}
	return nil
}

// chargeLinkShares counts the sends of plan in one step per link, as chargePlan does.
func (s *Source) chargeLinkShares(plan *sendPlan) {
	if !s.refreshBottlenecks().hasRateLimit {
		return
	}
	var counts map[ir.LinkID]*int64
	for index := range plan.sends {
		send := &plan.sends[index]
		for _, link := range send.group.Route.Path.Links() {
			if s.isBottleneck(send.stream, send.group.Route, link) {
				*collections.OpenEntry(&counts, link)++
			}
		}
	}
	for link, count := range counts {
		collections.OpenEntry(&s.shares.Links, link).TakeTokens(plan.owner, *count, s.block.Time, s.getLinkRate(link))
	}
}

type bottleneckKey struct {
	stream ir.Stream
	link   ir.LinkID
	floor  ir.Duration
}

// bottleneckCache has the results of isBottleneck for registry. They depend on nothing else, and count no work.
type bottleneckCache struct {
	registry *registry.Registry
	results  map[bottleneckKey]bool
	// hasRateLimit is set if any link has one.
	hasRateLimit bool
}

func (s *Source) refreshBottlenecks() *bottleneckCache {
	if current := s.block.Registry; s.bottlenecks.registry != current {
		s.bottlenecks = bottleneckCache{
			registry: current, results: map[bottleneckKey]bool{},
			hasRateLimit: slices.ContainsFunc(current.GetAllRecords().Links, func(link registry.Link) bool { return link.RateLimit > 0 }),
		}
	}
	return &s.bottlenecks
}

// isBottleneck reports whether a backlog at the rate limit of link, a part of route, would hold back another client.
// It does not if there is no other client, or if overdue messages fail over to a path that is about as fast.
func (s *Source) isBottleneck(stream *outStream, route routing.Route, link ir.LinkID) bool {
	if !s.block.HasRulesV3() || s.getLinkRate(link).Burst == 0 {
		return false
	}
	key := bottleneckKey{stream: stream.Stream, link: link, floor: route.Floor}
	result, isKnown := s.refreshBottlenecks().results[key]
	if !isKnown {
		result = countWriters(s.block.Registry) > 1 && !s.canAvoidLink(stream, link, route.Floor+maxLinkBacklog)
		s.bottlenecks.results[key] = result
	}
	return result
}

// canAvoidLink reports whether the stream's application allows a path without link, with a floor up to maxFloor.
func (s *Source) canAvoidLink(stream *outStream, link ir.LinkID, maxFloor ir.Duration) bool {
	request := new(backlog.Key).NewRouteRequest(s.block, stream.Stream)
	request.CountSteps = func(int) {}
	getPenalty := func(route routing.Route) int { return slices.Index(route.Path.Links(), link) + 1 }
	alternate, ok := routing.FindAlternate(s.block.Registry, request, maxFloor, getPenalty)
	return ok && getPenalty(alternate) == 0
}

func countWriters(current *registry.Registry) (count int) {
	for _, record := range current.Records().Clients {
		if !record.Revoked && record.CheckRole(registry.ClientWriter) == nil {
			count++
		}
	}
	return count
}
