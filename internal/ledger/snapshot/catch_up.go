package snapshot

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A snapshot's stream depends only on the state's content. So the leader announces the index of a snapshot before it is
// applied, and every member commits its state at that index and opens the stream. A successor then continues the
// transfer from the receiver's offset, and the stream's running checksum verifies that both have the same prefix.
// The members also retain the log that the receiver needs afterwards. A member that misses an announcement starts
// another transfer if it leads.

// catchUpReport is a leader's announcement about one follower. The zero value ends the catch-up.
type catchUpReport struct {
	// transferID is 0 once the follower has installed the snapshot.
	transferID uint64
	// index is that of the snapshot, and later the follower's last entry.
	index uint64
	// receivedBytes of log are retained in addition to the configured bound. A log that outgrows the snapshot's received
	// part grows faster than the follower can receive it.
	receivedBytes uint64
}

// catchUp is what a replica retains for a member, until DownloadTimeout after the last report of progress.
type catchUp struct {
	catchUpReport
	// isPending is set until this replica has opened the snapshot or passed its index.
	isPending bool
	// upload has the open stream, or is nil. It outlasts this replica's terms as the leader.
	upload *uploadState
	timer  eventloop.Deadline
}

func (u *Uploader) announceCatchUp(target *group.Member, report catchUpReport) {
	u.recordCatchUp(target, report)
	for _, peer := range u.group.Peers {
		if peer != target && peer.AcceptsCopyFrames() {
			frame := wire.AppendUint(u.group.StartFrame(peer, group.FrameCatchUp, 0), uint64(target.Index))
			frame = wire.AppendUint(wire.AppendUint(frame, report.transferID), report.index)
			u.env.Send(peer.Name, wire.AppendUint(frame, report.receivedBytes))
		}
	}
}

// ReceiveCatchUp handles a group.FrameCatchUp.
func (u *Uploader) ReceiveCatchUp(reader *wire.Reader, isFromLeader bool) error {
	targetIndex := reader.Bounded(uint64(len(u.group.Members) - 1))
	report := catchUpReport{
		transferID: reader.Uint(), index: reader.Bounded(raftlog.MaxValue), receivedBytes: reader.Bounded(raftlog.MaxValue),
	}
	if err := reader.Finish(); err != nil || !isFromLeader || u.group.Members[targetIndex] == u.group.Self {
		return err
	}
	u.recordCatchUp(u.group.Members[targetIndex], report)
	return nil
}

func (u *Uploader) recordCatchUp(target *group.Member, report catchUpReport) {
	current := &u.catchUps[target.Index]
	if report.transferID != current.transferID || report.index != current.index {
		u.ReleaseCatchUp(target)
		current.isPending = report.transferID != 0
	}
	report.receivedBytes = max(report.receivedBytes, current.receivedBytes)
	if current.catchUpReport = report; report.index > 0 {
		u.env.SetDeadline(&current.timer, u.env.Elapsed()+DownloadTimeout, func() {
			u.recordCatchUp(target, catchUpReport{})
		})
	}
	u.OpenDueSnapshots()
	u.source.ScheduleCommit()
}

// ReleaseCatchUp drops what this replica retains for target.
func (u *Uploader) ReleaseCatchUp(target *group.Member) {
	u.catchUps[target.Index].timer.Stop()
	upload := u.catchUps[target.Index].upload
	u.catchUps[target.Index] = catchUp{}
	u.closeUnusedUpload(target, upload)
}

// ReportCatchUp runs on each heartbeat tick, and announces any progress of peer. getMatch returns the last entry
// that peer has acknowledged, and whether Raft replicates to it.
func (u *Uploader) ReportCatchUp(peer *group.Member, getMatch func(*group.Member) (index uint64, isReplicating bool)) {
	if upload := u.uploads[peer.Index]; upload != nil {
		if upload.hasProgress {
			upload.hasProgress = false
			u.announceCatchUp(peer, catchUpReport{upload.transferID, upload.index, upload.acknowledgedOffset})
		}
		return
	}
	if u.catchUps[peer.Index].index == 0 {
		return
	}
	switch match, isReplicating := getMatch(peer); {
	case !isReplicating:
	case match >= u.source.Applied.Index:
		u.announceCatchUp(peer, catchUpReport{})
	case match > u.catchUps[peer.Index].index:
		u.announceCatchUp(peer, catchUpReport{index: match, receivedBytes: u.catchUps[peer.Index].receivedBytes})
	}
}

// OpenDueSnapshots opens the announced snapshots whose index is that of the last commit, and advances the uploads that
// wait for one. It must run between any two commits.
func (u *Uploader) OpenDueSnapshots() {
	for _, peer := range u.group.Peers {
		current := &u.catchUps[peer.Index]
		switch commitIndex, isCommitting := u.source.GetCommit(); {
		case !current.isPending:
		case commitIndex != current.index:
			current.isPending = u.source.Applied.Index <= current.index
		case !isCommitting:
			_, reader, err := u.source.Open()
			eventloop.CheckError(err)
			current.upload = &uploadState{transferID: current.transferID, index: current.index, reader: reader}
			current.isPending = false
		}
		if upload := u.uploads[peer.Index]; upload != nil && upload.reader == nil {
			u.acquireSnapshot(peer)
		}
	}
}

// IsDue reports whether the applied state is that of an announced snapshot, and its commit has not begun.
func (u *Uploader) IsDue() bool {
	commitIndex, _ := u.source.GetCommit()
	return u.source.Applied.PartialBlockCount == 0 && commitIndex != u.source.Applied.Index &&
		slices.ContainsFunc(u.group.Peers, func(peer *group.Member) bool {
			return u.catchUps[peer.Index].isPending && u.catchUps[peer.Index].index == u.source.Applied.Index
		})
}

// IsCommitDeferred reports whether a commit should wait for the index of a snapshot, at which it would delay Apply.
func (u *Uploader) IsCommitDeferred() bool {
	return !u.IsDue() &&
		slices.ContainsFunc(u.group.Peers, func(peer *group.Member) bool {
			return u.catchUps[peer.Index].isPending && u.catchUps[peer.Index].index > u.source.Applied.Index
		})
}

// GetCatchUpRetention returns the index after which the members that catch up need the log, or raftlog.MaxValue, and what
// they add to the bound of that part. It includes their last block, which a new leader must compare.
func (u *Uploader) GetCatchUpRetention() (neededIndex, extraBytes uint64) {
	neededIndex = raftlog.MaxValue
	for _, peer := range u.group.Peers {
		if index := u.catchUps[peer.Index].index; index > 0 && index >= u.source.Log.GetBaseIndex() {
			blockIndex, _ := u.source.Log.FindLastBlock(min(index, u.source.Log.GetLast().Index))
			neededIndex = min(neededIndex, blockIndex-1)
			extraBytes = max(extraBytes, u.catchUps[peer.Index].receivedBytes)
		}
	}
	return neededIndex, extraBytes
}

// IsRetaining reports whether this replica keeps a stream or a part of the log for peer.
func (u *Uploader) IsRetaining(peer *group.Member) bool { return u.catchUps[peer.Index] != catchUp{} }
