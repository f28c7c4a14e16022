package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
)

func TestForcedRestoreReportsTheWaitForATruncation(t *testing.T) {
	g := newTestGroup(t, 1, 4, nil)
	g.rollBack(g.backUp(), g.replicas...)
	g.config.LostReplicas = getNames(g.replicas[3])
	for _, replica := range g.replicas[:2] {
		replica.knownIncarnation, replica.isForced = 1, true
	}
	// The third replica answers polls and does not truncate its log.
	g.world.Filter = func(_, to string, frame []byte) bool {
		return to != g.replicas[2].name || frame[0] != group.FramePollReply
	}
	g.start(g.replicas[:3]...)
	g.world.RunFor(15 * time.Second)
	if status := g.replicas[0].GetStatus(); status.RecoveryWait != recovery.WaitTruncation {
		t.Fatalf("the status is %+v, expected a wait for %s", status, recovery.WaitTruncation)
	}
}
