package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

const pageTokenVersion = 1

// getLedgerTime returns the time by which the ledger decides what is late. It runs on the actor.
func (s *server) getLedgerTime() ir.Time { return s.Replica.GetStatus().QuorumTime }

// parseID parses a message ID of which this ledger must be the source, or else the destination.
func (s *server) parseID(gateway inspect.Gateway, text string, isSource bool) (ir.MessageID, *ir.Error) {
	current := gateway.GetRegistry()
	id, err := current.ParseMessageID(text)
	if err != nil {
		return id, ir.AsError(err, ir.CodeInvalidArgument)
	}
	expected := id.Destination
	if isSource {
		expected = id.Source
	}
	if expected != s.Ledger {
		return id, ir.Errorf(ir.CodeInvalidArgument, "this request for %s must go to ledger %s, not %s",
			text, current.GetLedgerName(expected), current.GetLedgerName(s.Ledger))
	}
	return id, nil
}

// parseDigest returns zero for the empty text.
func parseDigest(text string) (digest ir.Hash, _ *ir.Error) {
	if text != "" && (digest.UnmarshalText([]byte(text)) != nil || digest == ir.Hash{}) {
		return digest, ir.Errorf(ir.CodeInvalidArgument,
			"digest is %.80q, expected 64 hexadecimal digits, not all 0", text)
	}
	return digest, nil
}

func (s *server) GetSourceStatus(ctx context.Context, request *connect.Request[hopgatev1.GetSourceStatusRequest]) (*connect.Response[hopgatev1.GetSourceStatusResponse], error) {
	var now ir.Time
	return serveRead(ctx, s, func(gateway inspect.Gateway) (inspect.SourceStatus, *ir.Error) {
		id, err := s.parseID(gateway, request.Msg.Id, true)
		if err != nil {
			return inspect.SourceStatus{}, err
		}
		now = s.getLedgerTime()
		return gateway.GetSourceStatus(id)
	}, func(status inspect.SourceStatus, current *registry.Registry) *hopgatev1.GetSourceStatusResponse {
		converted := converter{current}.convertSourceStatus(status)
		if status.SavedAfter > 0 {
			converted.MaxAgeMs = uint64(max(now.Sub(status.SavedAfter), 1))
		}
		return &hopgatev1.GetSourceStatusResponse{Status: converted}
	})
}

func (s *server) checkInboundLink(gateway inspect.Gateway, link ir.LinkID) *ir.Error {
	if profile := gateway.GetRegistry().GetProfile(link); profile == nil || profile.To.ID != s.Ledger {
		return ir.Errorf(ir.CodeUnknownLink, "link %d does not lead to this ledger", link)
	}
	return nil
}

func (s *server) FindArrival(ctx context.Context, request *connect.Request[hopgatev1.FindArrivalRequest]) (*connect.Response[hopgatev1.FindArrivalResponse], error) {
	link := ir.LinkID(request.Msg.Link)
	type result struct {
		inspect.Arrival
		refusals []inspect.Refusal
	}
	arrival, current, err := readMonotonic(ctx, s, func(gateway inspect.Gateway) (result, *ir.Error) {
		if err := s.checkInboundLink(gateway, link); err != nil {
			return result{}, err
		}
		arrival := gateway.FindArrival(link, request.Msg.SenderHeight)
		return result{arrival, listArrivalRefusals(gateway, link, arrival.Height)}, nil
	}, func(arrival result) bool { return arrival.Accepted })
	if err != nil {
		return nil, toRPCError(err)
	}
	return connect.NewResponse(&hopgatev1.FindArrivalResponse{
		Accepted:  arrival.Accepted,
		Height:    arrival.Height,
		Time:      convertTime(arrival.Time),
		Blocked:   arrival.Blocked,
		WindowEnd: convertTime(arrival.WindowEnd),
		Refusals:  convertAll(arrival.refusals, converter{current}.convertRefusal),
	}), nil
}

func (s *server) ListArrivals(ctx context.Context, request *connect.Request[hopgatev1.ListArrivalsRequest]) (*connect.Response[hopgatev1.ListArrivalsResponse], error) {
	link := ir.LinkID(request.Msg.Link)
	var lastRefusalHeight uint64
	return serveRead(ctx, s, func(gateway inspect.Gateway) (inspect.ArrivalList, *ir.Error) {
		if err := s.checkInboundLink(gateway, link); err != nil {
			return inspect.ArrivalList{}, err
		}
		lastRefusalHeight = getLastRefusalHeight(gateway)
		return gateway.ListArrivals(link, maxArrivalCount), nil
	}, func(list inspect.ArrivalList, _ *registry.Registry) *hopgatev1.ListArrivalsResponse {
		arrivals := convertAll(list.Batches, func(batch inspect.AcceptedBatch) *hopgatev1.Arrival {
			return &hopgatev1.Arrival{SenderHeight: batch.SenderHeight, Height: batch.Height, Time: convertTime(batch.Time)}
		})
		return &hopgatev1.ListArrivalsResponse{
			Arrivals: arrivals, Truncated: list.IsTruncated, Blocked: list.Blocked,
			WindowEnd: convertTime(list.WindowEnd), LastRefusalHeight: lastRefusalHeight,
		}
	})
}

// checkUnsettledFilter refuses a name that the registry lacks, which would match nothing.
func checkStreamFilter(current *registry.Registry, destination, application string) *ir.Error {
	if name := destination; name != "" && current.GetLedgerByName(name) == nil {
		return ir.Errorf(ir.CodeUnknownLedger, "destination is %.80q, and no ledger has that name", name)
	}
	if name := application; name != "" && current.GetApplication(name) == nil {
		return ir.Errorf(ir.CodeUnknownApplication, "application is %.80q, and no application has that name", name)
	}
	return nil
}

func (s *server) ListUnsettled(ctx context.Context, request *connect.Request[hopgatev1.ListUnsettledRequest]) (*connect.Response[hopgatev1.ListUnsettledResponse], error) {
	var after inspect.UnsettledCursor
	if token := request.Msg.PageToken; len(token) > 0 {
		reader := wire.NewReader(token)
		reader.Version(pageTokenVersion)
		after.Height, after.ID = reader.Uint(), ir.ReadMessageID(reader)
		if reader.Finish() != nil {
			return nil, toRPCError(ir.Errorf(ir.CodeInvalidArgument, "page_token is not a next_page_token: %v", reader.Err()))
		}
	}
	limit := getPageLength(request.Msg.Limit)
	return serveRead(ctx, s, func(gateway inspect.Gateway) (inspect.UnsettledPage, *ir.Error) {
		if err := checkStreamFilter(gateway.GetRegistry(), request.Msg.Destination, request.Msg.Application); err != nil {
			return inspect.UnsettledPage{}, err
		}
		return gateway.ReadUnsettledPage(after, limit, inspect.UnsettledFilter{
			Destination: request.Msg.Destination, Application: request.Msg.Application,
			OverdueOnly:         request.Msg.OverdueOnly,
			NeedsResolutionOnly: request.Msg.NeedsResolutionOnly,
		}, s.getLedgerTime()), nil
	}, func(page inspect.UnsettledPage, current *registry.Registry) *hopgatev1.ListUnsettledResponse {
		response := &hopgatev1.ListUnsettledResponse{
			Messages: convertAll(page.Statuses, converter{current}.convertSourceStatus),
		}
		if last := page.Next; last.Height > 0 {
			response.NextPageToken = last.ID.Append(wire.AppendUint([]byte{pageTokenVersion}, last.Height))
		}
		return response
	})
}

func (s *server) ListRefusals(ctx context.Context, request *connect.Request[hopgatev1.ListRefusalsRequest]) (*connect.Response[hopgatev1.ListRefusalsResponse], error) {
	return serveRead(ctx, s, func(gateway inspect.Gateway) ([]inspect.Refusal, *ir.Error) {
		return listRefusals(gateway, request.Msg.After, getPageLength(request.Msg.Limit))
	}, func(refusals []inspect.Refusal, current *registry.Registry) *hopgatev1.ListRefusalsResponse {
		return &hopgatev1.ListRefusalsResponse{Refusals: convertAll(refusals, converter{current}.convertRefusal)}
	})
}

func (s *server) GetLogBounds(ctx context.Context, request *connect.Request[hopgatev1.GetLogBoundsRequest]) (*connect.Response[hopgatev1.GetLogBoundsResponse], error) {
	log, err := convertLog(request.Msg.Log)
	if err != nil {
		return nil, toRPCError(err)
	}
	return serveRead(ctx, s, func(gateway inspect.Gateway) (*hopgatev1.GetLogBoundsResponse, *ir.Error) {
		page := gateway.LocateLog(log, 0, 0)
		bounds := &hopgatev1.GetLogBoundsResponse{First: page.First, Next: page.Next}
		if log == inspect.LogHistory {
			if pruned := gateway.GetPrunedCheckpoint(); pruned != (ir.Checkpoint{}) {
				bounds.PrunedCheckpoint = pruned.Append(nil)
			}
		}
		return bounds, nil
	}, func(bounds *hopgatev1.GetLogBoundsResponse, _ *registry.Registry) *hopgatev1.GetLogBoundsResponse {
		return bounds
	})
}

func (s *server) GetOverview(ctx context.Context, _ *connect.Request[hopgatev1.GetOverviewRequest]) (*connect.Response[hopgatev1.GetOverviewResponse], error) {
	var archive *hopgatev1.ArchiveState
	var groups []*hopgatev1.InboxGroup
	return serveRead(ctx, s, func(gateway inspect.Gateway) (inspect.Overview, *ir.Error) {
		overview := gateway.GetOverview(s.getLedgerTime())
		archive, groups = s.unarchived.describeArchive(gateway, overview.History), listInboxGroups(gateway, s.getLedgerTime())
		return overview, nil
	}, func(overview inspect.Overview, current *registry.Registry) *hopgatev1.GetOverviewResponse {
		response := converter{current}.convertOverview(s.Ledger, overview)
		response.Archive, response.InboxGroups = archive, groups
		return response
	})
}

func (s *server) ListChannels(
	ctx context.Context, request *connect.Request[hopgatev1.ListChannelsRequest],
) (*connect.Response[hopgatev1.ListChannelsResponse], error) {
	return serveRead(ctx, s, func(gateway inspect.Gateway) (inspect.ChannelPage, *ir.Error) {
		return gateway.ListChannels(request.Msg.PageToken)
	}, func(page inspect.ChannelPage, current *registry.Registry) *hopgatev1.ListChannelsResponse {
		return &hopgatev1.ListChannelsResponse{
			StalledChannels:  convertAll(page.StalledChannels, converter{current}.convertStalledChannel),
			ClosedChannels:   convertAll(page.ClosedChannels, converter{current}.convertClosedChannel),
			NextChannelToken: page.NextChannelToken,
		}
	})
}

func (s *server) ListRevisions(ctx context.Context, request *connect.Request[hopgatev1.ListRevisionsRequest]) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	var now ir.Time
	var fenceTerm registry.Term
	return serveRead(ctx, s, func(gateway inspect.Gateway) ([][]byte, *ir.Error) {
		now, fenceTerm = s.Replica.GetStatus().MinBlockTime, gateway.GetFenceTerm()
		return gateway.GetRegistry().Revisions(), nil
	}, func(revisions [][]byte, current *registry.Registry) *hopgatev1.ListRevisionsResponse {
		response := &hopgatev1.ListRevisionsResponse{Revision: current.Revision(), TimeMs: uint64(now)}
		response.Incarnation, response.RulesVersion = s.getIncarnationAndRules(current)
		response.FenceTerm = uint64(fenceTerm)
		size := 0
		for index := request.Msg.After; index < current.Revision() && size < maxPageBytes; index++ {
			response.Revisions = append(response.Revisions, revisions[index])
			size += len(revisions[index])
		}
		return response
	})
}

func (s *server) GetReplicaStatus(ctx context.Context, _ *connect.Request[hopgatev1.GetReplicaStatusRequest]) (*connect.Response[hopgatev1.GetReplicaStatusResponse], error) {
	status, err := s.getStatus(ctx)
	if err != nil {
		return nil, toRPCError(err)
	}
	var queues []*hopgatev1.CongestedQueue
	if status.Leader {
		queues = s.listCongestedQueues(ctx)
	}
	return connect.NewResponse(&hopgatev1.GetReplicaStatusResponse{
		Leader:     status.LeaderName,
		IsLeader:   status.Leader,
		Height:     status.AppliedHeight,
		Recovering: status.Recovering,
		ApplyLagMs: uint32(status.ApplyLag),

		CongestedQueues: queues,
	}), nil
}
