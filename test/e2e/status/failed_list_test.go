//go:build long

package status_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestFailedListHasThePayloadsOfMessagesThatFailMeanwhile(t *testing.T) {
	const messageCount = 3000
	f := startFixture(t, triangleTopology)
	f.runCommand("chaos halt a b")
	var lines strings.Builder
	for index := range messageCount {
		fmt.Fprintf(&lines, `{"source":"a","destination":"b","path":["a","b"],"payload":"x","timeout_ms":%d}`+"\n",
			2000+3*index)
	}
	f.runCommand("send --batch " + testnet.WriteFile(t, "batch.jsonl", lines.String()))
	testnet.WaitUntil(t, "every message is listed", func() bool {
		result := f.Run("messages", "--failed", "--batch", "--ledger", "a", "--to", "b")
		if count := strings.Count(result.Stderr, "no ledger keeps"); count > 0 {
			t.Fatalf("the list reports %d payloads as lost", count)
		}
		return strings.Count(result.Stdout, "\n") == messageCount
	})
}

func TestFailedListNamesOrderedMessagesThatBothLogsHavePruned(t *testing.T) {
	t.Parallel()
	f := startFixture(t, `
ledgers:
- {name: a, replicas: 4, finality_delay_ms: 50, limits: {event_bytes: 65536}}
- {name: b, replicas: 4, finality_delay_ms: 50, limits: {history_bytes: 65536}}
- {name: c, replicas: 4, finality_delay_ms: 50}
links:
- {between: [a, b], protocol: light_client}
- {between: [a, c], protocol: light_client}`)
	pruneLog := func(ledger string, log client.Log, destination string, messageCount, payloadSize int) {
		before, err := f.sdk.GetLogBounds(t.Context(), ledger, log)
		f.RequireNoError(err)
		line := fmt.Sprintf(`{"source":"a","destination":%q,"payload":%q}`+"\n", destination, strings.Repeat("x", payloadSize))
		batch := testnet.WriteFile(t, "batch.jsonl", strings.Repeat(line, messageCount))
		testnet.WaitUntil(t, ledger+" has pruned its log", func() bool {
			f.runCommand("send --batch " + batch)
			bounds, err := f.sdk.GetLogBounds(t.Context(), ledger, log)
			return err == nil && bounds.First >= before.Next
		})
	}
	f.runCommand("chaos halt a b")
	for _, channel := range []string{"orders", "orders", "invoices"} {
		f.runCommand("send --from a --to b --ordered --timeout 2s --payload x --channel " + channel)
	}
	deadline := time.Now().Add(2 * time.Second)
	pruneLog("a", client.LogEvents, "c", 60, 1)
	f.runCommand("ledger set a --event-bytes 67108864")
	time.Sleep(time.Until(deadline.Add(time.Second)))
	f.runCommand("chaos heal")
	testnet.WaitUntil(t, "the messages have settled", func() bool { return f.runCommand("messages --ledger a --to b --json") == "" })
	pruneLog("b", client.LogHistory, "b", 1, 40_000)

	const command = "messages --failed --ledger a --to b --channel orders"
	expectFailures := func() {
		if listed := f.runCommand(command + " --json"); strings.Count(listed, `"orders"`) != 2 || strings.Count(listed, "\n") != 1 {
			t.Errorf("the list is %q, expected the 2 failures of orders", listed)
		}
		f.expectOutput(command+" --batch", 1, "a/b/inbox/1, which may be ordered")
	}
	expectFailures() // The events of the settlements are left.
	f.runCommand("ledger set a --event-bytes 65536")
	pruneLog("a", client.LogEvents, "c", 60, 1)
	expectFailures()
}
