// Package consensus is the adapter between etcd's Raft, the peers and the log.
package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/counters"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/fanout"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
)

const (
	// MaxAppendBytes bounds the entries of one append, unless it has only one.
	MaxAppendBytes   = 1 << 20
	maxInflightCount = 256
	maxInflightBytes = 16 << 20
	// placeholderID is a Raft ID that no member has.
	placeholderID = math.MaxUint32
)

// Listener gets what Raft asks of the rest of the replica.
type Listener struct {
	// GetProvenIndex returns the commit index to store.
	GetProvenIndex func() uint64
	// HandleLeaderChange is called when the leader, the term or the Raft role has changed.
	HandleLeaderChange func(wasLeader bool)
	// HandleAppend follows each change of the hard state or of the log, which now ends with accepted.
	HandleAppend func(accepted []*pb.Entry)
	// DeliverEntries gets committed entries. Raft delivers more once the message's responses are passed to Step.
	DeliverEntries func(message *pb.Message)
	ConfirmRead    func(context []byte, index uint64)
	StartUpload    func(peer *group.Member)
	// HandleConfirmation is called when a leader begins to count the responses of a started follower.
	HandleConfirmation func(peer *group.Member)
	// HandleWriteEnd precedes the responses that waited for a log write. isVote says that it stored a term or a vote.
	HandleWriteEnd func(duration time.Duration, isVote bool)
	// HandleWriteGap is called between two log writes.
	HandleWriteGap func()
}

// Node is the adapter between Raft, the peers and the log.
type Node struct {
	env      *eventloop.Loop
	group    *group.Group
	counters *counters.Counters
	log      *raftlog.Log
	listener Listener
	// raft is nil until the recovery rule allows the replica to take part.
	raft      *raft.RawNode
	hardState storage.HardState
	// termLeader is the current term's leader. Unlike leader it outlasts a pre-vote, which a follower starts
	// when a snapshot's chunk delays the heartbeats.
	leader, termLeader *group.Member
	writer
	growth      logGrowth
	busyLogRate int

	// followers is indexed by group.Member.Index.
	followers []followerState
	tree      fanout.Tree
	tickCount uint64
	// isProbing is set while Raft handles a response to which an empty append is a needed probe.
	isProbing bool
	// dueIndex is the commit index that every follower should know by now.
	dueIndex uint64
	// readContext is the highest read counter that this leader has sent in a heartbeat.
	readContext uint64
	// proposedIndex is a leader's last index, including entries that Raft has not handed out yet.
	proposedIndex uint64
	// termStartIndex is the first entry of the last term in which this replica has led.
	termStartIndex uint64
}

// Config has the stored state of a Node. Log may be nil for one that never joins.
type Config struct {
	Log       *raftlog.Log
	HardState storage.HardState
	// BusyLogRate is the growth of the log, in bytes per second, from which it can be steady.
	BusyLogRate int
}

// New returns a node that takes no part in Raft before Join.
func New(env *eventloop.Loop, members *group.Group, counts *counters.Counters, config Config, listener Listener) *Node {
	return &Node{
		env: env, group: members, counters: counts, log: config.Log, listener: listener,
		hardState: config.HardState, busyLogRate: config.BusyLogRate, followers: make([]followerState, len(members.Members)),
	}
}

// Join joins the group with the given term and vote. The stored commit index is the proven index, and Raft
// does not use it.
func (n *Node) Join(term, vote, appliedIndex uint64) {
	n.hardState = storage.HardState{Term: term, Vote: vote, Commit: appliedIndex}
	n.log.SetInitialState(n.hardState)
	n.acceptHardState()
	eventloop.CheckError(n.log.Write(n.acceptedState, nil))
	n.writtenState = n.acceptedState
	node, err := raft.NewRawNode(&raft.Config{
		ID: n.group.Self.GetRaftID(), Storage: n.log, Applied: appliedIndex, Logger: raftLogger{n.env.Logger()},
		// The node is never ticked: package election has the timers, the lease and the quorum check.
		ElectionTick: 2, HeartbeatTick: 1, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: MaxAppendBytes, MaxCommittedSizePerReady: raftlog.MaxBlockSize,
		MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
	})
	eventloop.CheckError(err)
	n.raft = node
}

// Step ignores Raft's errors, which only say that a message was dropped.
func (n *Node) Step(message *pb.Message) { _ = n.raft.Step(message) }

// stepLocal delivers a message that Raft would otherwise send to itself on a tick.
func (n *Node) stepLocal(messageType pb.MessageType) {
	n.Step(&pb.Message{Type: &messageType, From: new(raft.LocalAppendThread)})
}

// ProcessReady carries out everything that Raft has asked for.
func (n *Node) ProcessReady() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		isNewTerm := false
		if state := ready.HardState; !raft.IsEmptyHardState(state) {
			isNewTerm = state.GetTerm() != n.hardState.Term
			n.hardState = storage.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
		}
		if len(ready.Entries) > 0 {
			n.log.Accept(ready.Entries)
			n.growth.recordAppend(raftlog.GetDataSize(ready.Entries), n.busyLogRate, n.env.Elapsed())
		}
		if isNewTerm {
			n.termLeader = nil
		}
		if ready.SoftState != nil || isNewTerm {
			n.changeLeader(n.raft.BasicStatus().Lead)
		}
		n.listener.HandleAppend(ready.Entries)
		for _, message := range ready.Messages {
			switch message.GetType() {
			case pb.MsgStorageAppend:
				n.queueLogWrite(message)
			case pb.MsgStorageApply:
				n.listener.DeliverEntries(message)
			default:
				n.SendMessage(message)
			}
		}
		n.tree.Flush(n.env, n.group)
		for _, state := range ready.ReadStates {
			n.listener.ConfirmRead(state.RequestCtx, state.Index)
		}
	}
}

func (n *Node) changeLeader(leaderID uint64) {
	wasLeader := n.IsLeader()
	// A new leader has a backlog, so it forwards from its first tick.
	n.leader, n.tree, n.growth = nil, fanout.Tree{}, logGrowth{windowStartedAt: n.env.Elapsed(), isHeavy: n.growth.isHeavy}
	if leaderID != raft.None {
		n.leader = n.group.Members[leaderID-1]
		n.termLeader = n.leader
		n.counters.LeaderChanges++
		n.env.Logger().Info("new leader", "ledger", n.group.Ledger, "leader", n.leader.Name, "term", n.hardState.Term)
	}
	if wasLeader {
		clear(n.followers)
	}
	if n.IsLeader() {
		n.readContext, n.proposedIndex, n.termStartIndex = 0, n.log.GetLast().Index, n.log.GetLast().Index
	}
	n.listener.HandleLeaderChange(wasLeader)
}

// HasReady reports whether ProcessReady has work.
func (n *Node) HasReady() bool { return n.raft != nil && n.raft.HasReady() }

// Leave ends the node's part in Raft for good.
func (n *Node) Leave() {
	n.raft = nil
	clear(n.followers)
}

// IsJoined reports whether the node takes part in Raft.
func (n *Node) IsJoined() bool { return n.raft != nil }

// GetHardState returns the term, the vote and the commit index, which may not be durable yet.
func (n *Node) GetHardState() storage.HardState { return n.hardState }

// GetTerm returns the current term.
func (n *Node) GetTerm() uint64 { return n.hardState.Term }

// RaiseTerm makes the term of a node that has not joined at least term, in memory.
func (n *Node) RaiseTerm(term uint64) { n.hardState.Term = max(n.hardState.Term, term) }

// GetCommitIndex returns the last entry that is known to be committed.
func (n *Node) GetCommitIndex() uint64 { return n.hardState.Commit }

// GetLeader returns the known leader, or nil.
func (n *Node) GetLeader() *group.Member { return n.leader }

// GetTermLeader returns the current term's leader even during a pre-vote, or nil.
func (n *Node) GetTermLeader() *group.Member { return n.termLeader }

// IsLeader reports whether this replica leads in Raft. It may not serve.
func (n *Node) IsLeader() bool { return n.leader == n.group.Self }

// GetTermStartIndex returns a leader's first entry of its own term.
func (n *Node) GetTermStartIndex() uint64 { return n.termStartIndex }

// GetProposedIndex returns a leader's last index, including entries that are not in the log yet.
func (n *Node) GetProposedIndex() uint64 { return n.proposedIndex }

// GetReadRoundCount returns the number of rounds in which this leader has confirmed reads.
func (n *Node) GetReadRoundCount() uint64 { return n.readContext }

// RequestReadIndex asks the leader for a call of Listener.ConfirmRead with context.
func (n *Node) RequestReadIndex(context []byte) { n.raft.ReadIndex(context) }

// ProposeEntries appends entries to a leader's log and returns the index of the first.
func (n *Node) ProposeEntries(entries ...*pb.Entry) uint64 {
	eventloop.CheckError(n.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(n.group.Self.GetRaftID()), Entries: entries}))
	firstIndex := n.proposedIndex + 1
	n.proposedIndex += uint64(len(entries))
	return firstIndex
}
