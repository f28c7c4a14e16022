package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
)

// serveWithoutBeta returns when alpha serves from disks and cannot reach its skipped witness. The relayers, which must
// be off, start and reach both.
func (n *pair) serveWithoutBeta(disks backup) {
	n.t.Helper()
	n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
	n.restartFrom(disks)
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
	n.skipWitness(alpha, beta)
	n.World.Filter = nil
	n.startAll(n.listRelayers())
}

// The stop precedes any batch that could evict the lost one.
func TestRelayerBringsTheCertificateOfALostBatchFromASkippedWitness(t *testing.T) {
	for _, protocol := range []string{"light_client", "committee", "optimistic"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			n, disks := startWithoutCheckpoints(t, protocol)
			n.waitForVerdict(n.saveMessage(alpha, "lost"))
			n.powerOff(n.listRelayers())
			n.serveWithoutBeta(disks)
			n.waitUntil("alpha stops", n.isAlphaStopped)
			n.requireStop()
			n.World.Heal()
			n.requireServiceAfterRestore()
		})
	}
}

// detectsRollbackAfterBatches reports whether alpha stops if its skipped witness accepts batchCount new batches,
// interval apart, after the lost one, which has no certificate, and before its first answer. alpha's outage lasts about a minute.
func detectsRollbackAfterBatches(t *testing.T, batchCount int, interval time.Duration) bool {
	t.Helper()
	n, disks := startWithoutCheckpoints(t, "committee")
	n.deliverWithoutCertificates(n.signSend(alpha, "lost"))
	n.serveWithoutBeta(disks)
	for range batchCount {
		n.saveMessage(alpha, "other")
		n.World.RunFor(interval)
	}
	n.World.Heal()
	return n.World.RunUntil(n.isAlphaStopped, time.Minute)
}

func TestBatchesAfterShorterPausesDoNotEvictALostBatch(t *testing.T) {
	t.Parallel()
	for _, batchCount := range []int{4, 12, 80} {
		if !detectsRollbackAfterBatches(t, batchCount, 5*time.Second) {
			t.Errorf("alpha serves after %d later batches, expected a stop", batchCount)
		}
	}
	if !detectsRollbackAfterBatches(t, 4, 130*time.Second) {
		t.Error("alpha serves after 4 later batches with long pauses, expected a stop")
	}
}

func TestKnownIssueLaterBatchesEvictALostBatchWithoutACertificate(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, !detectsRollbackAfterBatches(t, 12, 130*time.Second),
		"a rolled-back ledger keeps serving, because its skipped witness has evicted the lost batch")
}
