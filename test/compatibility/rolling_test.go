package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/registry"
)

// getReleaseBinary returns the path of the binary of the release with that commit. It skips the test unless
// HOPGATE_RELEASE_DIRECTORY names the directory of those binaries, which .ci/run builds.
func getReleaseBinary(t *testing.T, commit string) string {
	directory := os.Getenv("HOPGATE_RELEASE_DIRECTORY")
	if directory == "" {
		t.Skip("HOPGATE_RELEASE_DIRECTORY is not set")
	}
	return filepath.Join(directory, "hopgate-"+commit)
}

// TestUpgradeFromEa271bcNeedsAStop kills the processes, which leaves the most to replay.
func TestUpgradeFromEa271bcNeedsAStop(t *testing.T) {
	previous := getReleaseBinary(t, "ea271bc")
	t.Parallel()
	run, proofs, archive := startEarlierRelease(t, previous, nil)
	if result := run.Run("restart", "--rolling"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "use `hopgate down`") {
		t.Fatalf("restart --rolling exits %d with %q, expected a refusal that names down", result.ExitCode, result.Stderr)
	}
	run.MustRun("chaos", "kill", "--all")
	run.MustRun("up")
	run.finishUpgrade(proofs, archive)
}

// TestUpgradeWithoutAStop follows the changelog's steps on networks of the two previous releases.
func TestUpgradeWithoutAStop(t *testing.T) {
	t.Parallel()
	for name, replaceBinaries := range map[string]func(run *upgradeRun){
		"rolling": func(run *upgradeRun) {
			// Each group first has members of both releases.
			run.MustRun("restart", "--rolling", "a-r1", "a-r2", "b-r1", "c-r1", "c-r2", "c-r3", "d-r1", "relayer-1")
			run.sendOnAllRoutes()
			run.MustRun("restart", "--rolling")
		},
		"killed": func(run *upgradeRun) {
			run.MustRun("chaos", "kill", "--all")
			run.MustRun("up")
		},
	} {
		for _, release := range []string{"635ed7f", "54749450"} {
			t.Run(release+" "+name, func(t *testing.T) {
				previous := getReleaseBinary(t, release)
				t.Parallel()
				run, proofs, archive := startEarlierRelease(t, previous, nil)
				replaceBinaries(run)
				run.finishUpgrade(proofs, archive)
			})
		}
	}
}

// startEarlierRelease leaves a network of the binary at previous with messages in flight, and runs that binary's
// command stop unless it is nil. Later commands run this release.
func startEarlierRelease(t *testing.T, previous string, stop []string) (_ *upgradeRun, proofs []string, archive string) {
	basePort := testnet.ReservePorts(t, 128)
	run := &upgradeRun{Network: testnet.New(t, ""), t: t, sent: map[string]map[string][]string{}}
	current, archive := run.Executable, filepath.Join(t.TempDir(), "archive")

	run.Executable = previous
	topology := testnet.WriteFile(t, "topology.yaml", upgradeTopology)
	run.MustRun("up", "--topology", topology, "--base-port", fmt.Sprint(basePort))
	proofs = run.recordHistory(archive)
	run.leaveMessagesInFlight()
	if stop != nil {
		run.MustRun(stop...)
	}
	run.Executable = current
	return run, proofs, archive
}

// finishUpgrade activates this release's rules and applications under traffic, and checks what the network holds.
func (r *upgradeRun) finishUpgrade(proofs []string, archive string) {
	r.sendOnAllRoutes()
	r.MustRun("registry", "activate-rules")
	for _, application := range []string{"lending", "governance"} {
		r.MustRun("application", "upgrade", application)
	}
	ledgers := r.MustRun("--json", "ledger", "list")
	if strings.Count(ledgers, fmt.Sprint(`"rules_version":`, registry.RulesVersion)) != 5 {
		r.t.Fatalf("not every ledger has rules version %d:\n%s", registry.RulesVersion, ledgers)
	}
	r.settleAndCheckMessages(proofs, archive)
}

// settleAndCheckMessages lets the messages in flight settle under the active rules, and checks what the network holds.
func (r *upgradeRun) settleAndCheckMessages(proofs []string, archive string) {
	r.sendOnAllRoutes()
	r.MustRun("link", "resume", "a", "bypass")
	r.waitUntilSettled()
	r.checkInboxes()
	r.checkEarlierState()
	r.checkProofs(proofs, archive)
	testnet.WaitUntil(r.t, "the network is healthy", func() bool {
		return r.Run("health", "--strict").ExitCode == 0
	})
}

// startEarlierPair starts the ledgers a and b with the binary at previous, and returns the path of this release's.
func startEarlierPair(t *testing.T, previous string) (_ *testnet.Network, current string) {
	basePort := testnet.ReservePorts(t, 64)
	network := testnet.New(t, "")
	current, network.Executable = network.Executable, previous
	network.MustRun("up", "--base-port", fmt.Sprint(basePort), "--topology", testnet.WriteFile(t, "topology.yaml", `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}, {name: b, replicas: 4, finality_delay_ms: 100}]
links: [{between: [a, b], protocol: light_client}]`))
	return network, current
}
