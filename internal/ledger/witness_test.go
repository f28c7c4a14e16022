package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/balance"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// The leader continues after a failed handover, and no other leader asks the witness again.
func TestAnswerDuringHandoverDoesNotCompleteItsWitness(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	leader := g.waitForLeader()
	successor := leader.peers[0]
	g.world.PowerOff(successor.name)
	witness := &polledWitness{Witness: statemachine.Witness{Replicas: []string{"witness"}}}
	poll := &witnessPoll{replica: leader.Replica, witnesses: []*polledWitness{witness}}
	g.world.Post(leader.name, func() {
		leader.runEvent(func() {
			leader.startHandover(successor, balance.CauseBusy)
			checkError(poll.receiveAnswer("witness", [][]byte{[]byte("rollback evidence")}))
		})
	})
	g.world.RunFor(time.Second)
	if g.findLeader() != leader || leader.counters.Handovers != 1 || len(g.admissions) > 0 {
		t.Fatal("expected one failed handover that refused the evidence")
	}
	if witness.isComplete {
		t.Fatal("the witness is complete although the machine has not seen its evidence")
	}
}
