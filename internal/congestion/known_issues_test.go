package congestion

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

func TestKnownIssueLongFinalityFillsAQueueBeforeItsLimit(t *testing.T) {
	p99 := measureOverload(2, func(_ *model, source *modelSource, _ *modelServer) { source.reach = 6 * ir.Second })
	expectAtMost(t, "the p99 wait", p99, 10)
	knownissue.Expect(t, p99 > 3, fmt.Sprintf("the p99 wait is %.1f s at twice the capacity with 6 s of finality", p99))
}

// Without a limit, the capacity of ten times the load removes the backlog within a second.
func TestKnownIssueBacklogOfASlowPeriodDrainsBelowTheCapacity(t *testing.T) {
	const rate, slowFrom, slowUntil = 1000, 20, 28
	m := newModel(1)
	server := m.addServer(1, newStep(10*rate, rate/4, slowFrom, slowUntil))
	m.addClient(m.addSource(500), server, newConstant(rate)).producer = &modelProducer{}
	m.run(60 * ir.Second)
	lastRefusal := m.findLastRefusal() - slowUntil
	expectAtMost(t, "the last refusal after the slow period", lastRefusal, 15)
	knownissue.Expect(t, lastRefusal > 5, fmt.Sprintf("refusals outlast a slow period of 8 s by %.1f s", lastRefusal))
}
