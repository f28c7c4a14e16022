//go:build long

package operator_test

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/backup"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func takeBackup(t *testing.T, network *testnet.Network, ledger string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), ledger+".backup")
	network.MustRun("backup", "--ledger", ledger, "--output", path)
	return path
}

func wipeReplicas(network *testnet.Network, names ...string) {
	for _, name := range names {
		network.WipeReplica(name)
	}
}

func requireInboxSize(t *testing.T, network *testnet.Network, expectedCount int) {
	t.Helper()
	if entries := testnet.RunJSON[any](network, "inbox", "--ledger", "b"); len(entries) != expectedCount {
		t.Fatalf("the inbox of b is %v, expected %d entries", entries, expectedCount)
	}
}

func requireID(t *testing.T, id, expected string) {
	t.Helper()
	if id != expected {
		t.Fatalf("the ID is %s, expected %s", id, expected)
	}
}

// killAtLine runs a command until its standard error has a line with text.
func killAtLine(t *testing.T, network *testnet.Network, text string, arguments ...string) {
	t.Helper()
	command := network.NewCommand(t.Context(), arguments...)
	stderr, err := command.StderrPipe()
	network.RequireNoError(err)
	network.RequireNoError(command.Start())
	isFound := false
	for lines := bufio.NewScanner(stderr); !isFound && lines.Scan(); {
		isFound = strings.Contains(lines.Text(), text)
	}
	_, _ = command.Process.Kill(), command.Wait()
	if !isFound {
		t.Fatalf("%q has not printed %q", arguments, text)
	}
}

func TestRestoreFromAFileChecksFirstAndKeepsNewerDisks(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	path, otherLedgerPath := takeBackup(t, network, "b"), takeBackup(t, network, "a")
	sendMessage(network)
	restore := []string{"ledger", "restore", "b", "--from", path}
	requireFailure(t, network.Run(restore...), "still serves")
	takeBackup(t, network, "b") // Now b-r4 has stored the second message, unless it is the leader.
	waitUntilAllServe(t, network)
	network.MustRun("down", "b")
	requireFailure(t, network.Run(restore...), "should lose nothing")

	wipeReplicas(network, "b-r1", "b-r2", "b-r3")
	contents, err := os.ReadFile(path)
	network.RequireNoError(err)
	for refusedPath, expectedText := range map[string]string{
		otherLedgerPath: "is a backup of ledger a",
		"../../../internal/backup/testdata/version-1.backup":                   "expected network",
		testnet.WriteFile(t, "truncated", string(contents[:len(contents)-40])): "truncated",
	} {
		requireFailure(t, network.Run("ledger", "restore", "b", "--from", refusedPath), expectedText)
	}
	network.MustRun(append(restore, "--dry-run")...)
	if entries, _ := os.ReadDir(network.Directory.GetDataDirectory("b-r1")); len(entries) > 0 || network.LoadRegistry().Revision() > 0 {
		t.Fatalf("a refusal or a dry run has left the files %v or a revision", entries)
	}

	result := testnet.RunJSON[backup.Result](network, restore...)[0]
	if target := result.Ledgers[0]; !result.IsFinished || len(target.Installed) != 3 || strings.Join(target.Kept, ",") != "b-r4" {
		t.Fatalf("the result is %+v with %+v, expected a finished restore that keeps b-r4", result, target)
	}
	requireInboxSize(t, network, 2)

	network.MustRun("down", "b")
	network.MustRun(append(restore, "--discard-disks")...)
	requireInboxSize(t, network, 1)
	if abandoned, _ := filepath.Glob(network.Directory.GetDataDirectory("b-r4") + "/*.abandoned"); len(abandoned) == 0 {
		t.Error("the discarded disk of b-r4 is not set aside")
	}
}

func TestInterruptedRestoreFromAFileReusesNoID(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	path := takeBackup(t, network, "a")
	requireID(t, sendMessage(network), "a/b/inbox/1")
	restore := []string{"ledger", "restore", "a", "--from", path}
	network.MustRun("down", "a")
	wipeReplicas(network, listReplicas("a")...)
	killAtLine(t, network, "Starting", restore...)
	// A repetition fails if it starts a replica at the same time as a child of the killed command.
	testnet.WaitUntil(t, "the repeated command succeeds", func() bool { return network.Run(restore...).ExitCode == 0 })
	if !testnet.RunJSON[backup.Result](network, restore...)[0].WasFinished {
		t.Error("the repetition of a finished restore has restored the ledger again")
	}
	requireID(t, sendMessage(network), "a/b/inbox/10000000000001")

	// The disks that Install makes do not serve with the restore that has served before.
	network.MustRun("down", "a")
	wipeReplicas(network, listReplicas("a")...)
	file, err := backup.Verify(t.Context(), path, func(int64) {})
	network.RequireNoError(err)
	for _, name := range listReplicas("a") {
		_, err := file.Install(t.Context(), network.Directory.GetDataDirectory(name), name, false, func(int64) {})
		network.RequireNoError(err)
	}
	network.Run("up", "a", "--timeout", "1s") // It does not become ready.
	requireFailure(t, network.Run("ledger", "finish-restore", "a"), "has no unused permit")
	network.MustRun(restore...)
	requireID(t, sendMessage(network), "a/b/inbox/20000000000001")
}

func TestRestoreOfEveryLedgerFromFiles(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	restore := []string{"ledger", "restore", "a", "b", "--from", takeBackup(t, network, "b")}
	requireFailure(t, network.Run(restore...), "no --from has a backup of ledger a")
	restore = append(restore, "--from", takeBackup(t, network, "a"))
	network.MustRun("down")
	wipeReplicas(network, append(listReplicas("a"), listReplicas("b")...)...)
	network.MustRun(restore...)
	network.MustRun("up")
	requireID(t, sendMessage(network), "a/b/inbox/10000000000001")
	requireInboxSize(t, network, 2)
}

func TestRestoreFromAFileOnSeveralHosts(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	restore := []string{"ledger", "restore", "b", "--from", takeBackup(t, d.Network, "b")}
	d.sendMessage()
	for _, name := range listReplicas("b") {
		if name == "b-r4" {
			requireFailure(t, d.Run(restore...), "b-r4 runs on host")
		}
		d.getHost(name).MustRun("down", name)
		d.getHost(name).WipeReplica(name)
	}
	requireFailure(t, d.getHost("b-r1").Run(restore...), "first run this command in the operator's directory")
	if testnet.RunJSON[backup.Result](d.Network, restore...)[0].IsFinished {
		t.Fatal("the restore is finished before the hosts have the backup")
	}
	var commands errgroup.Group
	for _, name := range listReplicas("b") {
		host := d.getHost(name)
		commands.Go(host.NewCommand(t.Context(), restore...).Run)
	}
	d.RequireNoError(commands.Wait())
	if !testnet.RunJSON[backup.Result](d.Network, restore...)[0].IsFinished {
		t.Fatal("the repeated command has not finished the restore")
	}
	requireInboxSize(t, d.Network, 1)
	d.sendMessage()
}
