// Package commit decides when a replica stores its state, and how much of the log it keeps.
package commit

import (
	"cmp"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/counters"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proof"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/snapshot"
	"github.com/fallowmere/hopgate/internal/storage"
)

// maxDirtyFactor times Config.CommitBytes of dirty state pauses Apply until a commit has finished.
const maxDirtyFactor = 1

// Config has the fields of the replica's configuration with the same names.
type Config struct {
	CommitInterval                          time.Duration
	CommitBytes, LogSlackBytes, MaxLogBytes uint64
}

// Parts is what a committer stores, and what decides when it does. It changes only State, Log's base, the
// saved mark of Digests, and the streams of Uploader.
type Parts struct {
	// Save writes the machine's memory to State.
	Save        func()
	State       storage.State
	Log         *raftlog.Log
	Applied     *raftlog.Applied
	TermSpans   *raftlog.TermSpans
	LastService *raftlog.LastService
	Node        *consensus.Node
	Proof       *proof.Proof
	Digests     *digest.Comparer
	Uploader    *snapshot.Uploader
}

// Committer makes the machine's state durable in the background and compacts the log behind it.
type Committer struct {
	env      *eventloop.Loop
	group    *group.Group
	counters *counters.Counters
	config   Config
	parts    Parts

	// index is the last entry of the newest commit, which is still in progress if isRunning.
	index     uint64
	isRunning bool
	// isDue is set once the timer has expired. The commit may have to wait for the end of an entry.
	isDue    bool
	logBytes uint64
	// compactableIndex is the index of a finished commit for which the log is not compacted yet.
	compactableIndex uint64
	timer            eventloop.Deadline
}

// New returns the committer of a state that is stored up to parts.Applied.
func New(env *eventloop.Loop, members *group.Group, counts *counters.Counters, config Config, parts Parts) *Committer {
	return &Committer{env: env, group: members, counters: counts, config: config, parts: parts, index: parts.Applied.Index}
}

// GetNewest returns the last entry of the newest commit, and whether that is in progress.
func (c *Committer) GetNewest() (index uint64, isRunning bool) { return c.index, c.isRunning }

// RecordEntry counts an entry with size bytes that a restart would replay.
func (c *Committer) RecordEntry(size int) { c.logBytes += uint64(size) }

// Expedite starts a commit as soon as one is possible.
func (c *Committer) Expedite() {
	c.isDue = true
	c.Schedule()
}

// IsBehind reports whether applying must wait for the commit in progress.
func (c *Committer) IsBehind() bool {
	return c.isRunning && (c.parts.State.GetDirtyBytes() > maxDirtyFactor*c.config.CommitBytes || c.parts.Uploader.IsDue())
}

// canCommitState is false inside an entry, because a stored state is identified by its last entry.
func (c *Committer) canCommitState() bool {
	hasChanges := c.index != c.parts.Applied.Index || c.parts.Digests.IsUnsaved()
	isProven := c.parts.Applied.PartialBlockCount == 0 && c.parts.Applied.Index <= c.parts.Proof.GetIndex()
	return !c.isRunning && hasChanges && isProven
}

// getCommitThreshold returns the dirty bytes that start a commit: between 3/4 of Config.CommitBytes and all of it.
// The members apply the same entries, so with one threshold they would all stall their disks at the same time.
func (c *Committer) getCommitThreshold() uint64 {
	return c.config.CommitBytes - c.config.CommitBytes*uint64(c.group.Self.Index)/uint64(4*len(c.group.Members))
}

// Schedule makes sure that a commit will include the applied entries. The jitter keeps
// the replicas on one machine from writing at the same time.
func (c *Committer) Schedule() {
	switch {
	case !c.canCommitState():
	case max(c.parts.State.GetDirtyBytes(), c.logBytes/4) >= c.getCommitThreshold() ||
		c.isDue || c.parts.Digests.IsUnsaved() || c.parts.Uploader.IsDue():
		c.startStateCommit()
	case !c.timer.IsSet():
		delay := c.config.CommitInterval/2 + c.env.DrawDuration(c.config.CommitInterval)
		c.env.SetDeadline(&c.timer, c.env.Elapsed()+delay, func() {
			c.isDue = true
			c.startStateCommit()
		})
	}
}

func (c *Committer) beginStateCommit() (write func() error, finish func()) {
	c.timer.Stop()
	c.index = c.parts.Applied.Index
	c.isRunning, c.isDue, c.logBytes = true, false, 0
	c.parts.Digests.MarkSaved()
	c.counters.StateCommits++
	c.parts.Save()
	c.parts.State.Set([]byte(raftlog.TermSpansKey), c.parts.TermSpans.Encode())
	c.parts.State.Set([]byte(raftlog.LastServiceKey), c.parts.LastService.Encode(c.parts.Applied))
	return c.parts.State.BeginCommit(c.parts.Applied.ToPosition())
}

func (c *Committer) startStateCommit() {
	if !c.canCommitState() || c.parts.Uploader.IsCommitDeferred() && c.parts.State.GetDirtyBytes() < 2*c.config.CommitBytes {
		return
	}
	generation := c.env.GetGeneration()
	write, finish := c.beginStateCommit()
	c.env.OffloadDiskJob(write, func(err error) {
		eventloop.CheckError(err)
		finish()
		if generation == c.env.GetGeneration() {
			c.isRunning = false
			c.compactableIndex = c.index
			c.parts.Uploader.OpenDueSnapshots()
			c.CompactLog()
			c.Schedule()
		}
	})
}

// CompactLog waits for a gap between log writes, so that the actor does not wait for an fsync.
func (c *Committer) CompactLog() {
	index, log := c.compactableIndex, c.parts.Log
	if index == 0 || c.parts.Node.IsWriting() {
		return
	}
	c.compactableIndex = 0
	neededIndex, extraBytes := c.parts.Uploader.GetCatchUpRetention()
	if log.AdvanceBase(index, min(neededIndex, c.getNeededIndex()), c.config.LogSlackBytes, c.config.MaxLogBytes+extraBytes) {
		baseIndex := log.GetBaseIndex()
		c.env.OffloadDiskJob(func() error { return log.Compact(baseIndex) }, eventloop.CheckError)
	}
}

// CommitNow commits on the actor's thread, so that the next start replays nothing.
func (c *Committer) CommitNow() {
	if c.parts.Node.IsJoined() && c.canCommitState() {
		write, finish := c.beginStateCommit()
		eventloop.CheckError(write())
		finish()
	}
}

// getNeededIndex returns the index after which a responsive follower still needs the log.
func (c *Committer) getNeededIndex() uint64 {
	needed := c.parts.Applied.Index
	if c.parts.Node.IsLeader() {
		c.parts.Node.VisitProgress(func(peer *group.Member, progress consensus.Progress) {
			uploadIndex, isUploading := c.parts.Uploader.GetUploadIndex(peer)
			switch follower := c.parts.Node.GetFollower(peer); {
			case isUploading:
				needed = min(needed, cmp.Or(uploadIndex, needed))
			case follower.SilentTickCount <= consensus.MaxSilentTickCount && progress.IsReplicating:
				needed = min(needed, progress.Match)
			case follower.SilentTickCount <= consensus.MaxSilentTickCount:
				needed = min(needed, progress.Next-1)
			}
		})
	}
	return needed
}
