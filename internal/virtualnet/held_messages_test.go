package virtualnet_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// This is the scenario hub-failover. The source applies the report of the stop one finality delay late, and its resends
// need another.
func TestKnownIssueHeldMessagesOfASlowSourceMissTheirTarget(t *testing.T) {
	const floor, target = 12_450 * time.Millisecond, 15 * time.Second
	n, send := startSquareWithFinality(t, "", "12000"), &ir.Send{Destination: gamma, Application: inbox.Name}
	var load offeredLoad
	offerMessages := func(duration time.Duration) {
		for range duration / loadInterval {
			n.offerLoad(&load, alpha, 100, send)
			n.World.RunFor(loadInterval)
		}
	}
	offerMessages(13 * time.Second)
	n.powerOff(n.listReplicas(beta))
	killedAt := n.World.Elapsed()
	offerMessages(3 * time.Second)
	isExecuted := func() bool { return n.getOverview(gamma).Totals.Executed == 16_000 }
	if !n.World.RunUntil(isExecuted, time.Minute) {
		t.Fatalf("gamma has executed %d of the load %+v after a minute", n.getOverview(gamma).Totals.Executed, load)
	}
	lateness := n.World.Elapsed() - killedAt - floor
	knownissue.Expect(t, lateness > target, fmt.Sprintf("the last held message executes %v after the kill and one floor", lateness))
}
