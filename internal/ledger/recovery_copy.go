package ledger

import (
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A copy of a disk may lack entries that its replica has acknowledged. An original is a disk that is neither a copy
// nor empty. A committed entry is on a majority, so a poll with more than members - majority originals has seen it.
//
// A group with fewer originals continues in an unverified term: one in the upper half of its history's range. A leader
// of such a term never serves. Raft stores the term and spreads it, so the state survives restarts and elections. Only
// a forced recovery or the permit of a restore ends it, because only they start another history.

const unverifiedTermOffset = historySpan / 2

func isUnverifiedTerm(term uint64) bool { return term%historySpan >= unverifiedTermOffset }

// awaitsRestore reports whether the replica's group may have lost committed entries to copies of its disks.
func (r *Replica) awaitsRestore() bool { return isUnverifiedTerm(r.hardState.Term) }

// needsRestorePermit is awaitsRestore, unless the replica is about to apply a restore that it knows of.
func (r *Replica) needsRestorePermit() bool {
	if !r.awaitsRestore() {
		return false
	}
	applied, known := r.getIncarnations()
	return applied >= known || r.proposer.permit.missing > 0
}

// hasEnoughOriginals reports whether the poll's originals intersect every majority.
func (r *Replica) hasEnoughOriginals() bool {
	term, floor, _, _ := r.summarizePoll()
	originalCount := 0
	for _, answer := range r.recovery.answers {
		// A member that has missed the start of a later history has acknowledged none of its entries.
		isUnverified := isUnverifiedTerm(answer.term) && getHistory(answer.term) == getHistory(term)
		if answer.round > 0 && !answer.isCopy && !answer.countsAsEmpty(floor) && !isUnverified {
			originalCount++
		}
	}
	return originalCount > len(r.members)-r.majority
}

// postponeJoin reports whether a replica must not join its group with the term and the floor of a complete poll.
func (r *Replica) postponeJoin(term uint64, floor logPosition) bool {
	state, hasOriginals := &r.recovery, r.hasEnoughOriginals()
	switch {
	case isUnverifiedTerm(term):
		// If the originals are back, a log of an unverified term would win the election against theirs.
		if hasOriginals && r.awaitsRestore() {
			r.abandonUnverifiedDisk()
		} else if hasOriginals {
			r.sendOriginalsPresent()
		}
		return hasOriginals
	case hasOriginals:
		return false
	case state.suspectFloor == nil || getHistory(state.suspectFloor.term) != getHistory(floor.term):
		// The answers of the copies may precede the restore that began the floor's history. Later ones do not.
		state.suspectFloor = &floor
		r.startPoll()
		r.sendPolls()
		return true
	}
	// A leader that still serves proves more with a fence.
	return r.env.Elapsed()-state.startedAt < forcedPollDelay && r.hasCurrentPeer()
}

func (r *Replica) sendOriginalsPresent() {
	for _, peer := range r.peers {
		if isUnverifiedTerm(r.recovery.answers[peer.index].term) && peer.acceptsCopyFrames() {
			r.env.Send(peer.name, r.startPeerFrame(peer, frameOriginalsPresent, 0))
		}
	}
}

// receiveOriginalsPresent makes a member that has kept running poll again. The frame may be late, so only that poll
// can set its data aside.
func (r *Replica) receiveOriginalsPresent(reader *wire.Reader) error {
	if err := reader.Finish(); err != nil || !r.awaitsRestore() {
		return err
	}
	r.restartIncarnation(r.recovery.isDiskReset, func() { checkError(r.config.Disk.ReloadState()) })
	return nil
}

func (r *Replica) hasCurrentPeer() bool {
	for _, peer := range r.peers {
		if r.recovery.answers[peer.index].isCurrent {
			return true
		}
	}
	return false
}

// selectCopyTerm returns the term at which to join after a poll with term and floor that has too few originals.
func (r *Replica) selectCopyTerm(term uint64, floor logPosition) uint64 {
	history := getHistory(term)
	// The term of truncateForRestore shows only that a replica knows of the restore, which may have served before.
	if history > getHistory(floor.term) && !isUnverifiedTerm(term) && term%ir.IncarnationSpan != 0 {
		return term // A leader or a forced recovery has started a history that has no entry yet.
	}
	if r.config.ForceRecovery && !r.recovery.isDiskReset {
		return (history + 1) * historySpan
	}
	r.env.Logger().Warn("too few replicas have their original disks, so final blocks may be lost; the ledger does not "+
		"serve until a restore is finished or its recovery is forced", "ledger", r.config.Ledger)
	return max(term, history*historySpan+unverifiedTermOffset)
}

// joinPolledGroup joins with the result of a poll, of which hasOriginals is the result of hasEnoughOriginals.
func (r *Replica) joinPolledGroup(proof string, term uint64, floor logPosition, hasOriginals bool) {
	if hasOriginals {
		r.joinGroup(proof, term, floor)
		return
	}
	r.joinGroup(proof, r.selectCopyTerm(term, floor), floor)
	// The stored term has the decision now. With the mark, a later poll would undo a restore or a forced recovery.
	checkError(r.config.Disk.ClearCopy())
}

// abandonUnverifiedDisk restarts the recovery on an empty disk. No leader has served in an unverified term, so the
// originals have every final block.
func (r *Replica) abandonUnverifiedDisk() {
	r.env.Logger().Warn("setting the data aside, because it continues copies, and enough replicas have their "+
		"original disks again", "ledger", r.config.Ledger, "last_index", r.log.last.index)
	r.restartIncarnation(true, func() {
		r.config.Disk.Abandon()
		checkError(r.config.Disk.Reset())
	})
}
