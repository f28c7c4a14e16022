//go:build long

package overload_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/testnet"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	rpc "github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestStalledReadersLoseTheirMemory(t *testing.T) {
	// The first pages of these streams exceed a client's share of the memory for responses.
	const streamCount = 12
	f := newFixture(t)
	replica := f.leaders[destinationID]
	transport := f.newTransport(heavyClients[0], replica)
	service := rpc.NewLedgerServiceClient(&http.Client{Transport: transport}, f.getURL(replica))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	readPage := func() error {
		_, err := service.ReadInbox(ctx, connect.NewRequest(&hopgatev1.ReadInboxRequest{}))
		return err
	}
	testnet.WaitUntil(t, "streams that are not read hold the client's share", func() bool {
		for range streamCount {
			stream, err := service.FollowInbox(ctx, connect.NewRequest(&hopgatev1.FollowInboxRequest{}))
			if err != nil || !stream.Receive() {
				t.Fatal("a stream has no first heartbeat: ", err)
			}
		}
		f.RequireNoError(f.newProbe(lightClient).checkService(ctx))
		return connect.CodeOf(readPage()) == connect.CodeResourceExhausted
	})
	testnet.WaitUntil(t, "the replica has ended those streams", func() bool { return readPage() == nil })
}
