package recovery

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func (f *fixture) removeFiles(pattern string) {
	f.t.Helper()
	paths, err := filepath.Glob(pattern)
	f.RequireNoError(err)
	if len(paths) == 0 {
		f.t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		f.RequireNoError(os.Remove(path))
	}
}

// startWaitingLedger starts the replicas of a ledger that may not become ready.
func (f *fixture) startWaitingLedger(name string) { f.Run("up", name, "--timeout", "1s") }

// Without the revision, the replicas learn of the restore from b, which starts after they have elected a leader.
func TestNewHostsDoNotUseARestoreAgain(t *testing.T) {
	t.Parallel()
	for name, hasRevision := range map[string]bool{"with the revision": true, "without the revision": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			f.requireExecution()
			f.loseRestoredMessage("a/b/inbox/10000000000001", t.TempDir())
			f.removeFiles(filepath.Join(f.getRunDirectory(), "a*"))
			if hasRevision {
				f.startWaitingLedger("a")
			} else {
				f.runCommand("down b")
				f.removeFiles(filepath.Join(f.Directory.GetRevisionsDirectory(), "*"))
				f.startWaitingLedger("a")
				testnet.WaitUntil(t, "a awaits a restore", func() bool { return strings.Contains(f.Run("ps").Stdout, "awaits restore") })
				f.startWaitingLedger("b")
				testnet.WaitUntil(t, "the revision is back", func() bool { return f.LoadRegistry().Revision() > 0 })
			}
			f.requireFailure("no unused permit for incarnation 1 of a", "ledger finish-restore a")
			f.requireFailure("", "send --from a --to b --payload refused --request-timeout 1s")
			f.applyCopyRemedy()
			f.requireNextID("a/b/inbox/20000000000001")
		})
	}
}

// copyOperatorDirectory returns a copy of the network directory without the files that running replicas change.
func (f *fixture) copyOperatorDirectory() *fixture {
	f.t.Helper()
	other := &fixture{t: f.t, Network: testnet.New(f.t, "")}
	f.RequireNoError(os.MkdirAll(string(other.Directory), 0o700))
	command := exec.CommandContext(f.t.Context(), "cp", "-a", "manifest.json", "operator", "processes", "clients", "revisions", string(other.Directory))
	command.Dir = string(f.Directory)
	f.RequireNoError(command.Run())
	return other
}

// restoreFromOtherDirectory restores a in a copy of the directory, from which no replica runs, and returns that copy.
func (f *fixture) restoreFromOtherDirectory() *fixture {
	f.t.Helper()
	f.requireExecution()
	f.stopRelayers()
	f.backUpDisks()
	f.rollBackDisks()
	other := f.copyOperatorDirectory()
	const expected = "`hopgate ledger finish-restore a`"
	if result := other.Run("ledger", "restore", "a"); result.ExitCode != 0 || !strings.Contains(result.Stderr, expected) {
		f.t.Fatalf("ledger restore gives %+v, expected %s", result, expected)
	}
	f.copyTree(other.Directory.GetRevisionsDirectory(), f.Directory.GetRevisionsDirectory())
	return other
}

func TestFinishRestoreReleasesOtherHostsOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	operator := f.restoreFromOtherDirectory()
	operator.requireFailure("no leader of a", "ledger finish-restore a --timeout 200ms")
	f.requireFailure("`hopgate ledger finish-restore a`", "up")
	f.requireFailure("repeat this command there", "ledger finish-restore a")
	testnet.WaitUntil(t, "health names finish-restore", func() bool {
		return strings.Contains(operator.Run("health").Stdout, "`hopgate ledger finish-restore a`")
	})
	operator.runCommand("ledger finish-restore a")
	operator.runCommand("ledger finish-restore a")
	f.requireNextID("a/b/inbox/10000000000001")

	f.rollBackDisks()
	f.startWaitingLedger("a")
	operator.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
}

func TestPermitOfALedgerThatServedWithoutItReleasesNoLaterCopies(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	operator := f.copyOperatorDirectory()
	operator.runCommand("ledger restore a") // a keeps running on its original disks.
	testnet.WaitUntil(t, "the restore is complete", func() bool {
		report := operator.Run("health", "--json")
		return report.ExitCode == 0 && !strings.Contains(report.Stdout, "restore_pending")
	})
	f.backUpDisks()
	f.runCommand("down", f.LoadRegistry().GetLedgerByName("a").Relayers...)
	f.requireNextID("a/b/inbox/10000000000001")
	f.rollBackDisks()
	f.startWaitingLedger("a")
	operator.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
}

// The operator omits finish-restore after a restore onto original disks, and runs it after the next rollback.
func TestUnusedPermitReusesNoID(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	f.stopRelayers()
	f.backUpDisks()
	f.runCommand("down a")
	operator := f.copyOperatorDirectory()
	operator.runCommand("ledger restore a")
	f.copyTree(operator.Directory.GetRevisionsDirectory(), f.Directory.GetRevisionsDirectory())
	f.startWaitingLedger("a")
	var firstID string
	testnet.WaitUntil(t, "a serves or awaits the permit", func() bool {
		firstID = f.Run("send", "--from", "a", "--to", "b", "--payload", "first", "--request-timeout", "1s").Stdout
		return firstID != "" || strings.Contains(f.Run("health").Stdout, "waits for the permit of that restore")
	})
	f.rollBackDisks()
	f.startWaitingLedger("a")
	operator.runCommand("ledger finish-restore a")
	if firstID != "" {
		t.Errorf("a has saved %s before its permit was spent", firstID)
	}
	f.requireNextID("a/b/inbox/10000000000001")
}

func TestFinishRestoreStartsOriginalDisksAndSpendsThePermit(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	f.backUpDisks()
	f.runCommand("down a")
	operator := f.copyOperatorDirectory()
	operator.runCommand("ledger restore a")
	f.startWaitingLedger("a")
	f.requireFailure("repeat this command there", "ledger finish-restore a")
	operator.runCommand("ledger finish-restore a")
	f.requireNextID("a/b/inbox/10000000000001")
	f.rollBackDisks()
	f.startWaitingLedger("a")
	operator.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
}

// releaseWithSupersededPermit restores a in two directories, and lets the second incarnation serve. It then rolls a back,
// and releases it with the first directory's permit. It returns the second directory once a refuses its revision.
func (f *fixture) releaseWithSupersededPermit(isLocal bool) (operator *fixture) {
	f.t.Helper()
	outdated := f.restoreFromOtherDirectory()
	if operator = f; !isLocal {
		operator = f.copyOperatorDirectory()
	}
	operator.runCommand("ledger restore a")
	f.startWaitingLedger("a")
	operator.runCommand("ledger finish-restore a")
	f.requireNextID("a/b/inbox/20000000000001")
	f.rollBackDisks()
	f.runCommand("down b")
	f.removeFiles(filepath.Join(f.Directory.GetRevisionsDirectory(), "*"))
	f.copyTree(outdated.Directory.GetRevisionsDirectory(), f.Directory.GetRevisionsDirectory())
	f.startWaitingLedger("a")
	outdated.runCommand("ledger finish-restore a")
	f.startWaitingLedger("b")
	testnet.WaitUntil(f.t, "a refuses the second revision", func() bool {
		return strings.Contains(f.Run("health").Stdout, "waits for the permit of that restore")
	})
	return operator
}

func TestAppliedRestoreAdmitsItsRevisionNoSecondTime(t *testing.T) {
	t.Parallel()
	for _, isLocal := range []bool{false, true} {
		t.Run(fmt.Sprint("isLocal=", isLocal), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			operator := f.releaseWithSupersededPermit(isLocal)
			operator.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
			f.runCommand("down a")
			operator.runCommand("ledger restore a")
			f.startWaitingLedger("a")
			operator.runCommand("ledger finish-restore a")
			f.requireNextID("a/b/inbox/30000000000001")
		})
	}
}

// The second directory is as after a kill of finish-restore between its request and the leader's next status.
func TestKnownIssueInterruptedRestoreAndASupersededPermitReuseIDs(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	operator := f.releaseWithSupersededPermit(false)
	f.removeFiles(filepath.Join(operator.getRunDirectory(), "*.applied"))
	operator.runCommand("ledger finish-restore a")
	id := f.runCommand("send --from a --to b --payload other")
	knownissue.Expect(t, id == "a/b/inbox/20000000000001", "a spent permit admits an incarnation that has served")
}

// A ledger that a witness has stopped answers the restore, although it runs on copies.
func TestRestoreReleasesTheRunningCopiesOfAStoppedLedger(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.backUpDisks()
	f.runCommand("send --from a --to b --payload lost --wait")
	f.runCommand("send --from b --to a --payload lost --wait")
	f.rollBackDisks()
	f.startWaitingLedger("a")
	f.waitForFinding("has stopped, because it lacks a block")
	f.runCommand("ledger restore a")
	f.requireNextID("a/b/inbox/10000000000001")

	f.rollBackDisks()
	f.startWaitingLedger("a")
	f.waitForFinding("has no permit for its last restore")
	f.runCommand("ledger restore a")
	f.requireNextID("a/b/inbox/20000000000001")
}
