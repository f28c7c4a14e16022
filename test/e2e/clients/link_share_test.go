//go:build long

package clients_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func startLimitedNetwork(t *testing.T, rateLimit int) *testnet.Network {
	return testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(`
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4}, {name: c, replicas: 4}]
links: [{between: [a, b], protocol: light_client, rate_limit: %d}, {between: [a, c], protocol: light_client}]
clients: [{name: shop}]
`, rateLimit)})
}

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

func TestLinkRateLimitFailsNoSingleWrite(t *testing.T) {
	t.Run("300 per second", func(t *testing.T) { requireNoFailedWrite(t, startLimitedNetwork(t, 300), func() {}) })
	t.Run("1 per second for longer than the request timeout", func(t *testing.T) {
		network := startLimitedNetwork(t, 1)
		requireNoFailedWrite(t, network, func() {
			time.Sleep(25 * time.Second)
			network.MustRun("link", "set", "a", "b", "--rate-limit", "0")
		})
	})
}

// requireNoFailedWrite calls endLimit while 900 concurrent calls of Send use the limited link.
func requireNoFailedWrite(t *testing.T, network *testnet.Network, endLimit func()) {
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	var senders sync.WaitGroup
	var failureCount atomic.Int64
	for index := range 900 {
		message := client.Message{Destination: "b"}
		if index < 64 {
			message.IdempotencyKey = fmt.Sprint(index)
		}
		senders.Go(func() {
			if _, err := sdk.Send(t.Context(), "a", message); err != nil {
				failureCount.Add(1)
			}
		})
	}
	requireOtherWrites := func() {
		_, err = sdk.Send(t.Context(), "a", client.Message{Destination: "c"})
		network.RequireNoError(err)
		_, err = sdk.Call(t.Context(), "a", client.Call{Application: "lending", Input: []byte(`{"method":"fund","amount":1}`)})
		network.RequireNoError(err)
	}
	requireOtherWrites()
	endLimit()
	if senders.Wait(); failureCount.Load() > 0 {
		t.Errorf("%d calls of Send failed, expected 0", failureCount.Load())
	}
	requireOtherWrites()
}

func TestProducerSavesUnorderedMessagesInOrderOverARateLimitedLink(t *testing.T) {
	network := startLimitedNetwork(t, 100)
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	var lastSequence uint64
	checkResult := func(id ir.MessageID, err error) {
		if lastSequence++; id.Sequence != lastSequence && !t.Failed() {
			t.Errorf("message %d has the sequence %d and the error %v", lastSequence, id.Sequence, err)
		}
	}
	for _, options := range []client.ProducerOptions{{}, {RefuseWhenOverloaded: true}} {
		options.BufferBytes = 16 << 10 // The producer then has several transactions in flight.
		producer, err := sdk.NewProducerWithOptions("a", options)
		network.RequireNoError(err)
		for index := range 800 {
			message := client.Message{Destination: "b", Ordered: index%10 == 0}
			testnet.WaitUntil(t, "the producer accepts the message", func() bool {
				err = producer.Send(t.Context(), message, checkResult)
				return !options.RefuseWhenOverloaded || !ir.AsError(err, ir.CodeInternal).IsTransientRefusal()
			})
			network.RequireNoError(err)
		}
		network.RequireNoError(producer.Close(t.Context()))
	}
}
