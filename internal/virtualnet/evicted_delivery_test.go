package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger"
)

// detectsRollbackAfterBatches reports whether alpha stops if its skipped witness accepts batchCount new batches, 5 s
// apart, after the lost one and before its first answer.
func detectsRollbackAfterBatches(t *testing.T, batchCount int) bool {
	t.Helper()
	n, disks := startWithoutCheckpoints(t, "committee")
	n.waitForVerdict(n.saveMessage(alpha, "lost"))
	n.powerOff(n.listRelayers())
	n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
	n.restartFrom(disks)
	n.requireWait(alpha, ledger.Blocker{Ledger: beta, Reason: ledger.BlockSilent})
	n.skipWitness(alpha, beta)
	n.World.Filter = nil
	n.startAll(n.listRelayers())
	for range batchCount {
		n.saveMessage(alpha, "other")
		n.World.RunFor(5 * time.Second)
	}
	n.World.Heal()
	return n.World.RunUntil(n.isAlphaStopped, time.Minute)
}

func TestKnownIssueLaterBatchesEvictALostBatch(t *testing.T) {
	t.Parallel()
	if !detectsRollbackAfterBatches(t, 4) {
		t.Fatal("alpha serves after 4 later batches, expected a stop")
	}
	knownissue.Expect(t, !detectsRollbackAfterBatches(t, 12),
		"a rolled-back ledger keeps serving, because its skipped witness has evicted the lost batch")
}
