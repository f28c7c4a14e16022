package ledger

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// maxReplayFactor times Config.CommitBytes of applied entries starts a commit, which bounds the replay at a start.
const maxReplayFactor = 4

// committer makes the machine's state durable in the background and compacts the log behind it.
type committer struct {
	// index is the last entry of the newest commit, which is still in progress if isRunning.
	index uint64
	// isDirty is set if something was applied after the start of that commit.
	isDirty   bool
	isRunning bool
	// logBytes is the size of the entries that were applied since then.
	logBytes uint64
	// compactableIndex is the index of a finished commit for which the log is not compacted yet.
	compactableIndex uint64
	timer            deadline
}

// isCommitBehind reports whether Apply pauses because the next commit is due before the running one has finished.
// The dirty state, the running commit's state and its database batch then take about Config.CommitBytes each.
func (r *Replica) isCommitBehind() bool {
	return r.committer.isRunning && r.log.state.GetDirtyBytes() > r.config.CommitBytes
}

// scheduleStateCommit makes sure that a commit will include the applied entries. The jitter keeps
// the replicas on one machine from writing at the same time.
func (r *Replica) scheduleStateCommit() {
	c := &r.committer
	switch {
	case c.isRunning || !c.isDirty:
	case r.log.state.GetDirtyBytes() >= r.config.CommitBytes || c.logBytes >= maxReplayFactor*r.config.CommitBytes:
		r.startStateCommit()
	case c.timer.timer == nil:
		jitter := r.config.CommitInterval
		if r.counters.StateCommits > 0 { // The longest interval sets the size of the log.
			jitter /= 4
		}
		delay := r.config.CommitInterval - jitter/2 + r.drawDuration(jitter)
		r.setDeadline(&c.timer, r.env.Elapsed()+delay, (*Replica).startStateCommit)
	}
}

func (r *Replica) beginStateCommit() (write func() error, finish func()) {
	r.committer.timer.stop()
	r.committer.index, r.committer.isDirty = r.applied.index, false
	r.committer.isRunning, r.committer.logBytes = true, 0
	r.counters.StateCommits++
	r.machine.Save()
	return r.log.state.BeginCommit(r.applied.toPosition())
}

func (r *Replica) startStateCommit() {
	generation := r.generation
	write, finish := r.beginStateCommit()
	r.offloadDiskJob(write, func(err error) {
		checkError(err)
		finish()
		if generation == r.generation {
			r.committer.isRunning = false
			r.committer.compactableIndex = r.committer.index
			r.compactLog()
			r.scheduleStateCommit()
		}
	})
}

// compactLog waits for a gap between log writes, so that the actor does not wait for an fsync.
func (r *Replica) compactLog() {
	index, log := r.committer.compactableIndex, r.log
	if index == 0 || r.consensus.isWriting {
		return
	}
	r.committer.compactableIndex = 0
	if log.advanceBase(index, r.getNeededIndex(), r.config.LogSlackBytes, r.config.MaxLogBytes) {
		baseIndex := log.baseIndex
		r.offloadDiskJob(func() error { return log.compact(baseIndex) }, checkError)
	}
}

// commitStateNow commits on the actor's thread, so that the next start replays nothing.
func (r *Replica) commitStateNow() {
	if r.node != nil && !r.committer.isRunning && r.committer.isDirty {
		write, finish := r.beginStateCommit()
		checkError(write())
		finish()
	}
}

// getNeededIndex returns the index after which a responsive follower still needs the log.
func (r *Replica) getNeededIndex() uint64 {
	needed := r.applied.index
	if r.leader == r.self {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			switch follower := &r.members[id-1].follower; {
			case follower.upload != nil:
				needed = min(needed, follower.upload.position.index)
			case follower.silentTickCount <= maxSilentTickCount && progress.State == tracker.StateReplicate:
				needed = min(needed, progress.Match)
			case follower.silentTickCount <= maxSilentTickCount:
				needed = min(needed, progress.Next-1)
			}
		})
	}
	return needed
}
