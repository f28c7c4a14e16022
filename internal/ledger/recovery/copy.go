package recovery

import (
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A copy of a disk may lack entries that its replica has acknowledged. An original is a disk that is neither a copy
// nor empty. A committed entry is on a majority, so a poll with more than members - majority originals has seen it.
//
// A group with fewer originals continues in an unverified term: one in the upper half of its history's range. A leader
// of such a term never serves. Raft stores the term and spreads it, so the state survives restarts and elections. Only
// a forced recovery or the permit of a restore ends it, because only they start another history.

// hasEnoughOriginals reports whether the poll's originals intersect every majority.
func (r *Recovery) hasEnoughOriginals() bool {
	term, floor, _, _ := r.summarizePoll()
	originalCount := 0
	for _, answer := range r.answers {
		// A member that has missed the start of a later history has acknowledged none of its entries.
		isUnverified := raftlog.IsUnverifiedTerm(answer.term) && raftlog.GetHistory(answer.term) == raftlog.GetHistory(term)
		if answer.round > 0 && !answer.isCopy && !answer.countsAsEmpty(floor) && !isUnverified {
			originalCount++
		}
	}
	return r.group.IntersectsEveryMajority(originalCount)
}

// postponeJoin reports whether a replica must not join its group with the term and the floor of a complete poll.
func (r *Recovery) postponeJoin(term uint64, floor raftlog.Position) bool {
	hasOriginals := r.hasEnoughOriginals()
	switch {
	case raftlog.IsUnverifiedTerm(term):
		// If the originals are back, a log of an unverified term would win the election against theirs.
		if hasOriginals && r.node.AwaitsRestore() {
			r.abandonUnverifiedDisk()
		} else if hasOriginals {
			r.sendOriginalsPresent()
		}
		return hasOriginals
	case hasOriginals:
		return false
	case r.suspectFloor == nil || raftlog.GetHistory(r.suspectFloor.Term) != raftlog.GetHistory(floor.Term):
		// The answers of the copies may precede the restore that began the floor's history. Later ones do not.
		r.suspectFloor = &floor
		r.startPoll()
		r.sendPolls()
		return true
	}
	// A leader that still serves proves more with a fence.
	return r.env.Elapsed()-r.startedAt < forcedPollDelay && r.hasCurrentPeer()
}

func (r *Recovery) sendOriginalsPresent() {
	for _, peer := range r.group.Peers {
		if raftlog.IsUnverifiedTerm(r.answers[peer.Index].term) && peer.AcceptsCopyFrames() {
			r.env.Send(peer.Name, r.group.StartFrame(peer, group.FrameOriginalsPresent, 0))
		}
	}
}

// receiveOriginalsPresent makes a member that has kept running poll again. The frame may be late, so only that poll
// can set its data aside.
func (r *Recovery) receiveOriginalsPresent(reader *wire.Reader) error {
	if err := reader.Finish(); err != nil || !r.node.AwaitsRestore() {
		return err
	}
	r.restartIncarnation(r.isDiskReset, func() { eventloop.CheckError(r.config.Disk.ReloadState()) })
	return nil
}

func (r *Recovery) hasCurrentPeer() bool {
	for _, peer := range r.group.Peers {
		if r.answers[peer.Index].isCurrent {
			return true
		}
	}
	return false
}

// selectCopyTerm returns the term at which to join after a poll with term and floor that has too few originals.
func (r *Recovery) selectCopyTerm(term uint64, floor raftlog.Position) uint64 {
	history := raftlog.GetHistory(term)
	// The term of truncateForRestore shows only that a replica knows of the restore, which may have served before.
	if history > raftlog.GetHistory(floor.Term) && !raftlog.IsUnverifiedTerm(term) && term%ir.IncarnationSpan != 0 {
		return term // A leader or a forced recovery has started a history that has no entry yet.
	}
	if r.config.ForceRecovery && !r.isDiskReset {
		return (history + 1) * raftlog.HistorySpan
	}
	r.env.Logger().Warn("too few replicas have their original disks, so final blocks may be lost; the ledger does not "+
		"serve until a restore is finished or its recovery is forced", "ledger", r.group.Ledger)
	return max(term, history*raftlog.HistorySpan+raftlog.UnverifiedTermOffset)
}

// joinPolledGroup joins with the result of a poll, of which hasOriginals is the result of hasEnoughOriginals.
func (r *Recovery) joinPolledGroup(proof string, term uint64, floor raftlog.Position, hasOriginals bool) {
	if hasOriginals {
		r.joinGroup(proof, term, floor)
		return
	}
	r.joinGroup(proof, r.selectCopyTerm(term, floor), floor)
	// The stored term has the decision now. With the mark, a later poll would undo a restore or a forced recovery.
	eventloop.CheckError(r.config.Disk.ClearCopy())
}

// abandonUnverifiedDisk restarts the recovery on an empty disk. No leader has served in an unverified term, so the
// originals have every final block.
func (r *Recovery) abandonUnverifiedDisk() {
	r.env.Logger().Warn("setting the data aside, because it continues copies, and enough replicas have their "+
		"original disks again", "ledger", r.group.Ledger, "last_index", r.log.GetLast().Index)
	r.restartIncarnation(true, func() {
		r.config.Disk.Abandon()
		eventloop.CheckError(r.config.Disk.Reset())
	})
}

func (r *Recovery) receiveProvenPosition(peer *group.Member, reader *wire.Reader) error {
	report, err := r.proof.ReceiveProvenPosition(reader)
	r.peers[peer.Index].serviceTerm = report.ServiceTerm
	if r.hidesLaterBlocks(report.Service, true) {
		r.abandonForSurvivor(report.Service.Term)
	} else if r.hidesLaterBlocks(report.Base, false) {
		r.abandonForSurvivor(report.Base.Term)
	}
	return err
}

// hidesLaterBlocks reports whether this log lacks a peer's proven entry, and would still win an election against that
// peer, because it ends with entries that a waiting leader has added. Those are the entries of unverified terms and, if
// the proven entry has service blocks, the entries of its history that have none. Only a rollback gives such a log.
func (r *Recovery) hidesLaterBlocks(proven raftlog.Position, isService bool) bool {
	last, baseIndex := r.log.GetLast(), r.log.GetBaseIndex()
	isMissingInState := isService && r.proof.HasAppliedNoServiceFrom(proven)
	isCompacted := proven.Index < baseIndex && proven.Term <= r.log.GetTerm(baseIndex) || proven.Index == baseIndex && r.log.Contains(proven)
	if proven.Index == 0 || last.IsBefore(proven) || isCompacted && !isMissingInState {
		return false
	}
	// A waiting leader may have reused the term of the proven entry.
	if proven.Index > baseIndex && r.log.Contains(proven) && (!isService || r.proof.HasServiceBlocks(proven.Index)) {
		return false
	}
	for index := last.Index; ; index-- {
		term := r.log.GetTerm(index)
		switch {
		case raftlog.IsUnverifiedTerm(term):
			if index == baseIndex {
				return r.isUnverifiedBaseBefore(proven, isMissingInState)
			}
		case raftlog.Position{Term: term, Index: index}.IsBefore(proven):
			return true
		case !isService || raftlog.GetHistory(term) != raftlog.GetHistory(proven.Term):
			return false
		case index == baseIndex:
			return isMissingInState
		case r.proof.HasServiceBlocks(index):
			return false
		}
	}
}

// isUnverifiedBaseBefore reports whether the verified blocks of a state, whose log's base has an unverified term, are
// known to end before proven. That term may be of a restore's history, and so says little about those blocks.
func (r *Recovery) isUnverifiedBaseBefore(proven raftlog.Position, isMissingInState bool) bool {
	baseIndex, verifiedTerm := r.log.GetBaseIndex(), r.lifecycle.GetTermSpans().FindLastVerifiedTerm()
	if isMissingInState {
		return raftlog.GetHistory(verifiedTerm) <= raftlog.GetHistory(proven.Term)
	}
	if verifiedTerm == 0 {
		return proven.Index > baseIndex && raftlog.GetHistory(proven.Term) == raftlog.GetHistory(r.log.GetTerm(baseIndex))
	}
	return proven.Index > baseIndex && verifiedTerm <= proven.Term
}

// abandonForSurvivor restarts the recovery on an empty disk that counts as a copy while the poll has a log of term.
func (r *Recovery) abandonForSurvivor(term uint64) {
	r.env.Logger().Warn("setting the data aside, because it was rolled back, and another replica's disk has later blocks",
		"ledger", r.group.Ledger, "last_index", r.log.GetLast().Index)
	r.restartIncarnation(r.isDiskReset, func() {
		eventloop.CheckError(r.config.Disk.MarkCopy())
		r.config.Disk.Abandon()
		eventloop.CheckError(r.config.Disk.ResetForTerm(term))
	})
}
