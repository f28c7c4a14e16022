package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestChallengedClaimDoesNotDelayARestart(t *testing.T) {
	for name, offsets := range map[string][]ir.Duration{
		"current time": {0}, "future time": {ir.Hour}, "displaced by another": {ir.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "optimistic")
			n.exchangeMessages()
			n.World.RunFor(time.Minute)
			for index, offset := range offsets {
				n.forgeClaimOf(1e6+uint64(index), ir.Time(n.World.Now().UnixMilli()).Add(offset))
				n.World.RunFor(10 * time.Second)
			}
			for range 2 {
				n.startAll(n.listReplicas(beta))
				n.restartFrom(n.backUpAlpha())
				n.callAlpha()
				n.startAll(n.listReplicas(beta))
				n.exchangeMessages()
			}
		})
	}
}

// The witness's checkpoints reach alpha before its backup and while it waits, but none that follows the true claim
// is on its disks.
func TestChallengedClaimHidesNoLostClaim(t *testing.T) {
	t.Parallel()
	n := startPair(t, "optimistic")
	n.exchangeMessages()
	n.World.RunFor(time.Minute)
	n.forgeClaimOf(1e6, ir.Time(n.World.Now().UnixMilli()))
	n.World.RunFor(3 * time.Second) // The forged height is still retained when the true claim arrives.
	disks := n.backUpAlpha()
	n.powerOff(n.listRelayers())
	n.saveMessage(alpha, "lost")
	n.World.RunFor(time.Second)
	n.requireDetectedRollback(disks)
	n.startAll(n.listRelayers())
	n.requireCode("", beta, n.SignOperations(beta, &ir.Reconcile{}))
	if n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, time.Minute) {
		t.Fatal("alpha serves after the start of the relayers, expected it to wait")
	}
}
