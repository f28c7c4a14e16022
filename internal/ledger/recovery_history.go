package ledger

import (
	"crypto/sha256"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A restore or a forced recovery may drop committed entries, and so starts another history. Each history takes its
// terms from a higher range: the offset of the ledger's incarnation, plus historySpan for each forced recovery. A log
// of an abandoned history is therefore behind every log of the new one, and wins no election.
//
// Its state may have blocks that the new history lacks, even under the same terms and indices. So a replica follows
// the leader of a later history only after that leader has compared their logs. A log that differs is set aside.

const historySpan = 1_000_000_000

func getHistory(term uint64) uint64 { return term / historySpan }

// Results of the comparison of a follower's log with the leader's.
const (
	logMatches byte = iota
	// logIsCompacted means that the follower's log ends before the leader's base, so that it needs a snapshot.
	logIsCompacted
	// logIsUnverifiable means that the terms match, and that the leader has compacted the block to compare. Its stored
	// state has later blocks, so the follower can use a snapshot.
	logIsUnverifiable
	logDiffers
)

// logComparison is the state of a follower whose log is of an earlier history than its leader.
type logComparison struct {
	// heldMessage is the leader's newest message while the result is missing.
	heldMessage *pb.Message
	// position is the last entry that the query covers.
	position logPosition
	// acceptedTerm is the term of the leader that this replica may follow.
	acceptedTerm uint64
	// isUnverified is set if that leader could not compare the logs, so that its snapshot may replace lost blocks.
	isUnverified bool
}

func (r *Replica) getIncarnations() (applied, known ir.Incarnation) {
	if machine, ok := r.machine.(statemachine.Restorable); ok {
		return machine.GetIncarnations()
	}
	return 0, 0
}

// startNextHistory campaigns in the first history of incarnation that follows the current term.
func (r *Replica) startNextHistory(incarnation ir.Incarnation) {
	term := max(incarnation.GetOffset(), (getHistory(r.hardState.Term)+1)*historySpan)
	r.startCampaign(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(r.self.getRaftID()), Term: &term})
	r.processReady()
}

func (r *Replica) isLaterHistory(term uint64) bool {
	if getHistory(term) <= getHistory(r.log.last.term) {
		return false
	}
	applied, _ := r.getIncarnations()
	return getHistory(term) > getHistory(applied.GetOffset())
}

// checkStoppedComparison reports whether a stopped replica must compare its applied entries with the leader of term.
// That leader may have returned with the lost blocks, whose terms the stopped group has reused.
func (r *Replica) checkStoppedComparison(leader *member, term uint64) bool {
	machine, ok := r.machine.(statemachine.Witnessed)
	return ok && term != r.log.last.term && machine.IsStopped() && leader.canCompareLogs()
}

// holdForComparison reports whether an append or a heartbeat must wait for the comparison of the logs, and asks for it.
func (r *Replica) holdForComparison(leader *member, message *pb.Message) bool {
	term, last := message.GetTerm(), r.log.last
	if last.index == 0 || term < r.hardState.Term || term == r.comparison.acceptedTerm {
		return false
	}
	if !r.isLaterHistory(term) {
		if !r.checkStoppedComparison(leader, term) {
			r.comparison.heldMessage = nil // The stop may have ended, and the next answer is that of the prefixCheck.
			return false
		}
		index := r.applied.getStartedIndex()
		last = logPosition{term: r.log.getTerm(index), index: index}
	}
	r.comparison.position = last
	r.comparison.heldMessage = message
	r.sendLogQuery(leader, term, last)
	return true
}

// sendLogQuery asks the leader of term, whose message is held, whether it has this replica's log up to last.
func (r *Replica) sendLogQuery(leader *member, term uint64, last logPosition) {
	r.recordLeaderContact()
	// Blocks have times, so two histories that have the same last block have the same log before it.
	firstIndex, _ := r.log.findLastBlock(last.index)
	hash := r.log.hashEntries(firstIndex, last.index)
	kind, timeField := frameLogQuery, []byte(nil)
	if leader.acceptsExtendedFrames() {
		blockTime, _ := r.log.findLastBlockTime(last.index) // last is not before the stored state.
		kind, timeField = frameExtendedLogQuery, wire.AppendUint(nil, blockTime)
	}
	frame := last.append(wire.AppendUint(r.startPeerFrame(leader, kind, 0), term))
	r.env.Send(leader.name, slices.Concat(wire.AppendUint(frame, firstIndex), hash[:], timeField))
}

// logQuery describes a follower's log up to last.
type logQuery struct {
	last logPosition
	// hash covers the entries from firstIndex on, of which only the first can be a block.
	firstIndex uint64
	hash       ir.Hash
	// blockTime is the time of the last block, even if that is compacted. Only a frameExtendedLogQuery has it.
	blockTime *ir.Time
}

// compareLog returns the result of query.
func (l *raftLog) compareLog(query logQuery) byte {
	switch last := query.last; {
	case last.index < l.baseIndex && last.term <= l.getTerm(l.baseIndex):
		return logIsCompacted
	case !l.contains(last):
		return logDiffers
	case query.firstIndex <= l.baseIndex:
		if _, hasBlock := l.findLastBlock(last.index); hasBlock {
			return logDiffers
		}
		if query.blockTime == nil {
			return logIsUnverifiable
		}
	case l.hashEntries(query.firstIndex, last.index) != query.hash:
		return logDiffers
	case query.blockTime == nil:
		return logMatches
	}
	switch blockTime, isFound := l.findLastBlockTime(query.last.index); {
	case !isFound:
		return logIsUnverifiable
	case blockTime != *query.blockTime:
		return logDiffers
	}
	return logMatches
}

func (r *Replica) receiveLogQuery(peer *member, kind byte, reader *wire.Reader) error {
	term, last := reader.Uint(), readLogPosition(reader)
	query := logQuery{last: last, firstIndex: reader.Bounded(last.index + 1), hash: reader.Hash()}
	if kind == frameExtendedLogQuery {
		query.blockTime = new(ir.ReadTime(reader))
	}
	if err := reader.Finish(); err != nil || r.leader != r.self || term != r.hardState.Term {
		return err
	}
	result := r.log.compareLog(query)
	if result == logDiffers && r.getDurableIndex() < r.proof.termStartIndex {
		return nil // A follower that drops its log needs an entry of term to survive this leader. It asks again.
	}
	if result == logDiffers || result != logMatches && getHistory(last.term) < getHistory(term) {
		peer.servingIncarnation = 0 // It has kept running, but this leader may lack its entries.
		peer.follower.hasReportedRunning = false
	}
	frame := last.append(wire.AppendUint(r.startPeerFrame(peer, frameLogAnswer, 0), term))
	r.env.Send(peer.name, append(frame, result))
	return nil
}

func (r *Replica) receiveLogAnswer(peer *member, reader *wire.Reader) error {
	term, last, result := reader.Uint(), readLogPosition(reader), byte(reader.Bounded(uint64(logDiffers)))
	if err := reader.Finish(); err != nil || term < r.hardState.Term {
		return err
	}
	held := r.comparison.heldMessage
	if held == nil || held.GetTerm() != term {
		r.finishPrefixCheck(peer, term, last, result)
		return nil
	}
	if last != r.comparison.position || last != r.log.last && r.isLaterHistory(term) {
		return nil
	}
	r.comparison = logComparison{acceptedTerm: term, isUnverified: result != logMatches}
	if result != logMatches {
		r.restartRecovery(term)
	}
	if result == logDiffers || result == logIsUnverifiable && !peer.acceptsExtendedFrames() {
		r.abandonDisk(term)
	} else if !r.holdForPrefixCheck(peer, held) && !r.abandonOnConflict(held) {
		r.step(held)
	}
	return nil
}

// restartRecovery precedes the loss of this replica's log to the leader of term. A log with an entry of that term has
// every committed entry that this replica is about to drop.
func (r *Replica) restartRecovery(term uint64) {
	state := &r.recovery
	state.isCurrent, state.hasTarget, state.answers = false, false, nil
	r.self.servingIncarnation = 0
	if floor := (logPosition{term: term}); state.floor.isBefore(floor) {
		state.floor = floor
	}
}

// abandonOnConflict sets the disk aside if the leader's message would overwrite a proven entry, and reports whether it
// did. The group was rolled back then, so the disk may have the only copy of final blocks.
func (r *Replica) abandonOnConflict(message *pb.Message) bool {
	if message.GetTerm() < r.hardState.Term || !slices.ContainsFunc(message.GetEntries(), func(entry *pb.Entry) bool {
		index := entry.GetIndex()
		return r.hardState.Commit < index && index <= r.proof.index && r.log.getTerm(index) != entry.GetTerm()
	}) {
		return false
	}
	r.self.incarnation = r.drawIncarnation() // The leader must forget what this replica has acknowledged.
	r.restartRecovery(message.GetTerm())
	r.abandonDisk(message.GetTerm())
	return true
}

// abandonDisk sets the log and the state aside, and continues in term with empty ones.
func (r *Replica) abandonDisk(term uint64) {
	r.env.Logger().Warn("setting the data aside, because the ledger was restored or forced to recover without its "+
		"last entries", "ledger", r.config.Ledger, "last_term", r.log.last.term, "last_index", r.log.last.index)
	r.suspend(func() {
		disk, resetTerm := r.config.Disk, term
		if disk.HasLostData() && disk.GetResetTerm() == 0 {
			resetTerm = 0 // The earlier loss may include entries of term.
		}
		disk.Abandon()
		checkError(disk.ResetForTerm(resetTerm))
		r.openSession()
		r.startRaft(term, r.self.getRaftID())
	})
}

func (l *raftLog) readEntry(index uint64) *pb.Entry {
	entries, err := l.Entries(index, index+1, 0)
	checkError(err)
	return entries[0]
}

// findLastBlock returns the index of the last block in (baseIndex, lastIndex], or the start of that range.
func (l *raftLog) findLastBlock(lastIndex uint64) (index uint64, isFound bool) {
	for index = lastIndex + 1; !isFound && index > l.baseIndex+1; {
		index--
		isFound = len(l.readEntry(index).GetData()) > 0
	}
	return index, isFound
}

// findLastBlockTime returns the time of the last block up to lastIndex, or 0 if there is none. It reports false if
// that block is compacted and the stored state has a later one.
func (l *raftLog) findLastBlockTime(lastIndex uint64) (blockTime ir.Time, isFound bool) {
	if index, hasBlock := l.findLastBlock(lastIndex); hasBlock {
		block, _ := decodeLastBlock(l.readEntry(index))
		return block.Time, true
	}
	if l.baseIndex == 0 {
		return 0, true
	}
	stored, err := decodeAppliedState(l.state.GetPosition())
	checkError(err)
	_, hasLaterBlock := l.findLastBlock(stored.index)
	return stored.time, !hasLaterBlock
}

// hashEntries returns the hash of the terms and the data of the entries in [firstIndex, lastIndex].
func (l *raftLog) hashEntries(firstIndex, lastIndex uint64) (hash ir.Hash) {
	for index := firstIndex; index <= lastIndex; index++ {
		entry := l.readEntry(index)
		hash = sha256.Sum256(wire.AppendBytes(wire.AppendUint(hash[:], entry.GetTerm()), entry.GetData()))
	}
	return hash
}
