package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxUnpredictedWait is the wait in the applied state from which a client's sends are refused, whatever the
	// prediction says. Sends from outcome callbacks are not predicted.
	maxUnpredictedWait = 5 * ir.Second
	// maxRouteSearches bounds the searches for one transaction's streams that have no group yet.
	maxRouteSearches = 64
)

// predictLoads returns the load of a transaction on each stream, over the path of the stream's first send.
// A wrong prediction delays only the client's own messages. The sends of a call cannot be predicted, so
// a call is refused while earlier messages of that client and application wait.
func (g *Gateway) predictLoads(transaction *ir.ClientTransaction) (loads []congestion.PathLoad, _ *ir.Error) {
	indices, searchCount := map[ir.Stream]int{}, 0
	var calledApplications []string
	for _, operation := range transaction.Operations {
		switch operation := operation.(type) {
		case *ir.Call:
			if g.applications[operation.Application] != nil && !slices.Contains(calledApplications, operation.Application) {
				calledApplications = append(calledApplications, operation.Application)
			}
		case *ir.Send:
			id := ir.Stream{Source: g.config.Ledger, Destination: operation.Destination, Application: operation.Application}
			index, isKnown := indices[id]
			if !isKnown {
				group := g.streams.byID[id].findSendGroup(transaction.Sender, operation)
				var route routing.Route
				if group != nil {
					if err := g.checkQueue(group, maxUnpredictedWait); err != nil {
						return nil, err
					}
					route = group.Route
				} else if searchCount++; searchCount <= maxRouteSearches && g.registry.GetApplication(id.Application) != nil {
					key := groupKey{Policy: operation.Policy, Via: operation.Via}
					route, _ = routing.FindPreferred(g.registry, key.newRouteRequest(g.registry, id)) // Apply refuses it
				}
				index, indices[id], loads = len(loads), len(loads), append(loads, congestion.PathLoad{Path: route.Path})
			}
			loads[index].Add(congestion.GetLoad(len(operation.Payload)))
		}
	}
	for _, stream := range g.state.OutStreams {
		for _, group := range stream.Groups {
			if group.Owner == transaction.Sender && slices.Contains(calledApplications, stream.Stream.Application) {
				if err := g.checkQueue(group, congestion.MaxWait); err != nil {
					return nil, err
				}
			}
		}
	}
	return loads, nil
}

// findSendGroup returns the group for a send of client, or nil. s may be nil.
func (s *outStream) findSendGroup(client string, send *ir.Send) *routeGroup {
	if s == nil {
		return nil
	}
	key := newGroupKey(send)
	key.Owner, key.Sender = client, client
	for _, group := range s.Groups {
		if group.isEqual(&key) {
			return group
		}
	}
	return nil
}

// checkQueue refuses the owner of a group whose messages wait for more than maxWait.
func (g *Gateway) checkQueue(group *routeGroup, maxWait ir.Duration) *ir.Error {
	if group.Queue.Wait <= maxWait {
		return nil
	}
	retryAfter := congestion.MaxWait
	if group.Queue.Wait > maxUnpredictedWait {
		retryAfter = ir.QueuedRetryAfter
	}
	if wait, bottleneck := g.state.Limiter.GetWait(g.registry, group.Owner, group.Route.Path); wait > 0 {
		return congestion.NewRefusal(g.registry, group.Owner, bottleneck, group.Queue.Wait, retryAfter)
	}
	return nil
}

// getMaxBacklog returns an upper bound of the load that owner has waiting for bottleneck.
func (r *retrier) getMaxBacklog(owner string, bottleneck congestion.Bottleneck) int64 {
	var queuedCount uint64
	for _, stream := range r.streams.state.OutStreams {
		for _, group := range stream.Groups {
			if group.Owner == owner && bottleneck.IsOnPath(r.registry, group.Route.Path) {
				queuedCount += group.countQueued()
			}
		}
	}
	return r.state.Limiter.GetMaxBacklog(owner, bottleneck, queuedCount)
}
