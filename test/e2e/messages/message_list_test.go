//go:build long

package messages_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func listMessageIDs(messages []client.ListedMessage) (ids []string) {
	for _, message := range messages {
		ids = append(ids, message.ID)
	}
	return ids
}

func sendAndSettle(t *testing.T, n *testnet.Network, sender, channel string, count int) {
	line := fmt.Sprintf(`{"source":"alpha","destination":"beta","payload":"","channel":%q}`+"\n", channel)
	n.MustRun("send", "--client", sender, "--batch", testnet.WriteFile(t, "batch.jsonl", strings.Repeat(line, count)))
	waitUntilSettled(t, n)
}

func waitUntilSettled(t *testing.T, n *testnet.Network) {
	testnet.WaitUntil(t, "alpha has settled its messages", func() bool {
		return len(testnet.RunJSON[client.Status](n, "messages", "--ledger", "alpha")) == 0
	})
}

func TestMessageFiltersSelectExactlyTheirMatches(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, "")})
	ctx, sdk := openServiceClient(t, n)
	sendAndSettle(t, n, "alice", "orders", 1100)
	sendAndSettle(t, n, "bob", "orders", 3)
	n.MustRun("down", "beta")
	n.MustRun(strings.Fields("send --client bob --from alpha --to beta --payload x --timeout 2s")...)
	expiredAt := time.Now().Add(2 * time.Second)
	testnet.WaitUntil(t, "the deadline has passed", func() bool { return time.Now().After(expiredAt) })
	n.MustRun("up")
	waitUntilSettled(t, n)
	sendAndSettle(t, n, "alice", "prices", 4)
	var expected []client.ListedMessage // The outcome log, read forward, is the reference.
	n.RequireNoError(sdk.ListOutcomes(ctx, "alpha", client.OutcomeFilter{}, "", func(page client.OutcomePage) error {
		for _, o := range page.Outcomes {
			expected = append(expected, client.ListedMessage{ID: o.ID, State: o.State, Verdict: o.Verdict, Sender: o.Sender, Channel: o.Channel, Time: o.SettledAt})
		}
		return nil
	}))
	slices.Reverse(expected)
	n.MustRun("down", "beta")
	for index, sender := range []string{"alice", "bob", "alice"} {
		id := strings.TrimSpace(n.MustRun("send", "--client", sender, "--from", "alpha", "--to", "beta", "--payload", "x"))
		sentAt := testnet.RunJSON[client.ListedMessage](n, "messages", "--all", "--ledger", "alpha", "--verdict", "pending")[index].Time
		expected = slices.Insert(expected, index, client.ListedMessage{ID: id, State: client.StatePending, Verdict: "pending", Sender: sender, Time: sentAt})
	}

	queries := []client.MessageQuery{{}, {Sender: "bob"}, {Channel: "prices"}, {Sender: "alice", Channel: "orders"}, {Destination: "alpha"}}
	for _, verdicts := range []string{"executed", "failed pending", "expired", "application_error"} {
		queries = append(queries, client.MessageQuery{Verdicts: strings.Fields(verdicts)})
	}
	for _, index := range []int{1, 3, 7, 8, len(expected) - 1} {
		boundary := expected[index].Time
		queries = append(queries, client.MessageQuery{Since: boundary}, client.MessageQuery{Until: boundary},
			client.MessageQuery{Since: boundary, Until: boundary.Add(time.Nanosecond)})
	}
	for _, query := range queries {
		expectedIDs := listMessageIDs(slices.DeleteFunc(slices.Clone(expected), func(m client.ListedMessage) bool {
			hasVerdict := slices.Contains(query.Verdicts, m.Verdict) || m.State == client.StateFailed && slices.Contains(query.Verdicts, "failed")
			return query.Sender != "" && m.Sender != query.Sender || query.Channel != "" && m.Channel != query.Channel ||
				query.Destination != "" || len(query.Verdicts) > 0 && !hasVerdict ||
				m.Time.Before(query.Since) || !query.Until.IsZero() && !m.Time.Before(query.Until)
		}))
		query.Source = "alpha"
		var actualIDs []string
		for page, limit := (client.MessagePage{}), 1; limit == 1 || page.NextPageToken != ""; limit *= 2 {
			var err error
			if page, err = sdk.ReadMessagePage(ctx, query, page.NextPageToken, limit); err != nil || len(page.Gaps) > 0 || len(page.Messages) > limit {
				t.Fatalf("a page of %+v has %d messages, the gaps %v and the error %v", query, len(page.Messages), page.Gaps, err)
			}
			actualIDs = append(actualIDs, listMessageIDs(page.Messages)...)
		}
		if !slices.Equal(actualIDs, expectedIDs) {
			t.Errorf("%+v selects %d messages, which differ from the expected %d", query, len(actualIDs), len(expectedIDs))
		}
	}

	result := n.Run(strings.Fields("messages --all --sender bob --verdict Failed,pending --since 1h --request-timeout 3s")...)
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "beta does not answer") {
		t.Errorf("without beta, the list of all sources returned %+v", result)
	}
	result = n.Run(strings.Fields("messages --all --ledger alpha --sender bob --verdict Failed,pending --since 1h --limit 1")...)
	if strings.Count(result.Stdout, "alpha/beta/") != 1 || !strings.Contains(result.Stderr, "more messages match") {
		t.Errorf("the limited list returned %+v", result)
	}
	for arguments, expectedText := range map[string]string{
		"--all --ledger alpha --verdict lost":        "expected one of application_error,",
		"--all --ledger alpha --sender carol":        "no client has that name",
		"--all --ledger alpha --to gamma":            "no ledger has that name",
		"--all --ledger alpha --since 1h --until 2h": "expected a time after since",
		"--all --since yesterday":                    "--since is \"yesterday\"",
		"--all --overdue":                            "use --verdict",
		"--since 1h":                                 "need --all",
	} {
		expectServiceError(t, n, "messages "+arguments, expectedText)
	}
	if _, err := sdk.ReadMessagePage(ctx, client.MessageQuery{Source: "alpha"}, "AQ", 1); ir.GetCode(err) != ir.CodeInvalidArgument {
		t.Errorf("an invalid page token returned %v", err)
	}
}

func TestMessageListReportsItsGapsAndTheArchiveFillsThem(t *testing.T) {
	t.Parallel()
	n := testnet.StartWithRules(t, testnet.Options{Topology: fmt.Sprintf(serviceTopology, ", limits: {event_bytes: 4096}")}, 3)
	directory := filepath.Join(t.TempDir(), "archive")
	// expectList checks the number of distinct messages, unless that is negative, and the warning.
	expectList := func(arguments string, expectedCount int, expectedWarning string) {
		t.Helper()
		result := n.Run(strings.Fields("messages --all --ledger alpha --json " + arguments)...)
		var ids []string
		for line := range strings.Lines(result.Stdout) {
			ids = append(ids, strings.Split(line, ",")[0])
		}
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(ids))))
		if result.ExitCode != 0 || distinctCount != len(ids) || expectedCount >= 0 && len(ids) != expectedCount ||
			!strings.Contains(result.Stderr, expectedWarning) || expectedWarning == "" && result.Stderr != "" {
			t.Errorf("%q lists %d messages, %d distinct, with %q; expected %d with %q", arguments, len(ids), distinctCount, result.Stderr, expectedCount, expectedWarning)
		}
	}
	sendAndSettle(t, n, "bob", "old", 2)
	expectList("", 0, "only under rules version 4")
	n.MustRun("archive", "--output", directory)
	n.MustRun("registry", "activate-rules")
	sendAndSettle(t, n, "alice", "new", 1)
	expectList("", 1, "only under rules version 4")
	sendAndSettle(t, n, "alice", "new", 3000)
	lateCount := 0
	testnet.WaitUntil(t, "the list reports pruning", func() bool {
		sendAndSettle(t, n, "bob", "new", 1) // Only a block prunes.
		lateCount++
		return strings.Contains(n.Run("messages", "--all", "--ledger", "alpha").Stderr, "has pruned the outcomes")
	})
	expectList("--since 0s", 0, "")
	expectList("--archive "+directory, -1, "may lack the newer history of beta")
	n.MustRun("archive", "--output", directory)
	expectList("--archive "+directory, 3003+lateCount, "")
	expectList("--sender bob --archive "+directory, 2+lateCount, "")
	expectList("--verdict failed --archive "+directory, 0, "")
	expectList("--until 1h --archive "+directory, 0, "")

	n.MustRun("down", "alpha")
	for number := 1; number <= 4; number++ {
		n.MustRun("chaos", "snapshot", fmt.Sprint("alpha-r", number))
		n.MustRun("chaos", "rollback", fmt.Sprint("alpha-r", number))
	}
	segments, err := filepath.Glob(filepath.Join(directory, "ledgers", "*-beta", "*.history"))
	n.RequireNoError(err)
	n.RequireNoError(os.Truncate(segments[0], 2000))
	n.MustRun("ledger", "restore", "alpha")
	n.MustRun("up")
	expectList("", -1, "alpha was restored at")
	expectList("--archive "+directory, -1, "is incomplete or damaged")
}
