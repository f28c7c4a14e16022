package virtualnet_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Alpha starts twice from the same backups, so both histories have the same terms. A disk of the first one returns.
func TestOneOfTwoHistoriesWithTheSameTermsIsSetAside(t *testing.T) {
	for _, isForced := range []bool{true, false} {
		for _, returnsBeforeRestore := range []bool{false, true} {
			t.Run(fmt.Sprintf("isForced=%t/returnsBeforeRestore=%t", isForced, returnsBeforeRestore), func(t *testing.T) {
				t.Parallel()
				n := startPair(t, "light_client")
				n.World.OnFail = func(name string, err error) { t.Errorf("%s has failed: %v", name, err) }
				n.exchangeMessages()
				replicas, disks := n.listReplicas(alpha), n.backUpAlpha()
				n.powerOff(replicas)
				if n.isForced = isForced; isForced {
					delete(disks, replicas[4])
					n.lostReplicas = replicas[4:]
				} else { // The hosts have the first restore's revision, and miss the second's.
					n.signRestore(beta)
					for _, name := range replicas {
						n.SetRegistry(name, n.current)
					}
				}
				n.restartFrom(disks)
				n.World.RunFor(5 * time.Second)
				for range 3 {
					n.waitForExecution(n.saveMessage(alpha, "lost"))
					n.Start(n.GetLeader(alpha))
					n.World.RunFor(5 * time.Second)
				}
				returning := n.copyDisks(replicas[0])
				n.restartFrom(disks)
				n.requireStop()
				if returnsBeforeRestore {
					n.World.Filter = func(from, to string, _ []byte) bool { // No other replica can win the election.
						return !slices.Contains(replicas[1:], from) || !slices.Contains(replicas[1:], to)
					}
					n.restartFrom(returning)
					n.waitUntil("the returned replica leads", func() bool {
						return n.GetReplica(replicas[0]) != nil && n.GetReplica(replicas[0]).GetStatus().Leader
					})
					n.World.Filter = nil
					n.World.RunFor(10 * time.Second)
				}
				n.signRestore(beta)
				n.waitUntil("alpha is restored", func() bool {
					return n.GetGateway(alpha) != nil && n.GetGateway(alpha).GetRegistry().Revision() == n.current.Revision()
				})
				n.World.RunFor(5 * time.Second)
				n.waitForExecution(n.saveMessage(alpha, "kept"))
				if !returnsBeforeRestore {
					n.restartFrom(returning)
				}
				n.waitUntil("the returned replica is current", func() bool {
					return n.GetReplica(replicas[0]) != nil && !n.GetReplica(replicas[0]).GetStatus().Recovering
				})
				abandoned := replicas[0]
				if returnsBeforeRestore { // It has won the election, so the ledger continues from it.
					abandoned = replicas[1]
				}
				if _, count := n.Disks[abandoned].CountSetAside(); count != 1 {
					t.Fatalf("%s has %d abandoned generations, expected 1", abandoned, count)
				}
			})
		}
	}
}
