//go:build long

package restart_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestLedgersWithAllMembersServeWhileTheirWitnessMissesOne(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers:
- {name: a, replicas: 4, finality_delay_ms: 50}
- {name: hub, replicas: 6, finality_delay_ms: 50}
- {name: b, replicas: 4, finality_delay_ms: 50}
links: [{between: [a, hub], protocol: light_client}, {between: [hub, b], protocol: light_client}]`})
	network.MustRun("send", "--from", "a", "--to", "b", "--payload", "before", "--wait")
	var names []string
	for _, process := range network.LoadRegistry().Records().Processes {
		names = append(names, process.Name)
	}
	network.KillProcesses(names...)
	started := slices.DeleteFunc(names, func(name string) bool { return name == "hub-r1" || name == "b-r2" })
	network.Run(append([]string{"up", "--timeout", "1s"}, started...)...) // hub and b do not become ready.
	network.WaitForLeader("a")
	id := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "during"))
	if id != "a/b/inbox/2" {
		t.Fatalf("the message is %s, expected a/b/inbox/2", id)
	}
	for _, process := range network.ListProcesses() {
		if process.Replica != nil && process.Leader && process.Ledger != "a" {
			t.Errorf("%s serves without one of its members", process.Name)
		}
	}
	network.MustRun("up")
	network.MustRun("status", id, "--wait")
}
