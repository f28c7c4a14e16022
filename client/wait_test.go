package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

const watchedCount = 3000

var watchedDigest = ir.Hash{1}

func getSavedDigest(id string) ir.Hash {
	if strings.HasSuffix(id, "00") {
		return ir.Hash{2}
	}
	return watchedDigest
}

// watchedLedgers is a source that has saved watchedCount messages and settles none, and a destination that executes
// them when decided is closed. Every hundredth is a forged message at the destination.
type watchedLedgers struct {
	decided               chan struct{}
	isDecided             atomic.Bool
	readCount, batchCount atomic.Int64
}

type watchedReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	*watchedLedgers
	isSource bool
}

func (r watchedReplica) FollowSequences(
	ctx context.Context, _ *connect.Request[hopgatev1.FollowSequencesRequest], stream *connect.ServerStream[hopgatev1.FollowSequencesResponse],
) error {
	if r.isSource {
		_ = stream.Send(&hopgatev1.FollowSequencesResponse{Next: watchedCount + 1})
	} else {
		_ = stream.Send(&hopgatev1.FollowSequencesResponse{Next: 1})
		select {
		case <-r.decided:
		case <-ctx.Done():
		}
		_ = stream.Send(&hopgatev1.FollowSequencesResponse{Next: 1, Ranges: []uint64{11, watchedCount - 10}})
		_ = stream.Send(&hopgatev1.FollowSequencesResponse{Next: 1, Watermark: 10})
	}
	<-ctx.Done()
	return nil
}

func (r watchedReplica) GetSourceStatus(
	_ context.Context, request *connect.Request[hopgatev1.GetSourceStatusRequest],
) (*connect.Response[hopgatev1.GetSourceStatusResponse], error) {
	r.readCount.Add(1)
	status := &hopgatev1.SourceStatus{Id: request.Msg.Id, Digest: getSavedDigest(request.Msg.Id).String()}
	return connect.NewResponse(&hopgatev1.GetSourceStatusResponse{Status: status}), nil
}

func (r watchedReplica) GetSettlements(
	_ context.Context, request *connect.Request[hopgatev1.GetSettlementsRequest],
) (*connect.Response[hopgatev1.GetSettlementsResponse], error) {
	response := &hopgatev1.GetSettlementsResponse{}
	for _, id := range request.Msg.Ids {
		response.Settlements = append(response.Settlements, &hopgatev1.Settlement{Digest: getSavedDigest(id).String()})
	}
	return connect.NewResponse(response), nil
}

func (r watchedReplica) getDecision(digest string) *hopgatev1.GetDestinationStatusResponse {
	if !r.isDecided.Load() {
		return &hopgatev1.GetDestinationStatusResponse{}
	}
	if digest != "" && digest != watchedDigest.String() {
		return &hopgatev1.GetDestinationStatusResponse{Verdict: "id_conflict", Digest: digest}
	}
	return &hopgatev1.GetDestinationStatusResponse{Verdict: "executed", Digest: watchedDigest.String()}
}

func (r watchedReplica) GetDestinationStatus(
	_ context.Context, request *connect.Request[hopgatev1.GetDestinationStatusRequest],
) (*connect.Response[hopgatev1.GetDestinationStatusResponse], error) {
	r.readCount.Add(1)
	return connect.NewResponse(r.getDecision(request.Msg.Digest)), nil
}

func (r watchedReplica) GetDestinationStatuses(
	_ context.Context, request *connect.Request[hopgatev1.GetDestinationStatusesRequest],
) (*connect.Response[hopgatev1.GetDestinationStatusesResponse], error) {
	r.batchCount.Add(1)
	response := &hopgatev1.GetDestinationStatusesResponse{}
	for _, single := range request.Msg.Requests {
		response.Statuses = append(response.Statuses, r.getDecision(single.Digest))
	}
	return connect.NewResponse(response), nil
}

// Without the reports, the last waits would first read after 150 s.
func TestWaitsAreWokenByTheDestinationAndShareTheirReads(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledgers := &watchedLedgers{decided: make(chan struct{})}
		description := &topology.Topology{
			Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}, {Name: "B", Replicas: 4}},
			Links:   []topology.Link{{Between: []string{"A", "B"}, Protocol: "light_client"}},
		}
		sdk := startFakeNetwork(t, description, client.Options{FailoverTimeout: time.Minute}, func(name string) hopgatev1connect.LedgerServiceHandler {
			return watchedReplica{watchedLedgers: ledgers, isSource: strings.HasPrefix(name, "A")}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		var group errgroup.Group
		for sequence := range uint64(watchedCount) {
			group.Go(func() error {
				id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: "inbox"}, Sequence: sequence + 1}
				text := sdk.FormatMessageID(id)
				digest, isExecuted := getSavedDigest(text), getSavedDigest(text) == watchedDigest
				if sequence%3 > 0 {
					digest = ir.Hash{}
				}
				status, err := sdk.WaitForOutcomeByDigest(ctx, id, digest, nil)
				if err == nil && ((status.State == client.StateExecuted) != isExecuted || status.ID != text) {
					err = fmt.Errorf("the status of %v is %+v", id, status)
				}
				return err
			})
		}
		testnet.WaitUntil(t, "every wait is registered", func() bool { return sdk.CountWaiters() == watchedCount })
		ledgers.isDecided.Store(true)
		close(ledgers.decided)
		mustSucceed(t, group.Wait())
		if readCount, batchCount := ledgers.readCount.Load(), ledgers.batchCount.Load(); readCount >= watchedCount || batchCount == 0 {
			t.Errorf("%d waits made %d single reads and %d batches", watchedCount, readCount, batchCount)
		}
	})
}
