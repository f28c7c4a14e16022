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
	// accepted has the responses of FindArrival for accepted batches.
	accepted map[batchKey]*hopgatev1.FindArrivalResponse
	// refusalSearchCount counts the calls of findRefusal for a batch that has refusals.
	refusalSearchCount int
}

type batchKey struct {
	link         ir.LinkID
	senderHeight uint64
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
	return &arrivalReader{
		client: c, lists: map[ir.LinkID]*arrivalList{}, accepted: map[batchKey]*hopgatev1.FindArrivalResponse{},
	}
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
// request only for a batch that may be older than the link's list, or may have refusals.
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
	case index == 0 && list.response.Truncated, arrivals[index].Height <= list.response.LastRefusalHeight:
		var err error
		if response, err = r.readAccepted(ctx, profile, senderHeight); err != nil {
			return nil, err
		}
	case arrivals[index].SenderHeight == senderHeight:
		response.Height, response.Time = arrivals[index].Height, arrivals[index].Time
	}
	return &linkArrival{FindArrivalResponse: response, readAt: list.readAt}, nil
}

// readAccepted sends FindArrival, once per batch.
func (r *arrivalReader) readAccepted(
	ctx context.Context, profile *registry.Profile, senderHeight uint64,
) (response *hopgatev1.FindArrivalResponse, err error) {
	key := batchKey{link: profile.ID, senderHeight: senderHeight}
	if r.accepted[key] == nil {
		request := &hopgatev1.FindArrivalRequest{Link: uint32(profile.ID), SenderHeight: senderHeight}
		r.accepted[key], err = readForStatus(ctx, r.client, profile.To.ID, &r.client.hedges.arrival, service.FindArrival, request)
	}
	return r.accepted[key], err
}

// findRefusal returns why the receiver of the hop at hopIndex refused the message id in the batch of arrival, or nil.
// A refusal that blames this hop's own evidence is that of another submission, because the batch was accepted.
func (r *arrivalReader) findRefusal(arrival *linkArrival, id string, hopIndex int) *hopgatev1.Error {
	if len(arrival.Refusals) > 0 {
		r.refusalSearchCount++
	}
	for _, refusal := range arrival.Refusals {
		blamesEvidence := int(refusal.Error.GetHop()) == hopIndex+1 && refusal.Error.Code != string(ir.CodePolicyViolation)
		if refusal.ClaimedId == id && !blamesEvidence {
			return refusal.Error
		}
	}
	return nil
}
