package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

// newTransitBacklog returns a network whose link from the source to a hub has just ended an outage under load.
func newTransitBacklog(t *testing.T, outage time.Duration) *fixture {
	t.Helper()
	description, err := topology.Parse([]byte(`
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 200}
  - {name: b, replicas: 4, finality_delay_ms: 200}
  - {name: hub, replicas: 4, finality_delay_ms: 200}
links: [{between: [a, hub], protocol: light_client}, {between: [hub, b], protocol: light_client}]`))
	if err != nil {
		t.Fatal(err)
	}
	options := virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}}
	network, err := virtualnet.New(description, options)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{Network: network, t: t, profile: network.Registry.GetProfile(linkID), payload: make([]byte, 4<<10)}
	f.World.OnFail = func(name string, err error) { t.Errorf("%s failed: %v", name, err) }
	f.World.RunFor(2 * time.Second)
	f.World.Filter = func(_, _ string, frame []byte) bool { return !isDelivery(frame) }
	f.send(outage)
	f.World.Filter = nil
	return f
}

func TestTransitBacklogSpeedsUpWhileTheHubKeepsUp(t *testing.T) {
	t.Parallel()
	newTransitBacklog(t, 90*time.Second).waitForExecution(35 * time.Second)
}

func TestNewMessagePassesTheBacklogOfAnOutage(t *testing.T) {
	t.Parallel()
	f := newTransitBacklog(t, time.Minute)
	f.sendWithTimeout(10 * ir.Second)
	f.waitUntil(time.Minute, "every message settles", func() bool {
		return f.getOverview(source).Totals.Settled == f.savedCount
	})
	if count := f.getOverview(destination).Totals.Failed; count > 0 {
		t.Errorf("%d messages have failed, expected 0", count)
	}
}
