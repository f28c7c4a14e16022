//go:build long

package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const singleLedgerTopology = "ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}]"

// writeLocalBundle returns a bundle with every process of network.
func writeLocalBundle(t *testing.T, network *testnet.Network) netdir.Directory {
	t.Helper()
	bundle := t.TempDir() + "/bundle"
	network.MustRun("bundle", "--host", "local", "--output", bundle)
	return netdir.Directory(bundle)
}

// startEmptyHost runs a copy of bundle, which must wait for a first start.
func startEmptyHost(t *testing.T, bundle netdir.Directory) *testnet.Network {
	t.Helper()
	host := testnet.New(t, "")
	copyDirectory(t, bundle, host.Directory)
	if result := host.Run("up"); result.ExitCode != 0 || !strings.Contains(result.Stderr, "`hopgate ledger first-start`") {
		t.Fatalf("up gives %+v, expected a wait for the first start", result)
	}
	return host
}

func TestBundleThatIsInstalledAgainStartsNoLedger(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	bundle := writeLocalBundle(t, network)
	backup, host := copyNetwork(t, network), startEmptyHost(t, bundle)
	waitForFinding(t, network, "`hopgate ledger first-start a`")
	requireFailure(t, host.Run("ledger", "first-start"), "not a bundle")
	requireFailure(t, backup.Run("ledger", "first-start"), "no first-start permit for a")
	for _, expected := range []string{"Started a, b.", "No ledger was waiting"} {
		if output := network.MustRun("ledger", "first-start"); !strings.Contains(output, expected) {
			t.Fatalf("first-start prints %q, expected %q", output, expected)
		}
	}
	sendMessage(network)
	host.MustRun("down")

	startEmptyHost(t, bundle)
	requireFailure(t, network.Run("ledger", "first-start"), "a has run before")
	requireFailure(t, network.Run("ledger", "first-start", "--force"), "a has run before")
	requireFailure(t, backup.Run("ledger", "first-start"), "no first-start permit for a")
	requireFailure(t, network.Run("send", "--from", "a", "--to", "b", "--payload", "x", "--request-timeout", "1s"), "")
}

func TestUpNamesTheFirstStartOfAReplicaThatAnswersLate(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: singleLedgerTopology})
	host := startEmptyHost(t, writeLocalBundle(t, network))
	host.PauseProcesses("a-r3")
	results := make(chan testnet.Result)
	go func() { results <- host.Run("up") }()
	time.Sleep(4 * time.Second) // The first request for the status of a-r3 times out after 2 s.
	host.ResumeProcesses("a-r3")
	if result := <-results; result.ExitCode != 0 || !strings.Contains(result.Stderr, "`hopgate ledger first-start`") {
		t.Fatalf("up gives %+v, expected a wait for the first start", result)
	}
}

// interruptFirstStart leaves network as after a kill of `ledger first-start` before its first request.
func interruptFirstStart(t *testing.T, network *testnet.Network) {
	t.Helper()
	credentials, err := network.Directory.LoadProcessCredentials(netdir.OperatorTool)
	network.RequireNoError(err)
	current, tokens := network.LoadRegistry(), map[string]uint64{}
	testnet.WaitUntil(t, "every replica has answered", func() bool {
		for _, status := range deploy.ListReplicaStatuses(t.Context(), credentials, current, current.GetLedgerByName("a").ID) {
			tokens[status.Name] = status.FirstStartToken
		}
		return len(tokens) == 4
	})
	network.RequireNoError(network.Directory.ExchangeFirstStartPermit("a", tokens))
}

func TestInterruptedFirstStartContinuesOnlyWithItsProcesses(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: singleLedgerTopology})
	bundle := writeLocalBundle(t, network)
	host := startEmptyHost(t, bundle)
	interruptFirstStart(t, network)
	copyNetwork(t, network).MustRun("ledger", "first-start") // network does not learn that the ledger has run.
	host.MustRun("up")
	host.MustRun("down")
	startEmptyHost(t, bundle)
	requireFailure(t, network.Run("ledger", "first-start"), "no first-start permit for a")
}

func TestLocalStartConsumesTheFirstStartPermit(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: singleLedgerTopology})
	network.MustRun("down")
	network.RequireNoError(os.RemoveAll(network.Directory.GetDataDirectory("")))
	network.Run("up", "--timeout", "1s") // The ledger does not become ready.
	requireFailure(t, network.Run("ledger", "first-start"), "no first-start permit for a")
}

func TestCopyOfTheOperatorDirectoryStartsALedgerOnlyByForce(t *testing.T) {
	t.Parallel()
	network := copyNetwork(t, testnet.Init(t, testnet.Options{Topology: singleLedgerTopology}))
	host := startEmptyHost(t, writeLocalBundle(t, network))
	requireFailure(t, network.Run("ledger", "first-start"), "--force")
	network.MustRun("ledger", "first-start", "--force")
	host.MustRun("up")
	host.WaitForLeader("a")
}

func TestRenamedDirectoryKeepsItsFirstStartPermit(t *testing.T) {
	t.Parallel()
	network, renamed := testnet.Init(t, testnet.Options{Topology: singleLedgerTopology}), testnet.New(t, "")
	network.RequireNoError(os.RemoveAll(string(renamed.Directory)))
	network.RequireNoError(os.Rename(string(network.Directory), string(renamed.Directory)))
	if !renamed.Directory.HasFirstStartPermit("a") {
		t.Error("the renamed directory has no permit, expected that of init")
	}
}

func TestAddedLedgerStartsOnceAndWithoutALateHost(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	result := d.Run("ledger", "add", "c", "--replicas", "4", "--finality-delay", "50ms", "--link", "a:light_client")
	if result.ExitCode != 0 || !strings.Contains(result.Stderr, "`hopgate ledger first-start c`") {
		t.Fatalf("ledger add gives %+v, expected it to name the first start", result)
	}
	for name := range d.hosts {
		d.installBundle(name)
	}
	late := d.getHost("c-r4")
	for _, host := range d.hosts {
		if host != late {
			host.MustRun("up")
		}
	}
	d.MustRun("ledger", "first-start", "c")
	late.MustRun("up")
	d.MustRun("registry", "resume", "--keys-installed")
	d.MustRun("send", "--from", "c", "--to", "b", "--payload", "x", "--wait")

	d.runOnHosts("down", "c")
	for _, name := range listReplicas("c") {
		d.RequireNoError(os.RemoveAll(d.getHost(name).Directory.GetDataDirectory(name)))
	}
	d.runOnHosts("up", "c")
	requireFailure(t, d.Run("ledger", "first-start"), "c has run before")
}

func TestFailedBundleCommandWritesNothing(t *testing.T) {
	t.Parallel()
	network := initFourHosts(t)
	output := t.TempDir()
	for _, name := range listReplicas("a") { // One of them is on the last host.
		danglingLink := filepath.Join(network.Directory.GetProcessDirectory(name), "link")
		network.RequireNoError(os.Symlink("missing", danglingLink))
		requireFailure(t, network.Run("bundle", "--all-hosts", "--output", output), danglingLink)
		network.RequireNoError(os.Remove(danglingLink))
	}
	if entries, err := os.ReadDir(output); err != nil || len(entries) > 0 {
		t.Errorf("the output has %v (error %v), expected nothing", entries, err)
	}
}

// A ledger cannot distinguish its first start from a repeated one, so a silent neighbour is no evidence.
func TestNewLedgerWaitsForItsNeighbour(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	backup := copyNetwork(t, network)
	network.MustRun("up")
	sendMessage(network)
	network.MustRun("down")
	if result := backup.Run("up", "a"); !strings.Contains(result.Stderr, "replicas are waiting") {
		t.Fatalf("the result is %+v, expected a to wait for b", result)
	}
	network.MustRun("up", "b")
	waitForFinding(t, network, "ledger a has stopped, because it lacks a block")
}

// The command was killed after it had saved the tokens, and before it spent the permit.
func TestTokensStartNoLedgerWhileThePermitIsUnspent(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: singleLedgerTopology})
	backup := copyNetwork(t, network)
	startEmptyHost(t, writeLocalBundle(t, network))
	interruptFirstStart(t, network)
	const tokensPath = "/first-starts/a.tokens"
	network.RequireNoError(os.Link(string(network.Directory)+tokensPath, string(backup.Directory)+tokensPath))
	requireFailure(t, backup.Run("ledger", "first-start"), "no first-start permit for a")
}

// Both directories, and every process, are as if the other directory had never been used.
func TestKnownIssueCopiesOfTheOperatorDirectoryStartOneIncarnationTwice(t *testing.T) {
	t.Parallel()
	for name, startIncarnation := range map[string]func(t *testing.T, operator *testnet.Network, bundle netdir.Directory) *testnet.Network{
		"first start": func(t *testing.T, operator *testnet.Network, bundle netdir.Directory) *testnet.Network {
			host := startEmptyHost(t, bundle)
			if operator.Run("ledger", "first-start").ExitCode != 0 {
				operator.MustRun("ledger", "first-start", "--force")
			}
			return host
		},
		"restore": func(t *testing.T, operator *testnet.Network, backup netdir.Directory) *testnet.Network {
			host := testnet.New(t, "")
			copyDirectory(t, backup, host.Directory)
			operator.MustRun("ledger", "restore", "a", "b")
			copyDirectory(t, netdir.Directory(operator.Directory.GetRevisionsDirectory()), netdir.Directory(host.Directory.GetRevisionsDirectory()))
			host.Run("up", "--timeout", "1s") // The ledgers wait for their permits.
			operator.MustRun("ledger", "finish-restore", "a", "b")
			return host
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := testnet.Init(t, testnet.Options{Topology: pairTopology})
			files := writeLocalBundle(t, network)
			if name == "restore" {
				host := startEmptyHost(t, files)
				network.MustRun("ledger", "first-start")
				sendMessage(network)
				host.MustRun("down")
				files = host.Directory
			}
			var ids []string
			for _, operator := range []*testnet.Network{copyNetwork(t, network), network} {
				host := startIncarnation(t, operator, files)
				ids = append(ids, operator.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
				host.MustRun("down")
			}
			knownissue.Expect(t, ids[0] == ids[1], "two copies of the operator's directory each start the same incarnation")
		})
	}
}
