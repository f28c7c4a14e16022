package ledger

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/snapshot"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
)

// The rates are those of a 100 MB/s link and 12 MB/s of log, scaled like the chunks.
const (
	distantChunkBytes     = 1 << 10
	distantBytesPerSecond = 100 * distantChunkBytes
	distantOneWayDelay    = 40 * time.Millisecond
)

// distantFollower is a wiped replica behind a long link, in a group under load.
type distantFollower struct {
	*testGroup
	follower       *testReplica
	bytesPerSecond int
	// sentBytes is the size of the chunks and appends that were sent to it. maxQueueDelay is their longest wait.
	sentBytes, chunkCount int
	maxQueueDelay         time.Duration
}

func startDistantFollower(t *testing.T, seed uint64) *distantFollower {
	g := newTestGroup(t, seed, 5, func(config *Config) {
		config.CommitInterval, config.LogSlackBytes = 2*time.Second, 1
		config.SnapshotChunkBytes, config.MaxLogBytes = distantChunkBytes, 64*distantChunkBytes
	})
	leader := g.waitForLeader()
	d := &distantFollower{testGroup: g, follower: g.getOthers(leader)[seed%4], bytesPerSecond: distantBytesPerSecond}
	g.world.Crash(d.follower.name)
	padding := strings.Repeat("x", 60)
	for index := range 30_000 {
		g.submit(leader, fmt.Sprint(index, padding))
	}
	g.repeat(50*time.Millisecond, func() {
		if leader := g.findLeader(); leader != nil {
			g.sentCount++
			g.submit(leader, fmt.Sprint("load", g.sentCount, strings.Repeat(padding, 10)))
		}
	})
	g.world.RunFor(8 * time.Second)
	var idleAt time.Duration
	g.world.Filter = func(from, to string, frame []byte) bool {
		if from == d.follower.name {
			g.world.SetLinkDelay(from, to, distantOneWayDelay)
		} else if to == d.follower.name {
			// The header is not scaled, so it is not counted.
			size, now := max(len(frame)-130, 0), g.world.Elapsed()
			if d.sentBytes += size; frame[0] == group.FrameSnapshotChunk {
				d.chunkCount, d.maxQueueDelay = d.chunkCount+1, max(d.maxQueueDelay, idleAt-now)
			}
			idleAt = max(idleAt, now) + time.Duration(size)*time.Second/time.Duration(d.bytesPerSecond)
			g.world.SetLinkDelay(from, to, idleAt-now+distantOneWayDelay)
		}
		return true
	}
	d.follower.disk = storagetest.NewMemoryDisk(false)
	g.start(d.follower)
	return d
}

func (d *distantFollower) waitForOffset(offset uint64) {
	d.t.Helper()
	d.waitUntil("partial snapshot", 20*time.Second, func() bool {
		return d.follower.GetStatus().SnapshotBytes >= offset
	})
}

func (d *distantFollower) waitForRelease() {
	d.t.Helper()
	for _, replica := range d.getOthers(d.follower) {
		d.waitUntil("release of the log", snapshot.DownloadTimeout+10*time.Second, func() bool {
			return !d.world.IsRunning(replica.name) || !replica.uploader.IsRetaining(d.follower.group.Self) &&
				replica.disk.Log().GetSize(replica.log.GetBaseIndex()) <= 2*d.config.MaxLogBytes
		})
	}
}

func TestDistantFollowerCatchesUpAtTheSpeedOfItsLink(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	faults := map[string]func(d *distantFollower){
		"no fault": func(*distantFollower) {},
		"crash during the snapshot": func(d *distantFollower) {
			d.waitForOffset(1000 * distantChunkBytes)
			d.world.Crash(d.waitForLeader().name)
		},
		"handovers during the snapshot": func(d *distantFollower) {
			for _, offset := range []uint64{500, 1000, 1500} {
				d.waitForOffset(offset * distantChunkBytes)
				leader := d.waitForLeader()
				d.world.Post(leader.name, func() { leader.env.RunEvent(leader.handOverLeadership) })
				d.waitForSuccessor(leader, 5*time.Second)
			}
		},
		"crash after the snapshot": func(d *distantFollower) {
			d.waitUntil("snapshot", time.Minute, func() bool { return d.follower.counters.SnapshotsInstalled > 0 })
			d.world.Crash(d.waitForLeader().name)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				d := startDistantFollower(t, seed)
				startedAt := d.world.Elapsed()
				injectFault(d)
				d.waitUntil("recovery", time.Minute, func() bool { return d.follower.Peek() != nil })
				utilization := float64(d.sentBytes) / (d.world.Elapsed() - startedAt).Seconds() / distantBytesPerSecond
				if utilization < 0.8 || d.maxQueueDelay > 2*group.HeartbeatInterval {
					t.Errorf("the link's utilization is %.2f and its queue %s, expected at least 0.8 and at most 400ms",
						utilization, d.maxQueueDelay)
				}
				snapshotChunkCount := d.countSnapshotChunks()
				if count := d.follower.counters.SnapshotsInstalled; count != 1 || d.chunkCount > snapshotChunkCount+60 {
					t.Errorf("%d chunks were sent for %d snapshots, expected one snapshot of at most %d chunks",
						d.chunkCount, count, snapshotChunkCount)
				}
				d.waitForRelease()
			})
		})
	}
}

func (d *distantFollower) countSnapshotChunks() int {
	_, reader, err := d.follower.disk.OpenSnapshot()
	eventloop.CheckError(err)
	stream, err := io.ReadAll(reader)
	eventloop.CheckError(err)
	return len(stream)/distantChunkBytes + 1
}

func TestSnapshotBuildsNoLongQueueOnASlowLink(t *testing.T) {
	t.Parallel()
	d := startDistantFollower(t, 1)
	d.bytesPerSecond /= 5
	if d.waitForOffset(200 * distantChunkBytes); d.maxQueueDelay > 2*group.HeartbeatInterval {
		t.Fatalf("a chunk has waited for %s, expected at most 400ms", d.maxQueueDelay)
	}
}

func TestMembersReleaseTheLogOfATransferWithoutProgress(t *testing.T) {
	t.Parallel()
	d := startDistantFollower(t, 1)
	d.waitForOffset(1000 * distantChunkBytes)
	stallDisk(d.follower)
	d.waitForRelease()
}

// alteredDisk has snapshots with one more pair than its state.
type alteredDisk struct{ *storagetest.MemoryDisk }

func (d alteredDisk) OpenSnapshot() (storage.Position, io.ReadCloser, error) {
	altered := d.Clone()
	altered.State().Set([]byte("\x00altered"), []byte{1})
	write, finish := altered.State().BeginCommit(d.State().GetPosition())
	eventloop.CheckError(write())
	finish()
	return altered.OpenSnapshot()
}

func TestSuccessorWithAnotherStreamRestartsTheTransfer(t *testing.T) {
	t.Parallel()
	d := startDistantFollower(t, 1)
	leader := d.waitForLeader()
	leader.openedDisk.Disk = alteredDisk{leader.disk}
	d.waitForOffset(500 * distantChunkBytes)
	d.world.Crash(leader.name)
	d.waitUntil("recovery", time.Minute, func() bool { return d.follower.Peek() != nil })
	if d.follower.disk.State().Get([]byte("\x00altered")) != nil {
		t.Fatal("the follower has installed the prefix of another stream")
	}
}

// Release 635ed7f drops the chunks that arrive during a write.
func TestFollowerOfAnEarlierReleaseGetsOneChunkAtATime(t *testing.T) {
	t.Parallel()
	d := startDistantFollower(t, 1)
	d.world.RunUntil(func() bool { return d.follower.group.Self.Incarnation != 0 }, time.Second)
	d.follower.group.Self.Incarnation |= 4
	d.waitForOffset(100 * distantChunkBytes)
	if d.chunkCount > 101 {
		t.Fatalf("%d chunks were sent when 100 had arrived, expected at most 101", d.chunkCount)
	}
}
