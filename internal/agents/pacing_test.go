package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/registry"
)

func TestLargeBacklogIsPaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	f.payload = make([]byte, 16<<10)
	f.reviseLink(func(link *registry.Link) { link.Paused = true })
	f.send(20 * time.Second)
	f.reviseLink(func(link *registry.Link) { link.Paused = false })
	f.World.RunFor(4 * time.Second)
	if executed := f.getOverview(destination).Totals.Executed; executed < f.savedCount/4 || executed > f.savedCount*3/4 {
		t.Fatalf("%d of %d messages executed in 4 s, expected about half", executed, f.savedCount)
	}
	f.waitForExecution(6 * time.Second)
}
