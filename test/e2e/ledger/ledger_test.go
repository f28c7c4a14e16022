//go:build long

package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// allAgentsTopology gives b links that need every kind of agent.
const allAgentsTopology = `
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: c, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [a, b], protocol: committee}
  - {between: [b, c], protocol: optimistic, challenge_window_ms: 500}
`

// requireExecution fails the test unless a message from source executes on destination within a minute.
func requireExecution(t *testing.T, network *testnet.Network, source, destination string) {
	t.Helper()
	id := testnet.RunJSON[client.Status](network, "send", "--from", source, "--to", destination, "--payload", "x")[0].ID
	testnet.WaitUntil(t, id+" executes", func() bool {
		return testnet.RunJSON[client.Status](network, "status", id)[0].State == client.StateExecuted
	})
}

func TestForeignDataDirectoryIsRefusedAndUnchanged(t *testing.T) {
	t.Parallel()
	options := testnet.Options{Topology: testnet.PairTopology}
	own, other := testnet.Start(t, options), testnet.Start(t, options)
	for _, network := range []*testnet.Network{other, own} {
		requireExecution(t, network, "alpha", "beta")
		network.MustRun("chaos", "kill", "--all")
	}
	otherID := other.LoadRegistry().Network().String()
	own.RequireDataRefused("beta-r1", other.Directory.GetDataDirectory("beta-r1"), otherID)
	own.RequireDataRefused("beta-r1", own.Directory.GetDataDirectory("alpha-r1"), "alpha-r1")
	own.RequireDataRefused("beta-r1", own.Directory.GetDataDirectory("beta-r2"), "beta-r2")
	own.WipeReplica("beta-r1")
	own.MustRun("up")
	if entries := testnet.RunJSON[map[string]any](own, "inbox", "--ledger", "beta"); len(entries) != 1 {
		t.Errorf("the inbox has %v, expected 1 entry", entries)
	}
}

func TestLinksMoveWhileAgentsAreCutFromLeader(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: allAgentsTopology})
	var agents []string
	for _, process := range network.LoadRegistry().Records().Processes {
		if process.APIAddress == "" {
			agents = append(agents, process.Name)
		}
	}
	requireExecution(t, network, "a", "c")
	network.MustRun("chaos", "partition", "--leader-of", "b", "--peers", strings.Join(agents, ","))
	requireExecution(t, network, "a", "c")
	requireExecution(t, network, "c", "a")
}

func TestLedgerOfFourSurvivesRestartsWithOneReplicaDown(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	network.KillProcesses("beta-r4")
	requireExecution(t, network, "alpha", "beta")
	for _, stop := range [][]string{{"down", "beta-r1"}, {"chaos", "wipe", "beta-r2"}} {
		network.MustRun(stop...)
		network.MustRun("up", stop[len(stop)-1], "--timeout", "1m")
		requireExecution(t, network, "alpha", "beta")
	}
	if entries := testnet.RunJSON[map[string]any](network, "inbox", "--ledger", "beta"); len(entries) != 3 {
		t.Errorf("the inbox has %v, expected 3 entries", entries)
	}
}

// A host name is not a loopback address, so this is a network of several machines as far as a process can tell.
func TestFaultFilesNeedFaultHooksOnSeveralMachines(t *testing.T) {
	t.Parallel()
	hosts := testnet.WriteFile(t, "hosts.yaml", `hosts: [{name: host-0, address: localhost},
  {name: host-1, address: localhost}, {name: host-2, address: localhost}, {name: host-3, address: localhost}]`)
	for flag, expectedLog := range map[string]string{
		"--fault-hooks=false": "ignoring a fault file", "--fault-hooks": "fault injected",
	} {
		network := testnet.Init(t, testnet.Options{
			Topology: testnet.PairTopology, InitFlags: []string{"--hosts", hosts, flag},
		})
		bundle := netdir.Directory(filepath.Join(t.TempDir(), "bundle"))
		host := network.LoadRegistry().GetProcess("beta-r1").Host
		network.MustRun("bundle", "--host", host, "--output", string(bundle))
		t.Cleanup(func() { network.MustRun("down", "--dir", string(bundle)) })
		blocked := []byte(`{"inbound": ["beta-r2", "beta-r3", "beta-r4"]}`)
		requireNoError(t, atomicfile.Write(bundle.GetBlockedPath("beta-r1"), blocked, 0o600))
		// The leader of beta serves only once its witness alpha has answered.
		for _, process := range network.LoadRegistry().Records().Processes {
			if process.APIAddress != "" && process.Host != host {
				network.MustRun("up", process.Name)
			}
		}
		network.WaitForLeader("beta")
		network.MustRun("up", "--dir", string(bundle))
		if flag != "--fault-hooks" {
			testnet.WaitUntil(t, "beta-r1 hears its peers", func() bool {
				processes, err := deploy.List(t.Context(), bundle, t.Logf)
				requireNoError(t, err)
				return slices.ContainsFunc(processes, func(process *deploy.Process) bool {
					return process.Name == "beta-r1" && (process.State == "follower" || process.Leader)
				})
			})
		}
		testnet.WaitUntil(t, "the log has "+expectedLog, func() bool {
			log, _ := os.ReadFile(bundle.GetLogPath("beta-r1"))
			return strings.Contains(string(log), expectedLog)
		})
	}
}
