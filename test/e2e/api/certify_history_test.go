//go:build long

package api_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestCertifyHistoryOmitsTheRevisionsThatItsCallerHas(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]`})
	network.MustRun("profile", "rotate", "--ledger", "B")
	network.MustRun("send", "--from", "A", "--to", "B", "--payload", "text", "--wait")
	revisions, leader := network.LoadRegistry().Revisions(), newCaller(t, network, "admin", network.WaitForLeader("B"))
	service := hopgatev1connect.NewLedgerServiceClient(leader.http, leader.url)
	for _, test := range []struct{ knownRevision, hashedRevision, expectedCount int }{{0, 1, 2}, {1, 1, 1}, {2, 2, 0}, {2, 1, 2}, {3, 2, 2}} {
		hash := sha256.Sum256(revisions[test.hashedRevision-1])
		response, err := service.CertifyHistory(t.Context(), connect.NewRequest(&hopgatev1.CertifyHistoryRequest{
			Index: 1, KnownRevision: uint64(test.knownRevision), KnownRevisionHash: hash[:],
		}))
		network.RequireNoError(err)
		if count := len(response.Msg.Revisions); count != test.expectedCount || int(response.Msg.OmittedCount) != 2-count {
			t.Errorf("%+v gives %d revisions and omits %d", test, count, response.Msg.OmittedCount)
		}
	}
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	if _, actual, err := sdk.CertifyHistory(t.Context(), "B", 1); err != nil || !slices.EqualFunc(actual, revisions, slices.Equal) {
		t.Errorf("the SDK returns %d revisions and %v, expected all %d", len(actual), err, len(revisions))
	}
}
