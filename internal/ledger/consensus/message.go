package consensus

import (
	"encoding/binary"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
)

// ReadMessage decodes a group.FrameRaft, which peer has sent at the local monotonic time minSentAt or later.
// It returns nil for a message that Raft must not get. The caller may drop any other, except a response to a leader.
func (n *Node) ReadMessage(peer *group.Member, reader *wire.Reader, isForThisIncarnation bool, minSentAt time.Duration) (*pb.Message, error) {
	message, err := DecodeRaftMessage(reader, peer.GetRaftID(), n.group.Self.GetRaftID())
	if err != nil || n.raft == nil {
		return nil, err
	}
	switch lastIndex := n.log.GetLast().Index; message.GetType() {
	case pb.MsgHeartbeat:
		if !isForThisIncarnation {
			// The leader derived the commit index from what an earlier incarnation acknowledged.
			*message.Commit = 0
		}
		if message.GetCommit() > lastIndex && message.GetTerm() >= n.hardState.Term {
			return nil, fmt.Errorf("heartbeat commits index %d beyond the last index %d", message.GetCommit(), lastIndex)
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if message.GetTerm() != n.hardState.Term || !n.IsLeader() {
			break
		}
		if message.GetIndex() > lastIndex || getReadContext(message) > n.readContext {
			return nil, fmt.Errorf("%s acknowledges something that was not sent", message.GetType())
		}
		if !n.admitResponse(peer, message, minSentAt) {
			return nil, nil
		}
	}
	return message, nil
}

// admitResponse records a response in this leader's term, and reports whether Raft gets it.
func (n *Node) admitResponse(peer *group.Member, response *pb.Message, minSentAt time.Duration) bool {
	if !n.confirmFollower(peer) {
		return false
	}
	follower := &n.followers[peer.Index]
	follower.SilentTickCount, follower.HasResponded, follower.ConfirmedAt = 0, true, max(follower.ConfirmedAt, minSentAt)
	if response.GetType() == pb.MsgAppResp {
		follower.unansweredSince = 0
	} else if !n.admitHeartbeatResponse(peer) {
		return false
	}
	n.isProbing = response.GetReject() || response.GetType() == pb.MsgHeartbeatResp
	return true
}

// HandleMessage passes a result of ReadMessage to Raft, and carries out what that asks for.
func (n *Node) HandleMessage(message *pb.Message) {
	if message.GetType() == pb.MsgTimeoutNow {
		n.startCampaign(message)
	} else {
		n.Step(message)
	}
	n.ProcessReady()
	n.isProbing = false
}

// SendMessage sends message to its receiver, unless it is redundant.
func (n *Node) SendMessage(message *pb.Message) {
	if message.GetTo() == placeholderID {
		return
	}
	peer := n.group.Members[message.GetTo()-1]
	switch message.GetType() {
	case pb.MsgSnap:
		n.expectAppendResponse(peer)
		n.listener.StartUpload(peer)
		return
	case pb.MsgHeartbeat, pb.MsgApp:
		if n.isRedundant(peer, message) {
			return
		}
		if message.GetType() == pb.MsgApp {
			if n.followers[peer.Index].IsUnconfirmed {
				message.Entries = nil // A later poll would count them as acknowledged. See follower_restart.go.
			}
			n.stripRepeatedProbe(peer, message)
			n.expectAppendResponse(peer)
		}
		n.followers[peer.Index].sentAt, n.followers[peer.Index].sentCommit = n.env.Elapsed(), message.GetCommit()
		n.readContext = max(n.readContext, getReadContext(message))
	}
	head, tail := appendRaftMessage(n.group.StartFrame(peer, group.FrameRaft, getRaftHeadSize(message)), message)
	if message.GetType() != pb.MsgApp || !n.tree.QueueAppend(peer, head, tail) {
		n.env.SendParts(peer.Name, head, tail)
	}
}

// isRedundant reports whether a leader's message can be dropped. A follower needs the commit index
// only when it is time to prepare a block, and normally gets it with a later append by then.
func (n *Node) isRedundant(peer *group.Member, message *pb.Message) bool {
	if len(message.GetEntries()) > 0 || len(message.GetContext()) > 0 {
		return false
	}
	if n.followers[peer.Index].sentCommit < min(n.dueIndex, message.GetCommit()) {
		return false
	}
	if message.GetType() == pb.MsgApp {
		return !n.isProbing && message.GetIndex() == n.log.GetLast().Index
	}
	// A follower with a slow disk acknowledges appends late, but heartbeats at once.
	return n.env.Elapsed()-n.followers[peer.Index].sentAt < group.HeartbeatInterval*4/5 && n.followers[peer.Index].SilentTickCount < 2 &&
		!n.IsLogSteady()
}

func getReadContext(message *pb.Message) uint64 {
	if len(message.GetContext()) != heartbeatContextSize {
		return 0
	}
	return binary.LittleEndian.Uint64(message.GetContext())
}

// SendHeartbeats makes a leader send those that are not redundant.
func (n *Node) SendHeartbeats() { n.stepLocal(pb.MsgBeat) }

// AnnounceCommit sends the commit index to the followers that lack it for a block that they must prepare now.
// findDueIndex returns the last such entry, given one that is announced or due already.
func (n *Node) AnnounceCommit(findDueIndex func(announcedIndex uint64) uint64) {
	announcedIndex := n.hardState.Commit
	for _, peer := range n.group.Peers {
		if follower := &n.followers[peer.Index]; follower.SilentTickCount < 2 {
			announcedIndex = min(announcedIndex, follower.sentCommit)
		}
	}
	announcedIndex = max(announcedIndex, n.dueIndex)
	if n.dueIndex = findDueIndex(announcedIndex); n.dueIndex != announcedIndex {
		n.SendHeartbeats()
	}
}
