// Package recovery decides when a replica that has started, or lost data, may vote and serve.
package recovery

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proof"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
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
// log that is behind the floor. partial.go has a third proof for a group of four, and
// copy.go the rule for disks that are copies. poll.go has the exceptions of a forced recovery.
// journal/decisions/recovery-rule.md has the argument; models/recovery.pml checks it.

const (
	minPollInterval = 50 * time.Millisecond
	// MaxPollInterval is the longest time between two repeats of a poll.
	MaxPollInterval = 400 * time.Millisecond
	// forcedPollDelay is how long a forced recovery still waits for all members.
	forcedPollDelay = 2 * time.Second
	pollLogInterval = 10 * time.Second
	// runningMajorityTimeout is how long after a complete poll a replica that cannot replay alone waits for its peers.
	runningMajorityTimeout = 5 * time.Second
)

// Config has the fields of the replica's configuration with the same names.
type Config struct {
	Disk          storage.Disk
	ForceRecovery bool
	LostReplicas  []string
	GetMemberLoss func(name string) MemberLoss
	EndMemberLoss func(name string)

	SaveDroppedBlocks func([]DroppedBlock) error
}

// Lifecycle starts and ends the sessions of a replica: the state that it derives from its disk.
type Lifecycle struct {
	// Suspend discards the session, and runs replaceDisk once no offloaded job uses the disk.
	Suspend func(replaceDisk func())
	// OpenSession loads a session from the disk. Like Suspend, it calls Attach.
	OpenSession func()
	JoinRaft    func(term, vote uint64)
	// GetIncarnations returns the last restore that the machine has applied, and the last that it knows of.
	GetIncarnations func() (applied, known ir.Incarnation)
	// GetTermSpans returns the spans of the applied blocks.
	GetTermSpans func() raftlog.TermSpans
	// HandlePoll follows each repeat of a poll that has not ended.
	HandlePoll func()
	// PrepareReplay precedes JoinRaft. hasRunningMajority is set if a majority takes part in Raft without this replica.
	PrepareReplay func(hasRunningMajority bool)
	// NeedsRunningMajority reports whether PrepareReplay fails the process without one.
	NeedsRunningMajority func() bool
}

// Recovery decides when a replica may take part in Raft, when it is current, and when its data must be set aside.
type Recovery struct {
	env       *eventloop.Loop
	group     *group.Group
	config    Config
	lifecycle Lifecycle
	// peers is indexed by group.Member.Index.
	peers []peerState
	state

	// log is nil while the replica is suspended.
	log       *raftlog.Log
	node      *consensus.Node
	proof     *proof.Proof
	diskRound diskRound
}

// peerState is what a member has said besides its answers.
type peerState struct {
	// hasLostData is set from a group.FrameLostData until the member restarts or answers that it is current.
	hasLostData bool
	// resetTerm is the term in that frame, or 0.
	resetTerm uint64
	// restoreTerm is the first term of the ledger's incarnation in the member's last group.FrameKnownRestore, or 0.
	restoreTerm uint64
	// serviceTerm is that of a group.FrameProvenPosition, until the answer that follows it.
	serviceTerm uint64
	// fenceIndex is the first entry that this leader has created after the member asked to recover, or 0.
	fenceIndex   uint64
	isFenceAsked bool
	// While the member is excluded, nextProbeAt is the monotonic time of its next probe. readmittedAt ended its last exclusion.
	nextProbeAt, readmittedAt time.Duration
}

// New returns a recovery that needs Attach and StartIncarnation.
func New(env *eventloop.Loop, members *group.Group, config Config, lifecycle Lifecycle) *Recovery {
	return &Recovery{env: env, group: members, config: config, lifecycle: lifecycle, peers: make([]peerState, len(members.Members))}
}

// Attach replaces the parts of the session.
func (r *Recovery) Attach(log *raftlog.Log, node *consensus.Node, proven *proof.Proof) {
	r.log, r.node, r.proof, r.diskRound = log, node, proven, diskRound{}
}

// IsCurrent reports whether the replica may answer and sign.
func (r *Recovery) IsCurrent() bool { return r.isCurrent }

// StopBeingCurrent lasts until Update reports the end of another recovery.
func (r *Recovery) StopBeingCurrent() { r.isCurrent = false }

// GetFloor returns the position that a candidate's log must have reached.
func (r *Recovery) GetFloor() raftlog.Position { return r.floor }

// HandleRestart forgets what the previous incarnation of peer has said and asked.
func (r *Recovery) HandleRestart(peer *group.Member) {
	r.peers[peer.Index].hasLostData = false
	r.DropFence(peer)
}

// DropFence forgets the request of peer, as at the end of this replica's leadership.
func (r *Recovery) DropFence(peer *group.Member) {
	r.peers[peer.Index].fenceIndex, r.peers[peer.Index].isFenceAsked = 0, false
}

// ReceiveFrame handles a frame of peer whose kind is one of the recovery's, and reports whether it is.
func (r *Recovery) ReceiveFrame(peer *group.Member, kind byte, reader *wire.Reader, isForThisIncarnation bool) (isHandled bool, err error) {
	switch known := &r.peers[peer.Index]; kind {
	case group.FramePoll:
		err = r.receivePoll(peer, reader)
	case group.FramePollReply, group.FrameExtendedPollReply, group.FrameCopyPollReply:
		if isForThisIncarnation { // An answer to an earlier incarnation proves nothing about this one.
			err = r.receivePollReply(peer, kind, reader)
		}
	case group.FrameFence:
		if isForThisIncarnation {
			err = r.receiveFence(reader)
		}
	case group.FrameProvenPosition:
		if isForThisIncarnation && (!r.node.IsJoined() || !r.proof.HasServingTerm()) {
			err = r.receiveProvenPosition(peer, reader)
		}
	case group.FrameKnownRestore:
		known.restoreTerm = reader.Bounded(raftlog.MaxValue)
		err = reader.Finish()
	case group.FrameLostData:
		known.hasLostData, known.resetTerm, err = true, 0, reader.Finish()
	case group.FrameExtendedLostData:
		known.hasLostData, known.resetTerm = true, reader.Bounded(raftlog.MaxValue)
		err = reader.Finish()
	case group.FrameRestore:
		if r.node.IsJoined() {
			err = r.receiveRestore(reader)
		}
	case group.FrameOriginalsPresent:
		if r.node.IsJoined() {
			err = r.receiveOriginalsPresent(reader)
		}
	default:
		return false, nil
	}
	return true, err
}

// diskAtStart is the result of GetDiskAtStart.
type diskAtStart struct {
	wasEmpty  bool
	lastIndex uint64
}

// state is the progress of one recovery.
type state struct {
	floor raftlog.Position
	// isCurrent is set once the replica has applied what was final when the floor was committed.
	isCurrent bool
	// target is that point, and targetHeight the leader's height then, once hasTarget is set.
	target       raftlog.ApplyTarget
	targetHeight uint64
	hasTarget    bool
	// isDiskReset is set from a corruption until the replica is current again.
	isDiskReset bool
	diskAtStart diskAtStart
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
	suspectFloor *raftlog.Position
	pollTimer    eventloop.Deadline
	// runningMajorityDeadline is set once awaitRunningMajority has postponed the end of this poll.
	runningMajorityDeadline time.Duration
}

// genesisTerm tells a member of a new ledger from an empty directory. No leader has it.
const genesisTerm = 1

// StartIncarnation starts the replica as a process that remembers nothing but its disk.
func (r *Recovery) StartIncarnation() {
	r.DrawIncarnation()
	r.lifecycle.OpenSession()
	if r.config.Disk.IsGenesis() {
		r.node.RaiseTerm(genesisTerm)
	}
	r.diskAtStart = diskAtStart{wasEmpty: r.node.GetTerm() == 0, lastIndex: r.log.GetLast().Index}
	r.startedAt, r.loggedAt = r.env.Elapsed(), r.env.Elapsed()
	r.startPoll()
	r.handlePollTimer()
}

// restartIncarnation discards the session, runs changeDisk, and starts another incarnation.
func (r *Recovery) restartIncarnation(isDiskReset bool, changeDisk func()) {
	r.pollTimer.Stop()
	r.state = state{round: r.round, isDiskReset: isDiskReset}
	r.lifecycle.Suspend(func() {
		changeDisk()
		r.StartIncarnation()
	})
}

func (r *Recovery) receiveFence(reader *wire.Reader) error {
	fence := raftlog.ReadPosition(reader)
	if err := reader.Finish(); err != nil || r.hasTruncated() && fence.Term < r.node.GetTerm() {
		return err
	}
	if !r.node.IsJoined() && r.node.AwaitsRestore() && fence.Term < r.node.GetTerm() && !raftlog.IsUnverifiedTerm(fence.Term) {
		r.abandonUnverifiedDisk()
	} else if !r.node.IsJoined() {
		r.joinGroup("fence", max(fence.Term, r.node.GetTerm()), fence)
	} else if r.needsFence {
		r.setFence(fence)
	}
	return nil
}

func (r *Recovery) joinGroup(proof string, term uint64, floor raftlog.Position) {
	r.lifecycle.PrepareReplay(proof == "fence" || r.countCurrentPeers() >= r.group.Majority)
	r.env.Logger().Info("joining the group", "ledger", r.group.Ledger, "proof", proof, "term", term,
		"floor_index", floor.Index, "last_index", r.log.GetLast().Index)
	r.pollTimer.Stop()
	r.proof.RaiseIndex(r.getProvenIndex(raftlog.MaxValue))
	r.floor, r.answers, r.diskRound = floor, nil, diskRound{}
	r.lifecycle.JoinRaft(term, r.group.Self.GetRaftID())
	eventloop.CheckError(r.config.Disk.ClearGenesis())
}

// ApplyProgress is how far the replica has applied the log.
type ApplyProgress struct {
	Height     uint64
	HasReached func(raftlog.ApplyTarget) bool
	// IsDisputed is set while no majority has confirmed a state that differs from a peer's.
	IsDisputed bool
}

// Update sends the fences that are committed, and reports whether this replica has become current.
func (r *Recovery) Update(ledgerClock *clock.Clock, applied ApplyProgress) (hasFinished bool) {
	for _, peer := range r.group.Peers {
		if follower := &r.peers[peer.Index]; follower.isFenceAsked && follower.fenceIndex <= r.node.GetCommitIndex() {
			follower.isFenceAsked = false
			r.env.Send(peer.Name, raftlog.Position{
				Term:  r.node.GetTerm(),
				Index: follower.fenceIndex,
			}.Append(r.group.StartFrame(peer, group.FrameFence, 0)))
		}
	}
	if r.needsFence && r.node.GetLeader() != nil {
		r.requestFence()
	}
	if r.isCurrent || r.needsFence || r.node.GetLeader() == nil || !ledgerClock.IsKnown() {
		return false
	}
	if !r.hasTarget {
		committed := raftlog.Position{Term: r.log.GetTerm(r.node.GetCommitIndex()), Index: r.node.GetCommitIndex()}
		if committed.IsBefore(r.floor) {
			return false
		}
		r.target = raftlog.ApplyTarget{Index: committed.Index, Time: ledgerClock.GetLedgerTime()}
		r.hasTarget = true
		r.targetHeight = r.node.GetLeader().AppliedHeight
	}
	if hasFinished = applied.HasReached(r.target) && applied.Height >= r.targetHeight && !applied.IsDisputed; hasFinished {
		r.finishRecovery(applied.Height)
	}
	return hasFinished
}

func (r *Recovery) finishRecovery(height uint64) {
	eventloop.CheckError(r.config.Disk.ClearLostData())
	eventloop.CheckError(r.config.Disk.ClearCopy())
	r.state = state{diskAtStart: r.diskAtStart, round: r.round, isCurrent: true}
	r.env.Logger().Info("replica is current", "ledger", r.group.Ledger, "height", height)
	// In a later history, the discarded data may have the only copy of the lost blocks.
	if raftlog.GetHistory(r.node.GetTerm()) == 0 {
		r.env.OffloadDiskJob(r.config.Disk.RemoveDiscarded, func(err error) {
			if err != nil {
				r.env.Logger().Warn("cannot delete the discarded data", "ledger", r.group.Ledger, "error", err)
			}
		})
	}
}
