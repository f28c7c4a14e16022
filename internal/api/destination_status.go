package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// maxStatusCount bounds the requests of one GetDestinationStatuses, and the IDs of one GetSettlements.
const maxStatusCount = 256

// readDestinationStatus answers request. first is as in findDecisionFrom.
func (s *server) readDestinationStatus(
	ctx context.Context, request *hopgatev1.GetDestinationStatusRequest, first *inspect.Candidate,
) (*hopgatev1.GetDestinationStatusResponse, *ir.Error) {
	digest, err := parseDigest(request.Digest)
	if err != nil {
		return nil, err
	}
	decision, err := s.findDecisionFrom(ctx, request.Id, first)
	if err != nil {
		return nil, err
	}
	if err := decision.Status.RestoreErr; err != nil {
		return nil, err
	}
	return converter{decision.Registry}.convertDestinationStatus(decision.Status.Match(digest)), nil
}

func (s *server) GetDestinationStatus(
	ctx context.Context, request *connect.Request[hopgatev1.GetDestinationStatusRequest],
) (*connect.Response[hopgatev1.GetDestinationStatusResponse], error) {
	response, err := s.readDestinationStatus(ctx, request.Msg, nil)
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(response), nil
}

// GetDestinationStatuses locates all decisions behind one read barrier.
func (s *server) GetDestinationStatuses(
	ctx context.Context, request *connect.Request[hopgatev1.GetDestinationStatusesRequest],
) (*connect.Response[hopgatev1.GetDestinationStatusesResponse], error) {
	requests := request.Msg.Requests
	if len(requests) > maxStatusCount {
		return nil, toRPCError(ir.Errorf(ir.CodeInvalidArgument, "requests has %d elements, the limit is %d", len(requests), maxStatusCount))
	}
	locateAll := func(gateway inspect.Gateway) (candidates []inspect.Candidate, err *ir.Error) {
		candidates, err = make([]inspect.Candidate, len(requests)), getCaller(ctx).response.reserve(len(requests)*smallResponseSize)
		for index := 0; index < len(requests) && err == nil; index++ {
			candidates[index], err = s.locateDecision(gateway, requests[index].Id, 0)
		}
		return candidates, err
	}
	candidates, err := retryWithMemory(ctx, func() ([]inspect.Candidate, *ir.Error) {
		candidates, _, err := read(ctx, s, locateAll)
		return candidates, err
	})
	statuses := make([]*hopgatev1.GetDestinationStatusResponse, len(requests))
	for index := 0; index < len(requests) && err == nil; index++ {
		statuses[index], err = s.readDestinationStatus(ctx, requests[index], &candidates[index])
	}
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(&hopgatev1.GetDestinationStatusesResponse{Statuses: statuses}), nil
}
