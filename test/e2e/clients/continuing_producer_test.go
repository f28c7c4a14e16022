//go:build long

package clients_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestOnlyAContinuingProducerPassesAPermanentRefusal(t *testing.T) {
	const messageCount, invalidIndex = 20, 5
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 500}, {name: b, replicas: 4}]
links: [{between: [a, b], protocol: light_client}]`})
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	for continues, expectedCount := range map[bool]int{false: invalidIndex, true: messageCount - 1} {
		producer, err := sdk.NewProducerWithOptions("a", client.ProducerOptions{ContinueAfterRefusal: continues})
		network.RequireNoError(err)
		savedCount := 0
		for index := range messageCount {
			message := client.Message{Destination: "b", Ordered: true}
			if index == invalidIndex {
				message.Timeout = time.Millisecond
			}
			// A stopped channel may refuse the message at once. savedCount covers that too.
			_ = producer.Send(t.Context(), message, func(_ ir.MessageID, err error) {
				if err == nil {
					savedCount++
				}
			})
		}
		network.RequireNoError(producer.Flush(t.Context()))
		if savedCount != expectedCount {
			t.Errorf("with ContinueAfterRefusal %t, %d messages were saved, expected %d", continues, savedCount, expectedCount)
		}
	}
}
