package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestBundleWorksAfterAllReplicasOfALedgerHaveMoved(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`})
	bundle := filepath.Join(t.TempDir(), "bundle")
	network.MustRun("bundle", "--client", "admin", "--output", bundle)
	network.MustRun("send", "--from", "A", "--to", "B", "--payload", "x", "--wait")
	port := testnet.ReservePorts(t, 8)
	for index := range 4 {
		network.MustRun("replica", "replace", fmt.Sprint("B-r", index+1), "--port", fmt.Sprint(port+2*index))
	}
	for name, call := range map[string]func(context.Context, *client.Client) error{
		"write": func(ctx context.Context, sdk *client.Client) error {
			_, err := sdk.Send(ctx, "B", client.Message{Destination: "A"})
			return err
		},
		"read": func(ctx context.Context, sdk *client.Client) error {
			_, err := sdk.GetOverview(ctx, "B")
			return err
		},
		"stream": func(ctx context.Context, sdk *client.Client) error {
			err := sdk.FollowInbox(ctx, "B", 0, func(client.InboxEntry) error { return io.EOF })
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		},
		"encoded transaction": func(ctx context.Context, sdk *client.Client) error {
			if _, err := sdk.SubmitTransaction(ctx, "B", nil); ir.GetCode(err) != ir.CodeMalformed {
				return fmt.Errorf("expected the ledger's code malformed: %w", err)
			}
			return nil
		},
		"replica statuses": func(ctx context.Context, sdk *client.Client) error {
			statuses, err := sdk.ListReplicas(ctx, "B")
			for _, status := range statuses {
				err = errors.Join(err, status.Err)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sdk, err := client.Open(bundle, client.Options{FailoverTimeout: 5 * time.Second})
			if err != nil {
				t.Fatal(err)
			}
			defer sdk.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if err := call(ctx, sdk); err != nil {
				t.Error(err)
			}
		})
	}
}
