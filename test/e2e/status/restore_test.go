//go:build long

package status_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestExecutionThatARestoreLostHasAnUnknownOutcome(t *testing.T) {
	f := startFixture(t, triangleTopology)
	const send, kept, lost = "send --from a --to b --payload x --path a,b --wait", "a/b/inbox/1", "a/b/inbox/2"
	f.runCommand(send)
	f.backUpLedger("b")
	f.runCommand("chaos halt b a --one-way")
	f.runCommand(send)
	readExecutions := func() string {
		_, executions, _ := strings.Cut(f.readExplorer("/api/ledger?name=b"), `"executions"`)
		return executions
	}
	testnet.WaitUntil(t, "the explorer shows the execution", func() bool {
		return strings.Contains(readExecutions(), lost) && f.readMessage(lost).State == client.StateExecuted
	})
	expectUnknownOutcome := func() {
		t.Helper()
		f.expectOutput("--json status "+lost, 0, `"outcome_unknown":true`)
		if view := f.readMessage(lost); !view.OutcomeUnknown {
			t.Errorf("the explorer has the status %+v, expected an unknown outcome", view)
		}
	}

	// Without relayers, b does not learn which messages a has sent.
	for _, process := range f.ListProcesses() {
		if strings.Contains(process.Name, "relayer") {
			f.MustRun("down", process.Name)
		}
	}
	f.restoreLedger("b")
	f.waitForOutput("--json health", "restore_pending")
	expectUnknownOutcome()
	f.expectOutput("proof "+lost, 1, "rolled_back")
	f.runCommand("up")
	testnet.WaitUntil(t, "b has the stream ends", func() bool {
		return !strings.Contains(f.Run("--json", "health").Stdout, "restore_pending")
	})
	expectUnknownOutcome()

	if decisions := f.readExplorer("/api/decisions?ledger=b"); !strings.Contains(decisions, kept) ||
		strings.Contains(decisions, lost) || strings.Contains(decisions, "pruned") {
		t.Errorf("the decisions are %s, expected a complete list with only %s", decisions, kept)
	}
	testnet.WaitUntil(t, "the explorer lists only the execution that b has kept", func() bool {
		executions := readExecutions()
		return strings.Count(executions, kept) == 1 && !strings.Contains(executions, lost)
	})
}

func TestResolutionAgreesWithTheDecisionOfTheDestination(t *testing.T) {
	f := startFixture(t, triangleTopology)
	const call, id = "call --ledger a --app lending --input ", "a/b/lending/1"
	const borrow = call + `{"method":"borrow","ledger":"b","collateral":300,"amount":200}`
	f.runCommand(call + `{"method":"mint","account":"admin","amount":1000}`)
	f.runCommand("down b")
	f.runCommand(borrow) // b has no price, so its handler returns an error.
	f.copyReplicas("a", string(f.Directory)+"/data", f.backupDirectory)
	f.runCommand("up")
	const queryPosition = `query --ledger a --app lending --input {"method":"position","loan":"a/1"}`
	f.waitForOutput(queryPosition, "refunded")
	f.runCommand(borrow) // Its attempt lets b release the first result.
	f.waitForOutput("status a/b/lending/2", "application_error")
	testnet.WaitUntil(t, "b has released the batch with the first acknowledgement", func() bool {
		overview, err := f.sdk.GetOverview(t.Context(), "b")
		outbox := client.FindOutboundLink(overview, 3)
		return err == nil && outbox.GetFirst() == outbox.GetNext()
	})
	f.restoreLedger("a")
	f.waitForOutput("messages --ledger a --unknown", id)

	f.runCommand("down b")
	if hops := f.readMessage(id).Hops; len(hops) != 1 || !hops[0].Unknown {
		t.Errorf("the hops are %+v, expected one unknown hop", hops)
	}
	f.expectRawResolutionRefusal(id, ir.Outcome{Verdict: ir.VerdictCancelled}, "cannot compare the resolution")
	f.runCommand("up")

	statusCommands := []string{"status " + id, "status " + id + " --digest " + f.readMessage(id).Digest}
	for _, line := range statusCommands {
		f.expectOutput(line, 0, "hopgate resolve")
	}
	for _, flags := range []string{"--as executed", "--as failed", "--as application_error --result other"} {
		f.expectOutput("resolve "+id+" "+flags, 1, "b has decided")
	}
	for _, outcome := range []ir.Outcome{
		{Verdict: ir.VerdictCancelled}, {Verdict: ir.VerdictExecuted}, {Verdict: ir.VerdictApplicationError},
		{Verdict: ir.VerdictApplicationError, Result: []byte("other")},
	} {
		f.expectRawResolutionRefusal(id, outcome, "b has decided")
	}
	f.expectOutput("resolve "+id+" --as application_error", 0, "is resolved as application_error")
	f.expectOutput(queryPosition, 0, "refunded")
	f.expectOutput(queryPosition, 0, "the collateral is worth less")
	for _, line := range statusCommands {
		f.expectOutput(line, 0, "resolved by an administrator")
	}
	f.runCommand("down b")
	f.expectOutput("proof "+id, 1, "ledger b does not answer")
}
