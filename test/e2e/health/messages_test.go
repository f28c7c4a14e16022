//go:build long

package health_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestLateMessageStaysLateAcrossRetries(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		fault, repair, reasonPart string
		canRetry                  bool
	}{
		{"down B", "up", "ledger B, the next on the path, does not answer", true},
		{"chaos halt A B", "chaos heal", "the relay over A->B is late", true},
		{"link pause A B", "link resume A B", "the link is paused", false},
	} {
		t.Run(test.fault, func(t *testing.T) {
			// Each case has its own network: while an earlier fault is reported, the source withholds a new message.
			n := startNetwork(t, "protocol: light_client")
			// A paused link takes no new message, so a halt holds the message until the fault is in place.
			n.MustRun("chaos", "halt", "A", "B")
			id := n.sendMessage()
			n.MustRun(strings.Fields(test.fault)...)
			readStatuses := func() []client.Status {
				listed := slices.DeleteFunc(testnet.RunJSON[client.Status](n.Network, "messages", "--ledger", "A"),
					func(status client.Status) bool { return status.ID != id })
				return []client.Status{listed[0], testnet.RunJSON[client.Status](n.Network, "status", id)[0]}
			}
			testnet.WaitUntil(t, id+" is overdue", func() bool {
				return strings.Contains(n.MustRun("messages", "--ledger", "A", "--overdue"), id)
			})
			for range 3 {
				if test.canRetry {
					n.MustRun("retry", id)
				}
				for _, status := range readStatuses() {
					if !status.Late || status.BlockedBy == "" || !strings.Contains(status.Reason, test.reasonPart) {
						t.Fatalf(
							"after %q the status is %+v, expected a late one with %q",
							test.fault,
							status,
							test.reasonPart,
						)
					}
				}
			}
			n.MustRun("chaos", "heal")
			n.MustRun(strings.Fields(test.repair)...)
			if status := testnet.RunJSON[client.Status](n.Network, "status", id, "--wait")[0]; status.Late {
				t.Errorf("an executed message has the status %+v", status)
			}
		})
	}
}

func TestChannelLeadsToItsBlockerAndItsFailedMessages(t *testing.T) {
	t.Parallel()
	n := faultNetwork{t: t, Network: testnet.Start(t, testnet.Options{Topology: `
ledgers:
  - {name: A, replicas: 4, finality_delay_ms: 50}
  - {name: B, replicas: 4, finality_delay_ms: 50}
  - {name: X, replicas: 4, finality_delay_ms: 50}
links:
  - {between: [A, B], protocol: light_client}
  - {between: [A, X], protocol: light_client}
  - {between: [X, B], protocol: light_client}
`})}
	sendOrdered := func(channel, payload, path string) string {
		return n.sendMessage("--ordered", "--channel", channel, "--payload", payload, "--path", path, "--timeout", "1h")
	}
	n.sendMessage("--wait") // The IDs' sequences now differ from the positions on the channel.
	n.MustRun("chaos", "halt", "A", "X")
	blocker := sendOrdered("orders", "first", "A,X,B")
	sendOrdered("orders", "", "A,B")
	sendOrdered("orders", "third", "A,B")
	other := sendOrdered("other", "unrelated", "A,X,B")

	stalled := n.waitForCause(health.KindChannel, health.CauseChannelStalled, "2 messages")
	if stalled.MessageID != blocker {
		t.Errorf("the stalled channel is %+v, expected the blocker %s", stalled, blocker)
	}
	if printed := n.runPrintedCommand("message: hopgate status"); !strings.Contains(printed, blocker) {
		t.Errorf("the channel's message is not %s:\n%s", blocker, printed)
	}
	listed := n.runPrintedCommand("hopgate messages --ledger A --to B --app inbox --sender")
	if strings.Count(listed, " orders ") != 3 || strings.Contains(listed, other) {
		t.Errorf("the channel's messages are:\n%s", listed)
	}
	if listed := n.MustRun("messages", "--via", "X,A"); strings.Count(listed, "A/B/inbox/") != 2 {
		t.Errorf("the messages over the halted link are:\n%s", listed)
	}

	n.MustRun("cancel", blocker)
	n.MustRun("retry", blocker, "--path", "A,B")
	n.waitForCause(health.KindChannel, health.CauseChannelClosed, blocker+" failed")
	if summary := n.Run("health").Stderr; !strings.Contains(summary, "closed channels: 1;") {
		t.Errorf("the summary %q omits the closed channel", summary)
	}
	n.MustRun("chaos", "heal")
	n.MustRun("status", other, "--wait")
	batch := n.runPrintedCommand(
		"hopgate messages --ledger A --to B --app inbox --sender",
		"--batch",
		"--new-channel",
		"again",
	)
	if strings.Count(batch, `"timeout_ms":3600000`) != 3 || strings.Count(batch, `"sender":"admin"`) != 3 {
		t.Errorf("the batch lacks the original timeouts or senders:\n%s", batch)
	}
	firstLine, _, _ := strings.Cut(batch, "\n")
	for _, input := range []string{firstLine, batch, batch} { // An interrupted run, its repeat, and one too many.
		if result := n.RunWithInput(input, "send", "--batch", "-"); result.ExitCode != 0 {
			t.Fatalf("send --batch refused\n%s%s%s", input, result.Stdout, result.Stderr)
		}
	}
	renamed := n.RunWithInput(strings.ReplaceAll(batch, `"again"`, `"again-2"`), "send", "--batch", "-")
	if !strings.Contains(renamed.Stdout, "idempotency_conflict") || strings.Count(renamed.Stdout, "not sent") != 2 {
		t.Errorf("the batch on another channel gave %+v, expected a conflict and 2 lines that are not sent", renamed)
	}
	n.sendMessage("--ordered", "--channel", "again", "--wait")
	var payloads []string
	for _, entry := range testnet.RunJSON[struct {
		Channel string
		Payload []byte
	}](n.Network, "inbox", "--ledger", "B") {
		if entry.Channel == "again" || entry.Channel == "orders" {
			payloads = append(payloads, string(entry.Payload))
		}
	}
	if expected := []string{"first", "", "third", "text"}; !slices.Equal(payloads, expected) {
		t.Errorf("the payloads are %q, expected %q", payloads, expected)
	}
}

func TestFailedListOmitsMessageThatSourceLacks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	data, backup := n.Directory.GetDataDirectory(""), t.TempDir()
	copySource := func(from, to string) {
		n.MustRun("down", "A")
		for _, name := range []string{"A-r1", "A-r2", "A-r3", "A-r4"} {
			source, target := os.DirFS(filepath.Join(from, name)), filepath.Join(to, name)
			if err := errors.Join(os.RemoveAll(target), os.CopyFS(target, source)); err != nil {
				t.Fatal(err)
			}
		}
	}
	listFailed := func() string { return n.MustRun("messages", "--failed", "--ledger", "A", "--to", "B", "--batch") }
	copySource(data, backup)
	n.MustRun("up")
	n.MustRun("chaos", "halt", "A", "B")
	expiredID := n.sendMessage("--timeout", "2s")
	result := n.Run("status", "--wait", expiredID)
	if result.ExitCode != 1 || !strings.Contains(result.Stdout, "expired") {
		t.Errorf("status --wait gives %+v, expected exit status 1 for an expired message", result)
	}
	n.MustRun("status", expiredID)
	if batch := listFailed(); strings.Count(batch, "\n") != 1 {
		t.Fatalf("the batch is %q, expected the expired message", batch)
	}
	n.MustRun("chaos", "heal")
	copySource(backup, data)
	n.MustRun("ledger", "restore", "A", "--timeout", "2s")
	n.MustRun("up")
	n.waitForOnlyCause("")
	if batch := listFailed(); batch != "" {
		t.Errorf("the batch is %q after the source has lost the message", batch)
	}
}

func TestStoppedArchiverLeadsToItsMessages(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	output := filepath.Join(t.TempDir(), "archive")
	n.MustRun("ledger", "set", "B", "--history-bytes", "1024")
	n.MustRun("archive", "--output", output)
	n.sendMessage("--payload", strings.Repeat("x", 100_000), "--wait") // It exceeds 64 times the quota.
	refusedID := n.sendMessage()
	n.waitForCause(health.KindArchive, health.CauseArchiveLagging, "B decides no messages")
	n.waitForCause(health.KindStream, health.CauseArchiveLagging, "B decides no messages")
	if listed := n.runPrintedCommand("hopgate messages --to B"); !strings.Contains(listed, refusedID) {
		t.Errorf("the list lacks %s:\n%s", refusedID, listed)
	}
	n.MustRun("archive", "--output", output)
	n.MustRun("status", refusedID, "--wait")
	n.expectRecovery()
}
