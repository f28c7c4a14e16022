//go:build long

package messages_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

const serviceTopology = `
ledgers:
  - {name: beta, replicas: 4, finality_delay_ms: 20}
  - {name: alpha, replicas: 4, finality_delay_ms: 20%s}
links: [{between: [alpha, beta], protocol: light_client}]
clients: [{name: alice}, {name: bob}]`

func openServiceClient(t *testing.T, n *testnet.Network) (context.Context, *client.Client) {
	sdk, err := client.Open(string(n.Directory), client.Options{Name: "alice"})
	n.RequireNoError(err)
	t.Cleanup(sdk.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return ctx, sdk
}

// formatKeyedBatch returns count ordered lines with the keys order-1, order-2 and so on.
func formatKeyedBatch(count int) string {
	var lines strings.Builder
	for number := 1; number <= count; number++ {
		fmt.Fprintf(&lines, `{"source":"alpha","destination":"beta","ordered":true,"payload":"%d","idempotency_key":"order-%[1]d"}`+"\n", number)
	}
	return lines.String()
}

func expectServiceError(t *testing.T, n *testnet.Network, arguments, expectedText string) {
	t.Helper()
	if result := n.Run(strings.Fields(arguments)...); result.ExitCode == 0 || !strings.Contains(result.Stderr, expectedText) {
		t.Errorf("`%s` returned %+v, expected an error with %q", arguments, result, expectedText)
	}
}

// followOutcomes returns the first count or more outcomes of filter behind after. onPage may be nil.
func followOutcomes(
	ctx context.Context, sdk *client.Client, filter client.OutcomeFilter, after string, count int, onPage func(),
) (outcomes []client.Outcome, err error) {
	errEnough := errors.New("enough outcomes")
	err = sdk.FollowOutcomes(ctx, "alpha", filter, after, func(page client.OutcomePage) error {
		if outcomes = append(outcomes, page.Outcomes...); len(outcomes) >= count {
			return errEnough
		}
		if onPage != nil {
			onPage()
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return outcomes, err
}

func listOutcomeIDs(outcomes []client.Outcome) (ids []string) {
	for _, outcome := range outcomes {
		ids = append(ids, outcome.ID)
	}
	return ids
}

func TestServiceSendsWithKeysFindsAndFollowsItsMessages(t *testing.T) {
	t.Parallel()
	const lineCount = 5000 // More than one page.
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	ctx, sdk := openServiceClient(t, n)
	bundle := filepath.Join(t.TempDir(), "alice")
	n.MustRun("bundle", "--client", "alice", "--output", bundle)
	sendBatch := func(count int) []string {
		return strings.Fields(n.MustRun("send", "--dir", bundle, "--batch", testnet.WriteFile(t, "batch.jsonl", formatKeyedBatch(count))))
	}
	sendBatch(100)
	var ids []string
	outcomes, err := followOutcomes(ctx, sdk, client.OutcomeFilter{Sender: "alice"}, "", lineCount, func() {
		if ids == nil {
			n.KillProcesses("alpha-r1", "alpha-r2", "alpha-r3", "alpha-r4")
			n.MustRun("up")
			ids = sendBatch(lineCount)
		}
	})
	n.RequireNoError(err)
	actualIDs := listOutcomeIDs(outcomes)
	if ids[lineCount-1] != "alpha/beta/inbox/5000" || !slices.Equal(slices.Sorted(slices.Values(actualIDs)), slices.Sorted(slices.Values(ids))) {
		t.Fatalf("the batch ended with %s, and %d outcomes differ from its IDs", ids[lineCount-1], len(outcomes))
	}
	if listed := testnet.RunJSON[client.Outcome](n, "outcomes", "--ledger", "alpha", "--after", outcomes[9].Cursor); !slices.Equal(listOutcomeIDs(listed), actualIDs[10:]) {
		t.Errorf("%d outcomes follow the tenth, expected %d", len(listed), lineCount-10)
	}

	var group errgroup.Group
	for number := 1; number <= 200; number++ {
		group.Go(func() error {
			message := client.Message{Destination: "beta", Ordered: true, Payload: fmt.Append(nil, number), IdempotencyKey: fmt.Sprint("order-", number)}
			id, err := sdk.Send(ctx, "alpha", message)
			if err != nil || id.Sequence != uint64(number) {
				return errors.Join(err, fmt.Errorf("the repeat of %s returned %v", message.IdempotencyKey, id))
			}
			status, err := sdk.WaitForOutcome(ctx, id, nil)
			if err == nil && (status.ID != ids[number-1] || len(status.Hops) != 1) {
				err = fmt.Errorf("the status of %v is %+v", id, status)
			}
			return err
		})
	}
	n.RequireNoError(group.Wait())

	status := testnet.RunJSON[client.Status](n, "status", "--from", "alpha", "--key", "order-17", "--sender", "alice")[0]
	if status.ID != "alpha/beta/inbox/17" || status.State != client.StateExecuted {
		t.Errorf("the status of order-17 is %+v", status)
	}
	n.RequireNoError(os.CopyFS(filepath.Join(bundle, "clients", "bob"), os.DirFS(n.Directory.GetClientDirectory("bob"))))
	for arguments, expectedText := range map[string]string{
		"outcomes --ledger alpha --dir " + bundle:              "clients alice, bob; select one",
		"status --from alpha --key order-17":                   "no final write of client admin",
		"status --from alpha --key hk1.0":                      "not a complete generated key",
		"status alpha/beta/inbox/1 --from alpha --key k":       "expected either a message ID",
		"outcomes --ledger alpha --sender carol":               "no client has that name",
		"outcomes --ledger alpha --app nothing":                "no application has that name",
		"outcomes --ledger alpha --after 17":                   "expected the cursor",
		"outcomes --ledger beta --after " + outcomes[0].Cursor: "cursor of another ledger",
	} {
		expectServiceError(t, n, arguments, expectedText)
	}

	n.MustRun(strings.Fields("send --client bob --from alpha --to beta --payload x")...)
	_, err = followOutcomes(ctx, sdk, client.OutcomeFilter{Sender: "bob"}, "", 1, nil)
	n.RequireNoError(err)
	arguments := []string{"outcomes", "--ledger", "alpha", "--sender", "bob", "--cursor-file", filepath.Join(t.TempDir(), "cursor")}
	for _, expected := range [][]string{{"alpha/beta/inbox/5001"}, nil} {
		if actual := listOutcomeIDs(testnet.RunJSON[client.Outcome](n, arguments...)); !slices.Equal(actual, expected) {
			t.Errorf("the outcomes of bob are %v, expected %v", actual, expected)
		}
	}
}

func TestOutcomeCursorSurvivesARestoreOrReportsItsGap(t *testing.T) {
	t.Parallel()
	n := testnet.StartWithRules(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, ", limits: {event_bytes: 4096}")}, 3)
	ctx, sdk := openServiceClient(t, n)
	expectServiceError(t, n, "outcomes --ledger alpha", "activate-rules")
	batchPath := testnet.WriteFile(t, "batch.jsonl", formatKeyedBatch(2))
	ids := n.MustRun("send", "--batch", batchPath)
	testnet.WaitUntil(t, "the batch has settled", func() bool { return len(testnet.RunJSON[client.Status](n, "messages", "--ledger", "alpha")) == 0 })
	n.MustRun("registry", "activate-rules")
	if repeated := n.MustRun("send", "--batch", batchPath); repeated != ids {
		t.Errorf("the batch returned %q, and after the activation %q", ids, repeated)
	}
	settleMessage := func(after string) client.Outcome {
		t.Helper()
		id := strings.TrimSpace(n.MustRun("send", "--from", "alpha", "--to", "beta", "--payload", "x"))
		outcomes, err := followOutcomes(ctx, sdk, client.OutcomeFilter{}, after, 1, nil)
		if err != nil || len(outcomes) != 1 || outcomes[0].ID != id {
			t.Fatalf("the outcomes after %q are %+v with the error %v, expected that of %s", after, outcomes, err, id)
		}
		return outcomes[0]
	}
	getCode := func(after string) ir.Code {
		err := sdk.ListOutcomes(ctx, "alpha", client.OutcomeFilter{}, after, func(client.OutcomePage) error { return nil })
		if err == nil {
			return ""
		}
		return ir.GetCode(err)
	}
	forEachReplica := func(action string) {
		n.MustRun("down", "alpha")
		for number := 1; number <= 4; number++ {
			n.MustRun("chaos", action, fmt.Sprint("alpha-r", number))
		}
	}
	var firstCursors []string
	errEnough := errors.New("the reader has a cursor")
	for _, readOutcomes := range []func(context.Context, string, client.OutcomeFilter, string, func(client.OutcomePage) error) error{
		sdk.ListOutcomes, sdk.FollowOutcomes,
	} {
		err := readOutcomes(ctx, "alpha", client.OutcomeFilter{}, "", func(page client.OutcomePage) error {
			firstCursors = append(firstCursors, page.Cursor)
			return errEnough
		})
		if !errors.Is(err, errEnough) {
			t.Fatalf("a read of the empty log has the error %v, expected a page with a cursor", err)
		}
	}
	retained := settleMessage(firstCursors[0])
	forEachReplica("snapshot")
	n.MustRun("up")
	lost := settleMessage(retained.Cursor)
	forEachReplica("rollback")
	n.MustRun("ledger", "restore", "alpha")
	n.MustRun("up")
	codeAhead := getCode(lost.Cursor)
	replacement := settleMessage(retained.Cursor) // It has the index of lost.
	if _, err := followOutcomes(ctx, sdk, client.OutcomeFilter{}, lost.Cursor, 1, nil); codeAhead != ir.CodeCursorAhead || ir.GetCode(err) != codeAhead {
		t.Errorf("the lost cursor gave %q, and after a new outcome %v", codeAhead, err)
	}

	line := `{"source":"alpha","destination":"beta","payload":""}` + "\n"
	n.MustRun("send", "--batch", testnet.WriteFile(t, "batch.jsonl", strings.Repeat(line, 2000)))
	testnet.WaitUntil(t, "the cursor is pruned", func() bool {
		n.MustRun("send", "--from", "alpha", "--to", "beta", "--payload", "x") // Only a block prunes.
		return getCode(replacement.Cursor) == ir.CodePruned
	})
	for _, cursor := range firstCursors {
		if code := getCode(cursor); code != ir.CodePruned {
			t.Errorf("the cursor %q of the empty log has the code %q, expected pruned", cursor, code)
		}
	}
}
