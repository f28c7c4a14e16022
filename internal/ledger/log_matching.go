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
	// heldAppend is nil once the follower accepts the appends of leader.
	heldAppend *pb.Message
}

// drawIncarnation returns an even incarnation other than 0. The releases that answer no log queries draw odd ones.
func (r *Replica) drawIncarnation() uint64 {
	return (r.env.Random().Uint64()^uint64(r.env.Now().UnixNano()))&^1 | 2
}

func (m *member) canCompareLogs() bool { return m.incarnation%2 == 0 }

// isLogAccepted reports whether the leader has accepted this follower's log, or a majority this leader's.
func (r *Replica) isLogAccepted() bool {
	switch r.leader {
	case nil:
		return false
	case r.self:
		return r.hardState.Commit >= r.proof.termStartIndex
	}
	return !r.leader.canCompareLogs() ||
		r.prefixCheck.leader == leaderIdentity{r.hardState.Term, r.leader.incarnation} && r.prefixCheck.heldAppend == nil
}

// findSharedPosition returns the last entry that Raft would take as shared with the sender of an append. It reports
// false if Raft rejects the append, so that the leader probes an earlier index.
func (r *Replica) findSharedPosition(message *pb.Message) (position logPosition, isFound bool) {
	if message.GetTerm() == r.log.last.term {
		return r.log.last, true
	}
	if commit := r.hardState.Commit; message.GetIndex() <= commit {
		return logPosition{term: r.log.getTerm(commit), index: commit}, true
	}
	position = logPosition{term: message.GetLogTerm(), index: message.GetIndex()}
	return position, r.log.contains(position)
}

// holdForPrefixCheck reports whether message is an append that must wait for the prefixCheck, and sends its query.
func (r *Replica) holdForPrefixCheck(leader *member, message *pb.Message) bool {
	if message.GetType() != pb.MsgApp || message.GetTerm() < r.hardState.Term || !leader.canCompareLogs() {
		return false
	}
	check, identity := &r.prefixCheck, leaderIdentity{message.GetTerm(), leader.incarnation}
	if check.leader != identity {
		position, isFound := r.findSharedPosition(message)
		if !isFound {
			return false
		}
		if *check = (prefixCheck{leader: identity, position: position}); position.index > 0 {
			check.heldAppend = message
		}
	}
	if check.heldAppend == nil {
		return false
	}
	r.sendLogQuery(leader, identity.term, check.position)
	return true
}

// finishPrefixCheck handles the result of a log query. Where the leader has compacted the entries, the terms decide.
func (r *Replica) finishPrefixCheck(leader *member, term uint64, position logPosition, result byte) {
	check := &r.prefixCheck
	held := check.heldAppend
	if held == nil || check.leader != (leaderIdentity{term, leader.incarnation}) || check.position != position {
		return
	}
	check.heldAppend = nil
	if result == logDiffers {
		r.restartRecovery(term)
		r.abandonDisk(term)
	} else if !r.abandonOnConflict(held) {
		r.step(held)
	}
}
