//go:build long

package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// replicas are those of the ledger a, which has the faults.
var replicas = []string{"a-r1", "a-r2", "a-r3", "a-r4"}

type fixture struct {
	*testnet.Network
	t               *testing.T
	backupDirectory string
}

const fixtureTopology = `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}, {name: b, replicas: 4, finality_delay_ms: 100}]
links: [{between: [a, b], protocol: light_client}]`

func startFixture(t *testing.T) *fixture {
	return &fixture{t: t, backupDirectory: t.TempDir(), Network: testnet.Start(t, testnet.Options{Topology: fixtureTopology})}
}

func (f *fixture) runCommand(line string, arguments ...string) string {
	f.t.Helper()
	return strings.TrimSpace(f.MustRun(append(strings.Fields(line), arguments...)...))
}

func (f *fixture) waitForFinding(text string) {
	f.t.Helper()
	testnet.WaitUntil(f.t, "health reports "+text, func() bool {
		return strings.Contains(f.Run("health", "--json").Stdout, text)
	})
}

func (f *fixture) requireExecution() {
	f.t.Helper()
	id := f.runCommand("send --from a --to b --payload x")
	testnet.WaitUntil(f.t, id+" has executed", func() bool {
		return testnet.RunJSON[client.Status](f.Network, "status", id)[0].State == client.StateExecuted
	})
}

func (f *fixture) backUpDisks() {
	f.runCommand("down a")
	for _, name := range replicas {
		disk := os.DirFS(f.Directory.GetDataDirectory(name))
		f.RequireNoError(os.CopyFS(filepath.Join(f.backupDirectory, name), disk))
	}
	f.runCommand("up a")
}

func (f *fixture) rollBackDisks() {
	f.runCommand("down a")
	for _, name := range replicas {
		directory := f.Directory.GetDataDirectory(name)
		f.RequireNoError(os.RemoveAll(directory))
		f.RequireNoError(os.CopyFS(directory, os.DirFS(filepath.Join(f.backupDirectory, name))))
	}
}

func TestRollbackIsDetectedWhenASkippedWitnessReturns(t *testing.T) {
	t.Parallel()
	// The first calls pass the lost heights. A witness retains the checkpoints before its last four gaps of 4 s.
	const callCount, gapCount, gapDuration = 10, 6, 5 * time.Second
	const mint = `call --ledger a --app lending --input {"method":"mint","account":"admin","amount":1}`
	f := startFixture(t)
	f.backUpDisks()
	f.runCommand(mint)
	f.requireExecution()
	current := f.LoadRegistry()
	relayers := slices.Concat(current.GetLedgerByName("a").Relayers, current.GetLedgerByName("b").Relayers)
	f.runCommand("down", relayers...)
	f.rollBackDisks()
	f.SimulateVolumeSnapshots(replicas...)
	f.runCommand("chaos partition --ledger b --peers", strings.Join(replicas, ","))
	f.Run("up", "--timeout", "1s") // a does not become ready.
	f.waitForFinding("skip-witness")
	f.runCommand("ledger skip-witness b")
	for index := range callCount + gapCount {
		if index >= callCount {
			time.Sleep(gapDuration)
		}
		result := f.Run(strings.Fields(mint)...)
		if strings.Contains(result.Stderr, "rolled_back") {
			break // A relayer has brought the witness's checkpoint.
		}
		if result.ExitCode != 0 {
			t.Fatalf("call %d has the result %+v, expected success or rolled_back", index, result)
		}
	}
	f.runCommand("chaos heal")
	healedAt := time.Now()
	f.waitForFinding(`"rolled_back"`)
	if delay := time.Since(healedAt); delay > 30*time.Second {
		t.Errorf("a stopped %v after the partition, expected at most 30 s", delay)
	}
}

func TestRestoreWithAnEarlierBlockTimeFreezesNoLink(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.backUpDisks()
	f.runCommand("chaos clock --ledger a --offset 30m")
	f.waitForFinding("accept-clock a")
	f.runCommand("ledger accept-clock a --offset 30m")
	f.requireExecution()
	f.rollBackDisks()
	f.runCommand("chaos heal")
	f.runCommand("ledger restore a")
	f.runCommand("up")
	testnet.WaitUntil(t, "the restore has ended", func() bool {
		return !strings.Contains(f.Run("health", "--json").Stdout, "restore_pending")
	})
	f.requireExecution()
}

// The second of two refused steps omits one clock, and is undone while every machine reboots.
func TestUnchangedClockKeepsARefusedStepAcrossAReboot(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runCommand("chaos clock --ledger a --offset 1h30m30s")
	f.waitForFinding("accept-clock a --offset=1h30m")
	f.runCommand("chaos clock --offset 2h30m30s", replicas[1:]...)
	f.waitForFinding("accept-clock a --offset=2h30m")
	f.requireExecution()
	f.KillProcesses(replicas...)
	for _, name := range replicas { // A reboot invalidates the saved time.
		f.RequireNoError(os.RemoveAll(filepath.Join(f.Directory.GetDataDirectory(name), "TIME")))
	}
	f.runCommand("chaos clock --ledger a --offset 1h30m30s")
	f.runCommand("up --timeout 1m")
	f.requireExecution()
	f.waitForFinding("accept-clock a --offset=1h30m")
}
