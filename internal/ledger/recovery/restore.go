package recovery

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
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
func (r *Recovery) getRestoreTerm() uint64 {
	term, floor, _, _ := r.summarizePoll()
	term -= term % ir.IncarnationSpan
	if applied, known := r.lifecycle.GetIncarnations(); known > applied && r.log.GetLast().Index > 0 {
		term = max(term, known.GetOffset())
	}
	recoveringCount := 0
	for index, answer := range r.answers {
		term = max(term, r.peers[index].restoreTerm)
		if answer.round > 0 && !answer.isCurrent {
			recoveringCount++
		}
	}
	isStarted := slices.ContainsFunc(r.answers, func(answer pollAnswer) bool { return answer.term == term })
	if term <= floor.Term || recoveringCount < r.group.Majority && !isStarted {
		return 0
	}
	return term
}

// prepareRestore truncates the log if a restore requires it. It reports whether the poll's answers are unusable,
// because they include a log that was not truncated.
func (r *Recovery) prepareRestore() bool {
	restoreTerm := r.getRestoreTerm()
	if r.node.GetTerm() < restoreTerm {
		r.truncateForRestore(restoreTerm, r.getProvenIndex(restoreTerm))
		return true
	}
	isUnusable := false
	for _, peer := range r.group.Peers {
		if answer := r.answers[peer.Index]; answer.term < restoreTerm && answer.last.Index > 0 {
			if isUnusable = true; answer.isCurrent {
				r.sendRestoreTerm(peer, restoreTerm)
			}
		}
	}
	return isUnusable
}

// hasTruncated reports whether the replica has the term that truncateForRestore stores. No leader has such a term.
func (r *Recovery) hasTruncated() bool {
	return r.node.GetTerm() > 0 && r.node.GetTerm()%ir.IncarnationSpan == 0
}

func (r *Recovery) sendRestoreTerm(peer *group.Member, restoreTerm uint64) {
	r.env.Send(peer.Name, wire.AppendUint(r.group.StartFrame(peer, group.FrameRestore, 0), restoreTerm))
}

// receiveRestore makes a member that has kept running, and so does not poll, drop its unproven entries.
func (r *Recovery) receiveRestore(reader *wire.Reader) error {
	restoreTerm := reader.Bounded(raftlog.MaxValue)
	if err := reader.Finish(); err != nil {
		return err
	}
	r.truncateToProvenIndex(restoreTerm)
	return nil
}

// TruncateGroup makes a leader and its followers drop their unproven entries.
func (r *Recovery) TruncateGroup(restoreTerm uint64) {
	for _, peer := range r.group.Peers {
		r.sendRestoreTerm(peer, restoreTerm)
	}
	r.truncateToProvenIndex(restoreTerm)
}

func (r *Recovery) truncateToProvenIndex(restoreTerm uint64) {
	if restoreTerm > r.node.GetTerm() {
		r.truncateForRestore(restoreTerm, r.proof.GetIndex())
	}
}

func (r *Recovery) truncateForRestore(restoreTerm, lastIndex uint64) {
	r.env.Logger().Info("dropping the entries that are not known to be committed, because the ledger is restored",
		"ledger", r.group.Ledger, "entry_count", r.log.GetLast().Index-lastIndex)
	lastIndex = min(lastIndex, r.node.GetLastIssuedIndex())
	isUnverified := r.node.AwaitsRestore()
	r.restartIncarnation(r.isDiskReset, func() {
		if isUnverified { // restoreTerm replaces the term that keeps this disk from counting as an original.
			eventloop.CheckError(r.config.Disk.MarkCopy())
		}
		eventloop.CheckError(r.saveDroppedBlocks(lastIndex))
		eventloop.CheckError(r.config.Disk.Log().Truncate(storage.HardState{Term: restoreTerm, Commit: lastIndex}, lastIndex))
		eventloop.CheckError(r.config.Disk.ReloadState())
	})
}

// followRestore lets a replica whose poll cannot end truncate its log once a peer has, which may be forced and
// waiting for it. It reports whether it did.
func (r *Recovery) followRestore() bool {
	term, _, answerCount, _ := r.summarizePoll()
	restoreTerm := r.getRestoreTerm()
	return answerCount >= r.group.Majority && r.node.GetTerm() < restoreTerm && restoreTerm <= term && r.prepareRestore()
}

// getProvenIndex returns the last index of this replica's log that is certainly committed: by its own proven index,
// or because a majority has acknowledged it in the term of the entry. An append stores the commit index and its
// entries atomically.
func (r *Recovery) getProvenIndex(restoreTerm uint64) uint64 {
	last := r.log.GetLast()
	var indices []uint64
	hasOwnTermBlock := r.proof.FindUnprovenTerm(last.Index) == last.Term
	for index, answer := range r.answers {
		if index == r.group.Self.Index {
			answer = pollAnswer{term: r.node.GetTerm(), last: last, durableIndex: r.node.GetDurableIndex()}
		}
		isReusedTerm := hasOwnTermBlock && answer.hasNotServed
		if answer.last.Term == last.Term && !isReusedTerm && (answer.term == last.Term || answer.term >= restoreTerm) {
			indices = append(indices, answer.durableIndex)
		}
	}
	if slices.Sort(indices); len(indices) >= r.group.Majority {
		index := min(indices[len(indices)-r.group.Majority], last.Index)
		if !r.log.Contains(raftlog.Position{Term: last.Term, Index: index}) {
			return r.proof.GetIndex()
		}
		// A leader that has not served proves no block of an earlier term.
		if term := r.proof.FindUnprovenTerm(index); term == 0 || term == last.Term {
			return max(r.proof.GetIndex(), index)
		}
	}
	return r.proof.GetIndex()
}
