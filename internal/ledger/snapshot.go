package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/snapshot"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

func (r *Replica) receiveSnapshotChunk(peer *group.Member, reader *wire.Reader) error {
	transferID, chunk, err := snapshot.ReadChunk(reader)
	if err == nil && peer == r.node.GetTermLeader() {
		r.election.RecordLeaderContact()
		r.downloader.ReceiveChunk(peer, r.node.GetTerm(), transferID, chunk)
	}
	return err
}

// installSnapshot replaces the state and the log, unless the log has the snapshot's entry. A log
// without that committed entry has nothing after it that can ever commit, so nothing is lost.
func (r *Replica) installSnapshot(sealed snapshot.Sealed) {
	if sealed.Position.Index <= r.node.GetCommitIndex() || r.log.Contains(sealed.Position) {
		sealed.Writer.Abort()
		sealed.Acknowledge()
		return
	}
	mayHaveLostBlocks := r.matcher.MayLoseBlocks(sealed.Sender, r.termSpans, sealed.Spans)
	state := storage.HardState{Term: r.node.GetTerm(), Vote: r.node.GetHardState().Vote, Commit: sealed.Position.Index}
	r.suspend(func() {
		if mayHaveLostBlocks {
			r.config.Disk.Abandon()
		}
		eventloop.CheckError(sealed.Writer.Install(state))
		r.counters.SnapshotsInstalled++
		r.openSession()
		r.matcher.AcceptLeader(sealed.Sender)
		r.startRaft(state.Term, state.Vote)
		sealed.Acknowledge()
		r.notifyWatchers()
	})
}

// chooseSnapshotIndex returns the newest entry that is final within maxSnapshotLead, which leaves the other members
// the most time to hear of it.
func (r *Replica) chooseSnapshotIndex() uint64 {
	if r.config.FinalityDelay.Std() <= maxSnapshotLead {
		return r.log.GetLast().Index
	}
	index := r.applied.Index
	for _, pending := range r.pipeline.blocks {
		if pending.finalAt > r.clock.GetQuorumTime()+maxSnapshotLead && index > r.applied.Index {
			break
		}
		index = pending.position.Index
	}
	return index
}

// maxSnapshotLead bounds the wait for the finality of the entry at which a snapshot is taken.
const maxSnapshotLead = time.Second
