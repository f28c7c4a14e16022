package compatibility

import (
	"fmt"
	"os"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// The networks are killed before their first state commit, and the ledger called idle has no transaction.
func TestUpgradeRefusesUnnamedDirectoryOfAnotherLedger(t *testing.T) {
	previous := os.Getenv("HOPGATE_PREVIOUS_BINARY")
	if previous == "" {
		t.Skip("HOPGATE_PREVIOUS_BINARY is not set")
	}
	topology := testnet.WriteFile(t, "topology.yaml", `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: idle, replicas: 4, finality_delay_ms: 100}
links: [{between: [a, b], protocol: light_client}, {between: [b, idle], protocol: light_client}]`)
	runPreviousRelease := func() *testnet.Network {
		basePort := testnet.ReservePorts(t, 64)
		network := testnet.New(t, "")
		current := network.Executable
		network.Executable = previous
		network.MustRun("up", "--topology", topology, "--base-port", fmt.Sprint(basePort))
		network.MustRun("send", "--from", "a", "--to", "b", "--payload", "before", "--wait")
		network.MustRun("chaos", "kill", "--all")
		network.Executable = current
		return network
	}
	own, other := runPreviousRelease(), runPreviousRelease()
	expectedText := "open " + own.Directory.GetDataDirectory("b-r1")
	own.RequireDataRefused("b-r1", other.Directory.GetDataDirectory("b-r1"), expectedText)
	own.RequireDataRefused("b-r1", own.Directory.GetDataDirectory("a-r1"), expectedText)
	own.MustRun("up")
	own.MustRun("status", "a/b/inbox/1", "--wait")
	own.MustRun("send", "--from", "a", "--to", "idle", "--payload", "after", "--wait")
}
