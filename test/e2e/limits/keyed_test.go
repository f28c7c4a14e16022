//go:build long

package limits_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestConcurrentKeyedSendsAreSavedOnce(t *testing.T) {
	const sendCount = 30_000
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 100}, {name: B, replicas: 4, finality_delay_ms: 100}]
links: [{between: [A, B], protocol: light_client}]`})
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	sends, ctx := errgroup.WithContext(ctx)
	for index := range sendCount {
		sends.Go(func() error {
			id, err := sdk.Send(ctx, "A", client.Message{Destination: "B", IdempotencyKey: strconv.Itoa(index)})
			if id.Sequence > sendCount {
				t.Errorf("send %d has the sequence %d, expected at most %d", index, id.Sequence, sendCount)
			}
			return err
		})
	}
	network.RequireNoError(sends.Wait())
}
