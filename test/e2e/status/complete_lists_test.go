//go:build long

package status_test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// sendOnChannels sends a message from a to b with the JSON fields on each of channelCount ordered channels.
func (f *fixture) sendOnChannels(channelCount int, fields string) {
	var lines strings.Builder
	for index := range channelCount {
		fmt.Fprintf(&lines, `{"source":"a","destination":"b","payload":"x","channel":"c%d","ordered":true,%s}`+"\n",
			index, fields)
	}
	f.runCommand("send --batch " + testnet.WriteFile(f.t, "batch.jsonl", lines.String()))
}

func (f *fixture) waitForExplorer(path, expectedText string) {
	f.t.Helper()
	testnet.WaitUntil(f.t, path+" has "+expectedText, func() bool {
		return strings.Contains(f.readExplorer(path), expectedText)
	})
}

func (f *fixture) waitForLeaderMetric(ledger, expectedText string) {
	f.t.Helper()
	secrets, err := f.Directory.LoadClient(f.sdk.Name())
	f.RequireNoError(err)
	testnet.WaitUntil(f.t, "the leader exports "+expectedText, func() bool {
		leader := f.sdk.Registry().GetProcess(f.WaitForLeader(ledger))
		transport := &http.Transport{TLSClientConfig: secrets.Credentials.ClientConfig(leader.Name)}
		defer transport.CloseIdleConnections()
		request, err := http.NewRequestWithContext(f.t.Context(), "GET", "https://"+leader.APIAddress+api.MetricsPath, nil)
		f.RequireNoError(err)
		response, err := transport.RoundTrip(request)
		f.RequireNoError(err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		f.RequireNoError(err)
		return strings.Contains(string(body), expectedText)
	})
}

func TestEveryViewHasTheChannelsBeyondTheFirstPage(t *testing.T) {
	const channelCount = 1200
	f := startFixture(t, triangleTopology)
	waitForHealthRows := func(cause string) {
		testnet.WaitUntil(t, "health lists every row with "+cause, func() bool {
			return strings.Count(f.Run("health", "--json").Stdout, `"cause":"`+cause+`"`) == channelCount
		})
		f.waitForExplorer("/api/problems?q="+cause, fmt.Sprintf(`"total":%d,`, channelCount))
	}
	f.runCommand("chaos halt a b")
	f.sendOnChannels(channelCount, `"path":["a","b"]`)
	f.sendOnChannels(channelCount, `"path":["a","c","b"]`)
	waitForHealthRows("channel_stalled")
	f.waitForExplorer("/api/network", fmt.Sprintf(`"stalled_channels":%d`, channelCount))
	f.waitForLeaderMetric("b", fmt.Sprint("\nhopgate_stalled_channels ", channelCount, "\n"))
}

func TestSenderFilterHasTheMessagesOfCalls(t *testing.T) {
	f := startFixture(t, triangleTopology+"\nclients: [{name: alice}, {name: bob}]")
	f.runCommand("chaos halt a b")
	f.runCommand("chaos halt a c")
	f.runCommand(`call --ledger a --app lending --input {"method":"mint","account":"alice","amount":1000}`)
	f.runCommand(`call --client alice --ledger a --app lending --input ` +
		`{"method":"borrow","ledger":"b","collateral":300,"amount":200}`)
	const id = "a/b/lending/1"
	f.expectOutput("messages --sender alice --json", 0, `"caller":"alice"`)
	if output := f.runCommand("messages --sender bob --json"); output != "" {
		t.Errorf("the messages of bob are %s, expected none", output)
	}
	f.expectOutput("cancel --client bob "+id, 1, "unauthorized")
	f.runCommand("cancel --client alice " + id)
	f.expectOutput("messages --sender alice --json", 0, `"cancelling":true`)

	f.runCommand(`call --client alice --ledger a --app lending --input ` +
		`{"method":"borrow","ledger":"b","collateral":300,"amount":200,"timeout_ms":2000}`)
	const failedList = "messages --failed --ledger a --to b --sender alice"
	f.waitForOutput(failedList, "a/b/lending/2")
	f.expectOutput(failedList+" --json", 0, `"caller":"alice"`)
	f.waitForExplorer("/api/all?verdict=failed&sender=alice", `"id":"a/b/lending/2"`)
	f.expectOutput("messages --all --verdict failed --sender alice --json", 0, `"caller":"alice"`)
	if output := f.runCommand("messages --all --sender bob --json"); output != "" {
		t.Errorf("all messages of bob are %s, expected none", output)
	}
}

func TestRegistryListSaysThatNoLedgerHasAnswered(t *testing.T) {
	f, bundle := startFixture(t, triangleTopology), filepath.Join(t.TempDir(), "bundle")
	f.runCommand("bundle --client admin --output " + bundle)
	const warning = "no ledger has answered"
	if result := f.Run("ledger", "list", "--dir", bundle); result.ExitCode != 0 || strings.Contains(result.Stderr, warning) {
		t.Errorf("the result is %+v, expected a list without a warning", result)
	}
	f.runCommand("down")
	f.expectOutput("ledger list --dir "+bundle, 0, warning)
	f.expectOutput("ps --dir "+bundle, 0, warning)
	if result := f.Run("application", "list", "--timeout", "1s"); strings.Count(result.Stderr, "does not answer") != 3 {
		t.Errorf("the result is %+v, expected the errors of 3 ledgers", result)
	}
}

func TestFilterWithAnUnknownNameIsRefused(t *testing.T) {
	f := startFixture(t, triangleTopology)
	for _, list := range []string{"messages", "messages --ledger a", "messages --failed --ledger a --to b"} {
		f.expectOutput(list+" --app Inbox", 1, `no application is called "Inbox"`)
		f.expectOutput(list+" --sender alice", 1, `no client is called "alice"`)
	}
	f.expectOutput("messages --ledger a --app inbox --sender admin", 0, "")
	for path, expected := range map[string]string{
		"/api/messages?app=Inbox":      "no application is called",
		"/api/messages?sender=alice":   "no client is called",
		"/api/all?ledger=a&to=b&via=a": "takes none of the filters",
		"/api/problems?kind=channels":  "expected one of",
	} {
		if body := f.readExplorer(path); !strings.Contains(body, expected) {
			t.Errorf("the response to %s is %s, expected %q", path, body, expected)
		}
	}
}

func TestFailedListOfASenderHasNoOtherCallers(t *testing.T) {
	f := startFixture(t, triangleTopology+"\nclients: [{name: alice}, {name: bob}]")
	f.runCommand("chaos halt a b")
	f.runCommand("chaos halt a c")
	f.runCommand(`call --ledger a --app lending --input {"method":"mint","account":"alice","amount":1000}`)
	f.runCommand(`call --client alice --ledger a --app lending --input ` +
		`{"method":"borrow","ledger":"b","collateral":300,"amount":200,"timeout_ms":2000}`)
	const failedList, id = "messages --failed --ledger a --to b --sender ", "a/b/lending/1"
	f.waitForOutput(failedList+"alice", id)
	f.runCommand("send --client bob --from a --to b --payload x") // The list of a client without a candidate is empty.
	if output := f.runCommand(failedList + "bob"); strings.Contains(output, id) {
		t.Errorf("the failed messages of bob are %q, expected none of alice's call", output)
	}
}
