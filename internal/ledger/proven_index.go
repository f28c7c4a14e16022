package ledger

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A new leader commits its whole log. After a rollback, that may include blocks that were never committed, and that the
// lost blocks contradict. Only the witnesses can tell, and their answers need the applied state. So such blocks are
// applied in memory only: the stored state and the stored commit index do not pass the proven index. If the leader's
// wait ends, its first block proves them. If it gets a restore instead, the group drops them.
//
// A service block is one without PrecedesService, and shares its entry only with others. Other entries have no effect
// that a lost block can contradict.

// commitProof tracks the entries that a restore keeps.
type commitProof struct {
	// index is the proven index. Each service block up to it was committed by a leader that has served.
	index uint64
	// servingTerm is the term of the last service block that this session has accepted.
	servingTerm uint64
	// leaderIndex is the proven index that the current leader has reported, or 0.
	leaderIndex uint64
	// termStartIndex is a leader's first entry of its own term.
	termStartIndex uint64
}

func hasServiceBlocks(entry *pb.Entry) bool {
	if len(entry.GetData()) == 0 {
		return false
	}
	block, _ := decodeLastBlock(entry)
	return !block.PrecedesService
}

// advanceProvenIndex follows a change of the hard state and of the log, which now ends with accepted.
func (r *Replica) advanceProvenIndex(accepted []*pb.Entry) {
	proof := &r.proof
	for _, entry := range accepted {
		if entry.GetTerm() != proof.servingTerm && hasServiceBlocks(entry) {
			proof.servingTerm = entry.GetTerm()
		}
	}
	provenIndex := r.hardState.Commit
	if _, hasWitnesses := r.machine.(statemachine.Witnessed); hasWitnesses && proof.servingTerm != r.hardState.Term {
		provenIndex = min(provenIndex, proof.leaderIndex)
	}
	if provenIndex > proof.index {
		proof.index = provenIndex
		r.scheduleStateCommit()
	}
}

// proveAppliedEntry moves the proven index over its successor unless that is a service block.
func (r *Replica) proveAppliedEntry(applied *pendingBlock) {
	if r.proof.index+1 == applied.position.index && !applied.isServiceBlock() {
		r.proof.index++
	}
}

// findUnprovenTerm returns the term of the last service block in (proven index, lastIndex], or 0.
func (r *Replica) findUnprovenTerm(lastIndex uint64) uint64 {
	for index := lastIndex; index > r.proof.index; index-- {
		if entry := r.log.readEntry(index); hasServiceBlocks(entry) {
			return entry.GetTerm()
		}
	}
	return 0
}

// reportProvenIndex lets the followers that still receive entries of earlier terms commit their states meanwhile.
func (r *Replica) reportProvenIndex() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := r.members[id-1]
		if peer.follower.hasResponded && progress.Match < r.proof.termStartIndex {
			r.env.Send(peer.name, wire.AppendUint(r.startPeerFrame(peer, frameProvenIndex, 0), r.proof.index))
		}
	})
}

func (r *Replica) receiveProvenIndex(peer *member, reader *wire.Reader) error {
	index := reader.Bounded(maxLogValue)
	if err := reader.Finish(); err != nil || peer != r.leader {
		return err
	}
	r.proof.leaderIndex = index
	r.advanceProvenIndex(nil)
	return nil
}

// checkUnprovenBlocks refuses a transaction that starts incarnation on a waiting leader with an unproven service block,
// and makes the group truncate its logs. The next leader gets the transaction from a witness or from its submitter.
func (r *Replica) checkUnprovenBlocks(incarnation ir.Incarnation) *ir.Error {
	restoreTerm := incarnation.GetOffset()
	if restoreTerm <= r.hardState.Term || !r.proposer.witnesses.isBlocking() ||
		r.findUnprovenTerm(r.log.last.index) == 0 {
		return nil
	}
	// The callers still use the session.
	r.setDeadline(&r.proposer.truncationTimer, r.env.Elapsed(), func(r *Replica) {
		for _, peer := range r.peers {
			r.sendRestoreTerm(peer, restoreTerm)
		}
		r.truncateToProvenIndex(restoreTerm)
	})
	return r.newNotLeaderError()
}
