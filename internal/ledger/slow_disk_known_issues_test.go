package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

func TestKnownIssueFollowerWithAStalledDiskWinsTheElection(t *testing.T) {
	g, stalled := crashLeaderBeforeStalledFollower(t, 1, 5)
	isElected := g.world.RunUntil(func() bool { return stalled.leader == stalled.self }, time.Second)
	knownissue.Expect(t, isElected, "a member leads before its own vote is written")
}
