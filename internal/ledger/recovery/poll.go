package recovery

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

type pollAnswer struct {
	round, incarnation, term uint64
	last                     raftlog.Position
	isCurrent                bool
	// durableIndex is the last entry that the member can have acknowledged.
	durableIndex uint64
	// isEmpty is set for a disk that has lost its data, even if it has stored a term or some entries since.
	isEmpty bool
	// resetTerm, unless 0, is the term of the leader for which that data was set aside. Any log with an entry of that
	// term or a later one has its committed entries, so the disk does not count as empty if the floor is such a log.
	resetTerm uint64
	// isCopy is the disk's IsCopy.
	isCopy bool
	// hasNotServed is set if the log is known to have no service block in the term of its last entry.
	hasNotServed bool
}

func (a pollAnswer) countsAsEmpty(floor raftlog.Position) bool {
	return a.isEmpty && (a.resetTerm == 0 || floor.Term < a.resetTerm)
}

func (r *Recovery) startPoll() {
	r.round += 1 + r.round%2
	r.runningMajorityDeadline = 0
	r.answers = make([]pollAnswer, len(r.group.Members))
}

// RepeatPoll may lower the floor, in case the log that set it has lost entries since.
func (r *Recovery) RepeatPoll() {
	if !r.isCurrent && r.floor != (raftlog.Position{}) && !r.finishPartialRound() {
		r.startPoll()
		r.sendPolls()
	}
}

// sendPolls also asks the members that have answered, because one of them may lead by now.
func (r *Recovery) sendPolls() {
	for _, peer := range r.group.Peers {
		// A rolled-back member that has kept running does not poll for it. One that has sent no frame may be of any release.
		if !r.node.IsJoined() && peer.Incarnation != 0 {
			r.proof.SendProvenPosition(peer, false)
		}
		// A poll that succeeds at once needs no fence, and so no log entry.
		r.sendPoll(peer, !r.node.IsJoined() && r.attemptCount > 1)
	}
}

func (r *Recovery) sendPoll(peer *group.Member, isFenceAsked bool) {
	r.sendPollRound(peer, r.round, isFenceAsked)
}

func (r *Recovery) sendPollRound(peer *group.Member, round uint64, isFenceAsked bool) {
	frame := wire.AppendUint(r.group.StartFrame(peer, group.FramePoll, 0), round)
	r.env.Send(peer.Name, wire.AppendBool(frame, isFenceAsked))
}

func (r *Recovery) handlePollTimer() {
	now := r.env.Elapsed()
	r.attemptCount++
	r.env.SetDeadline(&r.pollTimer, now+min(time.Duration(r.attemptCount)*minPollInterval, MaxPollInterval), r.handlePollTimer)
	isLate := now-r.startedAt >= forcedPollDelay
	isForced := r.config.ForceRecovery && !r.isDiskReset && isLate
	if (isForced || len(r.group.Peers) == 0) && r.canForceRecovery() && !r.prepareRestore() {
		term, floor, _, _ := r.summarizePoll()
		if len(r.group.Peers) > 0 {
			term = max(term, (raftlog.GetHistory(floor.Term)+1)*raftlog.HistorySpan)
		}
		r.joinPolledGroup("majority", term, floor, r.hasEnoughOriginals() && !raftlog.IsUnverifiedTerm(term))
		return
	}
	if r.log == nil || isLate && (r.followRestore() || r.joinForcedMajority()) || r.finishPartialRound() {
		return
	}
	if now-r.loggedAt >= pollLogInterval {
		r.loggedAt = now
		r.env.Logger().Warn("recovery needs a leader, or answers from all members with most disks not empty; force it "+
			"only if a member is gone for good, with --force-recovery and that member's name in --lost-replicas",
			"ledger", r.group.Ledger, "silent_members", r.getSilentMembers())
	}
	r.sendPolls()
	r.lifecycle.HandlePoll()
}

// canForceRecovery reports whether a majority has answered, with data to continue from, and whether every silent
// member is in LostReplicas. Any other may have the only copy of a committed entry.
func (r *Recovery) canForceRecovery() bool {
	_, floor, answerCount, emptyCount := r.summarizePoll()
	if answerCount < r.group.Majority || emptyCount == answerCount && floor.Index == 0 {
		return false
	}
	// Originals do not end the wait, because a snapshot of a volume looks like one.
	return !slices.ContainsFunc(r.group.Peers, func(peer *group.Member) bool {
		return r.answers[peer.Index].round == 0 && !slices.Contains(r.config.LostReplicas, peer.Name)
	})
}

// joinForcedMajority joins a majority that a forced recovery has moved to the first term of a later history, if that
// majority cannot elect a leader because this replica's log is its floor. It reports whether it did. This replica has
// cast no vote and acknowledged no entry in that history, and a member of that majority cannot use this rule.
func (r *Recovery) joinForcedMajority() bool {
	term, floor, _, _ := r.summarizePoll()
	// The first term of an incarnation shows only that a member has truncated its log for a restore.
	isForcedTerm := term%raftlog.HistorySpan == 0 && term%ir.IncarnationSpan != 0
	if !isForcedTerm || term == r.node.GetTerm() || floor != r.log.GetLast() {
		return false
	}
	forcedCount := 0
	for _, answer := range r.answers {
		if answer.term == term && answer.last.IsBefore(floor) {
			forcedCount++
		}
	}
	if forcedCount < r.group.Majority {
		return false
	}
	if !r.prepareRestore() {
		r.joinPolledGroup("forced majority", term, floor, r.hasEnoughOriginals())
		return true
	}
	return r.log == nil
}

// getSilentMembers returns the names of the peers that have not answered the current round.
func (r *Recovery) getSilentMembers() (names []string) {
	for _, peer := range r.group.Peers {
		if r.answers[peer.Index].round != r.round {
			names = append(names, peer.Name)
		}
	}
	return names
}

// countCurrentPeers returns how many peers were current at their last answer to the poll.
func (r *Recovery) countCurrentPeers() (count int) {
	for _, answer := range r.answers {
		if answer.isCurrent {
			count++
		}
	}
	return count
}

func (r *Recovery) receivePoll(peer *group.Member, reader *wire.Reader) error {
	round, isFenceAsked := reader.Uint(), reader.Bool()
	if err := reader.Finish(); err != nil {
		return err
	}
	if isProbeRound(round) {
		r.answerProbe(peer, round)
		return nil
	}
	if term := r.config.Disk.GetResetTerm(); term > 0 {
		r.env.Send(peer.Name, wire.AppendUint(r.group.StartFrame(peer, group.FrameExtendedLostData, 0), term))
	} else if r.node.GetTerm() > 0 && r.config.Disk.HasLostData() {
		r.env.Send(peer.Name, r.group.StartFrame(peer, group.FrameLostData, 0))
	}
	if applied, known := r.lifecycle.GetIncarnations(); known > applied && r.log.GetLast().Index > 0 {
		r.env.Send(peer.Name, wire.AppendUint(r.group.StartFrame(peer, group.FrameKnownRestore, 0), known.GetOffset()))
	}
	r.proof.SendProvenPosition(peer, r.isCurrent)
	kind, indexField := group.FramePollReply, []byte(nil)
	if index := r.node.GetDurableIndex(); r.config.Disk.IsCopy() && peer.AcceptsCopyFrames() {
		kind, indexField = group.FrameCopyPollReply, wire.AppendUint(nil, index)
	} else if index < r.log.GetLast().Index {
		kind, indexField = group.FrameExtendedPollReply, wire.AppendUint(nil, index)
	}
	r.env.Send(peer.Name, append(r.encodePollReply(peer, kind, round), indexField...))
	if isFenceAsked && r.node.IsJoined() && r.node.IsLeader() {
		r.peers[peer.Index].isFenceAsked = true
		if r.peers[peer.Index].fenceIndex == 0 {
			r.peers[peer.Index].fenceIndex = r.node.ProposeEntries(&pb.Entry{})
		}
	}
	return nil
}

// encodePollReply returns the fields that all kinds of a poll's reply have.
func (r *Recovery) encodePollReply(peer *group.Member, kind byte, round uint64) []byte {
	frame := wire.AppendUint(wire.AppendUint(r.group.StartFrame(peer, kind, 0), round), r.node.GetTerm())
	return wire.AppendBool(r.log.GetLast().Append(frame), r.isCurrent)
}

func (r *Recovery) receivePollReply(peer *group.Member, kind byte, reader *wire.Reader) error {
	answer := pollAnswer{
		round:       reader.Uint(),
		incarnation: peer.Incarnation,
		term:        reader.Bounded(raftlog.MaxValue),
		last:        raftlog.ReadPosition(reader),
		isCurrent:   reader.Bool(),
		isCopy:      kind == group.FrameCopyPollReply,
	}
	if answer.durableIndex = answer.last.Index; kind != group.FramePollReply {
		answer.durableIndex = reader.Bounded(answer.last.Index)
	}
	if err := reader.Finish(); err != nil || r.answers == nil || answer.round != r.round && answer.round < firstDiskRound {
		return err
	}
	r.peers[peer.Index].hasLostData = r.peers[peer.Index].hasLostData && !answer.isCurrent
	if answer.isEmpty = answer.term == 0 || r.peers[peer.Index].hasLostData; r.peers[peer.Index].hasLostData {
		answer.resetTerm = r.peers[peer.Index].resetTerm
	}
	answer.hasNotServed = r.peers[peer.Index].serviceTerm > 0 && r.peers[peer.Index].serviceTerm < answer.last.Term
	r.peers[peer.Index].serviceTerm = 0
	if answer.round >= firstDiskRound {
		r.receiveDiskAnswer(peer, answer)
		return nil
	}
	previous := &r.answers[peer.Index]
	isSecondRound := r.round%2 == 0
	if isSecondRound && previous.incarnation != answer.incarnation {
		r.startPoll()
		r.sendPolls()
		return nil
	}
	*previous = answer
	if !r.node.IsJoined() && r.isNewLedger() {
		r.joinGroup("genesis", genesisTerm, raftlog.Position{})
		return nil
	}
	if r.isRoundComplete() {
		r.finishPollRound(false)
	}
	return nil
}

// finishPollRound starts the second round after the first, and uses the answers of the second.
func (r *Recovery) finishPollRound(isPartial bool) {
	if r.round%2 == 1 {
		r.round++
		r.sendPolls()
		return
	}
	term, floor, _, emptyCount := r.summarizePoll()
	// With most disks empty, a committed entry may be lost, or this is no ledger at all: only an operator can decide.
	if emptyCount >= r.group.Majority || !isPartial && r.prepareRestore() || !r.node.IsJoined() && r.postponeJoin(term, floor) {
		return
	}
	if !isPartial && !r.node.IsJoined() && r.awaitRunningMajority() {
		return
	}
	proof, hasOriginals := "poll", r.hasEnoughOriginals()
	if isPartial {
		proof, r.needsFence, r.answers = "partial poll", true, nil
	}
	if !r.node.IsJoined() {
		r.joinPolledGroup(proof, term, floor, hasOriginals)
	} else if floor.IsBefore(r.floor) {
		r.floor = floor
	}
}

// awaitRunningMajority reports whether the replica goes on polling, because joinGroup would fail the process now. Its
// peers need its answers to finish their own polls, and can then send it a fence.
func (r *Recovery) awaitRunningMajority() bool {
	if !r.lifecycle.NeedsRunningMajority() || r.countCurrentPeers() >= r.group.Majority {
		return false
	}
	if r.runningMajorityDeadline == 0 {
		r.runningMajorityDeadline = r.env.Elapsed() + runningMajorityTimeout
	}
	return r.env.Elapsed() < r.runningMajorityDeadline
}

// isNewLedger reports whether so many peers are still at genesisTerm that no majority can have elected
// a leader. The genesis mark alone proves nothing: the directory may be a copy from before the first start.
func (r *Recovery) isNewLedger() bool {
	newCount := 0
	for _, peer := range r.group.Peers {
		switch answer := r.answers[peer.Index]; {
		case answer.term > genesisTerm:
			return false
		case answer.term == genesisTerm && !answer.isCopy:
			newCount++
		}
	}
	return r.node.GetTerm() == genesisTerm && r.group.IntersectsEveryMajority(newCount)
}

// summarizePoll combines the latest answers with this replica's own state.
func (r *Recovery) summarizePoll() (term uint64, floor raftlog.Position, answerCount, emptyCount int) {
	r.answers[r.group.Self.Index] = pollAnswer{
		round: r.round, term: r.node.GetTerm(), last: r.log.GetLast(), isCopy: r.config.Disk.IsCopy(),
		isEmpty: r.node.GetTerm() == 0 || r.config.Disk.HasLostData(), resetTerm: r.config.Disk.GetResetTerm(),
	}
	for _, answer := range r.answers {
		if answer.round == 0 {
			continue
		}
		answerCount++
		term = max(term, answer.term)
		if floor.IsBefore(answer.last) {
			floor = answer.last
		}
	}
	for _, answer := range r.answers {
		if answer.countsAsEmpty(floor) {
			emptyCount++
		}
	}
	return term, floor, answerCount, emptyCount
}
