package ledger

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/fallowmere/hopgate/internal/wire"
)

// A snapshot's stream depends only on the state's content. So the leader announces the index of a snapshot before it is
// applied, and every member commits its state at that index and opens the stream. A successor then continues the
// transfer from the receiver's offset, and the stream's running checksum verifies that both have the same prefix.
// The members also retain the log that the receiver needs afterwards. A member that misses an announcement starts
// another transfer if it leads.

// maxSnapshotLead bounds the wait for the finality of the entry at which a snapshot is taken.
const maxSnapshotLead = time.Second

// catchUpReport is a leader's announcement about one follower. The zero value ends the catch-up.
type catchUpReport struct {
	// transferID is 0 once the follower has installed the snapshot.
	transferID uint64
	// index is that of the snapshot, and later the follower's last entry.
	index uint64
	// receivedBytes of log are retained in addition to Config.MaxLogBytes. A log that outgrows the snapshot's received
	// part grows faster than the follower can receive it.
	receivedBytes uint64
}

// catchUp is what a replica retains for a member, until downloadTimeout after the last report of progress.
type catchUp struct {
	catchUpReport
	// isPending is set until this replica has opened the snapshot or passed its index.
	isPending bool
	// upload has the open stream, or is nil. It outlasts this replica's terms as the leader.
	upload *snapshotUpload
	timer  deadline
}

func (r *Replica) announceCatchUp(target *member, report catchUpReport) {
	r.recordCatchUp(target, report)
	for _, peer := range r.peers {
		if peer != target && peer.acceptsCopyFrames() {
			frame := wire.AppendUint(r.startPeerFrame(peer, frameCatchUp, 0), uint64(target.index))
			frame = wire.AppendUint(wire.AppendUint(frame, report.transferID), report.index)
			r.env.Send(peer.name, wire.AppendUint(frame, report.receivedBytes))
		}
	}
}

func (r *Replica) receiveCatchUp(peer *member, reader *wire.Reader) error {
	targetIndex := reader.Bounded(uint64(len(r.members) - 1))
	report := catchUpReport{
		transferID: reader.Uint(), index: reader.Bounded(maxLogValue), receivedBytes: reader.Bounded(maxLogValue),
	}
	if err := reader.Finish(); err != nil || peer != r.leader || r.members[targetIndex] == r.self {
		return err
	}
	r.recordCatchUp(r.members[targetIndex], report)
	return nil
}

func (r *Replica) recordCatchUp(target *member, report catchUpReport) {
	current := &target.catchUp
	if report.transferID != current.transferID || report.index != current.index {
		r.releaseCatchUp(target)
		current.isPending = report.transferID != 0
	}
	report.receivedBytes = max(report.receivedBytes, current.receivedBytes)
	if current.catchUpReport = report; report.index > 0 {
		r.setDeadline(&current.timer, r.env.Elapsed()+downloadTimeout, func(r *Replica) {
			r.recordCatchUp(target, catchUpReport{})
		})
	}
	r.openDueSnapshots()
	r.scheduleStateCommit()
}

func (r *Replica) releaseCatchUp(target *member) {
	target.catchUp.timer.stop()
	upload := target.catchUp.upload
	target.catchUp = catchUp{}
	r.closeUnusedUpload(target, upload)
}

// reportCatchUp runs on each heartbeat tick, and announces any progress of peer.
func (r *Replica) reportCatchUp(peer *member) {
	if upload := peer.follower.upload; upload != nil {
		if upload.hasProgress {
			upload.hasProgress = false
			r.announceCatchUp(peer, catchUpReport{upload.transferID, upload.index, upload.acknowledgedOffset})
		}
		return
	}
	if peer.catchUp.index == 0 {
		return
	}
	switch progress := r.node.Status().Progress[peer.getRaftID()]; {
	case progress.State != tracker.StateReplicate:
	case progress.Match >= r.applied.index:
		r.announceCatchUp(peer, catchUpReport{})
	case progress.Match > peer.catchUp.index:
		r.announceCatchUp(peer, catchUpReport{index: progress.Match, receivedBytes: peer.catchUp.receivedBytes})
	}
}

// chooseSnapshotIndex returns the newest entry that is final within maxSnapshotLead, which leaves the other members
// the most time to hear of it.
func (r *Replica) chooseSnapshotIndex() uint64 {
	if r.config.FinalityDelay.Std() <= maxSnapshotLead {
		return r.log.last.index
	}
	index := r.applied.index
	for _, pending := range r.pipeline.blocks {
		if pending.finalAt > r.getQuorumTime()+maxSnapshotLead && index > r.applied.index {
			break
		}
		index = pending.position.index
	}
	return index
}

// openDueSnapshots opens the announced snapshots whose index is that of the last commit, and advances the uploads that
// wait for one. It must run between any two commits.
func (r *Replica) openDueSnapshots() {
	for _, peer := range r.peers {
		current := &peer.catchUp
		switch {
		case !current.isPending:
		case r.committer.index != current.index:
			current.isPending = r.applied.index <= current.index
		case !r.committer.isRunning:
			_, reader, err := r.config.Disk.OpenSnapshot()
			checkError(err)
			current.upload = &snapshotUpload{transferID: current.transferID, index: current.index, reader: reader}
			current.isPending = false
		}
		if upload := peer.follower.upload; upload != nil && upload.reader == nil {
			r.acquireSnapshot(peer)
		}
	}
}

// isSnapshotDue reports whether the applied state is that of an announced snapshot, and its commit has not begun.
func (r *Replica) isSnapshotDue() bool {
	return r.applied.partialBlockCount == 0 && r.committer.index != r.applied.index &&
		slices.ContainsFunc(r.peers, func(peer *member) bool {
			return peer.catchUp.isPending && peer.catchUp.index == r.applied.index
		})
}

// isCommitDeferred reports whether a commit should wait for the index of a snapshot, at which it would delay Apply.
func (r *Replica) isCommitDeferred() bool {
	return !r.isSnapshotDue() && r.log.state.GetDirtyBytes() < 2*r.config.CommitBytes &&
		slices.ContainsFunc(r.peers, func(peer *member) bool {
			return peer.catchUp.isPending && peer.catchUp.index > r.applied.index
		})
}

// getCatchUpRetention returns the index after which the members that catch up need the log, or maxLogValue, and the
// bound of that part. It includes their last block, which a new leader must compare.
func (r *Replica) getCatchUpRetention() (neededIndex, maxBytes uint64) {
	neededIndex, maxBytes = maxLogValue, r.config.MaxLogBytes
	for _, peer := range r.peers {
		if index := peer.catchUp.index; index > 0 && index >= r.log.baseIndex {
			blockIndex, _ := r.log.findLastBlock(min(index, r.log.last.index))
			neededIndex = min(neededIndex, blockIndex-1)
			maxBytes = max(maxBytes, r.config.MaxLogBytes+peer.catchUp.receivedBytes)
		}
	}
	return neededIndex, maxBytes
}
