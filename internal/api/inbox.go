package api

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// inboxRequest is a request of ReadInbox or of FollowInbox.
type inboxRequest interface {
	GetGroup() string
	GetLease() uint64
}

// inboxPage is the entries that a request selects among those up to cursor.
type inboxPage struct {
	entries      []inbox.Entry
	cursor, last uint64
	isOfGroup    bool
}

func (p inboxPage) convertEntries() []*hopgatev1.InboxEntry {
	return convertAll(p.entries, func(entry inbox.Entry) *hopgatev1.InboxEntry {
		converted := convertInboxEntry(entry)
		if p.isOfGroup {
			converted.Partition = uint32(inbox.GetPartition(&entry.Message))
		}
		return converted
	})
}

// readAssignment returns nil for a request without a group.
func readAssignment(gateway inspect.Gateway, request inboxRequest) (inbox.Assignment, *ir.Error) {
	if request.GetGroup() == "" && request.GetLease() == 0 {
		return nil, nil
	}
	if err := inbox.CheckName("group", request.GetGroup()); err != nil {
		return nil, ir.AsError(err, ir.CodeInvalidArgument)
	}
	if request.GetLease() == 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "group needs the lease that the inbox's call `join` returns")
	}
	answer, refusal := gateway.QueryApplication(inbox.Name, inbox.EncodeAssignmentQuery(request.GetGroup(), request.GetLease()))
	if refusal != nil {
		return nil, refusal
	}
	assignment, err := inbox.DecodeAssignment(answer)
	return assignment, ir.AsError(err, ir.CodeInternal)
}

// readInboxPage examines up to limit entries behind after. For a lease it skips those that are committed.
func readInboxPage(gateway inspect.Gateway, request inboxRequest, after uint64, limit int) (inboxPage, *ir.Error) {
	assignment, err := readAssignment(gateway, request)
	if err != nil {
		return inboxPage{}, err
	}
	if len(assignment) > 0 {
		after = max(after, slices.Min(slices.Collect(maps.Values(assignment))))
	} else if assignment != nil { // A lease without partitions does not hold back the release of entries.
		after, limit = 0, 0
	}
	stored, err := readInbox(gateway, after, limit)
	page := inboxPage{entries: stored.Entries, cursor: after, last: stored.Last, isOfGroup: assignment != nil}
	if count := len(stored.Entries); count > 0 {
		page.cursor = stored.Entries[count-1].Cursor
	}
	if page.isOfGroup {
		page.entries = slices.DeleteFunc(page.entries, func(entry inbox.Entry) bool { return !assignment.Includes(&entry) })
	}
	return page, err
}

func (s *server) ReadInbox(ctx context.Context, request *connect.Request[hopgatev1.ReadInboxRequest]) (*connect.Response[hopgatev1.ReadInboxResponse], error) {
	return serveRead(ctx, s, func(gateway inspect.Gateway) (inboxPage, *ir.Error) {
		return readInboxPage(gateway, request.Msg, request.Msg.After, getPageLength(request.Msg.Limit))
	}, func(page inboxPage, _ *registry.Registry) *hopgatev1.ReadInboxResponse {
		return &hopgatev1.ReadInboxResponse{Entries: page.convertEntries(), Last: page.last, Cursor: page.cursor}
	})
}

func (s *server) FollowInbox(ctx context.Context, request *connect.Request[hopgatev1.FollowInboxRequest], stream *connect.ServerStream[hopgatev1.FollowInboxResponse]) error {
	after := request.Msg.After
	return serveFeed(ctx, s, feed[*hopgatev1.FollowInboxResponse]{
		poll: func(gateway inspect.Gateway) (*hopgatev1.FollowInboxResponse, bool, *ir.Error) {
			page, err := readInboxPage(gateway, request.Msg, after, maxPageLength)
			if err != nil || page.cursor <= after {
				return nil, false, err
			}
			response := &hopgatev1.FollowInboxResponse{Entries: page.convertEntries(), Cursor: page.cursor}
			return response, true, getCaller(ctx).response.reserve(proto.Size(response))
		},
		send: func(response *hopgatev1.FollowInboxResponse) error {
			after = response.Cursor
			return stream.Send(response)
		},
		heartbeat: func(uint64) error { return stream.Send(&hopgatev1.FollowInboxResponse{}) },
	})
}

// listInboxGroups returns none if the ledger does not run the built-in inbox.
func listInboxGroups(gateway inspect.Gateway, now ir.Time) []*hopgatev1.InboxGroup {
	answer, refusal := gateway.QueryApplication(inbox.Name, inbox.EncodeGroupsQuery(now))
	statuses, err := app.DecodeJSON[[]inbox.GroupStatus](answer)
	if refusal != nil || err != nil {
		return nil
	}
	return convertAll(statuses, func(status inbox.GroupStatus) *hopgatev1.InboxGroup {
		return &hopgatev1.InboxGroup{
			Name: status.Name, Committed: status.Committed, Lag: status.Lag,
			WorkerCount: uint32(status.WorkerCount), ProgressTime: timestamppb.New(status.ProgressAt),
		}
	})
}
