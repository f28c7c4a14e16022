//go:build long

package operator_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func waitForInstalledRevision(t *testing.T, network *testnet.Network, ledgerName string) {
	t.Helper()
	connection, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer connection.Close()
	testnet.WaitUntil(t, ledgerName+" has installed every revision", func() bool {
		overview, err := connection.GetOverview(t.Context(), ledgerName)
		return err == nil && overview.Revision >= network.LoadRegistry().Revision()
	})
}

func requireOutput(t *testing.T, result testnet.Result, expectedStdout, expectedStderr string) {
	t.Helper()
	if result.ExitCode != 0 || !strings.Contains(result.Stdout, expectedStdout) || !strings.Contains(result.Stderr, expectedStderr) {
		t.Fatalf("got %+v, expected exit code 0 with %q on stdout and %q on stderr", result, expectedStdout, expectedStderr)
	}
}

func TestRolesAndKeysChangeOnARetiredLedger(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	id := sendMessage(network)
	network.MustRun("ledger", "retire", "b")
	network.MustRun("client", "add", "shop", "--role", "administrator")
	waitForInstalledRevision(t, network, "b")
	requireOutput(t, network.Run("--client", "shop", "inbox", "--ledger", "b"), id, "")
	network.MustRun("client", "role", "shop", "monitor")
	network.MustRun("client", "rotate", "admin")
	waitForInstalledRevision(t, network, "b")
	requireFailure(t, network.Run("--client", "shop", "inbox", "--ledger", "b", "--commit", "1"), "needs the role")
	network.MustRun("inbox", "--ledger", "b", "--commit", "1") // It is signed with the new key.

	earlierProof := network.MustRun("proof", id)
	requireOutput(t, network.Run("profile", "list"), "b-validators", "")
	network.MustRun("profile", "rotate", "--ledger", "b")
	network.MustRun("profile", "revoke", "b-validators")
	waitForInstalledRevision(t, network, "b")
	requireOutput(t, network.RunWithInput(earlierProof, "verify", "-"), "executed", "b-validators is revoked")
	if result := network.RunWithInput(network.MustRun("proof", id), "verify", "-"); result.ExitCode != 0 || result.Stderr != "" {
		t.Errorf("verify gave %+v for a new proof, expected no warning", result)
	}
	network.MustRun("restart", "--rolling", "b")
}

func TestListsIncludeARetiredLedgerOrWarn(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	inbound := sendMessage(network)
	network.MustRun("send", "--from", "b", "--to", "a", "--payload", "x", "--wait")
	network.MustRun("ledger", "retire", "b")
	archive := filepath.Join(t.TempDir(), "archive")
	requireOutput(t, network.Run("messages", "--all"), "b/a/inbox/1", "")
	requireOutput(t, network.Run("application", "list", "--json"), `"ledger":"b"`, "")
	network.MustRun("archive", "--output", archive)
	network.MustRun("proof", inbound, "--archive", archive)

	network.MustRun("down", "b")
	requireOutput(t, network.Run("messages", "--all"), inbound, "the retired ledger b does not answer")
	requireOutput(t, network.Run("messages", "--all", "--archive", archive), "b/a/inbox/1", "the retired ledger b does not answer")
	requireOutput(t, network.Run("messages"), "", "the retired ledger b does not answer")
	requireOutput(t, network.Run("application", "list"), "inbox", "the retired ledger b")
	requireOutput(t, network.Run("archive", "--output", archive), "", "it is retired and does not answer")
	requireFailure(t, network.Run("messages", "--all", "--ledger", "b"), "does not answer")
}

func TestRunningLedgerLearnsOfARetirementThatNoCommandBroughtIt(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("link", "pause", "a", "b")
	id := strings.TrimSpace(network.MustRun("send", "--from", "b", "--to", "a", "--payload", "x"))
	network.MustRun("link", "remove", "a", "b") // A witness would bring revisions in the network's first minute.
	network.MustRun("down", "relayer-1", "relayer-2", "--force")
	current := network.LoadRegistry()
	retirement := &registry.PhaseChange{Ledger: current.GetLedgerByName("b").ID, Phase: registry.PhaseRetired}
	signed, err := current.SignRevision("retire", registry.Records{PhaseChange: retirement}, network.Directory.GetOperatorKeyring())
	network.RequireNoError(err)
	connection, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer connection.Close()
	_, err = connection.SubmitTransaction(t.Context(), "a", (&ir.RevisionTransaction{Revision: signed}).Encode())
	network.RequireNoError(err)

	testnet.WaitUntil(t, id+" needs a resolution", func() bool {
		return strings.Contains(network.MustRun("messages", "--unknown"), id)
	})
	requireFailure(t, network.Run("send", "--from", "b", "--to", "a", "--payload", "x"), "ledger b is retired")
	network.MustRun("resolve", id, "--as", "failed")
}

func TestLedgerWithAnOpenLoanIsNotRetired(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	call := func(ledgerName, input string) testnet.Result {
		return network.Run("call", "--ledger", ledgerName, "--app", "lending", "--input", input, "--wait")
	}
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		holder, lender := ends[0], ends[1]
		requireOutput(t, call(holder, `{"method":"mint","account":"admin","amount":1000}`), "", "")
		requireOutput(t, call(lender, `{"method":"fund","amount":5000}`), "", "")
		requireOutput(t, call(lender, `{"method":"set_price","ledger":"`+holder+`","price":1000}`), "", "")
		requireOutput(t, call(holder, `{"method":"borrow","ledger":"`+lender+`","collateral":300,"amount":200}`), "", "")
		requireFailure(t, network.Run("ledger", "retire", "b"), "has open loans")
		network.MustRun("ledger", "retire", "b", "--abandon-loans", "--dry-run")
		requireOutput(t, call(lender, `{"method":"repay","loan":"`+holder+`/1"}`), "", "")
	}
	network.MustRun("ledger", "retire", "b")
	requireFailure(t, call("b", `{"method":"mint","account":"admin","amount":1}`), "ledger b is retired")
}

// The loan is repaid, so its lender has no active one.
func TestLenderIsNotRetiredBeforeItsReleaseHasArrived(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	call := func(ledgerName, input string, flags ...string) {
		network.MustRun(append([]string{"call", "--ledger", ledgerName, "--app", "lending", "--input", input}, flags...)...)
	}
	call("a", `{"method":"mint","account":"admin","amount":1000}`)
	call("b", `{"method":"fund","amount":5000}`)
	call("b", `{"method":"set_price","ledger":"a","price":1000}`)
	call("a", `{"method":"borrow","ledger":"b","collateral":300,"amount":200}`, "--wait")
	network.MustRun("chaos", "halt", "a", "b")
	call("b", `{"method":"repay","loan":"a/1"}`)
	const refusal = "the collateral of a/1 still locked on a"
	requireFailure(t, network.Run("ledger", "retire", "b", "--drain-timeout", "0s", "--cancel-pending"), refusal)
	network.MustRun("down", "b")
	requireFailure(t, network.Run("ledger", "retire", "b", "--force"), refusal)
	network.MustRun("ledger", "retire", "b", "--force", "--abandon-loans", "--dry-run")

	hasBalance := func(expected string) bool {
		return strings.Contains(network.MustRun("query", "--ledger", "a", "--app", "lending", "--input", `{"method":"balance","account":"admin"}`), expected)
	}
	if !hasBalance("700") {
		t.Fatal("the balance on a is not 700 while the collateral of 300 is locked")
	}
	network.MustRun("up", "b")
	network.MustRun("chaos", "heal")
	testnet.WaitUntil(t, "a has released the collateral", func() bool { return hasBalance("1000") })
	network.MustRun("ledger", "retire", "b")
}

func TestDrainIncludesRunningRetiredReplicas(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	selection := deploy.Selection{Host: network.LoadRegistry().GetProcess("b-r1").Host, Names: []string{"a-r1", "b-r1"}}
	drainer, err := deploy.NewDrainer(t.Context(), network.Directory, selection)
	network.RequireNoError(err)
	if count := drainer.CountProcesses(); count != 2 {
		t.Errorf("the drain has %d processes, expected a-r1 and the running b-r1", count)
	}
}

func TestProcessListHasRetiredReplicasOnlyWhileTheyRun(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	requireOutput(t, network.Run("ps"), "b-r1", "")
	network.MustRun("down", "b")
	if output := network.MustRun("ps"); strings.Contains(output, "b-r1") {
		t.Errorf("ps printed %q, expected it to omit the stopped b-r1", output)
	}
}

func TestRollingRestartIncludesARetiredLedgerUnlessItRunsInPart(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	for _, isPartlyStopped := range []bool{false, true} {
		if isPartlyStopped {
			network.MustRun("down", "b-r2")
		}
		before, err := network.Directory.GetProcessState("b-r1")
		network.RequireNoError(err)
		network.MustRun("restart", "--rolling")
		after, err := network.Directory.GetProcessState("b-r1")
		network.RequireNoError(err)
		if after.PID == 0 || (after.PID == before.PID) != isPartlyStopped {
			t.Fatalf("with isPartlyStopped %t, the PID of b-r1 went from %d to %d", isPartlyStopped, before.PID, after.PID)
		}
	}
}
