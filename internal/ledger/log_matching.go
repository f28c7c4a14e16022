package ledger

import pb "go.etcd.io/raft/v3/raftpb"

// Raft assumes that two logs with the same term at an index are equal up to it. A group that starts from backups reuses
// the terms of its lost blocks, so a disk with those blocks breaks that assumption. A follower therefore accepts its
// first append from a leader only after that leader has compared the entries that Raft would take as shared.

// leaderIdentity tells apart the leaders that two histories have in one term.
type leaderIdentity struct{ term, incarnation uint64 }

// prefixCheck is a follower's comparison of its log up to position with that of leader.
type prefixCheck struct {
	leader   leaderIdentity
	position logPosition
	// heldAppend is set while the result is missing. isShared is set if Raft would accept it.
	heldAppend *pb.Message
	isShared   bool
	// hasResult is set by the first result, and isAccepted once the follower accepts the appends of leader.
	hasResult, isAccepted bool
}

// drawIncarnation returns a multiple of 8 other than 0. Earlier builds draw an odd multiple of 1 if they answer no log
// queries, of 2 if they lack the extended frames, and of 4 if they lack only the frames for copies.
func (r *Replica) drawIncarnation() uint64 {
	return (r.env.Random().Uint64()^uint64(r.env.Now().UnixNano()))&^7 | 8
}

func (m *member) canCompareLogs() bool { return m.incarnation%2 == 0 }

func (m *member) acceptsExtendedFrames() bool { return m.incarnation%4 == 0 }

func (m *member) acceptsCopyFrames() bool { return m.incarnation%8 == 0 }

// isLogAccepted reports whether the leader has accepted this follower's log, or a majority this leader's.
func (r *Replica) isLogAccepted() bool {
	switch r.leader {
	case nil:
		return false
	case r.self:
		return r.hardState.Commit >= r.proof.termStartIndex
	}
	return !r.leader.canCompareLogs() ||
		r.prefixCheck.leader == leaderIdentity{r.hardState.Term, r.leader.incarnation} && r.prefixCheck.isAccepted
}

// findSharedPosition returns the last entry that Raft would take as shared with the sender of an append, and at least
// the last one known to be committed. It reports false if Raft rejects the append, so that the leader probes an earlier
// index or sends a snapshot.
func (r *Replica) findSharedPosition(message *pb.Message) (position logPosition, isFound bool) {
	if message.GetTerm() == r.log.last.term {
		return r.log.last, true
	}
	commit := max(r.hardState.Commit, r.proof.index)
	position = logPosition{term: message.GetLogTerm(), index: message.GetIndex()}
	if position.index > commit && r.log.contains(position) {
		return position, true
	}
	return logPosition{term: r.log.getTerm(commit), index: commit}, position.index <= commit
}

// holdForPrefixCheck reports whether message is an append that must wait for the prefixCheck, and sends its query.
func (r *Replica) holdForPrefixCheck(leader *member, message *pb.Message) bool {
	if message.GetType() != pb.MsgApp || message.GetTerm() < r.hardState.Term || !leader.canCompareLogs() {
		return false
	}
	check, identity := &r.prefixCheck, leaderIdentity{message.GetTerm(), leader.incarnation}
	if check.leader != identity {
		*check = prefixCheck{leader: identity}
	}
	if check.isAccepted {
		return false
	}
	if check.heldAppend == nil {
		check.position, check.isShared = r.findSharedPosition(message)
		// The first rejection needs a comparison too, because a snapshot may follow and delete the committed entries.
		if check.position.index == 0 || !check.isShared && check.hasResult {
			check.isAccepted = check.isShared
			return false
		}
		check.heldAppend = message
	}
	r.sendLogQuery(leader, identity.term, check.position)
	return true
}

// finishPrefixCheck handles the result of a log query. A log that the leader cannot compare needs a snapshot.
func (r *Replica) finishPrefixCheck(leader *member, term uint64, position logPosition, result byte) {
	check := &r.prefixCheck
	held := check.heldAppend
	if held == nil || check.leader != (leaderIdentity{term, leader.incarnation}) || check.position != position {
		return
	}
	check.heldAppend, check.hasResult = nil, true
	switch {
	case result == logDiffers:
		r.restartRecovery(term)
		r.abandonDisk(term)
	case check.isShared && result != logMatches && leader.acceptsExtendedFrames():
		// A rejection with the hint 0 makes the leader continue before its base.
		r.sendRaftMessage(&pb.Message{
			Type: pb.MsgAppResp.Enum(), To: held.From, Term: &term, Index: held.Index, Reject: new(true),
		})
	default:
		check.isAccepted = check.isShared
		r.step(held)
	}
}
