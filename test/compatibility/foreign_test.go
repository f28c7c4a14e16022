package compatibility

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// The networks are killed before their first state commit, and the ledger called idle has no transaction.
func TestUpgradeRefusesUnnamedDirectoryOfAnotherLedger(t *testing.T) {
	previous := getReleaseBinary(t, "2c549c8")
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

// The other ledger's log has only a revision, which names no ledger, and it has the highest term.
func TestUnnamedLogWithOnlyRevisionsOverwritesNoLedger(t *testing.T) {
	previous := getReleaseBinary(t, "2c549c8")
	network, current := startEarlierPair(t, previous)
	network.MustRun("profile", "rotate", "--ledger", "a")
	network.MustRun("call", "--ledger", "a", "--app", "lending",
		"--input", `{"method":"mint","account":"admin","amount":1234}`)
	network.MustRun("chaos", "kill", "--all")
	network.MustRun("up", "b")
	network.MustRun("chaos", "kill", "--all")
	network.Executable = current
	replaced := network.Directory.GetDataDirectory("a-r1")
	network.RequireNoError(os.RemoveAll(replaced))
	network.RequireNoError(os.CopyFS(replaced, os.DirFS(network.Directory.GetDataDirectory("b-r1"))))
	if network.Run("up").ExitCode != 0 { // On a slow machine b has committed its state, so the directory is refused.
		network.WipeReplica("a-r1")
		network.MustRun("up")
	}
	account := network.MustRun("query", "--ledger", "a", "--app", "lending",
		"--input", `{"method":"balance","account":"admin"}`)
	if !strings.Contains(account, "1234") {
		t.Fatalf("the account lacks the confirmed amount 1234: %s", account)
	}
}
