package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/balancer"
	"github.com/fallowmere/hopgate/internal/ledger/certify"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/counters"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/permit"
	"github.com/fallowmere/hopgate/internal/ledger/proxy"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/ledger/snapshot"
	"github.com/fallowmere/hopgate/internal/ledger/subscription"
	"github.com/fallowmere/hopgate/internal/ledger/uptime"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// Replica is one member of a ledger. All its methods must be called as events of its actor. Their
// callbacks run as such events too, possibly before the method returns, and may call the replica.
//
// It proposes and applies blocks, and passes frames and events to its parts, which are subpackages. No part gets the
// replica: NewReplica and startSession show everything that each can reach.
type Replica struct {
	env    *eventloop.Loop
	config Config
	group  *group.Group
	// indicesBeforeRestart has, by member index, the entries of DiskStatus.AcknowledgedIndices, or 0.
	indicesBeforeRestart []uint64
	watchers             []*func()
	counters             counters.Counters
	stages               stage.Recorder
	// leaderChangedAt is the monotonic time of the last handleLeaderChange.
	leaderChangedAt time.Duration

	// These parts outlast a session.
	clock       *clock.Clock
	loads       balancer.Loads
	uptime      *uptime.Tracker
	recovery    *recovery.Recovery
	permits     *permit.Gate
	downloader  *snapshot.Downloader
	certifier   *certify.Certifier
	router      *proxy.Router
	subscribers *subscription.Hub

	session
}

var _ actor.Actor = (*Replica)(nil)

// NewReplica returns a replica that does nothing until Start. An invalid config fails the process
// at Start.
func NewReplica(env actor.Environment, config Config) *Replica {
	config.setDefaults()
	r := &Replica{config: config}
	r.env = eventloop.New(env, r.advance, r.handleFault)
	r.group = group.New(config.Ledger, config.Replicas, env.Name(), r.appendHeader)
	r.indicesBeforeRestart, r.loads = make([]uint64, len(config.Replicas)), make(balancer.Loads, len(config.Replicas))
	r.clock = clock.New(r.env, r.group, clock.Config{
		FinalityDelay: config.FinalityDelay, MaxMonotonicLead: config.MaxMonotonicLead, SavedTime: config.SavedTime, AwaitsSync: config.AwaitsClockSync,
	})
	r.certifier = certify.New(r.env, r.group, &r.counters, config.Keyring, config.Verifier)
	r.uptime = uptime.New(r.env, r.group)
	r.recovery = recovery.New(r.env, r.group, recovery.Config{
		Disk: config.Disk, ForceRecovery: config.ForceRecovery, LostReplicas: config.LostReplicas, GetMemberLoss: config.GetMemberLoss,
		EndMemberLoss: config.EndMemberLoss, SaveDroppedBlocks: config.SaveDroppedBlocks,
	}, recovery.Lifecycle{
		Suspend: r.suspend, OpenSession: r.openSession, JoinRaft: r.startRaft, GetIncarnations: r.getIncarnations,
		GetTermSpans:  func() raftlog.TermSpans { return r.termSpans },
		HandlePoll:    func() { r.diskWitness.StartRound() },
		PrepareReplay: r.prepareReplay, NeedsRunningMajority: r.needsRunningMajority,
	})
	r.permits = permit.NewGate(config.Ledger, config.RestorePermits, permit.Restores{
		GetIncarnations: r.getIncarnations, CheckUnprovenBlocks: r.checkUnprovenBlocks,
	})
	r.router = proxy.NewRouter(r.env, r.group)
	r.subscribers = subscription.NewHub(r.env, r.group, r.router, &r.stages, r.encodeStatus)
	r.downloader = snapshot.NewDownloader(r.env, r.group,
		func() (storage.SnapshotWriter, error) { return r.config.Disk.ReceiveSnapshot() }, r.installSnapshot)
	r.startSession(session{}, storage.HardState{})
	return r
}

// Start implements actor.Actor.
func (r *Replica) Start() {
	r.env.RunEvent(func() {
		eventloop.CheckError(r.config.validate(r.env.Name()))
		r.recovery.StartIncarnation()
		r.clock.ReportUnsynchronizedClock()
	})
}

// Receive implements actor.Actor.
func (r *Replica) Receive(from string, frame []byte) {
	r.env.RunEvent(func() {
		var err error
		if len(frame) > 0 && clientwire.Kind(frame[0]).IsRequest() {
			err = r.receiveRequest(proxy.Route{Name: from}, frame)
		} else if len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindForward {
			err = r.router.ForwardRequest(from, frame)
		} else if len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindForwarded {
			err = r.proposer.witnesses.ReceiveFromForeignProxy(from, frame)
		} else if clientwire.IsWitnessFrame(frame) {
			err = r.receiveWitnessFrame(from, frame)
		} else if peer := r.group.FindPeer(from); peer != nil {
			err = r.receivePeerFrame(peer, frame)
		} else {
			err = errors.New("the sender is not a member")
		}
		if err != nil {
			r.counters.MalformedFrames++
			r.env.Logger().Debug("dropped a frame", "from", from, "error", err)
		}
	})
}

// Disconnect implements actor.Actor.
func (r *Replica) Disconnect(name string) {
	r.env.RunEvent(func() {
		if peer := r.group.FindPeer(name); peer != nil {
			r.handlePeerLoss(peer)
		} else {
			r.subscribers.Disconnect(name)
		}
	})
}

// Peek returns the machine with its current, possibly stale state, or nil while the replica is
// recovering. The caller must not keep it beyond the current event.
func (r *Replica) Peek() statemachine.Machine {
	if !r.isServing() {
		return nil
	}
	return r.machine
}

// Inspect calls visit with the result of Peek. Unlike a direct use of that result, a storage
// fault inside visit is handled by the replica; Inspect then returns false.
func (r *Replica) Inspect(visit func(machine statemachine.Machine)) (isComplete bool) {
	r.env.RunEvent(func() {
		visit(r.Peek())
		isComplete = true
	})
	return isComplete
}

// WatchBlocks calls changed after each applied block and each change of role or leader, until
// cancel is called.
func (r *Replica) WatchBlocks(changed func()) (cancel func()) {
	watcher := &changed
	r.watchers = append(r.watchers, watcher)
	return func() {
		*watcher = nil
		// The copy keeps a notification loop that is in progress valid.
		r.watchers = slices.DeleteFunc(slices.Clone(r.watchers), func(w *func()) bool { return w == watcher })
	}
}

// PauseBetweenEntries stops applying at the next end of a log entry and then calls done, so that Close can commit the
// state. That takes up to Config.EntrySpan plus maxApplyDelay. done may never be called after a fault.
func (r *Replica) PauseBetweenEntries(done func()) {
	r.env.RunEvent(func() {
		r.pipeline.pause = entryPause{isRequested: true, done: done}
		r.pipeline.pause.advance(&r.applied)
	})
}

// Close hands over the leadership and ends all requests. It commits the state, unless a commit is in progress or an
// entry is applied in part. It does not close the disk. It must not be called from one of the replica's callbacks.
func (r *Replica) Close() {
	r.env.RunEvent(func() {
		r.handOverLeadership()
		r.committer.CommitNow()
		r.env.Stop()
		r.discardSession()
	})
}

func (r *Replica) notifyWatchers() {
	for _, watcher := range r.watchers {
		if *watcher != nil {
			(*watcher)()
		}
	}
}

func (r *Replica) isServing() bool {
	return r.recovery.IsCurrent() && r.node.IsJoined() && !r.env.IsStopped()
}

// newNotServingError returns the refusal of a replica that is not current.
func (r *Replica) newNotServingError() *ir.Error {
	if r.digests.IsReported() {
		return r.group.NewUnavailableError("has a state that differs from other replicas' (see `hopgate health`)")
	}
	return r.group.NewUnavailableError("is recovering")
}

// advance does the work that an event has made possible.
func (r *Replica) advance() (hasMoreWork bool) {
	if !r.node.IsJoined() {
		return false
	}
	r.node.ProcessReady()
	r.replicateProvenIndex()
	r.advancePipeline()
	r.permits.EnterIncarnation()
	applied := recovery.ApplyProgress{Height: r.applied.Height, HasReached: r.hasReached, IsDisputed: r.digests.IsDisputed()}
	if r.recovery.Update(r.clock, applied) {
		if r.config.BuildRecord != nil {
			r.config.BuildRecord.MarkComplete()
		}
		r.notifyWatchers()
	}
	r.confirmDeferredReads()
	r.reads.Advance()
	r.confirmRunningMembers()
	r.advanceProposer()
	if r.subscribers.HasRoster() && r.isLeading() {
		r.subscribers.AnnounceLeadership()
	}
	return r.node.HasReady()
}

// handleFault sets corrupt data aside and recovers from the peers. Any other fault, and a second
// corruption before the recovery is complete, stops the process.
func (r *Replica) handleFault(err error) {
	if !errors.Is(err, storage.ErrCorrupt) || r.recovery.IsDiskReset() || r.env.IsStopped() || len(r.group.Peers) == 0 {
		r.env.Stop()
		r.env.Fail(fmt.Errorf("replica of ledger %d: %w", r.config.Ledger, err))
		return
	}
	r.env.Logger().Error("discarding the corrupt disk and recovering from the peers", "error", err)
	r.env.RunEvent(func() {
		r.counters.DiskResets++
		r.recovery.ResetDisk()
	})
}

// GetStages returns the recorder of the stages of overhead. The caller must not keep it beyond the current event.
func (r *Replica) GetStages() *stage.Recorder { return &r.stages }
