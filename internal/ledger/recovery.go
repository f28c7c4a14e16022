package ledger

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

// The recovery rule. A disk may be old without looking so, so a replica that starts takes no part
// in Raft until it has a term and a floor from one of two proofs:
//
//   - Fence: a leader has committed an entry that it created after it heard from this incarnation.
//     The term is the leader's, and the floor is that entry.
//   - Poll: every other member has answered two consecutive rounds from one incarnation. The term
//     is the highest term and the floor is the most advanced log among the answers.
//
// The replica then counts as having voted in that term, and neither votes for nor campaigns with a
// log that is behind the floor. recovery_partial.go has a third proof for a group of four, and
// recovery_copy.go the rule for disks that are copies.
// journal/recovery-rule.md has the argument; models/recovery.pml checks it.

const (
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = 400 * time.Millisecond
	// forcedPollDelay is how long a forced recovery still waits for all members.
	forcedPollDelay = 2 * time.Second
	pollLogInterval = 10 * time.Second
)

type recovery struct {
	floor logPosition
	// isCurrent is set once the replica has applied what was final when the floor was committed.
	isCurrent bool
	// target is that point, and targetHeight the leader's height then, once hasTarget is set.
	target       applyTarget
	targetHeight uint64
	hasTarget    bool
	// isDiskReset is set from a corruption until the replica is current again.
	isDiskReset bool
	diskAtStart DiskStatus
	// needsFence is set from a partial poll until the floor is a fence.
	needsFence         bool
	nextFenceRequestAt time.Duration

	// round identifies the poll's current round. It is odd for a first round, and 0 before any.
	round        uint64
	answers      []pollAnswer
	attemptCount int
	startedAt    time.Duration
	loggedAt     time.Duration
	// suspectFloor is the floor of the last complete poll that had too few originals, or nil.
	suspectFloor *logPosition
	pollTimer    deadline
}

// genesisTerm tells a member of a new ledger from an empty directory. No leader has it.
const genesisTerm = 1

type pollAnswer struct {
	round, incarnation, term uint64
	last                     logPosition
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
}

func (a pollAnswer) countsAsEmpty(floor logPosition) bool {
	return a.isEmpty && (a.resetTerm == 0 || floor.term < a.resetTerm)
}

// startIncarnation starts the replica as a process that remembers nothing but its disk.
func (r *Replica) startIncarnation() {
	r.self.incarnation = r.drawIncarnation()
	r.openSession()
	if r.config.Disk.IsGenesis() {
		r.hardState.Term = max(r.hardState.Term, genesisTerm)
	}
	r.recovery.diskAtStart = DiskStatus{WasEmpty: r.hardState.Term == 0, StartIndex: r.log.last.index}
	r.recovery.startedAt, r.recovery.loggedAt = r.env.Elapsed(), r.env.Elapsed()
	r.startPoll()
	r.handlePollTimer()
}

// restartIncarnation discards the session, runs changeDisk, and starts another incarnation.
func (r *Replica) restartIncarnation(isDiskReset bool, changeDisk func()) {
	r.recovery.pollTimer.stop()
	r.recovery = recovery{round: r.recovery.round, isDiskReset: isDiskReset}
	r.suspend(func() {
		changeDisk()
		r.startIncarnation()
	})
}

// openSession loads the log and the machine from the disk.
func (r *Replica) openSession() {
	disk := r.config.Disk
	applied, err := decodeAppliedState(disk.State().GetPosition())
	checkError(err)
	log := newRaftLog(disk, len(r.members))
	if !log.contains(applied.logPosition) {
		checkError(fmt.Errorf("%w: the log (%d, %d] lacks the state's entry %d of term %d",
			storage.ErrCorrupt, log.baseIndex, log.last.index, applied.index, applied.term))
	}
	machine, err := r.config.Open(disk.State())
	checkError(err)
	r.session = session{machine: machine, log: log, applied: applied, hardState: disk.Log().GetHardState()}
	r.hardState.Term = max(r.hardState.Term, log.last.term)
	r.proof.index = max(applied.index, min(r.hardState.Commit, log.last.index))
	r.termSpans = decodeTermSpans(disk.State().Get([]byte(termSpansKey)))
	r.pipeline.deliveredHeight = applied.height
	r.committer.index = applied.index
	r.openDigests()
}

func (r *Replica) startPoll() {
	r.recovery.round += 1 + r.recovery.round%2
	r.recovery.answers = make([]pollAnswer, len(r.members))
}

// repeatPoll may lower the floor, in case the log that set it has lost entries since.
func (r *Replica) repeatPoll() {
	if r.recovery.floor != (logPosition{}) && !r.finishPartialRound() {
		r.startPoll()
		r.sendPolls()
	}
}

// sendPolls also asks the members that have answered, because one of them may lead by now.
func (r *Replica) sendPolls() {
	for _, peer := range r.peers {
		// A poll that succeeds at once needs no fence, and so no log entry.
		r.sendPoll(peer, r.node == nil && r.recovery.attemptCount > 1)
	}
}

func (r *Replica) sendPoll(peer *member, isFenceAsked bool) {
	r.sendPollRound(peer, r.recovery.round, isFenceAsked)
}

func (r *Replica) sendPollRound(peer *member, round uint64, isFenceAsked bool) {
	frame := wire.AppendUint(r.startPeerFrame(peer, framePoll, 0), round)
	r.env.Send(peer.name, wire.AppendBool(frame, isFenceAsked))
}

func (r *Replica) handlePollTimer() {
	state, now := &r.recovery, r.env.Elapsed()
	state.attemptCount++
	r.setDeadline(&state.pollTimer, now+min(time.Duration(state.attemptCount)*minPollInterval, maxPollInterval), (*Replica).handlePollTimer)
	isLate := now-state.startedAt >= forcedPollDelay
	isForced := r.config.ForceRecovery && !state.isDiskReset && isLate
	if (isForced || len(r.peers) == 0) && r.canForceRecovery() && !r.prepareRestore() {
		term, floor, _, _ := r.summarizePoll()
		if len(r.peers) > 0 {
			term = max(term, (getHistory(floor.term)+1)*historySpan)
		}
		r.joinPolledGroup("majority", term, floor, r.hasEnoughOriginals() && !isUnverifiedTerm(term))
		return
	}
	if r.log == nil || isLate && r.followRestore() || r.finishPartialRound() {
		return
	}
	if now-state.loggedAt >= pollLogInterval {
		state.loggedAt = now
		r.env.Logger().Warn("recovery needs a leader, or answers from all members with most disks not empty; force it "+
			"only if a member is gone for good, and name that member with --lost-replicas if other disks are empty or copies",
			"ledger", r.config.Ledger, "silent_members", r.getSilentMembers())
	}
	r.sendPolls()
	r.diskWitness.startRound()
}

// canForceRecovery reports whether a majority has answered, with data to continue from, and whether no silent
// member that may return can have the only copy of a committed entry.
func (r *Replica) canForceRecovery() bool {
	_, floor, answerCount, emptyCount := r.summarizePoll()
	if answerCount < r.majority || emptyCount == answerCount && floor.index == 0 {
		return false
	}
	// With a restore, the operator has accepted the loss of what the copies lack.
	isRestorable := r.getRestoreTerm() > 0 && answerCount-emptyCount > len(r.members)-r.majority
	return isRestorable || r.hasEnoughOriginals() || !slices.ContainsFunc(r.peers, func(peer *member) bool {
		return r.recovery.answers[peer.index].round == 0 && !slices.Contains(r.config.LostReplicas, peer.name)
	})
}

// getSilentMembers returns the names of the peers that have not answered the current round.
func (r *Replica) getSilentMembers() (names []string) {
	for _, peer := range r.peers {
		if r.recovery.answers[peer.index].round != r.recovery.round {
			names = append(names, peer.name)
		}
	}
	return names
}

func (r *Replica) receivePoll(peer *member, reader *wire.Reader) error {
	round, isFenceAsked := reader.Uint(), reader.Bool()
	if err := reader.Finish(); err != nil {
		return err
	}
	if term := r.config.Disk.GetResetTerm(); term > 0 && peer.acceptsExtendedFrames() {
		r.env.Send(peer.name, wire.AppendUint(r.startPeerFrame(peer, frameExtendedLostData, 0), term))
	} else if r.hardState.Term > 0 && r.config.Disk.HasLostData() {
		r.env.Send(peer.name, r.startPeerFrame(peer, frameLostData, 0))
	}
	if applied, known := r.getIncarnations(); known > applied && r.log.last.index > 0 {
		r.env.Send(peer.name, wire.AppendUint(r.startPeerFrame(peer, frameKnownRestore, 0), known.GetOffset()))
	}
	kind, indexField := framePollReply, []byte(nil)
	if index := r.getDurableIndex(); r.config.Disk.IsCopy() && peer.acceptsCopyFrames() {
		kind, indexField = frameCopyPollReply, wire.AppendUint(nil, index)
	} else if index < r.log.last.index && peer.acceptsExtendedFrames() {
		kind, indexField = frameExtendedPollReply, wire.AppendUint(nil, index)
	}
	frame := wire.AppendUint(wire.AppendUint(r.startPeerFrame(peer, kind, 0), round), r.hardState.Term)
	r.env.Send(peer.name, append(wire.AppendBool(r.log.last.append(frame), r.recovery.isCurrent), indexField...))
	if isFenceAsked && r.node != nil && r.leader == r.self {
		peer.follower.isFenceAsked = true
		if peer.follower.fenceIndex == 0 {
			peer.follower.fenceIndex = r.proposeEntries(&pb.Entry{})
		}
	}
	return nil
}

func (r *Replica) receivePollReply(peer *member, kind byte, reader *wire.Reader) error {
	state := &r.recovery
	answer := pollAnswer{
		round:       reader.Uint(),
		incarnation: peer.incarnation,
		term:        reader.Bounded(maxLogValue),
		last:        readLogPosition(reader),
		isCurrent:   reader.Bool(),
		isCopy:      kind == frameCopyPollReply,
	}
	if answer.durableIndex = answer.last.index; kind != framePollReply {
		answer.durableIndex = reader.Bounded(answer.last.index)
	}
	if err := reader.Finish(); err != nil || state.answers == nil || answer.round != state.round && answer.round < firstDiskRound {
		return err
	}
	peer.hasLostData = peer.hasLostData && !answer.isCurrent
	if answer.isEmpty = answer.term == 0 || peer.hasLostData; peer.hasLostData {
		answer.resetTerm = peer.resetTerm
	}
	if answer.round >= firstDiskRound {
		r.diskWitness.receivePollAnswer(peer, answer)
		return nil
	}
	previous := &state.answers[peer.index]
	isSecondRound := state.round%2 == 0
	if isSecondRound && previous.incarnation != answer.incarnation {
		r.startPoll()
		r.sendPolls()
		return nil
	}
	*previous = answer
	if r.node == nil && r.isNewLedger() {
		r.joinGroup("genesis", genesisTerm, logPosition{})
		return nil
	}
	if r.isRoundComplete() {
		r.finishPollRound(false)
	}
	return nil
}

// finishPollRound starts the second round after the first, and uses the answers of the second.
func (r *Replica) finishPollRound(isPartial bool) {
	state := &r.recovery
	if state.round%2 == 1 {
		state.round++
		r.sendPolls()
		return
	}
	term, floor, _, emptyCount := r.summarizePoll()
	// With most disks empty, a committed entry may be lost, or this is no ledger at all: only an operator can decide.
	if emptyCount >= r.majority || !isPartial && r.prepareRestore() || r.node == nil && r.postponeJoin(term, floor) {
		return
	}
	proof, hasOriginals := "poll", r.hasEnoughOriginals()
	if isPartial {
		proof, state.needsFence, state.answers = "partial poll", true, nil
	}
	if r.node == nil {
		r.joinPolledGroup(proof, term, floor, hasOriginals)
	} else if floor.isBefore(state.floor) {
		state.floor = floor
	}
}

// isNewLedger reports whether so many peers are still at genesisTerm that no majority can have elected
// a leader. The genesis mark alone proves nothing: the directory may be a copy from before the first start.
func (r *Replica) isNewLedger() bool {
	newCount := 0
	for _, peer := range r.peers {
		switch answer := r.recovery.answers[peer.index]; {
		case answer.term > genesisTerm:
			return false
		case answer.term == genesisTerm && !answer.isCopy:
			newCount++
		}
	}
	return r.hardState.Term == genesisTerm && newCount > len(r.members)-r.majority
}

// summarizePoll combines the latest answers with this replica's own state.
func (r *Replica) summarizePoll() (term uint64, floor logPosition, answerCount, emptyCount int) {
	r.recovery.answers[r.self.index] = pollAnswer{
		round: r.recovery.round, term: r.hardState.Term, last: r.log.last, isCopy: r.config.Disk.IsCopy(),
		isEmpty: r.hardState.Term == 0 || r.config.Disk.HasLostData(), resetTerm: r.config.Disk.GetResetTerm(),
	}
	for _, answer := range r.recovery.answers {
		if answer.round == 0 {
			continue
		}
		answerCount++
		term = max(term, answer.term)
		if floor.isBefore(answer.last) {
			floor = answer.last
		}
	}
	for _, answer := range r.recovery.answers {
		if answer.countsAsEmpty(floor) {
			emptyCount++
		}
	}
	return term, floor, answerCount, emptyCount
}

func (r *Replica) receiveFence(reader *wire.Reader) error {
	fence := readLogPosition(reader)
	if err := reader.Finish(); err != nil || r.hasTruncated() && fence.term < r.hardState.Term {
		return err
	}
	if r.node == nil && r.awaitsRestore() && fence.term < r.hardState.Term && !isUnverifiedTerm(fence.term) {
		r.abandonUnverifiedDisk()
	} else if r.node == nil {
		r.joinGroup("fence", max(fence.term, r.hardState.Term), fence)
	} else if r.recovery.needsFence {
		r.recovery.setFence(fence)
	}
	return nil
}

func (r *Replica) joinGroup(proof string, term uint64, floor logPosition) {
	r.env.Logger().Info("joining the group", "ledger", r.config.Ledger, "proof", proof, "term", term,
		"floor_index", floor.index, "last_index", r.log.last.index)
	r.recovery.pollTimer.stop()
	r.proof.index = r.getProvenIndex(maxLogValue)
	r.recovery.floor, r.recovery.answers = floor, nil
	r.startRaft(term, r.self.getRaftID())
	checkError(r.config.Disk.ClearGenesis())
}

// updateRecovery sends the fences that are committed, and ends this replica's own recovery.
func (r *Replica) updateRecovery() {
	for _, peer := range r.peers {
		if follower := &peer.follower; follower.isFenceAsked && follower.fenceIndex <= r.hardState.Commit {
			follower.isFenceAsked = false
			r.env.Send(peer.name, logPosition{
				term:  r.hardState.Term,
				index: follower.fenceIndex,
			}.append(r.startPeerFrame(peer, frameFence, 0)))
		}
	}
	state := &r.recovery
	if state.needsFence && r.leader != nil {
		r.requestFence()
	}
	if state.isCurrent || state.needsFence || r.leader == nil || !r.clock.isKnown {
		return
	}
	if !state.hasTarget {
		committed := logPosition{term: r.log.getTerm(r.hardState.Commit), index: r.hardState.Commit}
		if committed.isBefore(state.floor) {
			return
		}
		state.target = applyTarget{index: committed.index, time: r.getLedgerTime()}
		state.hasTarget = true
		state.targetHeight = r.leader.appliedHeight
	}
	if r.hasReached(state.target) && r.applied.height >= state.targetHeight && !r.dispute.isOpen {
		r.finishRecovery()
	}
}

func (r *Replica) finishRecovery() {
	checkError(r.config.Disk.ClearLostData())
	checkError(r.config.Disk.ClearCopy())
	r.recovery = recovery{diskAtStart: r.recovery.diskAtStart, round: r.recovery.round, isCurrent: true}
	r.env.Logger().Info("replica is current", "ledger", r.config.Ledger, "height", r.applied.height)
	// In a later history, the discarded data may have the only copy of the lost blocks.
	if getHistory(r.hardState.Term) == 0 {
		r.offloadDiskJob(r.config.Disk.RemoveDiscarded, func(err error) {
			if err != nil {
				r.env.Logger().Warn("cannot delete the discarded data", "ledger", r.config.Ledger, "error", err)
			}
		})
	}
	r.notifyWatchers()
}
