package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

func TestRestoreOfTheOnlyWitnessCommitsNoTimeAheadOfTheOperator(t *testing.T) {
	t.Parallel()
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.powerOff(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.setClocks(beta, time.Hour)
	n.startAll(n.listReplicas(beta))
	for _, offset := range []time.Duration{time.Hour, 0} {
		n.setClocks(beta, offset)
		for range 5 { // The command repeats its request.
			n.skipRestoredWitness(beta, alpha)
			n.World.RunFor(time.Second)
		}
		if err := n.submitToWaitingLeader(beta, n.newRestoreRevision(alpha)); (err == nil) != (offset == 0) {
			t.Fatalf("with a clock offset of %s, the restore has the refusal %v", offset, err)
		}
	}
	n.startAll(n.listReplicas(alpha))
	n.saveMessage(beta, "after the restore")
	if lead := n.getOverview(beta).Time.Sub(ir.Time(n.World.Now().UnixMilli())); lead > 0 {
		t.Errorf("the last block's time is %d ms ahead of the corrected clocks, expected at most 0", lead)
	}
}

func TestSkipOfAWitnessWithASlowTimeKeepsItsRollbackCheck(t *testing.T) {
	t.Parallel()
	n, disks := startWithoutCheckpoints(t, "optimistic")
	n.powerOff(n.listRelayers())
	n.saveMessage(alpha, "lost")
	n.World.RunFor(time.Minute)
	n.powerOff(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.World.RunFor(time.Minute)
	n.setClocks(beta, -30*time.Second)
	n.startAll(n.listReplicas(beta))
	n.restartFrom(disks)
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockClock})
	leader, _ := n.findWaitingLeader(alpha)
	n.World.Post(leader, func() { n.GetReplica(leader).SkipWitnesses([]ir.LedgerID{beta}) })
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
	if _, blockers := n.findWaitingLeader(alpha); !isContradiction(blockers[0]) {
		t.Fatalf("alpha waits for %+v, expected a refusal with rolled_back", blockers)
	}
	n.skipWitness(alpha, beta)
}
