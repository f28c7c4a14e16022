package ledger

import (
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/admissionscan"
	"github.com/fallowmere/hopgate/internal/ledger/balancer"
	"github.com/fallowmere/hopgate/internal/ledger/commit"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
	"github.com/fallowmere/hopgate/internal/ledger/election"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/logmatch"
	"github.com/fallowmere/hopgate/internal/ledger/proof"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/reads"
	"github.com/fallowmere/hopgate/internal/ledger/snapshot"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// session is the state that is derived from the disk's contents. machine, log and state are nil before Start, and
// while the replica is suspended.
type session struct {
	machine   statemachine.Machine
	log       *raftlog.Log
	state     storage.State
	applied   raftlog.Applied
	termSpans raftlog.TermSpans
	// lastService is of the applied blocks, which may be beyond the proven index.
	lastService raftlog.LastService

	proposer proposer
	pipeline pipeline

	node      *consensus.Node
	election  *election.Election
	stalls    *election.StallDetector
	balancer  *balancer.Balancer
	proof     *proof.Proof
	matcher   *logmatch.Matcher
	digests   *digest.Comparer
	replay    *digest.ReplayGuard
	uploader  *snapshot.Uploader
	committer *commit.Committer
	reads     *reads.Barriers
	scan      *admissionscan.Scan
	// deferredReads has the last pb.MsgReadIndex of each follower that this leader could not confirm yet.
	deferredReads []*pb.Message
	// diskWitness is nil once node has joined.
	diskWitness *witness.Disk
}

// openSession loads the log and the machine from the disk.
func (r *Replica) openSession() {
	disk := r.config.Disk
	applied, err := raftlog.DecodeApplied(disk.State().GetPosition())
	eventloop.CheckError(err)
	log := raftlog.Open(disk, len(r.group.Members))
	if !log.Contains(applied.Position) {
		eventloop.CheckError(fmt.Errorf("%w: the log (%d, %d] lacks the state's entry %d of term %d",
			storage.ErrCorrupt, log.GetBaseIndex(), log.GetLast().Index, applied.Index, applied.Term))
	}
	machine, err := r.config.Open(disk.State())
	eventloop.CheckError(err)
	r.startSession(session{machine: machine, log: log, state: disk.State(), applied: applied}, disk.Log().GetHardState())
	r.node.RaiseTerm(log.GetLast().Term)
	r.proof.RaiseIndex(max(applied.Index, min(r.node.GetCommitIndex(), log.GetLast().Index)))
	r.termSpans = raftlog.DecodeTermSpans(disk.State().Get([]byte(raftlog.TermSpansKey)))
	r.lastService = raftlog.DecodeLastService(disk.State().Get([]byte(raftlog.LastServiceKey)), &applied)
	r.pipeline.deliveredHeight = applied.Height
	r.digests.Load(r.state, log, &r.applied)
	r.replay = digest.NewReplayGuard(r.config.LastResult, log)
}

// prepareReplay fails the process if neither its last result nor a running majority could refute a wrong replay of the log.
func (r *Replica) prepareReplay(hasRunningMajority bool) {
	if r.config.BuildRecord != nil {
		eventloop.CheckError(r.config.BuildRecord.AdoptBuild(!hasRunningMajority && r.hasUnappliedEntries()))
	}
}

// needsRunningMajority reports whether prepareReplay fails without one.
func (r *Replica) needsRunningMajority() bool {
	return r.config.BuildRecord != nil && r.hasUnappliedEntries() && r.config.BuildRecord.MayLackResult()
}

func (r *Replica) hasUnappliedEntries() bool { return r.log.GetLast().Index > r.applied.Index }

// startSession replaces the session by loaded, which has what comes from the disk, with new parts.
func (r *Replica) startSession(loaded session, hardState storage.HardState) {
	r.session = loaded
	scheduleCommit := func() { r.committer.Schedule() }
	r.node = consensus.New(r.env, r.group, &r.counters, consensus.Config{
		Log: r.log, HardState: hardState, BusyLogRate: r.config.BusyLogRate,
	}, r.newRaftListener())
	r.election = election.New(r.env, r.group, &r.counters, r.node, r.log, election.Candidate{
		GetFloor: r.recovery.GetFloor,
		// A leader that applies blocks later than maxAgentApplyLag would refuse every transaction.
		IsUnfit:     func() bool { return r.getApplyLag() > maxAgentApplyLag || r.config.isDrained() },
		HandleRetry: r.recovery.RepeatPoll, HandleTick: r.handleTick,
	})
	r.stalls = election.NewStallDetector(r.group, r.node)
	witnessed, hasWitnesses := r.machine.(statemachine.Witnessed)
	isStopped := func() bool { return hasWitnesses && witnessed.IsStopped() }
	r.proof = proof.New(r.env, r.group, r.node, r.log, &r.lastService, hasWitnesses, scheduleCommit)
	r.balancer = balancer.New(r.env, r.group, r.loads, balancer.Parts{
		Node: r.node, Proof: r.proof, Certifier: r.certifier, Subscribers: r.subscribers,
		HasOwnHost: func() bool { return r.config.hasOwnHost(r.group.Self.Name) },
		IsRemote:   func(peer *group.Member) bool { return r.config.isOnOtherHost(peer.Name, r.group.Self.Name) },
		GetApplyDelay: func() time.Duration {
			if !r.clock.IsKnown() || r.isHeadReady() {
				return 0
			}
			return r.getLocalApplyLag()
		},
	})
	r.scan = admissionscan.New(r.env, r.machine, r.log, &r.applied)
	r.recovery.Attach(r.log, r.node, r.proof)
	r.permits.Attach(r.node)
	r.uptime.Attach(r.node)
	r.certifier.SetMachine(r.machine)
	r.matcher = logmatch.New(r.env, r.group, logmatch.Parts{
		Log: r.log, Applied: &r.applied, Proof: r.proof, Node: r.node, Uptime: r.uptime, Recovery: r.recovery,
		RecordLeaderContact: r.election.RecordLeaderContact,
	}, logmatch.History{GetIncarnations: r.getIncarnations, IsStopped: isStopped})
	r.digests = digest.New(r.env, r.group, digest.Participant{
		IsJoined: r.node.IsJoined, HasLedgerHistory: r.matcher.HasLedgerHistory,
		CommitState: scheduleCommit, StopServing: r.stopServing,
	})
	r.uploader = snapshot.NewUploader(r.env, r.group, snapshot.Source{
		Open:       func() (storage.Position, io.ReadCloser, error) { return r.config.Disk.OpenSnapshot() },
		ChunkBytes: r.config.SnapshotChunkBytes,
		Log:        r.log, Applied: &r.applied, ChooseIndex: r.chooseSnapshotIndex, FinishUpload: r.node.FinishUpload,
		GetCommit: func() (uint64, bool) { return r.committer.GetNewest() }, ScheduleCommit: scheduleCommit,
	})
	r.committer = commit.New(r.env, r.group, &r.counters, commit.Config{
		CommitInterval: r.config.CommitInterval, CommitBytes: r.config.CommitBytes,
		LogSlackBytes: r.config.LogSlackBytes, MaxLogBytes: r.config.MaxLogBytes,
	}, commit.Parts{
		Save: func() { r.machine.Save() }, State: r.state, Log: r.log, Applied: &r.applied, TermSpans: &r.termSpans,
		LastService: &r.lastService, Node: r.node, Proof: r.proof, Digests: r.digests, Uploader: r.uploader,
	})
	r.reads = reads.New(r.env, r.group, r.machine, reads.Replication{
		RequestIndex: r.requestReadIndex, HasReached: r.hasReached, MayExtendReads: r.mayExtendReads, IsStopped: isStopped,
	})
}

// suspend discards the session, and runs replaceDisk once no offloaded job uses the disk.
func (r *Replica) suspend(replaceDisk func()) {
	r.env.ReplaceDisk(replaceDisk)
	r.discardSession()
}

func (r *Replica) discardSession() {
	r.env.EndGeneration()
	r.node.Leave()
	r.stopLeading()
	r.downloader.AbortDownload()
	for _, peer := range r.group.Peers {
		r.uploader.ReleaseCatchUp(peer)
	}
	r.subscribers.ClearRoster()
	discarded := r.session
	r.startSession(session{applied: r.applied}, r.node.GetHardState())
	err := r.group.NewUnavailableError("is stopping or reloading its state")
	for _, block := range discarded.pipeline.blocks {
		failWaiters(block.waiters, err)
	}
	discarded.reads.FailAll(err)
	r.certifier.Reset(err)
	r.notifyWatchers()
}

func (r *Replica) getIncarnations() (applied, known ir.Incarnation) {
	if machine, ok := r.machine.(statemachine.Restorable); ok {
		return machine.GetIncarnations()
	}
	return 0, 0
}
