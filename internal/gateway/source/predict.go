package source

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// pathCache has the preferred paths, under registry, of sends without a pinned path and without a policy of their own.
type pathCache struct {
	registry *registry.Registry
	paths    map[ir.Stream]ir.Path
	// sharesRateLimits is the result of SharesRateLimits.
	sharesRateLimits bool
}

func (s *Source) getPathCache() *pathCache {
	if current := s.block.Registry; s.predictions.registry != current {
		hasRateLimit := slices.ContainsFunc(current.Records().Links, func(link registry.Link) bool { return link.RateLimit > 0 })
		s.predictions = pathCache{
			registry: current, paths: map[ir.Stream]ir.Path{}, sharesRateLimits: hasRateLimit && countWriters(current) > 1,
		}
	}
	return &s.predictions
}

// SharesRateLimits reports whether a link has a rate limit at which one client's backlog could hold back another client.
func (s *Source) SharesRateLimits() bool { return s.getPathCache().sharesRateLimits }

// FindPath returns the path that new messages of the group of id take, or the zero path if id is settled.
func (s *Source) FindPath(id ir.MessageID) ir.Path {
	if stream := s.outStreams.Get(id.Stream); stream != nil {
		if g := stream.findGroup(id.Sequence); g.Group != nil {
			return g.Route.Path
		}
	}
	return ir.Path{}
}

// PredictPath returns the path that client's send would take now, or the zero path if there is none. It is for a leader's
// admission, so it changes no replicated state and counts no work.
func (s *Source) PredictPath(client string, send *ir.Send) ir.Path {
	id, key := s.describeSend(client, send)
	if stream := s.outStreams.Get(id); stream != nil {
		for _, group := range stream.Retry.Groups {
			if group.IsEqual(&key) && !group.IsRouteStale {
				return group.Route.Path
			}
		}
	}
	current := s.block.Registry
	if current.GetApplication(id.Application) == nil || current.GetLedger(id.Destination) == nil {
		return ir.Path{}
	}
	cache := s.getPathCache()
	isDefault := key.IsEqual(&backlog.Key{Owner: client, Sender: client, TimeoutClass: key.TimeoutClass})
	if path, isKnown := cache.paths[id]; isKnown && isDefault {
		return path
	}
	request := key.NewRouteRequest(s.block, id)
	request.CountSteps = nil
	route, _ := routing.FindPreferred(current, request) // Apply reports the error.
	if isDefault {
		cache.paths[id] = route.Path
	}
	return route.Path
}

func (s *Source) describeSend(client string, send *ir.Send) (ir.Stream, backlog.Key) {
	id := ir.Stream{Source: s.block.LedgerID, Destination: send.Destination, Application: send.Application}
	key := backlog.Key{
		Owner: client, Sender: client, Policy: send.Policy, Via: send.Via,
		TimeoutClass: backlog.GetTimeoutClass(cmp.Or(send.Timeout, ir.DefaultTimeout)),
	}
	return id, key
}

// PredictAlternate returns the fastest path of client's send that has at most maxFloor and isUsable, or the zero path. Like
// PredictPath, it changes no replicated state and counts no work.
func (s *Source) PredictAlternate(client string, send *ir.Send, maxFloor ir.Duration, isUsable func(ir.Path) bool) ir.Path {
	id, key := s.describeSend(client, send)
	request := key.NewRouteRequest(s.block, id)
	request.CountSteps = nil
	route, ok := routing.FindAlternate(s.block.Registry, request, maxFloor, func(route routing.Route) int {
		if isUsable(route.Path) {
			return 0
		}
		return 1
	})
	if !ok || !isUsable(route.Path) {
		return ir.Path{}
	}
	return route.Path
}
