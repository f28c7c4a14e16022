package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// The seed's bits select whether the group starts for a restore, and whether the others have compacted their logs.
func TestBackupFromBeforeTheFirstBlockCatchesUp(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed/4%2), nil)
		lagging := g.getOthers(g.waitForLeader())[0]
		g.appendFences(1)
		g.world.RunFor(time.Second)
		if _, hasBlock := lagging.log.FindLastBlock(lagging.log.GetLast().Index); hasBlock {
			t.Fatal("the backup has a block")
		}
		g.closeReplicas(lagging)
		backup := lagging.disk.Clone()
		g.start(lagging)
		g.checkConvergence()
		g.closeReplicas(g.replicas...)
		for _, replica := range g.replicas {
			if replica.knownIncarnation = ir.Incarnation(seed & 1); seed&2 != 0 {
				compactDisk(replica.disk, 1)
			}
		}
		lagging.disk = backup
		g.start(g.replicas...)
		g.checkConvergence()
	})
}
