package source

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// pathCache has the preferred paths, under registry, of sends without a pinned path and without a policy of their own.
type pathCache struct {
	registry *registry.Registry
	paths    map[ir.Stream]ir.Path
}

// PredictPath returns the path that client's send would take now, or the zero path if there is none. It is for a leader's
// admission, so it changes no replicated state and counts no work.
func (s *Source) PredictPath(client string, send *ir.Send) ir.Path {
	id := ir.Stream{Source: s.block.LedgerID, Destination: send.Destination, Application: send.Application}
	key := backlog.Key{
		Owner: client, Sender: client, Policy: send.Policy, Via: send.Via,
		TimeoutClass: backlog.GetTimeoutClass(cmp.Or(send.Timeout, ir.DefaultTimeout)),
	}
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
	if s.predictions.registry != current {
		s.predictions = pathCache{registry: current, paths: map[ir.Stream]ir.Path{}}
	}
	isDefault := key.IsEqual(&backlog.Key{Owner: client, Sender: client, TimeoutClass: key.TimeoutClass})
	if path, isKnown := s.predictions.paths[id]; isKnown && isDefault {
		return path
	}
	request := key.NewRouteRequest(s.block, id)
	request.CountSteps = nil
	route, _ := routing.FindPreferred(current, request) // Apply reports the error.
	if isDefault {
		s.predictions.paths[id] = route.Path
	}
	return route.Path
}
