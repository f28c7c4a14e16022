package client_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/timeutil"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

const attemptHeight = 10

// pathScript is a network with one pending message. It answers a request only once all requests of
// its round have arrived, so a client that sends them sequentially gets no answer.
type pathScript struct {
	// rounds has space-separated requests of the form "method@ledger".
	rounds []string
	lists  map[string]*hopgatev1.ListArrivalsResponse // by ledger name

	mutex    sync.Mutex
	path     []*hopgatev1.Link
	requests map[string]bool
}

func (s *pathScript) listRequests() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.requests))
}

type scriptedReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	*pathScript
	ledgerName string
}

func answerInRound[Response any](ctx context.Context, r scriptedReplica, method string, response *Response) (*connect.Response[Response], error) {
	request := method + "@" + r.ledgerName
	r.mutex.Lock()
	r.requests[request] = true
	r.mutex.Unlock()
	isMissing := func(other string) bool { return !slices.Contains(r.listRequests(), other) }
	for _, round := range r.rounds {
		for strings.Contains(round, request) && slices.ContainsFunc(strings.Fields(round), isMissing) {
			if !timeutil.Sleep(ctx, time.Millisecond) {
				return nil, ctx.Err()
			}
		}
	}
	return connect.NewResponse(response), nil
}

func (r scriptedReplica) GetSourceStatus(ctx context.Context, request *connect.Request[hopgatev1.GetSourceStatusRequest]) (*connect.Response[hopgatev1.GetSourceStatusResponse], error) {
	r.mutex.Lock()
	attempts := []*hopgatev1.Attempt{{Number: 1, Height: attemptHeight, Path: r.path}}
	r.mutex.Unlock()
	return answerInRound(ctx, r, "source", &hopgatev1.GetSourceStatusResponse{Status: &hopgatev1.SourceStatus{Id: request.Msg.Id, Attempts: attempts}})
}

func (r scriptedReplica) GetDestinationStatus(ctx context.Context, _ *connect.Request[hopgatev1.GetDestinationStatusRequest]) (*connect.Response[hopgatev1.GetDestinationStatusResponse], error) {
	return answerInRound(ctx, r, "destination", &hopgatev1.GetDestinationStatusResponse{})
}

func (r scriptedReplica) ListArrivals(ctx context.Context, _ *connect.Request[hopgatev1.ListArrivalsRequest]) (*connect.Response[hopgatev1.ListArrivalsResponse], error) {
	response, err := answerInRound(ctx, r, "list", r.lists[r.ledgerName])
	if r.lists[r.ledgerName] == nil {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return response, err
}

func (r scriptedReplica) FindArrival(ctx context.Context, request *connect.Request[hopgatev1.FindArrivalRequest]) (*connect.Response[hopgatev1.FindArrivalResponse], error) {
	return answerInRound(ctx, r, "find", &hopgatev1.FindArrivalResponse{Accepted: true, Height: 2 * request.Msg.SenderHeight})
}

// newArrivalList returns batches that were each accepted at twice their sender height, long ago.
func newArrivalList(isTruncated bool, senderHeights ...uint64) *hopgatev1.ListArrivalsResponse {
	list := &hopgatev1.ListArrivalsResponse{Truncated: isTruncated}
	for _, height := range senderHeights {
		list.Arrivals = append(list.Arrivals, &hopgatev1.Arrival{SenderHeight: height, Height: 2 * height, Time: &timestamppb.Timestamp{Seconds: 1}})
	}
	return list
}

func getStatus(t *testing.T, sdk *client.Client, text string) *client.Status {
	t.Helper()
	id, err := sdk.ParseMessageID(t.Context(), text)
	mustSucceed(t, err)
	status, err := sdk.GetStatus(t.Context(), id)
	mustSucceed(t, err)
	return status
}

func TestPendingStatusRounds(t *testing.T) {
	type lists = map[string]*hopgatev1.ListArrivalsResponse
	const firstRound = "source@A destination@D list@B list@C list@D"
	empty := newArrivalList(false)
	for _, test := range []struct {
		name, path      string
		lists           lists
		secondRound     string
		expectedAt      string
		expectedBlocker client.Blocker
	}{
		{"at the source, with later ledgers down", "ABCD", lists{"B": newArrivalList(true, 8, 9)}, "", "A", client.BlockedByRelay},
		{"after two hops", "ABCD", lists{"B": newArrivalList(true, 9, 10, 11), "C": newArrivalList(false, 20), "D": newArrivalList(true, 39)}, "", "C", client.BlockedByRelay},
		{"before a paused link", "ABCD", lists{"B": newArrivalList(false, 10), "C": {Blocked: "the link is paused"}}, "", "B", client.BlockedByLink},
		{"before an unreachable ledger", "ABCD", lists{"B": newArrivalList(false, 10)}, "", "B", client.BlockedByUnreachable},
		{"dropped", "ABCD", lists{"B": newArrivalList(false, 10), "C": newArrivalList(true, 19, 21)}, "", "B", client.BlockedByRetry},
		{"older than a list", "ABCD", lists{"B": newArrivalList(true, 11), "C": newArrivalList(false, 20), "D": empty}, "find@B", "C", client.BlockedByRelay},
		{"off the preferred path", "AEFCD", lists{"E": newArrivalList(false, 10), "F": empty}, "list@E list@F", "E", client.BlockedByRelay},
	} {
		runSubtestInVirtualTime(t, test.name, func(t *testing.T) {
			script := &pathScript{rounds: []string{firstRound, test.secondRound}, lists: test.lists, requests: map[string]bool{}}
			sdk := startFakeNetwork(t, newTopology("AB", "BC", "CD", "AE", "EF", "FC"), client.Options{FailoverTimeout: time.Hour},
				func(name string) hopgatev1connect.LedgerServiceHandler {
					return scriptedReplica{pathScript: script, ledgerName: name[:1]}
				})
			script.mutex.Lock()
			for index := range len(test.path) - 1 {
				from, to := test.path[index:index+1], test.path[index+1:index+2]
				for _, profile := range sdk.Registry().GetOutbound(sdk.Registry().GetLedgerByName(from).ID) {
					if profile.To.Name == to {
						script.path = append(script.path, &hopgatev1.Link{Id: uint32(profile.ID), From: from, To: to})
					}
				}
			}
			script.mutex.Unlock()
			status := getStatus(t, sdk, "A/D/inbox/1")
			passedCount := slices.IndexFunc(status.Hops, func(hop client.Hop) bool { return !hop.Passed })
			if status.At != test.expectedAt || status.BlockedBy != test.expectedBlocker || passedCount != strings.Index(test.path, test.expectedAt) ||
				(len(status.Unreachable) > 0) != (test.expectedBlocker == client.BlockedByUnreachable) {
				t.Errorf("the status is %+v, expected At %s and BlockedBy %s", status, test.expectedAt, test.expectedBlocker)
			}
			expected := slices.Sorted(strings.FieldsSeq(firstRound + " " + test.secondRound))
			if actual := script.listRequests(); !slices.Equal(actual, expected) {
				t.Errorf("the requests are %v, expected %v", actual, expected)
			}
		})
	}
}
