package virtualnet_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/ir"
)

// startSizedChain starts the chain alpha, beta, gamma, in which beta has betaCount replicas.
func startSizedChain(t *testing.T, betaCount int) *pair {
	t.Helper()
	n := startTopology(t, fmt.Sprintf(`
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: %d, finality_delay_ms: 200}
  - {name: gamma, replicas: 4, finality_delay_ms: 200}
links: [{between: [alpha, beta], protocol: light_client}, {between: [beta, gamma], protocol: light_client}]`,
		betaCount))
	n.exchangeMessages()
	n.sendFromBetaToGamma()
	return n
}

func (n *pair) sendFromBetaToGamma() {
	n.t.Helper()
	send := &ir.Send{Destination: gamma, Application: "inbox", Payload: []byte("x")}
	n.waitForExecution(n.submitTransaction(beta, n.SignOperations(beta, send)).Results[0].Sent[0])
}

// restartChainWithout cuts the power of all processes, replaces disks, and starts the replicas that are not in missing.
func (n *pair) restartChainWithout(disks backup, missing ...string) {
	replicas := slices.Concat(n.listReplicas(alpha), n.listReplicas(beta), n.listReplicas(gamma))
	n.powerOff(slices.Concat(replicas, n.listRelayers()))
	for name, disk := range disks {
		n.Disks[name] = disk.Clone()
		if disk.IsCopy() {
			n.requireNoError(n.Disks[name].MarkCopy())
		}
	}
	n.startAll(slices.DeleteFunc(replicas, func(name string) bool { return slices.Contains(missing, name) }))
}

func (n *pair) requireAlphaNeverServes() {
	n.t.Helper()
	if n.World.RunUntil(func() bool { return n.GetGateway(alpha) != nil && !n.isAlphaStopped() }, time.Minute) {
		n.t.Fatal("alpha serves, expected it to wait or to stop")
	}
}

func TestWitnessesWithoutAMemberAnswerFromTheirDisks(t *testing.T) {
	for _, replicaCount := range []int{4, 6} {
		for _, missingIndex := range []int{0, replicaCount - 1} {
			t.Run(fmt.Sprintf("replicaCount=%d,missingIndex=%d", replicaCount, missingIndex), func(t *testing.T) {
				t.Parallel()
				n := startSizedChain(t, replicaCount)
				last := n.saveMessage(alpha, "last")
				missing := []string{n.listReplicas(beta)[missingIndex], n.listReplicas(gamma)[1]}
				n.restartChainWithout(nil, missing...)
				if !n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, 10*time.Second) {
					t.Fatal("alpha does not serve within 10 s")
				}
				n.requireSaved(last)
				if n.GetLeader(beta) != "" || n.GetLeader(gamma) != "" {
					t.Fatal("a ledger serves without one of its members")
				}
				n.startAll(slices.Concat(missing, n.listRelayers()))
				n.waitForExecution(last)
				n.exchangeMessages()
			})
		}
	}
}

// A minority of old disks and the missing member can be all the holders of an entry. See getWitnessDiskCount.
func TestKnownIssueWitnessOfOddSizeWithoutAMemberStopsItsNeighbours(t *testing.T) {
	for _, replicaCount := range []int{5, 7} {
		t.Run(fmt.Sprint("replicaCount=", replicaCount), func(t *testing.T) {
			t.Parallel()
			n := startSizedChain(t, replicaCount)
			n.restartChainWithout(nil, n.listReplicas(beta)[0])
			isServing := n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, time.Minute)
			knownissue.Expect(t, !isServing, "a ledger with all its members waits for a witness that misses one")
		})
	}
}

// Only the silent member and one other have the evidence, which no stored state has yet.
func TestOneIntactDiskOfAWitnessShowsARollback(t *testing.T) {
	for intactIndex := 1; intactIndex < 4; intactIndex++ {
		t.Run(fmt.Sprint("intactIndex=", intactIndex), func(t *testing.T) {
			t.Parallel()
			n := startSizedChain(t, 4)
			replicas := n.listReplicas(beta)
			disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), replicas[1:intactIndex], replicas[intactIndex+1:])...)
			n.waitForExecution(n.saveMessage(alpha, "lost"))
			n.restartChainWithout(disks, replicas[0])
			n.requireAlphaNeverServes()
			n.waitForAlphaStop()
		})
	}
}

func TestWitnessNeedsEnoughOriginalDisksToAnswer(t *testing.T) {
	for name, replaceDisk := range map[string]func(*storagetest.MemoryDisk) *storagetest.MemoryDisk{
		"copy":  (*storagetest.MemoryDisk).CopyFiles,
		"empty": func(*storagetest.MemoryDisk) *storagetest.MemoryDisk { return storagetest.NewMemoryDisk(false) },
	} {
		for _, index := range []int{1, 3} {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				t.Parallel()
				n := startSizedChain(t, 4)
				n.World.RunFor(5 * time.Second)
				replicas := n.listReplicas(beta)
				n.restartChainWithout(backup{replicas[index]: replaceDisk(n.Disks[replicas[index]])}, replicas[0])
				n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
			})
		}
	}
}

func TestAnswerFromDisksCountsOnlyIfTheirOwnWitnessAgrees(t *testing.T) {
	t.Parallel()
	n := startSizedChain(t, 4)
	disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta))...)
	n.exchangeMessages()
	n.sendFromBetaToGamma()
	n.restartChainWithout(disks, n.listReplicas(beta)[0])
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockWaiting})
}

func TestMissingMemberOfAWitnessStopsALedgerWhenItReturns(t *testing.T) {
	t.Parallel()
	n := startSizedChain(t, 4)
	n.World.RunFor(5 * time.Second)
	replicas := n.listReplicas(beta)
	disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), replicas[1:])...)
	n.World.Partition(n.listReplicas(gamma), n.listRelayers()) // gamma sees nothing of the blocks that beta loses.
	n.waitForExecution(n.saveMessage(alpha, "lost"))
	n.restartChainWithout(disks, replicas[0])
	n.World.Heal()
	n.waitForLeader(alpha)
	n.World.RunFor(2 * time.Minute)
	n.Start(replicas[0])
	n.waitForAlphaStop()
}

func TestTimeOfAWitnessWithoutALeaderIsCompared(t *testing.T) {
	for _, wrong := range [][]ir.LedgerID{{alpha}, {alpha, beta}} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			t.Parallel()
			n := startSizedChain(t, 4)
			n.restartChainWithout(nil, n.listReplicas(beta)[0])
			for _, id := range wrong {
				n.setClocks(id, time.Hour)
			}
			reason := []witness.BlockReason{witness.BlockClock, witness.BlockWaiting}[len(wrong)-1]
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: reason})
			for _, id := range wrong {
				n.setClocks(id, 0)
			}
			n.waitForLeader(alpha)
			n.requireTimeOffset(alpha, 0)
		})
	}
}
