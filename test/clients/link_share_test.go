package clients

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func startLimitedNetwork(t *testing.T, rateLimit int) *testnet.Network {
	return testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(`
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4}, {name: c, replicas: 4}]
links: [{between: [a, b], protocol: light_client, rate_limit: %d}, {between: [a, c], protocol: light_client}]
clients: [{name: shop}]
`, rateLimit)})
}

// With all its lines in flight, the last one would wait for 15 s.
func TestKeyedBatchOverASlowLinkOutlastsItsRequestTimeout(t *testing.T) {
	network := startLimitedNetwork(t, 2)
	var input strings.Builder
	for index := range 40 {
		fmt.Fprintf(&input, `{"source":"a","destination":"b","idempotency_key":"%d","payload":""}`+"\n", index)
	}
	result := network.RunWithInput(input.String(), "send", "--batch", "-", "--request-timeout", "10s")
	if strings.Count(result.Stdout, "a/b/inbox/") != 40 {
		t.Errorf("send --batch reported %q, expected an ID for every line", result.Stderr)
	}
}

func TestLinkRateLimitOnlyDelaysConcurrentSendsBeyondItsBurst(t *testing.T) {
	network := startLimitedNetwork(t, 100)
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

func TestDelayedSendHoldsBackNoWriteThatAvoidsItsLink(t *testing.T) {
	network := startLimitedNetwork(t, 1)
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	// These keyed sends are ahead of any later send to b for longer than its request timeout.
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	var savedCount atomic.Int64
	sendToB := func(key string) {
		if _, err := sdk.Send(ctx, "a", client.Message{Destination: "b", IdempotencyKey: key}); err == nil {
			savedCount.Add(1)
		}
	}
	for index := range 64 {
		senders.Go(func() { sendToB(fmt.Sprint(index)) })
	}
	testnet.WaitUntil(t, "the burst is used", func() bool { return savedCount.Load() > 5 })
	var isFinished atomic.Bool
	senders.Go(func() {
		sendToB("")
		isFinished.Store(true)
	})
	for end := savedCount.Load() + 2; savedCount.Load() < end; {
		_, err = sdk.Send(ctx, "a", client.Message{Destination: "c"})
		network.RequireNoError(err)
		_, err = sdk.Call(ctx, "a", client.Call{Application: "lending", Input: []byte(`{"method":"fund","amount":1}`)})
		network.RequireNoError(err)
		if isFinished.Load() {
			t.Fatal("the other writes waited for the send to b")
		}
	}
}
