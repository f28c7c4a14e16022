package virtualnet_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// toFileCopies returns disks as a backup that copies files has them. Otherwise a backup is a volume snapshot.
func toFileCopies(disks backup) backup {
	copies := backup{}
	for name, disk := range disks {
		copies[name] = disk.CopyFiles()
	}
	return copies
}

// requireAwaitedRestore checks that the ledger id does not serve for duration, although the operator skips all ledgers.
func (n *pair) requireAwaitedRestore(id ir.LedgerID, duration time.Duration) {
	n.t.Helper()
	isServing := func() bool { return n.GetLeader(id) != "" && !n.GetGateway(id).IsStopped() }
	for range 2 {
		if n.World.RunUntil(isServing, duration/2) {
			n.t.Fatalf("ledger %d serves, expected it to await a restore", id)
		}
		name, blockers := n.findWaitingLeader(id)
		if len(blockers) == 0 || blockers[0] != (witness.Blocker{Ledger: id, Reason: witness.BlockCopy}) {
			n.t.Fatalf("ledger %d waits for %+v, expected BlockCopy", id, blockers)
		}
		n.World.Post(name, func() { n.GetReplica(name).SkipWitnesses([]ir.LedgerID{alpha, beta}) })
	}
}

// startCopiedAlpha returns a pair whose alpha runs on file copies that lack the message lost, of which beta knows
// nothing. originals has the message.
func startCopiedAlpha(t *testing.T) (n *pair, lost ir.MessageID, originals backup) {
	t.Helper()
	n, disks := startWithoutCheckpoints(t, "committee")
	n.powerOff(n.listRelayers())
	lost, originals = n.saveMessage(alpha, "lost"), n.backUpAlpha()
	n.World.Filter = nil
	n.restartFrom(toFileCopies(disks))
	n.requireAwaitedRestore(alpha, 20*time.Second)
	return n, lost, originals
}

func (n *pair) requireSaved(id ir.MessageID) {
	n.t.Helper()
	if next := n.saveMessage(alpha, "next"); next.Sequence != id.Sequence+1 {
		n.t.Fatalf("the next message is %v, expected the successor of %v", next, id)
	}
}

func TestCopiesOfEveryLedgerDoNotServe(t *testing.T) {
	t.Parallel()
	n := startPair(t, "light_client")
	n.exchangeMessages()
	disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta))...)
	n.exchangeMessages()
	n.restartFrom(toFileCopies(disks))
	n.startAll(n.listRelayers())
	n.requireAwaitedRestore(alpha, time.Minute)
	n.requireAwaitedRestore(beta, time.Minute)
}

func TestCopiesAwaitARestoreAcrossRestartsAndElections(t *testing.T) {
	t.Parallel()
	n, _, _ := startCopiedAlpha(t)
	n.startAll(n.listReplicas(alpha))
	n.requireAwaitedRestore(alpha, 20*time.Second)
	for _, name := range n.listReplicas(alpha) {
		n.World.PowerOff(name)
		n.Disks[name] = storagetest.NewMemoryDisk(false)
		n.Start(name)
		n.requireAwaitedRestore(alpha, 20*time.Second)
	}
	n.requireServiceAfterRestore()
}

func TestRunningCopiesGetTheirRestoreFromAWitness(t *testing.T) {
	t.Parallel()
	n, _, _ := startCopiedAlpha(t)
	n.signRestore(beta)
	n.waitForLeader(alpha)
	if id := n.saveMessage(alpha, "other"); id.Sequence != ir.IncarnationSpan+1 {
		t.Fatalf("the first message after the restore is %v, expected the first of incarnation 1", id)
	}
}

// finishRestore repeats FinishRestore on the leaders of alpha that wait for it, for up to timeout, as the command does.
func (n *pair) finishRestore(incarnation ir.Incarnation, isConsumed bool, timeout time.Duration) {
	for ; timeout > 0; timeout -= time.Second {
		for _, name := range n.listReplicas(alpha) {
			if replica := n.GetReplica(name); replica != nil {
				if status := replica.GetStatus(); status.LeaderName == name && (status.AwaitsRestore || status.AwaitsPermit) {
					n.World.Post(name, func() { replica.FinishRestore(incarnation, isConsumed) })
				}
			}
		}
		n.World.RunFor(time.Second)
	}
}

func TestOriginalsStartNoIncarnationBeforeItsPermitIsSpent(t *testing.T) {
	for _, test := range []struct{ isDown, isKnownAtStart, isForced bool }{
		{}, {isDown: true}, {isDown: true, isKnownAtStart: true}, {isDown: true, isKnownAtStart: true, isForced: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "committee")
			n.exchangeMessages()
			replicas := n.listReplicas(alpha)
			n.lacksPermit, n.isForced = true, test.isForced
			n.startAll(replicas)
			n.waitForLeader(alpha)
			if test.isDown {
				n.powerOff(replicas)
			}
			n.signRestore(beta)
			for _, name := range replicas {
				if test.isKnownAtStart {
					n.SetRegistry(name, n.current)
				}
				if test.isDown {
					n.Start(name)
				}
			}
			n.World.RunFor(20 * time.Second)
			awaitsPermit := false
			for _, name := range replicas {
				status := n.GetReplica(name).GetStatus()
				if awaitsPermit = awaitsPermit || status.AwaitsPermit; status.Incarnation > 0 || status.Leader && test.isDown {
					t.Fatalf("the status of %s is %+v, expected it to wait in incarnation 0", name, status)
				}
			}
			if !awaitsPermit {
				t.Fatal("no replica has AwaitsPermit, expected the leader")
			}
			n.finishRestore(1, false, 30*time.Second)
			n.waitForLeader(alpha)
			if id := n.saveMessage(alpha, "other"); id.Sequence != ir.IncarnationSpan+1 {
				t.Fatalf("the first message after the restore is %v, expected the first of incarnation 1", id)
			}
		})
	}
}

// The replicas have waited, so their disks have lost the mark of a copy, when they learn of the restore.
func TestWaitingCopiesNeedThePermitOfTheirRestore(t *testing.T) {
	for _, isKnownAtStart := range []bool{false, true} {
		t.Run(fmt.Sprint("isKnownAtStart=", isKnownAtStart), func(t *testing.T) {
			t.Parallel()
			n, _, _ := startCopiedAlpha(t)
			n.lacksPermit = true
			n.powerOff(n.listReplicas(alpha))
			n.signRestore(beta)
			for _, name := range n.listReplicas(alpha) {
				if isKnownAtStart {
					n.SetRegistry(name, n.current)
				}
			}
			n.startAll(n.listReplicas(alpha))
			n.requireAwaitedRestore(alpha, 20*time.Second)
			n.finishRestore(1, false, 20*time.Second)
			n.requireAwaitedRestore(alpha, 20*time.Second)
			n.finishRestore(2, true, 20*time.Second)
			n.requireAwaitedRestore(alpha, 20*time.Second)
			n.finishRestore(1, true, time.Minute)
			n.waitForLeader(alpha)
			if id := n.saveMessage(alpha, "other"); id.Sequence != ir.IncarnationSpan+1 {
				t.Fatalf("the first message after the restore is %v, expected the first of incarnation 1", id)
			}
		})
	}
}

// The copies have the revision in their logs when they stop, and have not applied it.
func TestForcedRecoveryDuringARestoreSpendsItsPermit(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	n.exchangeMessages()
	n.World.RunFor(time.Second)
	replicas, disks := n.listReplicas(alpha), n.backUpAlpha()
	n.powerOff(slices.Concat(replicas, n.listRelayers()))
	n.signRestore(beta)
	n.restartFrom(toFileCopies(disks))
	revision := n.current.Revisions()[n.current.Revision()-1]
	n.waitUntil("every log has the revision", func() bool {
		return !slices.ContainsFunc(replicas, func(name string) bool { return !hasInLog(n.Disks[name].Log(), revision) })
	})
	n.isForced = true
	n.startAll(replicas)
	n.saveMessage(alpha, "lost")
	n.isForced = false
	n.restartFrom(toFileCopies(disks))
	n.requireAwaitedRestore(alpha, time.Minute)
}

// Only the first leader runs from the permit's directory, and it stays down through the forced recovery.
func TestForcedRecoveryWithoutThePermitDirectoryLeavesNoPermit(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	n.exchangeMessages()
	n.World.RunFor(time.Second)
	replicas, disks := n.listReplicas(alpha), n.backUpAlpha()
	n.powerOff(slices.Concat(replicas, n.listRelayers()))
	n.signRestore(beta)
	n.restartFrom(toFileCopies(disks))
	revision := n.current.Revisions()[n.current.Revision()-1]
	n.waitUntil("every log has the revision", func() bool {
		return !slices.ContainsFunc(replicas, func(name string) bool { return !hasInLog(n.Disks[name].Log(), revision) })
	})
	n.isForced, n.lacksPermit = true, true
	n.startAll(replicas)
	n.saveMessage(alpha, "lost")
	n.isForced, n.lacksPermit = false, false
	n.restartFrom(toFileCopies(disks))
	n.requireAwaitedRestore(alpha, time.Minute)
}

// Another directory has restored the ledger again, and that incarnation may have served.
func TestPermitOfASupersededRestoreReleasesNoCopies(t *testing.T) {
	t.Parallel()
	n, _, _ := startCopiedAlpha(t)
	n.lacksPermit = true
	n.powerOff(n.listReplicas(alpha))
	n.signRestore(beta)
	n.signRestore(beta)
	for _, name := range n.listReplicas(alpha) {
		n.SetRegistry(name, n.current)
	}
	n.startAll(n.listReplicas(alpha))
	n.requireAwaitedRestore(alpha, 20*time.Second)
	n.finishRestore(1, true, 20*time.Second)
	n.finishRestore(2, false, 20*time.Second)
	n.requireAwaitedRestore(alpha, 20*time.Second)
	n.finishRestore(2, true, time.Minute)
	n.waitForLeader(alpha)
	if id := n.saveMessage(alpha, "other"); id.Sequence != 2*ir.IncarnationSpan+1 {
		t.Fatalf("the first message after the restores is %v, expected the first of incarnation 2", id)
	}
}

// One replica hears that permit 2 is spent, and misses that incarnation 2 serves. It keeps running while the others
// return to copies, which the permit of the superseded restore releases.
func TestSpentPermitEndsWithItsHistory(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	n.exchangeMessages()
	n.lacksPermit = true
	replicas := n.listReplicas(alpha)
	n.startAll(replicas)
	n.waitForLeader(alpha)
	survivor := n.GetLeader(alpha)
	others := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return name == survivor })
	n.powerOff(n.listRelayers())
	disks := n.copyDisks(others...)
	n.World.Post(survivor, func() { n.GetReplica(survivor).FinishRestore(2, false) })
	n.saveMessage(alpha, "last")
	n.restartFrom(toFileCopies(disks))
	n.World.RunFor(20 * time.Second)
	n.signRestore(beta)
	n.finishRestore(1, true, time.Minute)
	for n.waitForLeader(alpha); n.GetLeader(alpha) != survivor; n.waitForLeader(alpha) {
		if len(others) == 0 {
			t.Fatalf("%s leads, expected %s", n.GetLeader(alpha), survivor)
		}
		others = others[1:]
		n.Start(n.GetLeader(alpha))
		n.World.RunFor(5 * time.Second)
	}
	n.signRestore(beta)
	n.requireCode(ir.CodeUnavailable, alpha, &ir.RevisionTransaction{Revision: n.current.Revisions()[n.current.Revision()-1]})
}

func hasInLog(log storage.Log, data []byte) bool {
	base, _ := log.GetBase()
	if base == log.GetLastIndex() {
		return false
	}
	entries, _ := log.Read(base+1, log.GetLastIndex()+1, math.MaxUint64)
	return slices.ContainsFunc(entries, func(entry storage.Entry) bool { return bytes.Contains(entry.Data, data) })
}

func TestCopiesOrderNoRevisionForTheRestoreOfAnotherLedger(t *testing.T) {
	t.Parallel()
	n, _, _ := startCopiedAlpha(t)
	name, _ := n.findWaitingLeader(alpha)
	n.World.Post(name, func() { _, _ = n.GetReplica(name).SkipRestoredWitnesses([]ir.LedgerID{beta}, 0) })
	if n.World.RunUntil(func() bool { return n.GetReplica(name).GetStatus().AcceptsRevisions }, 10*time.Second) {
		t.Fatal("alpha accepts revisions, although it may have lost some")
	}
}

func TestCopiesNeedAnotherRestoreAfterTheirFirstHasServed(t *testing.T) {
	t.Parallel()
	n, disks := startWithoutCheckpoints(t, "committee")
	n.powerOff(slices.Concat(n.listRelayers(), n.listReplicas(alpha)))
	for _, expected := range []ir.Incarnation{1, 2} {
		record := *n.current.GetLedger(alpha)
		record.Incarnation = expected
		n.installRevision(beta, registry.Records{Ledgers: []registry.Ledger{record}})
		for _, name := range n.listReplicas(alpha) {
			n.SetRegistry(name, n.current)
		}
		n.restartFrom(toFileCopies(disks))
		n.waitForLeader(alpha)
		if id := n.saveMessage(alpha, "other"); id.Sequence != expected.GetOffset()+1 {
			t.Fatalf("the first message is %v, expected the first of incarnation %d", id, expected)
		}
		n.restartFrom(toFileCopies(disks))
		n.requireAwaitedRestore(alpha, 20*time.Second)
	}
}

func TestForcedRecoveryServesFromCopies(t *testing.T) {
	for _, hasWaited := range []bool{false, true} {
		for _, startedCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("hasWaited=%t/startedCount=%d", hasWaited, startedCount), func(t *testing.T) {
				t.Parallel()
				n := startPair(t, "light_client")
				last, _ := n.exchangeMessages()
				n.World.RunFor(time.Second)
				n.restartFrom(toFileCopies(n.backUpAlpha()))
				if hasWaited {
					n.requireAwaitedRestore(alpha, 20*time.Second)
				}
				n.powerOff(n.listReplicas(alpha))
				n.isForced, n.lostReplicas = true, n.listReplicas(alpha)[startedCount:]
				n.startAll(n.listReplicas(alpha)[:startedCount])
				n.requireSaved(last)
				n.isForced = false
				n.startAll(n.listReplicas(alpha))
				n.exchangeMessages()
			})
		}
	}
}

func TestForcedCopiesWaitForASilentOriginal(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestored=%t", isRestored), func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "committee")
			n.exchangeMessages()
			n.powerOff(n.listRelayers())
			replicas := n.listReplicas(alpha)
			copies := toFileCopies(n.copyDisks(replicas[:4]...))
			last := n.saveMessage(alpha, "last")
			n.World.RunFor(time.Second)
			if n.powerOff(replicas); isRestored {
				n.signRestore(beta)
				for _, name := range replicas {
					n.SetRegistry(name, n.current)
				}
			}
			n.isForced = true
			n.restartFrom(copies)
			if n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, time.Minute) {
				t.Fatalf("alpha serves without %s", replicas[4])
			}
			if n.Start(replicas[4]); isRestored {
				last.Sequence++
				n.startAll(n.listRelayers())
				n.requireRestoreWithout(last)
			} else {
				n.requireSaved(last)
			}
		})
	}
}

// alpha has five replicas, so three originals intersect every majority.
func TestOnlyTooFewOriginalsAwaitARestore(t *testing.T) {
	for _, test := range []struct {
		copyCount, emptyCount int
		restartsAll           bool
	}{{2, 0, false}, {2, 0, true}, {1, 1, true}, {3, 0, false}, {3, 0, true}, {1, 2, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "committee")
			n.exchangeMessages()
			n.powerOff(n.listRelayers())
			replicas := n.listReplicas(alpha)
			disks := toFileCopies(n.copyDisks(replicas[:test.copyCount]...))
			for _, name := range replicas[test.copyCount:][:test.emptyCount] {
				disks[name] = storagetest.NewMemoryDisk(false)
			}
			last := n.saveMessage(alpha, "last")
			if n.restartFrom(disks); test.restartsAll {
				n.startAll(replicas)
			}
			if len(disks) >= 3 {
				n.World.RunFor(5 * time.Second)
				n.requireAwaitedRestore(alpha, 20*time.Second)
				return
			}
			n.requireSaved(last)
		})
	}
}

func TestMoveOfOneReplicaAfterTheOtherNeedsNoOperator(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	last, _ := n.exchangeMessages()
	for _, name := range n.listReplicas(alpha) {
		n.restartFrom(toFileCopies(n.copyDisks(name)))
		n.waitUntil(name+" is current", func() bool { return n.GetReplica(name) != nil && n.GetReplica(name).Peek() != nil })
	}
	n.startAll(n.listReplicas(alpha))
	n.requireSaved(last)
}

func TestOriginalsThatReturnKeepTheirBlocks(t *testing.T) {
	for _, isCopyLate := range []bool{false, true} {
		t.Run(fmt.Sprintf("isCopyLate=%t", isCopyLate), func(t *testing.T) {
			t.Parallel()
			n, last, originals := startCopiedAlpha(t)
			replicas := n.listReplicas(alpha)
			kept := n.copyDisks(replicas[3:]...)
			n.powerOff(replicas)
			if n.restartFrom(originals); isCopyLate {
				n.waitForLeader(alpha)
				n.World.Filter = func(from, to string, _ []byte) bool { return from != replicas[3] || to != replicas[4] }
				delete(kept, replicas[3]) // Its poll cannot end, so it gets a fence.
			}
			n.restartFrom(kept)
			n.World.RunFor(10 * time.Second)
			n.requireSaved(last)
			if _, count := n.Disks[replicas[4]].CountSetAside(); count != 1 || n.GetReplica(replicas[4]).Peek() == nil {
				t.Fatalf("%s has %d abandoned generations, expected it to be current with 1", replicas[4], count)
			}
		})
	}
}

func TestOriginalsThatReturnWhileAMinorityRunsOnCopiesServe(t *testing.T) {
	for _, originalCount := range []int{3, 4} {
		t.Run(fmt.Sprintf("originalCount=%d", originalCount), func(t *testing.T) {
			t.Parallel()
			n, last, originals := startCopiedAlpha(t)
			running := n.listReplicas(alpha)[originalCount:]
			for _, name := range running {
				delete(originals, name)
			}
			n.restartFrom(originals)
			n.requireSaved(last)
			for _, name := range running {
				n.waitUntil(name+" is current", func() bool { return n.GetReplica(name).Peek() != nil })
				if _, count := n.Disks[name].CountSetAside(); count != 1 {
					t.Errorf("%s has %d abandoned generations, expected 1", name, count)
				}
			}
		})
	}
}

func TestCopiesDoNotServeWhileARelayerHoldsALostBatch(t *testing.T) {
	t.Parallel()
	n, disks := startWithoutCheckpoints(t, "committee")
	n.withholdBatch()
	n.restartFrom(toFileCopies(disks))
	n.requireAwaitedRestore(alpha, 5*time.Minute)
}

// Neither a skip, a forgery nor a revocation can erase the reason for the wait, because no witness has it.
func TestCopiesDoNotServeAfterTheEvidenceIsDismissed(t *testing.T) {
	for _, protocol := range []string{"committee", "optimistic"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			n, disks := startWithoutCheckpoints(t, protocol)
			n.waitForAdmittedBatch()
			n.powerOff(n.listRelayers())
			n.World.RunFor(time.Second)
			if protocol == "optimistic" {
				stolen := n.addSecondEpoch(*n.forgeClaim(), func(first *registry.Epoch) { first.Revoked = true })
				n.installRevision(beta, registry.Records{KeySets: []registry.KeySet{stolen}})
			}
			n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
			n.restartFrom(toFileCopies(disks))
			n.requireAwaitedRestore(alpha, time.Minute)
			n.World.Heal()
			n.requireAwaitedRestore(alpha, time.Minute)
		})
	}
}

func TestRestartDuringAForcedRecoveryFromCopiesDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	last, _ := n.exchangeMessages()
	n.World.RunFor(time.Second)
	replicas := n.listReplicas(alpha)
	n.isForced = true
	n.restartFrom(toFileCopies(n.backUpAlpha()))
	log := n.Disks[replicas[0]].Log()
	lastIndex := log.GetLastIndex()
	n.waitUntil("the new history has an entry", func() bool { return log.GetLastIndex() > lastIndex })
	n.isForced = false
	n.startAll(replicas)
	n.requireSaved(last)
}

func TestMembersThatMissedTheRestoreCountAsOriginals(t *testing.T) {
	t.Parallel()
	n, _, _ := startCopiedAlpha(t)
	replicas := n.listReplicas(alpha)
	leader, _ := n.findWaitingLeader(alpha)
	followers := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return name == leader })
	n.World.Partition(followers[:2], append([]string{leader}, followers[2:]...))
	n.signRestore(beta)
	n.waitForLeader(alpha)
	last := n.saveMessage(alpha, "last")
	n.powerOff(replicas)
	n.World.Heal()
	n.Disks[leader] = n.Disks[leader].CopyFiles()
	n.startAll(replicas)
	n.waitForLeader(alpha)
	n.requireSaved(last)
}

// One member gets the answers of three peers from before they accept the restore, and that of the fourth with an entry
// of the new history. Some frameCount ends the fourth's frames between the two rounds of that poll.
func TestOutdatedAnswersOfCopiesDoNotUndoARestore(t *testing.T) {
	for frameCount := range 12 {
		t.Run(fmt.Sprintf("frameCount=%d", frameCount), func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "committee")
			n.callAlpha()
			replicas := n.listReplicas(alpha)
			disks := toFileCopies(n.backUpAlpha())
			n.powerOff(replicas)
			n.signRestore(beta)
			for _, name := range replicas {
				n.SetRegistry(name, n.current)
			}
			n.restartFrom(disks)
			polling, late, remainingCount := replicas[0], replicas[1], frameCount
			n.World.Filter = func(from, to string, _ []byte) bool {
				if to != polling || !slices.Contains(replicas, from) {
					return true
				}
				log := n.Disks[from].Log()
				switch {
				case from != late:
					return n.Disks[from].IsCopy()
				case log.GetHardState().Term < ir.IncarnationSpan || log.GetTerm(log.GetLastIndex()) > ir.IncarnationSpan:
					return true
				}
				remainingCount--
				return remainingCount >= 0
			}
			n.World.RunFor(5 * time.Second)
			n.World.Filter = nil
			n.World.RunFor(5 * time.Second)
			n.waitForLeader(alpha)
		})
	}
}

// Old copies start once on every replica. The disk of one then returns, with a later message.
func TestCopiesThatHaveRunDoNotHideASurvivor(t *testing.T) {
	for _, remedy := range []string{"restore before the start", "restore after the start", "forced recovery"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "committee")
			n.exchangeMessages()
			n.powerOff(n.listRelayers())
			replicas := n.listReplicas(alpha)
			copies := toFileCopies(n.copyDisks(replicas...))
			last := n.saveMessage(alpha, "last")
			n.World.RunFor(time.Second)
			survivor := n.copyDisks(replicas[3])
			n.restartFrom(copies)
			n.requireAwaitedRestore(alpha, time.Minute)
			n.closeReplicas(replicas)
			n.Disks[replicas[3]] = survivor[replicas[3]]
			if n.isForced = remedy == "forced recovery"; remedy == "restore before the start" {
				n.signRestore(beta)
				for _, name := range replicas {
					n.SetRegistry(name, n.current)
				}
			}
			if n.startAll(replicas); n.isForced {
				n.requireSaved(last)
				return
			}
			if remedy == "restore after the start" {
				n.requireAwaitedRestore(alpha, time.Minute)
				n.signRestore(beta)
			}
			last.Sequence++
			n.startAll(n.listRelayers())
			n.requireRestoreWithout(last)
		})
	}
}
