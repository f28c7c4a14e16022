package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

func TestKnownIssueFollowerWithAStalledDiskWinsTheElection(t *testing.T) {
	g := newWitnessedGroup(t, 1, 5)
	g.waitForService()
	g.world.RunFor(5 * time.Second)
	leader := g.findLeader()
	stalled := g.replicas[(leader.self.index+1)%len(g.replicas)]
	delayLogWrites(time.Minute, stalled)
	g.world.Crash(leader.name)
	isElected := g.world.RunUntil(func() bool { return stalled.leader == stalled.self }, time.Second)
	knownissue.Expect(t, isElected, "a member leads before its own vote is written")
}
