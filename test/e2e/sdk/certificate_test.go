//go:build long

package sdk_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestSubscriptionEndsIfNoHandshakeCanSucceed(t *testing.T) {
	t.Parallel()
	n := testnet.Init(t, testnet.Options{Topology: "ledgers: [{name: a, replicas: 4}]\nclients: [{name: shop}]"})
	openClient := func() *client.Client {
		sdk, err := client.Open(string(n.Directory), client.Options{Name: "shop"})
		n.RequireNoError(err)
		t.Cleanup(sdk.Close)
		return sdk
	}
	expectRefusal := func(sdk *client.Client, expectedText string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := sdk.FollowInbox(ctx, "a", 0, func(client.InboxEntry) error { return nil })
		if ir.GetCode(err) != ir.CodeUnauthorized || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("FollowInbox returned %v, expected unauthorized with %q", err, expectedText)
		}
	}
	n.MustRun("up")
	n.MustRun("down")
	outdated := openClient()
	n.MustRun("certificate", "rotate-authority")
	n.MustRun("up")
	expectRefusal(outdated, "is not valid in this network")

	n.MustRun("down")
	n.MustRun("certificate", "renew", "shop", "--validity", "15s")
	expiring := openClient()
	testnet.WaitUntil(t, "the certificate has expired", func() bool {
		_, err := n.Directory.LoadClient("shop")
		return err != nil
	})
	n.MustRun("up")
	expectRefusal(expiring, "certificate renew shop")
}
