package congestion

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// measureRefusedCost overloads a queue with resends for 5 s, and returns what the source refuses of its client's steady load.
func measureRefusedCost(isUnrecorded bool) (refusedCost float64) {
	m := newModel(1)
	source, server := m.addSource(2000), m.addServer(1, newConstant(1500))
	client, resends := m.addClient(source, server, newConstant(700)), m.addClient(source, server, newStep(0, 1500, 15, 20))
	resends.isResends, resends.isUnrecorded = true, isUnrecorded
	m.run(ir.Minute)
	for _, refused := range client.refused {
		refusedCost += refused.value
	}
	return refusedCost
}

func TestQueueOfResendsDoesNotUnderstateTheCapacityForClients(t *testing.T) {
	if recorded, unrecorded := measureRefusedCost(false), measureRefusedCost(true); recorded >= unrecorded/2 {
		t.Errorf("the source refuses %.0f, expected less than half of the %.0f without a record of the resends", recorded, unrecorded)
	}
}

func TestFollowerRecordsNoResends(t *testing.T) {
	var table Table
	if table.RecordResends([]Load{{Queue: Queue{Kind: KindApply, Ledger: 1}, Cost: 1}}, modelStart); len(table.limiters) > 0 {
		t.Error("a table that nothing advances has a limiter, whose history would grow without bound")
	}
}
