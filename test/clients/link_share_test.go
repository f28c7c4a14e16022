package clients

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestLinkRateLimitOnlyDelaysConcurrentSendsBeyondItsBurst(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client, rate_limit: 100}]
clients: [{name: shop}]
`})
	sdk, err := client.Open(string(network.Directory), client.Options{Name: "shop"})
	network.RequireNoError(err)
	defer sdk.Close()
	var senders sync.WaitGroup
	var failureCount atomic.Int64
	for range 900 {
		senders.Go(func() {
			if _, err := sdk.Send(t.Context(), "a", client.Message{Destination: "b"}); err != nil {
				failureCount.Add(1)
			}
		})
	}
	if senders.Wait(); failureCount.Load() > 0 {
		t.Errorf("%d calls of Send failed, expected 0", failureCount.Load())
	}
}
