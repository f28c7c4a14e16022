package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/knownissue"
)

// limitedDiskEnvironment delays the end of each job by the time that its log bytes need at bytesPerSecond.
type limitedDiskEnvironment struct {
	actor.Environment
	replica        *testReplica
	bytesPerSecond uint64
}

func (e *limitedDiskEnvironment) Offload(work, done func()) {
	var writtenBytes uint64
	e.Environment.Offload(func() {
		log := e.replica.disk.Log()
		lastIndex := log.GetLastIndex()
		if work(); log.GetLastIndex() > lastIndex {
			writtenBytes = log.GetSize(lastIndex)
		}
	}, func() { e.After(time.Duration(writtenBytes*uint64(time.Second)/e.bytesPerSecond), done) })
}

// A limit starts only once a late queue has moved, and each write takes all that has arrived during the previous one.
func TestKnownIssueSaturatedDiskCommitsInEverLongerSteps(t *testing.T) {
	const bytesPerSecond, interval = 1_000_000, 20 * time.Millisecond
	g := newTestGroup(t, 1, 4, nil)
	leader := g.waitForLeader()
	g.commitNext()
	for _, replica := range g.replicas {
		replica.env.Environment = &limitedDiskEnvironment{replica.env.Environment, replica, bytesPerSecond}
	}
	random, payload := rand.NewChaCha8([32]byte{}), make([]byte, 2*bytesPerSecond*interval/time.Second)
	var longestGap time.Duration
	confirmedCount, confirmedAt := len(g.confirmed), g.world.Elapsed()
	for range 10 * time.Second / interval {
		_, _ = random.Read(payload)
		g.submit(leader, string(payload))
		if g.world.RunFor(interval); len(g.confirmed) > confirmedCount {
			longestGap = max(longestGap, g.world.Elapsed()-confirmedAt)
			confirmedCount, confirmedAt = len(g.confirmed), g.world.Elapsed()
		}
	}
	knownissue.Expect(t, longestGap > 2*time.Second, fmt.Sprintf("at twice the disk's capacity, two answers are %s apart", longestGap))
}
