package logmatch

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

// Raft assumes that two logs with the same term at an index are equal up to it. A group that starts from backups reuses
// the terms of its lost blocks, so a disk with those blocks breaks that assumption. A follower therefore accepts its
// first append from a leader only after that leader has compared the entries that Raft would take as shared.

// prefixCheck is a follower's comparison of its log up to position with that of leader.
type prefixCheck struct {
	leader   group.LeaderIdentity
	position raftlog.Position
	// heldAppend is set while the result is missing. isShared is set if Raft would accept it.
	heldAppend *pb.Message
	isShared   bool
	// hasResult is set by the first result, and isAccepted once the follower accepts the appends of leader.
	hasResult, isAccepted bool
}

// isLogAccepted reports whether the leader has accepted this follower's log, or a majority this leader's.
func (m *Matcher) isLogAccepted() bool {
	switch m.parts.Node.GetLeader() {
	case nil:
		return false
	case m.group.Self:
		return m.parts.Node.GetCommitIndex() >= m.parts.Node.GetTermStartIndex()
	}
	return m.prefixCheck.leader == group.LeaderIdentity{Term: m.parts.Node.GetTerm(), Incarnation: m.parts.Node.GetLeader().Incarnation} && m.prefixCheck.isAccepted
}

// findSharedPosition returns the last entry that Raft would take as shared with the sender of an append, and at least
// the last one known to be committed. It reports false if Raft rejects the append, so that the leader probes an earlier
// index or sends a snapshot.
func (m *Matcher) findSharedPosition(message *pb.Message) (position raftlog.Position, isFound bool) {
	if message.GetTerm() == m.parts.Log.GetLast().Term {
		return m.parts.Log.GetLast(), true
	}
	commit := max(m.parts.Node.GetCommitIndex(), m.parts.Proof.GetIndex())
	position = raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if position.Index > commit && m.parts.Log.Contains(position) {
		return position, true
	}
	return raftlog.Position{Term: m.parts.Log.GetTerm(commit), Index: commit}, position.Index <= commit
}

// holdForPrefixCheck reports whether message is an append that must wait for the prefixCheck, and sends its query.
func (m *Matcher) holdForPrefixCheck(leader *group.Member, message *pb.Message) bool {
	if message.GetType() != pb.MsgApp || message.GetTerm() < m.parts.Node.GetTerm() {
		return false
	}
	check, identity := &m.prefixCheck, group.LeaderIdentity{Term: message.GetTerm(), Incarnation: leader.Incarnation}
	if check.leader != identity {
		*check = prefixCheck{leader: identity}
	}
	if check.isAccepted {
		return false
	}
	if check.heldAppend == nil {
		check.position, check.isShared = m.findSharedPosition(message)
		// The first rejection needs a comparison too, because a snapshot may follow and delete the committed entries.
		if check.position.Index == 0 || !check.isShared && check.hasResult {
			check.isAccepted = check.isShared
			return false
		}
		check.heldAppend = message
	}
	m.sendLogQuery(leader, identity.Term, check.position)
	return true
}

// finishPrefixCheck handles the result of a log query. A log that the leader cannot compare needs a snapshot.
func (m *Matcher) finishPrefixCheck(leader *group.Member, term uint64, position raftlog.Position, result byte) {
	check := &m.prefixCheck
	held := check.heldAppend
	if held == nil || check.leader != (group.LeaderIdentity{Term: term, Incarnation: leader.Incarnation}) || check.position != position {
		return
	}
	check.heldAppend, check.hasResult = nil, true
	switch {
	case result == logDiffers:
		m.dropService(term)
		m.parts.Recovery.AbandonDisk(term)
	case check.isShared && result != logMatches:
		// A rejection with the hint 0 makes the leader continue before its base.
		m.parts.Node.SendMessage(&pb.Message{
			Type: pb.MsgAppResp.Enum(), To: held.From, Term: &term, Index: held.Index, Reject: new(true),
		})
	default:
		check.isAccepted = check.isShared
		m.parts.Node.Step(held)
	}
}
