//go:build long

package applications_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
)

const twoLedgerTopology = `
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [alpha, beta], protocol: light_client}
clients:
  - {name: user}
`

func scrapeMetrics(n *audited.Network, replica string) string {
	n.T.Helper()
	administrator, err := n.Directory.LoadClient("admin")
	n.RequireNoError(err)
	address := "https://" + n.LoadRegistry().GetProcess(replica).APIAddress + "/metrics"
	request, err := http.NewRequestWithContext(n.T.Context(), http.MethodGet, address, nil)
	n.RequireNoError(err)
	transport := &http.Transport{
		TLSClientConfig: administrator.Credentials.ClientConfig(replica), DisableKeepAlives: true,
	}
	response, err := transport.RoundTrip(request)
	n.RequireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	n.RequireNoError(err)
	return string(body)
}

func TestFullInboxDefersMessagesUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	n := audited.Follow(t, testnet.Start(t, testnet.Options{
		Topology: twoLedgerTopology, MainPackage: "github.com/fallowmere/hopgate/test/e2e/applications/smallinboxtest",
	}))
	sendOrder := func(channel, payload string, timeout time.Duration) ir.MessageID {
		id, err := n.Client.Send(t.Context(), "alpha", client.Message{
			Destination: "beta", Channel: channel, Ordered: true, Payload: []byte(payload), Timeout: timeout,
		})
		n.RequireNoError(err)
		return id
	}
	n.RequireVerdict(ir.VerdictExecuted, sendOrder("orders", strings.Repeat("x", 1024), 0))
	first, second := sendOrder("orders", "order-1", 0), sendOrder("orders", "order-2", 0)
	expiring := sendOrder("quotes", "quote-1", 3*time.Second)
	testnet.WaitUntil(t, "the status names the full inbox", func() bool {
		return strings.Contains(n.MustRun("status", n.Client.FormatMessageID(first)), "the inbox is full")
	})
	n.WaitForBlocker(first, "application")
	n.RequireVerdict(ir.VerdictExpired, expiring)
	n.WaitForBlocker(second, client.BlockedByPredecessor)
	if result := n.Run("health"); result.ExitCode != 1 || !strings.Contains(result.Stdout, "the inbox is full") {
		t.Errorf("health ended with %+v, expected a problem with the full inbox", result)
	}
	testnet.RequireSubstrings(t, scrapeMetrics(n, n.WaitForLeader("beta")),
		`hopgate_application_deferred_messages{application="inbox"} 1`)

	n.MustRun("inbox", "--ledger", "beta", "--commit", "1")
	n.RequireVerdict(ir.VerdictExecuted, first, second)
	quotes := []string{"--from", "alpha", "--to", "beta", "--channel", "quotes"}
	n.RequireFailure(1, n.Client.FormatMessageID(expiring),
		append([]string{"send", "--ordered", "--payload="}, quotes...)...)
	n.MustRun(append([]string{"channel", "delete"}, quotes...)...)
	n.RequireVerdict(ir.VerdictExecuted, sendOrder("quotes", "quote-2", 0))
	var payloads []string
	n.RequireNoError(n.Client.ReadInbox(t.Context(), "beta", 1, func(entry client.InboxEntry) error {
		payloads = append(payloads, string(entry.Payload))
		return nil
	}))
	if expected := []string{"order-1", "order-2", "quote-2"}; !slices.Equal(payloads, expected) {
		t.Errorf("the inbox has %q, expected %q", payloads, expected)
	}
	n.RequireCleanAudit()

	result := n.Run("send", "--from", "alpha", "--to", "beta", "--payload", "fail", "--wait")
	if result.ExitCode != 1 || !strings.Contains(result.Stdout, "requested error") {
		t.Errorf("send --wait ended with %+v for an application error", result)
	}
}

func TestGovernanceCountsOnlyVotersAndReportsAnUnsentFanOut(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: twoLedgerTopology})
	expectCall := func(exitCode int, expected, caller, ledger, input string) {
		t.Helper()
		result := network.Run("call", "--wait", "--client", caller, "--ledger", ledger, "--app", "governance",
			"--input", input)
		if result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, expected) {
			t.Errorf("%s on %s ended with %+v, expected status %d and %q", input, ledger, result, exitCode, expected)
		}
	}
	const propose = `{"method":"propose","threshold":1,"timeout_ms":1,"actions":[{"key":"fee","value":"5"}]}`
	for _, test := range []struct{ ledger, number string }{{"alpha", "1"}, {"beta", "2"}} {
		vote := `{"method":"vote","home":"alpha","support":true,"proposal":` + test.number + `}`
		expectCall(0, test.number, "admin", "alpha", propose)
		expectCall(1, "user is not a voter", "user", test.ledger, vote)
		expectCall(0, "ok", "admin", test.ledger, `{"method":"set_weight","account":"user","weight":1}`)
		expectCall(1, "could not send 1 messages: beta: deadline_too_short", "user", test.ledger, vote)
	}
	expectCall(0, "executed", "admin", "alpha", `{"method":"resume","proposal":2,"timeout_ms":600000}`)
	const query = `{"method":"parameter","home":"alpha","key":"fee"}`
	execution := testnet.QueryApplication[governance.Execution](network, "beta", "governance", query)
	if execution.Value != "5" {
		t.Errorf("beta has the parameter %+v", execution)
	}
}
