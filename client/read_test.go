package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// replicaGroup is the state that the namedReplicas of a network share.
type replicaGroup struct {
	mutex       sync.Mutex
	leaderName  string
	failedNames []string
}

func (g *replicaGroup) setState(leaderName string, failedNames ...string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leaderName, g.failedNames = leaderName, failedNames
}

// namedReplica answers with its own name.
type namedReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	*replicaGroup
	name string
}

func (r namedReplica) Query(context.Context, *connect.Request[hopgatev1.QueryRequest]) (*connect.Response[hopgatev1.QueryResponse], error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.failedNames, r.name) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the replica is down"))
	}
	response := connect.NewResponse(&hopgatev1.QueryResponse{Response: []byte(r.name)})
	response.Header().Set(hopgatev1.LeaderHeader, r.leaderName)
	return response, nil
}

func (r namedReplica) FollowQuery(_ context.Context, _ *connect.Request[hopgatev1.FollowQueryRequest], stream *connect.ServerStream[hopgatev1.FollowQueryResponse]) error {
	return stream.Send(&hopgatev1.FollowQueryResponse{Response: []byte(r.name)})
}

// GetOverview returns the request's ClientTimeHeader as the ledger's name.
func (r namedReplica) GetOverview(_ context.Context, request *connect.Request[hopgatev1.GetOverviewRequest]) (*connect.Response[hopgatev1.GetOverviewResponse], error) {
	return connect.NewResponse(&hopgatev1.GetOverviewResponse{Ledger: request.Header().Get(hopgatev1.ClientTimeHeader)}), nil
}

// GetDestinationStatus blocks on B-r1.
func (r namedReplica) GetDestinationStatus(ctx context.Context, _ *connect.Request[hopgatev1.GetDestinationStatusRequest]) (*connect.Response[hopgatev1.GetDestinationStatusResponse], error) {
	if r.name == "B-r1" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return connect.NewResponse(&hopgatev1.GetDestinationStatusResponse{Digest: ir.Hash{1}.String(),
		Verdict: ir.VerdictExecuted.String(), Result: []byte(r.name)}), nil
}

// startNamedReplicas returns a client that never fails over after a timeout.
func startNamedReplicas(t *testing.T, options client.Options) (*replicaGroup, *client.Client) {
	options.FailoverTimeout = time.Hour
	group := &replicaGroup{leaderName: "B-r1"}
	return group, startFakeNetwork(t, newTopology("AB"), options,
		func(name string) hopgatev1connect.LedgerServiceHandler {
			return namedReplica{replicaGroup: group, name: name}
		})
}

// newTopology returns a topology with one link for each pair of one-letter ledger names.
func newTopology(pairs ...string) *topology.Topology {
	description := &topology.Topology{}
	for _, pair := range pairs {
		names := []string{pair[:1], pair[1:]}
		description.Links = append(description.Links, topology.Link{Between: names, Protocol: "light_client"})
		for _, name := range names {
			if !slices.ContainsFunc(description.Ledgers, func(ledger topology.Ledger) bool { return ledger.Name == name }) {
				description.Ledgers = append(description.Ledgers, topology.Ledger{Name: name, Replicas: 4})
			}
		}
	}
	return description
}

// expectReaders makes one read of B for each of expectedNames, and checks which replica answers it.
func expectReaders(t *testing.T, sdk *client.Client, expectedNames ...string) {
	t.Helper()
	for index, expected := range expectedNames {
		if actual, err := sdk.Query(t.Context(), "B", "inbox", nil); string(actual) != expected {
			t.Fatalf("read %d was answered by %q with the error %v, expected %s", index, actual, err, expected)
		}
	}
}

func TestReadsMoveToNewLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		group, sdk := startNamedReplicas(t, client.Options{})
		group.setState("B-r3")
		expectReaders(t, sdk, "B-r1", "B-r3")
		group.setState("B-r3", "B-r3")
		expectReaders(t, sdk, "B-r4")
		group.setState("B-r3")
		expectReaders(t, sdk, "B-r4") // An unchanged leader does not undo the failover.
	})
}

func TestPreferFollowers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		group, sdk := startNamedReplicas(t, client.Options{PreferFollowers: true})
		expectReaders(t, sdk, "B-r2", "B-r2")
		group.setState("B-r2")
		expectReaders(t, sdk, "B-r2", "B-r3")
		err := sdk.FollowQuery(t.Context(), "B", "inbox", nil, func(name []byte) error { return errors.New(string(name)) })
		if err.Error() != "B-r3" {
			t.Errorf("the stream returned %v, expected B-r3", err)
		}
		group.setState("B-r2", "B-r3", "B-r4")
		expectReaders(t, sdk, "B-r1")
		group.setState("B-r2", "B-r1", "B-r3", "B-r4")
		expectReaders(t, sdk, "B-r2")
		group.setState("B-r2")
		expectReaders(t, sdk, "B-r3")
	})
}

func TestStatusIsHedgedToSecondReplica(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startNamedReplicas(t, client.Options{})
		id, err := sdk.ParseMessageID(t.Context(), "A/B/inbox/1")
		mustSucceed(t, err)
		status, err := sdk.GetStatusByDigest(t.Context(), id, ir.Hash{1})
		mustSucceed(t, err)
		if string(status.Result) != "B-r2" {
			t.Errorf("the status is %+v, expected the result B-r2", status)
		}
		expectReaders(t, sdk, "B-r1")
	})
}

func TestOnlyClockReadsSendTheClientTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, clockReads := range []bool{false, true} {
			_, sdk := startNamedReplicas(t, client.Options{ClockReads: clockReads})
			if overview, err := sdk.GetOverview(t.Context(), "B"); err != nil || (overview.Ledger != "") != clockReads {
				t.Errorf("with ClockReads %v the header is %q and the error is %v", clockReads, overview.GetLedger(), err)
			}
		}
	})
}
