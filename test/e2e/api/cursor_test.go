//go:build long

package api_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

const twoLedgers = `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
`

// expectCommand checks that command succeeds if errorText is empty, and otherwise fails with errorText.
func expectCommand(t *testing.T, network *testnet.Network, command, errorText string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	output, err := network.NewCommand(ctx, strings.Fields(command)...).CombinedOutput()
	if (err == nil) != (errorText == "") || !strings.Contains(string(output), errorText) {
		t.Errorf("hopgate %s: the error is %v with the output %.300q, expected the error %q",
			command, err, output, errorText)
	}
}

func TestCursorThatWouldSkipEntriesIsRefused(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: twoLedgers})
	for range 5 {
		network.MustRun(strings.Fields("send --from A --to B --payload x --wait")...)
	}
	network.MustRun(strings.Fields("inbox --ledger B --commit 3")...)
	for command, errorText := range map[string]string{
		"inbox --ledger B":                    "",
		"inbox --ledger B --after 3":          "",
		"inbox --ledger B --after 5":          "",
		"inbox --ledger B --after 6":          "cursor_ahead",
		"inbox --ledger B --after 8 --follow": "cursor_ahead",
		"inbox --ledger B --after 2":          "pruned",
		"refusals --ledger B":                 "",
		"refusals --ledger B --after 1000":    "cursor_ahead",
	} {
		expectCommand(t, network, command, errorText)
	}
	network.MustRun(strings.Fields("inbox --ledger B --commit 5")...)
	replica := newCaller(t, network, "admin", "B-r2")
	replica.expect(t, "ReadInbox", `{"after":5}`, http.StatusOK, `"5"`)
	replica.expect(t, "ReadInbox", `{"after":4}`, http.StatusBadRequest, "pruned")
	replica.expect(t, "ReadInbox", `{"after":"18446744073709551615"}`, http.StatusBadRequest, "cursor_ahead")

	sdk, err := client.Open(string(network.Directory), client.Options{})
	mustSucceed(t, err)
	defer sdk.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := sdk.FollowInbox(ctx, "B", 4, func(client.InboxEntry) error { return nil }); ir.GetCode(err) != "pruned" {
		t.Errorf("FollowInbox after 4 has the error %v, expected pruned", err)
	}
	for after, expected := range map[uint64]ir.Code{0: "", 4: ir.CodePruned, 5: "", 6: ir.CodeCursorAhead} {
		if _, err := sdk.Query(ctx, "B", inbox.Name, inbox.EncodeRead(after, 1)); ir.GetCode(err) != expected {
			t.Errorf("Query after %d has the error %v, expected the code %q", after, err, expected)
		}
	}
	for _, log := range []client.Log{client.LogEvents, client.LogHistory} {
		err := sdk.FollowLog(ctx, "B", log, 1<<40, func(uint64, []byte) error { return nil })
		if ir.GetCode(err) != "cursor_ahead" {
			t.Errorf("FollowLog of %v has the error %v, expected cursor_ahead", log, err)
		}
	}
}
