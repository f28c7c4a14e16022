//go:build long

package recovery_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/netdir"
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

// The operator's directory is as after a restore that replicas of 635ed7f have applied, which spend no permit.
func TestValidPermitReleasesNoCopiesThatHaveItsIncarnation(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	f.runCommand("ledger restore a")
	operator := f.copyOperatorDirectory()
	f.RequireNoError(operator.Directory.SaveRestorePermit("a", 1, false))
	f.stopRelayers()
	f.backUpDisks()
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
func TestInterruptedRestoreAndASupersededPermitReuseNoID(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	operator := f.releaseWithSupersededPermit(false)
	f.removeFiles(filepath.Join(operator.getRunDirectory(), "*.applied"))
	operator.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
	f.runCommand("down a")
	operator.runCommand("ledger restore a")
	f.startWaitingLedger("a")
	operator.runCommand("ledger finish-restore a")
	f.requireNextID("a/b/inbox/30000000000001")
}

func (f *fixture) loadOperatorCredentials() *keys.Credentials {
	f.t.Helper()
	credentials, err := f.Directory.LoadProcessCredentials(netdir.OperatorTool)
	f.RequireNoError(err)
	return credentials
}

// spendPermitOnly leaves the directory as after a kill of finish-restore before its first request.
func (f *fixture) spendPermitOnly() {
	f.t.Helper()
	current := f.LoadRegistry()
	record, credentials := current.GetLedgerByName("a"), f.loadOperatorCredentials()
	var processes netdir.ReplicaProcesses
	testnet.WaitUntil(f.t, "every replica of a answers", func() bool {
		processes = netdir.MapReplicaProcesses(deploy.ListReplicaStatuses(f.t.Context(), credentials, current, record.ID))
		return len(processes) == len(current.GetValidators(record.ID).Members)
	})
	f.RequireNoError(f.Directory.SaveRestoreProcesses("a", record.Incarnation, processes))
	_, err := f.Directory.ConsumeRestorePermit("a", record.Incarnation)
	f.RequireNoError(err)
}

func TestInterruptedFinishRestoreContinuesWhileAMajorityHasKeptRunning(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	operator := f.restoreFromOtherDirectory()
	f.startWaitingLedger("a")
	operator.spendPermitOnly()
	f.runCommand("down a-r1")
	f.startWaitingLedger("a")
	operator.runCommand("ledger finish-restore a")
	f.requireNextID("a/b/inbox/10000000000001")
}

func TestKnownIssueRestartDuringFinishRestoreNeedsAnotherRestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	operator := f.restoreFromOtherDirectory()
	f.startWaitingLedger("a")
	operator.spendPermitOnly()
	f.runCommand("down a")
	f.startWaitingLedger("a")
	isRefused := operator.Run("ledger", "finish-restore", "a").ExitCode != 0
	if isRefused {
		operator.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
		f.runCommand("down a")
		operator.runCommand("ledger restore a")
		f.copyTree(operator.Directory.GetRevisionsDirectory(), f.Directory.GetRevisionsDirectory())
		f.startWaitingLedger("a")
		operator.runCommand("ledger finish-restore a")
		f.requireNextID("a/b/inbox/20000000000001")
	}
	knownissue.Expect(t, isRefused, "finish-restore refuses replicas that have restarted since it spent the permit")
}

// No replica gets the first announcement, as if their leader had lost it in a truncation of the logs.
func TestAnnouncedPermitIsOfferedUntilItsIncarnationStarts(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	operator := f.restoreFromOtherDirectory()
	f.startWaitingLedger("a")
	operator.spendPermitOnly()
	current := operator.LoadRegistry()
	record, credentials := current.GetLedgerByName("a"), operator.loadOperatorCredentials()
	deploy.AnnounceSpentPermit(t.Context(), operator.Directory, credentials, current, record, false)
	testnet.WaitUntil(t, "a serves", func() bool {
		statuses := deploy.ListReplicaStatuses(t.Context(), credentials, current, record.ID)
		return slices.ContainsFunc(statuses, func(status netdir.ReplicaStatus) bool { return status.Leader })
	})
	f.requireNextID("a/b/inbox/10000000000001")
}

// undoRevisionSave leaves the directory as after a kill before the save of its only revision, which is a restore.
func (f *fixture) undoRevisionSave() {
	f.t.Helper()
	signed := f.LoadRegistry().Revisions()[0]
	f.RequireNoError(os.WriteFile(f.Directory.GetProposalPath(), signed, 0o600))
	f.removeFiles(filepath.Join(f.Directory.GetRevisionsDirectory(), "*"))
}

// A sequencer commits its own restore only if `registry resume` proposes an interrupted restore of every ledger.
func TestResumeRepeatsNoSpentPermitToARolledBackSequencer(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	sequencer := f.LoadRegistry().GetSequencer().Name
	f.runCommand("down")
	f.copyTree(filepath.Join(string(f.Directory), "data"), f.backupDirectory)
	operator := f.copyOperatorDirectory()
	operator.runCommand("ledger restore a b")
	operator.undoRevisionSave()
	operator.removeFiles(filepath.Join(operator.getRunDirectory(), "*.restore-permit.*"))
	f.runCommand("up a b")
	operator.runCommand("registry resume")
	operator.undoRevisionSave()

	f.runCommand("down")
	f.removeFiles(filepath.Join(f.Directory.GetRevisionsDirectory(), "*"))
	f.RequireNoError(os.RemoveAll(filepath.Join(string(f.Directory), "data")))
	f.copyTree(f.backupDirectory, filepath.Join(string(f.Directory), "data"))
	f.removeFiles(filepath.Join(string(f.Directory), "data", "*", "ORIGIN")) // The copies now resemble snapshots of volumes.
	f.runCommand("up a b")
	testnet.WaitUntil(t, sequencer+" refuses the revision", func() bool {
		result := operator.Run("registry", "resume", "--timeout", "1s")
		if operator.LoadRegistry().Revision() > 0 {
			t.Fatalf("%s has started incarnation 1 for the second time: %+v", sequencer, result)
		}
		return strings.Contains(result.Stderr, "waits for its permit")
	})

	f.runCommand("down")
	operator.runCommand("ledger restore a b")
	f.copyTree(operator.Directory.GetRevisionsDirectory(), f.Directory.GetRevisionsDirectory())
	f.Run("up", "a", "b", "--timeout", "1s")
	operator.runCommand("ledger finish-restore a b")
	f.runCommand("up")
	f.requireNextID("a/b/inbox/20000000000001")
}

// The directory is as a copy from between the spending of the permit and the record that the restore is applied.
func TestReplicasIgnoreAPermitThatWasSpentBeforeTheirStart(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.releaseWithSupersededPermit(true)
	f.runCommand("down a")
	f.removeFiles(filepath.Join(f.getRunDirectory(), "*.applied"))
	f.startWaitingLedger("a")
	f.waitForFinding("waits for the permit of that restore")
	f.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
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

// Each case leaves the directory as after a kill. finish-restore must ask for another restore, which must succeed.
func TestRestoreCanBeRepeatedAfterAKill(t *testing.T) {
	t.Parallel()
	getPermitPath := func(f *fixture) string { return filepath.Join(f.getRunDirectory(), "a.restore-permit.1") }
	for name, interrupt := range map[string]func(f *fixture){
		"before the revision is saved": func(f *fixture) {
			f.undoRevisionSave()
			f.removeFiles(getPermitPath(f))
		},
		"before the permit":          func(f *fixture) { f.removeFiles(getPermitPath(f)) },
		"while the permit is edited": func(f *fixture) { f.RequireNoError(os.Truncate(getPermitPath(f), 0)) },
		"after the permit is consumed": func(f *fixture) {
			_, err := f.Directory.ConsumeRestorePermit("a", 1)
			f.RequireNoError(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			f.requireExecution()
			f.stopRelayers()
			f.backUpDisks()
			f.rollBackDisks()
			f.runCommand("ledger restore a")
			interrupt(f)
			f.startWaitingLedger("a")
			f.requireFailure("`hopgate ledger restore a`", "ledger finish-restore a")
			f.runCommand("down a")
			f.runCommand("ledger restore a")
			f.runCommand("up a")
			f.requireNextID("a/b/inbox/20000000000001")
		})
	}
}
