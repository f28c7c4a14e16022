//go:build long

package status_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// readStatuses returns the status of the unsettled message id of ledger a from status, messages and the explorer.
func (f *fixture) readStatuses(id string) map[string]client.Status {
	f.t.Helper()
	listed := testnet.RunJSON[client.Status](f.Network, "messages", "--ledger", "a")
	index := slices.IndexFunc(listed, func(status client.Status) bool { return status.ID == id })
	if index < 0 {
		f.t.Fatalf("messages lists %+v, expected %s", listed, id)
	}
	view := f.readMessage(id)
	for _, hop := range view.Hops {
		view.Status.Hops = append(view.Status.Hops, hop.Hop)
	}
	return map[string]client.Status{
		"status": testnet.RunJSON[client.Status](f.Network, "status", id)[0], "messages": listed[index], "explorer": view.Status,
	}
}

func TestLaterAttemptDoesNotRestartTheCountdown(t *testing.T) {
	f := startFixture(t, `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: optimistic, challenge_window_ms: 600000}]`)
	ids := map[string]string{}
	for _, request := range []string{"cancel", "retry"} {
		ids[request] = f.runCommand("send --from a --to b --payload x")
	}
	testnet.WaitUntil(t, "b has the claims", func() bool {
		overview, _ := f.sdk.GetOverview(t.Context(), "b")
		return client.FindInboundLink(overview, 2).GetCounters()["claims"] > 1
	})
	for request, id := range ids {
		before := f.readMessage(id)
		f.runCommand(request + " " + id)
		for name, status := range f.readStatuses(id) {
			if len(status.Attempts) != 2 || !status.ExpectedBy.Equal(before.ExpectedBy) ||
				!status.Hops[0].WindowEnd.Equal(before.Hops[0].WindowEnd) {
				t.Errorf("after %s, %s has %+v, expected 2 attempts and the times of %+v", request, name, status, before)
			}
			if strings.Contains(status.Reason, "still executes") != (request == "cancel") {
				t.Errorf("after %s, %s has the reason %q, expected a warning exactly after cancel", request, name, status.Reason)
			}
		}
	}
}

func TestRefusedAttemptNamesTheLedgerAndTheCode(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("link pause 4")
	const line = `{"source": "a", "destination": "c", "payload": "", "path": "a,b,c"}` + "\n"
	f.RequireNoError(os.WriteFile(filepath.Join(f.backupDirectory, "batch"), []byte(line+line), 0o600))
	f.runCommand("send --batch " + filepath.Join(f.backupDirectory, "batch"))
	f.waitForOutput("--json status a/c/inbox/2", `"at":"b"`)
	f.runCommand("policy set inbox --protocols committee")
	f.runCommand("link resume 4")
	f.waitForOutput("refusals --ledger c", "a/c/inbox/2")
	for _, id := range []string{"a/c/inbox/1", "a/c/inbox/2"} {
		for name, status := range f.readStatuses(id) {
			if !strings.Contains(status.Reason, "c refused the attempt with policy_violation") ||
				strings.Contains(status.Reason, "will retry") || status.Hops[1].Passed || status.At != "b" {
				t.Errorf("%s has %+v, expected a refusal at hop 2 and no retry", name, status)
			}
		}
	}
	f.expectOutput("status a/c/inbox/1", 0, "refused with policy_violation")
}

func TestMessageOfAClosedChannelNamesTheFailure(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("link pause 2")
	const send = "send --from a --to c --payload x --ordered --channel orders --path "
	first, second, third := f.runCommand(send+"a,b,c"), f.runCommand(send+"a,c"), f.runCommand(send+"a,b,c")
	f.runCommand("cancel " + second)
	testnet.WaitUntil(t, "the latest attempt of "+third+" is a cancel attempt", func() bool {
		attempts := f.readMessage(third).Attempts
		return attempts[len(attempts)-1].Kind == "cancel"
	})
	for name, status := range f.readStatuses(third) {
		if status.Cancelling || status.BlockedBy != "channel_closed" || status.BlockerID != second ||
			!strings.Contains(status.Reason, second) {
			t.Errorf("%s has %+v, expected a channel that %s has closed", name, status, second)
		}
	}
	if status := f.readMessage(first); status.BlockedBy != client.BlockedByLink {
		t.Errorf("the message before the failure has %+v, expected the paused link as its blocker", status)
	}
}

func TestAttemptNumberOfTheStreamIsNotShownAsACount(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("link pause 2")
	const send = "send --from a --to b --payload x --path a,b"
	f.runCommand("retry " + f.runCommand(send))
	id := f.runCommand(send)
	f.runCommand("retry " + id)
	if output := f.runCommand("status " + id); !strings.Contains(output, "first attempt:") ||
		!strings.Contains(output, "latest attempt:") || regexp.MustCompile(`attempt \d`).MatchString(output) {
		t.Errorf("status prints %q, expected the first and the latest attempt without a number", output)
	}
	if output := f.runCommand("messages --ledger a"); strings.Contains(output, "ATTEMPTS") {
		t.Errorf("messages prints %q, expected no count of attempts", output)
	}
}

func TestAdviceForAnOrderedMessageWorks(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("link pause 2")
	const send = "send --from a --to b --payload x --ordered --channel orders --path a,b"
	id := f.runCommand(send + " --timeout 1s")
	f.waitForOutput("--json health", "channel_closed")
	f.runCommand("link resume 2")
	for _, text := range []string{"closed its ordered channel", "on a new channel or after `hopgate channel delete`"} {
		f.expectOutput("status "+id, 0, text)
	}
	f.runCommand("down b")
	f.expectOutput("status "+id, 0, "If it was ordered")
	f.runCommand("up b")
	f.expectOutput(send, 1, "channel_closed")
	f.runCommand("channel delete --from a --to b --channel orders")
	f.runCommand(send + " --wait")
}

func TestCancellationWithoutAnAttemptDoesNotRelabelTheDelivery(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("chaos halt a b")
	id := f.runCommand("send --from a --to c --payload x --path a,b,c")
	f.runCommand("retry " + id)
	f.runCommand("ledger set b --transit=false")
	f.runCommand("cancel " + id)
	for name, status := range f.readStatuses(id) {
		if len(status.Attempts) != 2 || status.Attempts[1].Kind != "deliver" || !status.Cancelling {
			t.Fatalf("%s has %+v, expected two deliveries and a requested cancellation", name, status)
		}
	}
	f.runCommand("ledger set b --transit=true")
	testnet.WaitUntil(t, "the latest attempt is a cancel attempt", func() bool {
		return f.readMessage(id).Attempts[1].Kind == "cancel"
	})
}
