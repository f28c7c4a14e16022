package sdk_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

// mockReplica reports no revision, and calls its ledger "mock".
type mockReplica struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	streams chan context.Context
}

func (mockReplica) GetOverview(context.Context, *connect.Request[hopgatev1.GetOverviewRequest]) (*connect.Response[hopgatev1.GetOverviewResponse], error) {
	return connect.NewResponse(&hopgatev1.GetOverviewResponse{Ledger: "mock"}), nil
}

func (mockReplica) ListRevisions(context.Context, *connect.Request[hopgatev1.ListRevisionsRequest]) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	return connect.NewResponse(&hopgatev1.ListRevisionsResponse{}), nil
}

func (m mockReplica) FollowLog(ctx context.Context, _ *connect.Request[hopgatev1.FollowLogRequest], _ *connect.ServerStream[hopgatev1.FollowLogResponse]) error {
	m.streams <- ctx
	<-ctx.Done()
	return nil
}

func TestRevokedReplicaCertificateIsRefused(t *testing.T) {
	network := testnet.Start(t, testnet.Options{})
	replica := network.LoadRegistry().GetProcess("bypass-r1")
	network.MustRun("down", replica.Name)
	authority, err := network.Directory.LoadAuthority()
	mustSucceed(t, err)
	credentials, err := authority.IssueCredentials(t.TempDir(), netdir.GetProcessIdentity(replica))
	mustSucceed(t, err)
	listener, err := net.Listen("tcp", replica.APIAddress)
	mustSucceed(t, err)
	mock := mockReplica{streams: make(chan context.Context, 1)}
	_, handler := hopgatev1connect.NewLedgerServiceHandler(mock)
	server := &http.Server{Handler: handler, TLSConfig: credentials.ServerConfig(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.ServeTLS(listener, "", "") }() // It returns http.ErrServerClosed.
	defer server.Close()

	openClient := func() *client.Client {
		opened, err := client.Open(string(network.Directory), client.Options{FailoverTimeout: 5 * time.Minute})
		mustSucceed(t, err)
		t.Cleanup(opened.Close)
		return opened
	}
	expectLedger := func(subject string, sdk *client.Client, expected string) {
		t.Helper()
		if overview, err := sdk.GetOverview(t.Context(), "bypass"); overview.GetLedger() != expected {
			t.Errorf("%s read ledger %q with the error %v, expected %q", subject, overview.GetLedger(), err, expected)
		}
	}
	connected, unused := openClient(), openClient()
	expectLedger("a client before the revocation", connected, "mock")
	go func() { // It returns when the test ends.
		_ = connected.FollowLog(t.Context(), "bypass", client.LogEvents, 0, func(uint64, []byte) error { return nil })
	}()
	stream := <-mock.streams

	network.MustRun("client", "add", "earlier")
	network.MustRun("certificate", "revoke", replica.Name)
	expectLedger("a new client", openClient(), "bypass")
	expectLedger("a client with an old registry", unused, "bypass")
	connected.RefreshRegistry(t.Context())
	expectLedger("a client with an open connection", connected, "bypass")
	select {
	case <-stream.Done():
	case <-time.After(10 * time.Second):
		t.Error("the stream from the revoked replica is still open")
	}

	mustSucceed(t, os.Remove(filepath.Join(network.Directory.GetRevisionsDirectory(), "000001.revision")))
	expectLedger("a client whose directory lacks the revision before the revocation", openClient(), "bypass")
}
