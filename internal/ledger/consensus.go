package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	maxAppendBytes   = 1 << 20
	maxInflightCount = 256
	maxInflightBytes = 16 << 20
	// placeholderID is a Raft ID that no member has.
	placeholderID = math.MaxUint32
)

// consensus is the state of the adapter between Raft, the peers and the disk.
type consensus struct {
	// queued collects the next log write while isWriting.
	queued    logWrite
	isWriting bool
	// writeStartedAt is the monotonic time at which isWriting was last set.
	writeStartedAt time.Duration
	// writtenIndex is the last entry that was durable when the last write ended.
	writtenIndex uint64
	// unchangedIndex is the last entry before those of the write in progress.
	unchangedIndex uint64
	// acceptedState is the hard state of the last queued or finished write.
	acceptedState storage.HardState
	// writtenState is the hard state of the last finished write.
	writtenState storage.HardState
	// isProbing is set while Raft handles a response to which an empty append is a needed probe.
	isProbing bool
	// dueIndex is the commit index that every follower should know by now.
	dueIndex uint64
	// readContext is the highest read counter that this leader has sent in a heartbeat.
	readContext uint64
	// proposedIndex is a leader's last index, including entries that Raft has not handed out yet.
	proposedIndex uint64
}

// logWrite is one fsync and the messages that may be delivered after it.
type logWrite struct {
	entries   []storage.Entry
	responses []*pb.Message
	needsSync bool
}

// startRaft joins the group with the given term and vote. The stored commit index is the proven index, and Raft
// does not use it.
func (r *Replica) startRaft(term, vote uint64) {
	r.stopDiskWitness()
	r.hardState = storage.HardState{Term: term, Vote: vote, Commit: r.applied.index}
	r.log.initialState = r.hardState
	r.acceptHardState()
	checkError(r.log.write(r.consensus.acceptedState, nil))
	r.consensus.writtenState = r.consensus.acceptedState
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.self.getRaftID(), Storage: r.log, Applied: r.applied.index, Logger: raftLogger{r.env.Logger()},
		// The node is never ticked: election.go has the timers, the lease and the quorum check.
		ElectionTick: 2, HeartbeatTick: 1, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxBlockSize,
		MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
	})
	checkError(err)
	r.node = node
	r.startElectionTimer()
}

func (r *Replica) acceptHardState() {
	r.consensus.acceptedState = storage.HardState{Term: r.hardState.Term, Vote: r.hardState.Vote, Commit: r.proof.index}
}

// getLastIssuedIndex returns the last entry that is on the disk once the write in progress has ended.
func (r *Replica) getLastIssuedIndex() uint64 {
	if queued := r.consensus.queued.entries; len(queued) > 0 {
		return queued[0].Index - 1
	}
	return r.log.last.index
}

// getDurableIndex returns the last entry of the log that a crash would keep.
func (r *Replica) getDurableIndex() uint64 {
	if r.consensus.isWriting {
		return min(r.consensus.unchangedIndex, r.getLastIssuedIndex())
	}
	return r.getLastIssuedIndex()
}

// step ignores Raft's errors, which only say that a message was dropped.
func (r *Replica) step(message *pb.Message) { _ = r.node.Step(message) }

// stepLocal delivers a message that Raft would otherwise send to itself on a tick.
func (r *Replica) stepLocal(messageType pb.MessageType) {
	r.step(&pb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

func (r *Replica) receiveRaftMessage(peer *member, reader *wire.Reader, isForThisIncarnation bool) error {
	message, err := decodeRaftMessage(reader, peer.getRaftID(), r.self.getRaftID())
	if err != nil || r.node == nil {
		return err
	}
	isCurrentTerm := message.GetTerm() == r.hardState.Term
	switch message.GetType() {
	case pb.MsgHeartbeat:
		if !isForThisIncarnation {
			// The leader derived the commit index from what an earlier incarnation acknowledged.
			*message.Commit = 0
		}
		if message.GetCommit() > r.log.last.index && message.GetTerm() >= r.hardState.Term {
			return fmt.Errorf("heartbeat commits index %d beyond the last index %d", message.GetCommit(), r.log.last.index)
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if isCurrentTerm && r.leader == r.self {
			if message.GetIndex() > r.log.last.index || getReadContext(message) > r.consensus.readContext {
				return fmt.Errorf("%s acknowledges something that was not sent", message.GetType())
			}
			if !r.confirmFollower(peer) {
				return nil
			}
			peer.follower.silentTickCount, peer.follower.hasResponded = 0, true
			peer.follower.confirmedAt = max(peer.follower.confirmedAt, peer.clock.minSentAt)
			if message.GetType() == pb.MsgAppResp {
				peer.follower.unansweredSince = 0
			} else if !r.admitHeartbeatResponse(peer) {
				return nil
			}
			r.consensus.isProbing = message.GetReject() || message.GetType() == pb.MsgHeartbeatResp
		}
	case pb.MsgPreVote, pb.MsgVote, pb.MsgTimeoutNow:
		if !r.isElectionMessageAllowed(message) {
			return nil
		}
	case pb.MsgPreVoteResp:
		r.countPreVote(peer, message)
	case pb.MsgReadIndex:
		if !r.mayConfirmRead(message.GetEntries()[0].GetData()) {
			return nil
		}
	}
	isFromLeader := message.GetType() == pb.MsgApp || message.GetType() == pb.MsgHeartbeat
	if isFromLeader &&
		(r.holdForComparison(peer, message) || r.holdForPrefixCheck(peer, message) || r.abandonOnConflict(message)) {
		return nil
	}
	if message.GetType() == pb.MsgTimeoutNow {
		r.startCampaign(message)
	} else {
		r.step(message)
	}
	r.processReady()
	r.consensus.isProbing = false
	if isFromLeader && peer == r.leader && message.GetTerm() == r.hardState.Term {
		r.recordLeaderContact()
	}
	return nil
}

func getReadContext(message *pb.Message) uint64 {
	if len(message.GetContext()) != heartbeatContextSize {
		return 0
	}
	return binary.LittleEndian.Uint64(message.GetContext())
}

// processReady carries out everything that Raft has asked for.
func (r *Replica) processReady() {
	for r.node.HasReady() {
		ready := r.node.Ready()
		isNewTerm := false
		if state := ready.HardState; !raft.IsEmptyHardState(state) {
			isNewTerm = state.GetTerm() != r.hardState.Term
			r.hardState = storage.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
		}
		if len(ready.Entries) > 0 {
			r.log.accept(ready.Entries)
			r.election.growth.recordAppend(getDataSize(ready.Entries), r.config.BusyLogRate, r.env.Elapsed())
		}
		if isNewTerm {
			r.election.termLeader = nil
		}
		if ready.SoftState != nil || isNewTerm {
			r.handleLeaderChange(r.node.BasicStatus().Lead)
		}
		r.advanceProvenIndex(ready.Entries)
		r.answerBarrier(ready.Entries)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case pb.MsgStorageAppend:
				r.queueLogWrite(message)
			case pb.MsgStorageApply:
				r.deliverEntries(message)
			default:
				r.sendRaftMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			r.confirmRead(state)
			r.proposer.witnesses.confirmQueries(state.RequestCtx)
		}
	}
}

func (r *Replica) sendRaftMessage(message *pb.Message) {
	if message.GetTo() == placeholderID {
		return
	}
	peer := r.members[message.GetTo()-1]
	switch message.GetType() {
	case pb.MsgSnap:
		r.expectAppendResponse(peer)
		r.startUpload(peer)
		return
	case pb.MsgHeartbeat, pb.MsgApp:
		if r.isRedundant(peer, message) {
			return
		}
		if message.GetType() == pb.MsgApp {
			if peer.follower.isUnconfirmed {
				message.Entries = nil // A later poll would count them as acknowledged. See follower_restart.go.
			}
			r.stripRepeatedProbe(peer, message)
			r.expectAppendResponse(peer)
		}
		peer.follower.sentAt, peer.follower.sentCommit = r.env.Elapsed(), message.GetCommit()
		r.consensus.readContext = max(r.consensus.readContext, getReadContext(message))
	}
	head, tail := appendRaftMessage(r.startPeerFrame(peer, frameRaft, getRaftHeadSize(message)), message)
	r.env.SendParts(peer.name, head, tail)
}

// isRedundant reports whether a leader's message can be dropped. A follower needs the commit index
// only when it is time to prepare a block, and normally gets it with a later append by then.
func (r *Replica) isRedundant(peer *member, message *pb.Message) bool {
	if len(message.GetEntries()) > 0 || len(message.GetContext()) > 0 {
		return false
	}
	if peer.follower.sentCommit < min(r.consensus.dueIndex, message.GetCommit()) {
		return false
	}
	if message.GetType() == pb.MsgApp {
		return !r.consensus.isProbing && message.GetIndex() == r.log.last.index
	}
	// A follower with a slow disk acknowledges appends late, but heartbeats at once.
	return r.env.Elapsed()-peer.follower.sentAt < heartbeatInterval*4/5 && peer.follower.silentTickCount < 2 &&
		!r.isLogSteady()
}

// announceCommit sends the commit index to the followers that lack it for a block that they must
// prepare now. It returns the quorum's time at which that may be necessary next.
func (r *Replica) announceCommit() time.Duration {
	announcedIndex := r.hardState.Commit
	for _, peer := range r.peers {
		if peer.follower.silentTickCount < 2 {
			announcedIndex = min(announcedIndex, peer.follower.sentCommit)
		}
	}
	c, blocks := &r.consensus, r.pipeline.blocks
	c.dueIndex = max(c.dueIndex, announcedIndex)
	wake, previousIndex := never, c.dueIndex
	first := sort.Search(len(blocks), func(offset int) bool { return blocks[offset].position.index > c.dueIndex })
	for _, pending := range blocks[first:] {
		if pending.entryOffset > 0 && pending.position.index == c.dueIndex {
			continue
		}
		if dueAt := pending.finalAt - r.config.getPrepareLead(); dueAt > r.getQuorumTime() {
			wake = dueAt
			break
		}
		c.dueIndex = pending.position.index
	}
	if c.dueIndex != previousIndex {
		r.stepLocal(pb.MsgBeat)
	}
	return wake
}

// resetProgress makes a leader forget what peer acknowledged. Raft only does so when a voter is
// removed and added. A placeholder that never acknowledges keeps the quorum from shrinking.
func (r *Replica) resetProgress(peer *member) {
	apply := func(changeType pb.ConfChangeType, id uint64) {
		r.node.ApplyConfChange(&pb.ConfChange{Type: &changeType, NodeId: &id})
	}
	apply(pb.ConfChangeAddNode, placeholderID)
	apply(pb.ConfChangeRemoveNode, peer.getRaftID())
	apply(pb.ConfChangeAddNode, peer.getRaftID())
	apply(pb.ConfChangeRemoveNode, placeholderID)
}

// queueLogWrite adds to the next write. A change of only the commit index needs none.
func (r *Replica) queueLogWrite(message *pb.Message) {
	c := &r.consensus
	if entries := message.GetEntries(); len(entries) > 0 {
		for len(c.queued.entries) > 0 && c.queued.entries[len(c.queued.entries)-1].Index >= entries[0].GetIndex() {
			c.queued.entries = c.queued.entries[:len(c.queued.entries)-1]
		}
		for _, entry := range entries {
			c.queued.entries = append(c.queued.entries, storage.Entry{
				Index: entry.GetIndex(),
				Term:  entry.GetTerm(),
				Data:  entry.GetData(),
			})
		}
		c.queued.needsSync = true
	}
	c.queued.needsSync = c.queued.needsSync || !hasSameVote(c.acceptedState, r.hardState)
	r.acceptHardState()
	c.queued.responses = append(c.queued.responses, message.GetResponses()...)
	r.startLogWrite()
}

func (r *Replica) startLogWrite() {
	c := &r.consensus
	if c.isWriting {
		return
	}
	write := c.queued
	state := c.acceptedState
	log := r.log
	generation := r.generation
	c.unchangedIndex = r.getLastIssuedIndex()
	c.queued = logWrite{}
	if !write.needsSync {
		r.deliverResponses(write.responses)
		return
	}
	c.isWriting, c.writeStartedAt = true, r.env.Elapsed()
	r.counters.LogSyncs++
	r.offloadDiskJob(func() error { return log.write(state, write.entries) }, func(err error) {
		checkError(err)
		if generation != r.generation {
			return
		}
		c.isWriting = false
		r.balancer.lastWriteDuration, r.balancer.lastWriteAt = r.env.Elapsed()-c.writeStartedAt, r.env.Elapsed()
		r.proposer.scheduler.RecordLogWrite(r.balancer.lastWriteDuration)
		r.recordWrittenState(state)
		r.election.probe.handleWriteEnd(r)
		c.writtenIndex = r.getLastIssuedIndex()
		r.election.stalledTickCount = 0
		log.trimTail(c.writtenIndex, maxUndeliveredTailBytes)
		if log.trimTail(min(c.writtenIndex, r.getDeliveredIndex()), maxTailBytes); r.leader != r.self {
			log.trimTail(min(c.writtenIndex, r.applied.index), maxFollowerTailBytes)
		}
		r.deliverResponses(write.responses)
		r.compactLog()
		r.startLogWrite()
	})
}

func (r *Replica) deliverResponses(responses []*pb.Message) {
	for _, response := range responses {
		if response.GetTo() == r.self.getRaftID() {
			r.step(response)
		} else {
			r.sendRaftMessage(response)
		}
	}
}
