//go:build long

package operator_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// revisionlessReplica lists no revision.
type revisionlessReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
}

func (revisionlessReplica) ListRevisions(
	context.Context, *connect.Request[hopgatev1.ListRevisionsRequest],
) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	return connect.NewResponse(&hopgatev1.ListRevisionsResponse{}), nil
}

// uncommittingLeader also refuses each transaction as a duplicate.
type uncommittingLeader struct{ revisionlessReplica }

func (uncommittingLeader) SubmitStream(
	_ context.Context, stream *connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse],
) error {
	if err := stream.Send(&hopgatev1.SubmitStreamResponse{}); err != nil {
		return err
	}
	request, err := stream.Receive()
	if err != nil {
		return err
	}
	refusal := &hopgatev1.Error{Code: string(ir.CodeDuplicateBatch)}
	return stream.Send(&hopgatev1.SubmitStreamResponse{Tag: request.Tag, Error: refusal})
}

// resubmitRevision submits an installed revision to ledger b, while mock serves the API of the replicas called names.
func resubmitRevision(
	t *testing.T, mock hopgatev1connect.LedgerServiceHandler, timeout time.Duration, names ...string,
) error {
	t.Helper()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("client", "add", "shop")
	network.MustRun(append([]string{"down"}, names...)...)
	current := network.LoadRegistry()
	for _, name := range names {
		credentials, err := network.Directory.LoadProcessCredentials(name)
		network.RequireNoError(err)
		listener, err := net.Listen("tcp", current.GetProcess(name).APIAddress)
		network.RequireNoError(err)
		_, handler := hopgatev1connect.NewLedgerServiceHandler(mock)
		server := &http.Server{Handler: handler, TLSConfig: credentials.ServerConfig(), ReadHeaderTimeout: time.Minute}
		go func() { _ = server.ServeTLS(listener, "", "") }() // It returns http.ErrServerClosed.
		t.Cleanup(func() { server.Close() })
	}

	credentials, err := network.Directory.LoadProcessCredentials(netdir.OperatorTool)
	network.RequireNoError(err)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err = rollout.NewAPILedgers(credentials, timeout).SubmitRevision(ctx, current, "b", current.Revisions()[0])
	if ctx.Err() != nil {
		t.Fatalf("SubmitRevision returned only at the deadline of its context, with the error %v", err)
	}
	return err
}

func TestLeaderConfirmsARevisionThatAReplicaDenies(t *testing.T) {
	t.Parallel()
	if err := resubmitRevision(t, revisionlessReplica{}, time.Minute, "b-r1"); err != nil {
		t.Error(err)
	}
}

func TestUnconfirmedDuplicateRevisionTimesOut(t *testing.T) {
	t.Parallel()
	err := resubmitRevision(t, uncommittingLeader{}, 2*time.Second, listReplicas("b")...)
	if ir.GetCode(err) != ir.CodeUnavailable || !strings.Contains(err.Error(), "has not confirmed") {
		t.Errorf("the error is %v, expected %s for an unconfirmed revision", err, ir.CodeUnavailable)
	}
}
