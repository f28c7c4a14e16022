package ledger

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A surviving disk may end with entries that were never committed, and that the lost blocks contradict. The first
// leader of a restored ledger would commit them. So each replica first drops the entries that it cannot prove to be
// committed, and stores the first term of the new incarnation in the same write. That term tells its peers of the
// restore, and that its log can be a floor.

// getRestoreTerm returns the first term of the incarnation that the polled group is about to start, or 0. It is 0
// too unless a majority recovers: any other group has kept its log, and installs the restore like any revision.
// Once any member has truncated its log, all must: joining at its term would mark another log as truncated.
func (r *Replica) getRestoreTerm() uint64 {
	term, floor, _, _ := r.summarizePoll()
	term -= term % ir.IncarnationSpan
	if applied, known := r.getIncarnations(); known > applied && r.log.last.index > 0 {
		term = max(term, known.GetOffset())
	}
	recoveringCount := 0
	for index, answer := range r.recovery.answers {
		term = max(term, r.members[index].restoreTerm)
		if answer.round > 0 && !answer.isCurrent {
			recoveringCount++
		}
	}
	isStarted := slices.ContainsFunc(r.recovery.answers, func(answer pollAnswer) bool { return answer.term == term })
	if term <= floor.term || recoveringCount < r.majority && !isStarted {
		return 0
	}
	return term
}

// prepareRestore truncates the log if a restore requires it. It reports whether the poll's answers are unusable,
// because they include a log that was not truncated.
func (r *Replica) prepareRestore() bool {
	restoreTerm := r.getRestoreTerm()
	if r.hardState.Term < restoreTerm {
		r.truncateForRestore(restoreTerm, r.getProvenIndex(restoreTerm))
		return true
	}
	isUnusable := false
	for _, peer := range r.peers {
		if answer := r.recovery.answers[peer.index]; answer.term < restoreTerm && answer.last.index > 0 {
			if isUnusable = true; answer.isCurrent {
				r.sendRestoreTerm(peer, restoreTerm)
			}
		}
	}
	return isUnusable
}

// hasTruncated reports whether the replica has the term that truncateForRestore stores. No leader has such a term.
func (r *Replica) hasTruncated() bool {
	return r.hardState.Term > 0 && r.hardState.Term%ir.IncarnationSpan == 0
}

func (r *Replica) sendRestoreTerm(peer *member, restoreTerm uint64) {
	r.env.Send(peer.name, wire.AppendUint(r.startPeerFrame(peer, frameRestore, 0), restoreTerm))
}

// receiveRestore makes a member that has kept running, and so does not poll, drop its unproven entries.
func (r *Replica) receiveRestore(reader *wire.Reader) error {
	restoreTerm := reader.Bounded(maxLogValue)
	if err := reader.Finish(); err != nil {
		return err
	}
	r.truncateToProvenIndex(restoreTerm)
	return nil
}

func (r *Replica) truncateToProvenIndex(restoreTerm uint64) {
	if restoreTerm > r.hardState.Term {
		r.truncateForRestore(restoreTerm, r.proof.index)
	}
}

// checkTermIncarnation fails while the term shows a restore that the machine has not applied.
func (r *Replica) checkTermIncarnation() *ir.Error {
	if applied, _ := r.getIncarnations(); r.hardState.Term >= (applied + 1).GetOffset() {
		return ir.Errorf(ir.CodeInvalidRevision, "a replica has started incarnation %d, and the leader lacks the "+
			"revision of that restore; start a neighbour and run `hopgate registry resume`",
			r.hardState.Term/ir.IncarnationSpan)
	}
	return nil
}

func (r *Replica) truncateForRestore(restoreTerm, lastIndex uint64) {
	r.env.Logger().Info("dropping the entries that are not known to be committed, because the ledger is restored",
		"ledger", r.config.Ledger, "entry_count", r.log.last.index-lastIndex)
	lastIndex = min(lastIndex, r.getLastIssuedIndex())
	isUnverified := r.awaitsRestore()
	r.restartIncarnation(r.recovery.isDiskReset, func() {
		if isUnverified { // restoreTerm replaces the term that keeps this disk from counting as an original.
			checkError(r.config.Disk.MarkCopy())
		}
		checkError(r.config.Disk.Log().Truncate(storage.HardState{Term: restoreTerm, Commit: lastIndex}, lastIndex))
		checkError(r.config.Disk.ReloadState())
	})
}

// followRestore lets a replica whose poll cannot end truncate its log once a peer has, which may be forced and
// waiting for it. It reports whether it did.
func (r *Replica) followRestore() bool {
	term, _, answerCount, _ := r.summarizePoll()
	restoreTerm := r.getRestoreTerm()
	return answerCount >= r.majority && r.hardState.Term < restoreTerm && restoreTerm <= term && r.prepareRestore()
}

// getProvenIndex returns the last index of this replica's log that is certainly committed: by its own proven index,
// or because a majority has acknowledged it in the term of the entry. An append stores the commit index and its
// entries atomically.
func (r *Replica) getProvenIndex(restoreTerm uint64) uint64 {
	last := r.log.last
	var indices []uint64
	for index, answer := range r.recovery.answers {
		if index == r.self.index {
			answer = pollAnswer{term: r.hardState.Term, last: last, durableIndex: r.getDurableIndex()}
		}
		if answer.last.term == last.term && (answer.term == last.term || answer.term >= restoreTerm) {
			indices = append(indices, answer.durableIndex)
		}
	}
	if slices.Sort(indices); len(indices) >= r.majority {
		index := min(indices[len(indices)-r.majority], last.index)
		if !r.log.contains(logPosition{term: last.term, index: index}) {
			return r.proof.index
		}
		// A leader that has not served proves no block of an earlier term.
		if term := r.findUnprovenTerm(index); term == 0 || term == last.term {
			return max(r.proof.index, index)
		}
	}
	return r.proof.index
}
