//go:build long

package clients_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func startNetwork(t *testing.T) *testnet.Network {
	return testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client}]
`})
}

func runCommand(network *testnet.Network, line string) string {
	return network.MustRun(strings.Fields(line)...)
}

// sendExpiringMessages sends one message for each of flagLines, and returns once the source has settled all as expired.
func sendExpiringMessages(t *testing.T, network *testnet.Network, flagLines ...string) {
	runCommand(network, "chaos halt a b")
	for _, flags := range flagLines {
		runCommand(network, "send --from a --to b --payload text --timeout 3s "+flags)
	}
	testnet.WaitUntil(t, "the source settles the messages", func() bool {
		return runCommand(network, "messages --ledger a --json") == ""
	})
	runCommand(network, "chaos heal")
}

func TestFailedListHasFailuresThatTheRestoredDestinationLost(t *testing.T) {
	network := startNetwork(t)
	dataDirectory, backupDirectory := network.Directory.GetDataDirectory(""), t.TempDir()
	copyDestination := func(from, to string) {
		runCommand(network, "down b")
		for _, name := range []string{"b-r1", "b-r2", "b-r3", "b-r4"} {
			source, target := os.DirFS(filepath.Join(from, name)), filepath.Join(to, name)
			network.RequireNoError(errors.Join(os.RemoveAll(target), os.CopyFS(target, source)))
		}
	}
	copyDestination(dataDirectory, backupDirectory)
	runCommand(network, "up")
	sendExpiringMessages(t, network, "--ordered --channel orders", "--channel other")
	copyDestination(backupDirectory, dataDirectory)
	runCommand(network, "ledger restore b --timeout 2s")
	runCommand(network, "up")

	arguments := strings.Fields("messages --failed --ledger a --to b --channel orders")
	listed := testnet.RunJSON[client.Status](network, arguments...)
	if len(listed) != 1 || listed[0].ID != "a/b/inbox/1" || listed[0].Reason != "expired" {
		t.Errorf("the list is %+v, expected the expired message a/b/inbox/1", listed)
	}
	batch := network.Run(append(arguments, "--batch")...)
	if batch.ExitCode != 1 || !strings.Contains(batch.Stderr, "lack the ordered message a/b/inbox/1") {
		t.Errorf("--batch gave %+v, expected an error that names the message without a payload", batch)
	}
}

func TestResendKeepsOnlyPinnedPaths(t *testing.T) {
	network := startNetwork(t)
	sendExpiringMessages(t, network, "--path a,b", "")
	arguments := strings.Fields("messages --failed --ledger a --to b --batch")
	lines := testnet.RunJSON[struct{ Path []string }](network, arguments...)
	if len(lines) != 2 || !slices.Equal(lines[0].Path, []string{"a", "b"}) || lines[1].Path != nil {
		t.Errorf("the paths are %v, expected [a b] and none", lines)
	}
	runCommand(network, "audit")
}

func TestRateLimitSkipsNoOrderedLineOfABatch(t *testing.T) {
	network := startNetwork(t)
	runCommand(network, "ledger set a --rate-limit 20")
	var input, expected strings.Builder
	for index := range 60 {
		fmt.Fprintf(&input, `{"source": "a", "destination": "b", "ordered": true, "payload": "%d"}`+"\n", index)
		fmt.Fprintf(&expected, "a/b/inbox/%d\n", index+1)
	}
	if result := network.RunWithInput(input.String(), "send", "--batch", "-"); result.Stdout != expected.String() {
		t.Errorf("send --batch gave %.1000q, expected an ID for every line, in order", result.Stdout)
	}
}
