package ledger

import (
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/storage"
)

// pinningDisk retains its whole log while *isPinned, as a data directory does for the deltas of its queues.
type pinningDisk struct {
	storage.Disk
	isPinned *bool
}

type pinningLog struct {
	storage.Log
	isPinned *bool
}

func (d pinningDisk) Log() storage.Log { return pinningLog{d.Disk.Log(), d.isPinned} }

func (l pinningLog) Compact(index uint64) error {
	if *l.isPinned {
		return nil
	}
	return l.Log.Compact(index)
}

// startUnpinnedFollower returns an idle group, and a follower whose log was pinned throughout its blocks until now.
func startUnpinnedFollower(t *testing.T) (*testGroup, *testReplica) {
	g := newTestGroup(t, 1, 4, func(config *Config) {
		config.CommitInterval, config.LogSlackBytes = 500*time.Millisecond, 5000
	})
	leader, isPinned := g.waitForLeader(), true
	follower := g.getOthers(leader)[0]
	g.world.Crash(follower.name)
	g.world.Start(follower.name, g.newFactory(follower, pinningDisk{follower.disk, &isPinned}))
	for _, letter := range []string{"a", "b", "c", "d"} {
		g.submit(leader, strings.Repeat(letter, 3000))
		g.world.RunFor(3 * time.Second)
	}
	isPinned = false
	return g, follower
}

func TestKnownIssueIdleLedgerKeepsItsObsoleteLog(t *testing.T) {
	t.Parallel()
	g, follower := startUnpinnedFollower(t)
	g.world.RunFor(time.Minute)
	base, _ := follower.disk.Log().GetBase()
	knownissue.Expect(t, base < follower.log.GetBaseIndex(), "without a block, nothing compacts the log after its pin has ended")
}

func TestLogIsCompactedByTheCommitThatUnpinsIt(t *testing.T) {
	t.Parallel()
	g, follower := startUnpinnedFollower(t)
	// The next block is too small to move an entry out of the slack.
	g.commitNext()
	g.world.RunFor(3 * time.Second)
	if base, _ := follower.disk.Log().GetBase(); base == 0 || base != follower.log.GetBaseIndex() {
		t.Fatalf("the disk's base is %d, expected the replica's base %d and above 0", base, follower.log.GetBaseIndex())
	}
}
