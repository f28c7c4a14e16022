package crosscheck

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestClientAcrossRestores(t *testing.T) {
	skipUnless(t, *useNode, "test")
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client}]
`})
	t.Logf("%s", runScript(t, "restore.js", nil, string(network.Directory), network.Executable))
}
