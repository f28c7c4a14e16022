package client_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/topology"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

type replicaStatus = hopgatev1.GetReplicaStatusResponse

// probedReplica streams a burst of heartbeats, and its name after silence. Without a status, it does not answer probes.
type probedReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	name    string
	silence time.Duration
	// isHung repeats both instead of the name, because a client that stalls during a burst does not probe.
	isHung bool
	status *replicaStatus
}

func (r probedReplica) GetReplicaStatus(
	ctx context.Context, _ *connect.Request[hopgatev1.GetReplicaStatusRequest],
) (*connect.Response[replicaStatus], error) {
	if r.status == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return connect.NewResponse(r.status), nil
}

func (r probedReplica) FollowLog(
	ctx context.Context, _ *connect.Request[hopgatev1.FollowLogRequest],
	stream *connect.ServerStream[hopgatev1.FollowLogResponse],
) error {
	for {
		for range 100 {
			if err := stream.Send(&hopgatev1.FollowLogResponse{}); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(r.silence):
		}
		if !r.isHung {
			return stream.Send(&hopgatev1.FollowLogResponse{First: 1, Records: [][]byte{[]byte(r.name)}})
		}
	}
}

func TestSilentStreamFailsOverOnlyOnEvidence(t *testing.T) {
	t.Parallel()
	leading := &replicaStatus{Leader: "A-r1", IsLeader: true}
	for name, test := range map[string]struct {
		first                 probedReplica
		peersLeader, expected string
	}{
		"hung":          {probedReplica{silence: 2 * time.Second, isHung: true}, "A-r3", "A-r3"},
		"deposed":       {probedReplica{silence: 2 * time.Second, isHung: true, status: leading}, "A-r3", "A-r3"},
		"cut leader":    {probedReplica{silence: 2 * time.Second, isHung: true}, "A-r1", "A-r2"},
		"slow leader":   {probedReplica{silence: time.Second, status: leading}, "A-r1", "A-r1"},
		"during a vote": {probedReplica{silence: time.Second}, "", "A-r1"},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			description := &topology.Topology{Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}}}
			newService := func(name string) hopgatev1connect.LedgerServiceHandler {
				if test.first.name = name; name == "A-r1" {
					return test.first
				}
				return probedReplica{name: name, status: &replicaStatus{Leader: test.peersLeader}}
			}
			sdk := startFakeNetwork(t, description, client.Options{FailoverTimeout: time.Hour}, newService)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var actual string
			err := sdk.FollowLog(ctx, "A", client.LogEvents, 0, func(_ uint64, record []byte) error {
				actual = string(record)
				return io.EOF
			})
			if !errors.Is(err, io.EOF) || actual != test.expected {
				t.Fatalf("the record is from %q with the error %v, expected one from %s", actual, err, test.expected)
			}
		})
	}
}
