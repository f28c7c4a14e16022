package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

const (
	// MaxSilentTickCount is the number of heartbeat ticks without a quorum after which a leader
	// steps down. A stalled process does not tick, so its own stall does not count.
	MaxSilentTickCount = 7
	// ShortSilentTickCount is that number while the log is steady, so that the leader's clients look for the successor
	// that the followers have elected by then.
	ShortSilentTickCount = 2
)

// Follower is what a leader has heard of a follower during one term.
type Follower struct {
	SilentTickCount int
	HasResponded    bool
	// ConfirmedAt is a monotonic time at which the follower had not voted in a later term, or 0.
	ConfirmedAt time.Duration
	// IsUnconfirmed is set from the first frame of the follower's incarnation until the leader counts its responses.
	IsUnconfirmed bool
}

type followerState struct {
	Follower
	sentAt     time.Duration
	sentCommit uint64
	// sentFirstIndex is the first entry of the last append that had any.
	sentFirstIndex uint64
	// unansweredSince is the monotonic time of the first append or snapshot after the last append response, or 0.
	unansweredSince time.Duration
	// retransmissionTick is the tickCount at which Raft last got a heartbeat response.
	retransmissionTick uint64
	// startSeenAt is the monotonic time at which IsUnconfirmed was set.
	startSeenAt time.Duration
}

// GetFollower returns the zero value unless this replica leads.
func (n *Node) GetFollower(peer *group.Member) Follower { return n.followers[peer.Index].Follower }

// CountSilentTick is called for each peer in a heartbeat tick, and reports whether peer still counts for the quorum.
func (n *Node) CountSilentTick(peer *group.Member) (isActive bool) {
	limit, follower := MaxSilentTickCount, &n.followers[peer.Index]
	if n.IsLogSteady() {
		limit = ShortSilentTickCount
	}
	follower.SilentTickCount++
	return follower.SilentTickCount <= limit
}

// RecordContact ends the silence of peer. It extends no read lease.
func (n *Node) RecordContact(peer *group.Member) { n.followers[peer.Index].SilentTickCount = 0 }

// FinishTick sends the heartbeats of a tick in which the leader has a quorum.
func (n *Node) FinishTick() {
	n.SendHeartbeats()
	n.tickCount++
}

// GetTickCount returns the number of calls of FinishTick.
func (n *Node) GetTickCount() uint64 { return n.tickCount }

// Progress is a leader's knowledge of a member's log.
type Progress struct {
	// Match is the last acknowledged entry, and Next the next one to send.
	Match, Next uint64
	// IsReplicating is set while Raft sends entries without probing.
	IsReplicating bool
}

// VisitProgress calls visit for each member, this leader included.
func (n *Node) VisitProgress(visit func(member *group.Member, progress Progress)) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		visit(n.group.Members[id-1], Progress{Match: progress.Match, Next: progress.Next, IsReplicating: progress.State == tracker.StateReplicate})
	})
}

// GetMatch returns Match and IsReplicating of peer, or zero values unless this replica leads.
func (n *Node) GetMatch(peer *group.Member) (index uint64, isReplicating bool) {
	progress := n.raft.Status().Progress[peer.GetRaftID()]
	return progress.Match, progress.State == tracker.StateReplicate
}

// ReportUnreachable makes a leader probe peer.
func (n *Node) ReportUnreachable(peer *group.Member) {
	n.tree.RemoveMember(peer)
	n.raft.ReportUnreachable(peer.GetRaftID())
}

// FinishUpload lets Raft continue with peer after a snapshot.
func (n *Node) FinishUpload(peer *group.Member, isInstalled bool) {
	if isInstalled {
		n.counters.SnapshotsSent++
		// Raft would continue after the index of its own request, which is not that of the snapshot.
		n.resetProgress(peer)
	} else {
		n.raft.ReportSnapshot(peer.GetRaftID(), raft.SnapshotFailure)
	}
}

// ForgetFollower makes a leader forget what peer has acknowledged before its restart.
func (n *Node) ForgetFollower(peer *group.Member) {
	follower := &n.followers[peer.Index]
	*follower = followerState{Follower: Follower{SilentTickCount: follower.SilentTickCount}}
	n.resetProgress(peer)
}

// resetProgress makes a leader forget what peer acknowledged. Raft only does so when a voter is
// removed and added. A placeholder that never acknowledges keeps the quorum from shrinking.
func (n *Node) resetProgress(peer *group.Member) {
	apply := func(changeType pb.ConfChangeType, id uint64) {
		n.raft.ApplyConfChange(&pb.ConfChange{Type: &changeType, NodeId: &id})
	}
	apply(pb.ConfChangeAddNode, placeholderID)
	apply(pb.ConfChangeRemoveNode, peer.GetRaftID())
	apply(pb.ConfChangeAddNode, peer.GetRaftID())
	apply(pb.ConfChangeRemoveNode, placeholderID)
}
