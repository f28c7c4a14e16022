//go:build long

package metrics_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestMetricsHealthAndStatusNameACongestedLink(t *testing.T) {
	network := testnet.Start(t, testnet.Options{
		Topology: strings.Replace(topology, "challenge_window_ms: 500", "challenge_window_ms: 600000, rate_limit: 16", 1),
	})
	s := newScraper(t, network.MustRun("metrics", "config", "--client", "prometheus"))
	sdk, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer sdk.Close()
	pending, err := sdk.Send(t.Context(), "A", client.Message{Destination: "B"})
	requireNoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	for range 32 {
		senders.Go(func() {
			for ctx.Err() == nil {
				_, _ = sdk.Send(ctx, "A", client.Message{Destination: "B"}) // Only the load matters.
			}
		})
	}
	s.waitForSums(map[string]float64{`hopgate_congestion_limit{at="A",link="2",stage="rate_limit",to="B"}`: 15})
	for expected, arguments := range map[string][]string{
		"A->B is at its rate limit, and sends beyond a client's share are refused by A": {"health"},
		"A->B is at its rate limit": {"status", sdk.FormatMessageID(pending)},
	} {
		testnet.WaitUntil(t, arguments[0]+" names the link", func() bool { return strings.Contains(network.Run(arguments...).Stdout, expected) })
	}
}
