package congestion

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// measureOverload offers ratio times the capacity of one queue for 40 s, and returns the p99 wait in seconds.
func measureOverload(ratio float64, configure func(*modelSource, *modelServer)) (p99 float64) {
	const capacity, start, end = 1000, 5, 45
	m := newModel(1)
	source, server := m.addSource(500), m.addServer(1, newConstant(capacity))
	m.addClient(source, server, newStep(0, ratio*capacity, start, end))
	configure(source, server)
	m.run((end + 15) * ir.Second)
	_, p99 = m.measureService(nil, start, end+15)
	return p99
}

func keepDefaults(*modelSource, *modelServer) {}

func TestKnownIssueSaturatedDiskIsLimitedLate(t *testing.T) {
	steady := measureOverload(2, keepDefaults)
	inBursts := measureOverload(2, func(_ *modelSource, server *modelServer) { server.commitsInBursts = true })
	expectAtMost(t, "the p99 wait at a steady server", steady, 5)
	knownissue.Expect(t, inBursts > 7, fmt.Sprintf("the p99 wait is %.1f s if the server commits in bursts, and otherwise %.1f s", inBursts, steady))
}

// RecordOutage names no link, so it applies to a queue that the outage's resends never reach.
func TestKnownIssueUnrelatedOutageDelaysALimit(t *testing.T) {
	normal := measureOverload(1.3, keepDefaults)
	afterOutage := measureOverload(1.3, func(source *modelSource, _ *modelServer) { source.table.RecordOutage(modelStart) })
	expectAtMost(t, "the p99 wait without an outage", normal, 3)
	knownissue.Expect(t, afterOutage > 3.7, fmt.Sprintf("the p99 wait is %.1f s after an outage, and otherwise %.1f s", afterOutage, normal))
}
