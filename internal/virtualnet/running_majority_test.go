package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/registry"
)

func TestRollingRestartWithinTheFinalityDelayNeedsNoWitness(t *testing.T) {
	n := startChain(t, 200, 5000)
	n.exchangeMessages()
	n.powerOff(n.listReplicas(gamma))
	leader := n.GetLeader(beta)
	followers := slices.DeleteFunc(slices.Clone(n.listReplicas(beta)), func(name string) bool { return name == leader })
	for _, name := range append(followers, leader) {
		n.Start(name)
		n.waitUntil("the recovery of "+name, func() bool { return n.GetReplica(name).Peek() != nil })
		n.World.RunFor(10 * time.Millisecond)
	}
	n.waitForLeader(beta)
}

func TestRestartedLedgerDoesNotWaitForTheNeighbourOfAPendingLink(t *testing.T) {
	n := startChain(t, 200, 200)
	pending := *n.Registry.GetOutbound(alpha)[0].Link
	pending.ID, pending.Between[0], pending.Between[1], pending.Pending = 100, alpha, gamma, true
	n.installRevision(alpha, registry.Records{Links: []registry.Link{pending}})
	n.exchangeMessages()
	n.powerOff(n.listReplicas(gamma))
	n.startAll(n.listReplicas(alpha))
	n.waitForLeader(alpha)
}
