//go:build long

package clients_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestLinkRateLimitSkipsNoOrderedLineOfAMixedBatch(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 50}
  - {name: b, replicas: 4, finality_delay_ms: 50}
  - {name: c, replicas: 4, finality_delay_ms: 50}
links: [{between: [a, b], protocol: light_client, rate_limit: 100}, {between: [a, c], protocol: light_client}]
clients: [{name: shop}]
`})
	var input, expected strings.Builder
	for index := range 700 {
		for _, destination := range []string{"b", "c"} {
			fmt.Fprintf(&input, `{"source":"a","destination":%q,"ordered":true,"payload":"%d"}`+"\n", destination, index)
			fmt.Fprintf(&expected, "a/%s/inbox/%d\n", destination, index+1)
		}
	}
	if result := network.RunWithInput(input.String(), "send", "--batch", "-"); result.Stdout != expected.String() {
		t.Errorf("send --batch reported %q, expected an ID for every line, in order", result.Stderr)
	}
}
