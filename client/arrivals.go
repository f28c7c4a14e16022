package client

import (
	"context"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// arrivalReader reads the newest arrivals of a path's links concurrently. It serves one status, so
// every list was read after that status was requested. One goroutine uses it.
type arrivalReader struct {
	client *Client
	lists  map[ir.LinkID]*arrivalList
}

// arrivalList is one ListArrivals request. The other fields are valid once done is closed.
type arrivalList struct {
	done     chan struct{}
	response *hopgatev1.ListArrivalsResponse
	readAt   time.Time
	err      error
}

// linkArrival is the state of a batch at its receiver as of readAt.
type linkArrival struct {
	*hopgatev1.FindArrivalResponse
	readAt time.Time
}

func newArrivalReader(c *Client) *arrivalReader {
	return &arrivalReader{client: c, lists: map[ir.LinkID]*arrivalList{}}
}

// prefetchPreferredPath prefetches the path that id takes unless its sender restricted it or an attempt failed.
func (r *arrivalReader) prefetchPreferredPath(ctx context.Context, id ir.MessageID) {
	current := r.client.Registry()
	request := routing.Request{Source: id.Source, Destination: id.Destination}
	if application := current.GetApplication(id.Application); application != nil {
		request.Policies = []*ir.Policy{&application.Policy}
	}
	route, _ := routing.FindPreferred(current, request) // After an error the path is empty.
	for _, link := range route.Path.Links() {
		r.prefetchLink(ctx, link)
	}
}

// prefetchLink starts to read the list of link, unless that has started or link is not in the registry.
func (r *arrivalReader) prefetchLink(ctx context.Context, link ir.LinkID) {
	profile := r.client.Registry().GetProfile(link)
	if profile == nil || r.lists[link] != nil {
		return
	}
	list := &arrivalList{done: make(chan struct{})}
	r.lists[link] = list
	go func() {
		defer close(list.done)
		hedge := r.client.selectClockHedge(&r.client.hedges.arrivalList)
		list.response, list.err = readForStatus(ctx, r.client, profile.To.ID, hedge, service.ListArrivals, &hopgatev1.ListArrivalsRequest{Link: uint32(link)})
		list.readAt = time.Now()
	}()
}

// readLinkState returns why link accepts nothing, and when it last accepted a batch. Both are zero if its receiver
// does not answer.
func (r *arrivalReader) readLinkState(ctx context.Context, link ir.LinkID) (blocked string, acceptedAt time.Time) {
	r.prefetchLink(ctx, link)
	list := r.lists[link]
	if list == nil {
		return "", acceptedAt
	}
	<-list.done
	if arrivals := list.response.GetArrivals(); len(arrivals) > 0 {
		acceptedAt = convertTime(arrivals[len(arrivals)-1].Time)
	}
	return list.response.GetBlocked(), acceptedAt
}

// findArrival returns what FindArrival answers for the link of profile and senderHeight. It sends that
// request only for a batch that may be older than the link's list.
func (r *arrivalReader) findArrival(ctx context.Context, profile *registry.Profile, senderHeight uint64) (*linkArrival, error) {
	r.prefetchLink(ctx, profile.ID)
	list := r.lists[profile.ID]
	if <-list.done; list.err != nil {
		return nil, list.err
	}
	arrivals := list.response.Arrivals
	index := slices.IndexFunc(arrivals, func(arrival *hopgatev1.Arrival) bool { return arrival.SenderHeight >= senderHeight })
	response := &hopgatev1.FindArrivalResponse{Accepted: index >= 0}
	switch {
	case index < 0:
		response.Blocked, response.WindowEnd = list.response.Blocked, list.response.WindowEnd
	case index == 0 && list.response.Truncated:
		var err error
		request := &hopgatev1.FindArrivalRequest{Link: uint32(profile.ID), SenderHeight: senderHeight}
		if response, err = readForStatus(ctx, r.client, profile.To.ID, &r.client.hedges.arrival, service.FindArrival, request); err != nil {
			return nil, err
		}
	case arrivals[index].SenderHeight == senderHeight:
		response.Height, response.Time = arrivals[index].Height, arrivals[index].Time
	}
	return &linkArrival{FindArrivalResponse: response, readAt: list.readAt}, nil
}
