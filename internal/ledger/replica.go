package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// Replica is one member of a ledger. All its methods must be called as events of its actor. Their
// callbacks run as such events too, possibly before the method returns, and may call the replica.
type Replica struct {
	env    actor.Environment
	config Config
	// members includes self; peers does not.
	members, peers []*member
	self           *member
	majority       int

	isInEvent, isStopped bool
	// hasNestedEvent is set when a callback has called the replica, which may have more to do then.
	hasNestedEvent bool
	watchers       []*func()
	subscribers    []*subscriber
	counters       Counters
	stages         stage.Recorder
	clock          quorumClock
	recovery       recovery
	// diskJobCount is the number of offloaded jobs that use the disk.
	diskJobCount int
	// diskJobStarts has their monotonic start times, oldest first.
	diskJobStarts []time.Duration
	// replaceDisk is set while the replica is suspended. It runs when diskJobCount is 0.
	replaceDisk func()
	// generation changes whenever session is discarded, which cancels its timers and callbacks.
	generation          uint64
	installedSnapshotID uint64
	// spentIncarnation is the last incarnation whose restore permit is known to be spent.
	spentIncarnation ir.Incarnation

	session
}

// session is the state that is derived from the disk's contents.
type session struct {
	machine statemachine.Machine
	log     *raftLog
	// node is nil until the recovery rule allows the replica to take part in Raft.
	node      *raft.RawNode
	hardState storage.HardState
	leader    *member
	applied   appliedState
	termSpans termSpans

	consensus consensus
	election  election
	balancer  leaderBalancer
	proposer  proposer
	pipeline  pipeline
	committer committer
	certifier certifier
	reads     readBarriers
	digests   digestHistory
	dispute   dispute
	download  *snapshotDownload
	// diskWitness is nil once node is set.
	diskWitness *diskWitness

	comparison  logComparison
	prefixCheck prefixCheck
	proof       commitProof
	// nextServiceCheckAt is the monotonic time before which confirmRunningMembers starts no further read.
	nextServiceCheckAt time.Duration
}

var _ actor.Actor = (*Replica)(nil)

// NewReplica returns a replica that does nothing until Start. An invalid config fails the process
// at Start.
func NewReplica(env actor.Environment, config Config) *Replica {
	config.setDefaults()
	r := &Replica{env: env, config: config, majority: len(config.Replicas)/2 + 1}
	for index, name := range config.Replicas {
		added := &member{name: name, index: index}
		r.members = append(r.members, added)
		if name == env.Name() {
			r.self = added
			added.clock.ledger = config.SavedTime.toOffsetBounds(env.Elapsed())
		} else {
			r.peers = append(r.peers, added)
		}
	}
	return r
}

// Start implements actor.Actor.
func (r *Replica) Start() {
	r.runEvent(func() {
		checkError(r.config.validate(r.env.Name()))
		r.startIncarnation()
		r.reportUnsynchronizedClock()
	})
}

// Receive implements actor.Actor.
func (r *Replica) Receive(from string, frame []byte) {
	r.runEvent(func() {
		var err error
		if len(frame) > 0 && clientwire.Kind(frame[0]).IsRequest() {
			err = r.receiveRequest(agentRoute{name: from}, frame)
		} else if len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindForward {
			err = r.forwardRequest(from, frame)
		} else if len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindForwarded {
			err = r.receiveFromForeignProxy(from, frame)
		} else if clientwire.IsWitnessFrame(frame) {
			err = r.receiveWitnessFrame(from, frame)
		} else if peer := r.findPeer(from); peer != nil {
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
	r.runEvent(func() {
		if peer := r.findPeer(name); peer != nil {
			r.handlePeerLoss(peer)
		} else {
			r.subscribers = slices.DeleteFunc(r.subscribers, func(s *subscriber) bool {
				return s.agentRoute == agentRoute{name: name}
			})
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
	r.runEvent(func() {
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
	r.runEvent(func() {
		r.pipeline.pause = entryPause{isRequested: true, done: done}
		r.pipeline.pause.advance(&r.applied)
	})
}

// Close hands over the leadership and ends all requests. It commits the state, unless a commit is in progress or an
// entry is applied in part. It does not close the disk. It must not be called from one of the replica's callbacks.
func (r *Replica) Close() {
	r.runEvent(func() {
		r.handOverLeadership()
		r.commitStateNow()
		r.isStopped = true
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

func (r *Replica) isServing() bool { return r.recovery.isCurrent && r.node != nil && !r.isStopped }

func (r *Replica) newUnavailableError(cause string) *ir.Error {
	return ir.Errorf(ir.CodeUnavailable, "replica %s of ledger %d %s; retry on another replica", r.env.Name(), r.config.Ledger, cause)
}

// newNotServingError returns the refusal of a replica that is not current.
func (r *Replica) newNotServingError() *ir.Error {
	if r.dispute.isReported {
		return r.newUnavailableError("has a state that differs from other replicas' (see `hopgate health`)")
	}
	return r.newUnavailableError("is recovering")
}

// checkError ends the current event with a fault unless err is nil.
func checkError(err error) {
	if err != nil {
		panic(statemachine.Fault{Err: err})
	}
}

// runEvent runs handle and then all the work that it made possible. A nested call only runs handle.
func (r *Replica) runEvent(handle func()) {
	if r.isStopped {
		return
	}
	if r.isInEvent {
		r.hasNestedEvent = true
		handle()
		return
	}
	r.isInEvent = true
	defer func() {
		r.isInEvent = false
		switch value := recover().(type) {
		case nil:
		case statemachine.Fault:
			r.handleFault(value.Err)
		default:
			panic(value)
		}
	}()
	handle()
	if replace := r.replaceDisk; replace != nil && r.diskJobCount == 0 && !r.isStopped {
		r.replaceDisk = nil
		replace()
	}
	for r.node != nil {
		r.hasNestedEvent = false
		r.processReady()
		r.replicateProvenIndex()
		r.advancePipeline()
		r.enterIncarnation()
		r.updateRecovery()
		r.advanceReads()
		r.confirmRunningMembers()
		r.advanceProposer()
		r.announceLeadership()
		if !r.hasNestedEvent && !r.node.HasReady() {
			break
		}
	}
}

// handleFault sets corrupt data aside and recovers from the peers. Any other fault, and a second
// corruption before the recovery is complete, stops the process.
func (r *Replica) handleFault(err error) {
	if !errors.Is(err, storage.ErrCorrupt) || r.recovery.isDiskReset || r.isStopped || len(r.peers) == 0 {
		r.isStopped = true
		r.env.Fail(fmt.Errorf("replica of ledger %d: %w", r.config.Ledger, err))
		return
	}
	r.env.Logger().Error("discarding the corrupt disk and recovering from the peers", "error", err)
	r.runEvent(func() {
		r.recovery.pollTimer.stop()
		r.recovery = recovery{isDiskReset: true}
		r.counters.DiskResets++
		r.suspend(func() {
			checkError(r.config.Disk.Reset())
			r.startIncarnation()
		})
	})
}

// suspend discards the session, and runs replaceDisk once no offloaded job uses the disk.
func (r *Replica) suspend(replaceDisk func()) {
	r.replaceDisk = replaceDisk
	r.discardSession()
}

func (r *Replica) discardSession() {
	r.generation++
	r.node = nil
	r.stopLeading()
	r.abortDownload()
	for _, peer := range r.peers {
		r.releaseCatchUp(peer)
	}
	discarded := r.session
	r.session = session{applied: r.applied, hardState: r.hardState}
	err := r.newUnavailableError("is stopping or reloading its state")
	for _, block := range discarded.pipeline.blocks {
		failWaiters(block.waiters, err)
	}
	discarded.reads.failAll(err)
	discarded.certifier.failAll(err)
	r.notifyWatchers()
}

// offload runs work concurrently, then done unless the session was discarded in between.
func (r *Replica) offload(work, done func()) {
	generation := r.generation
	r.env.Offload(work, func() {
		if generation == r.generation {
			r.runEvent(done)
		}
	})
}

// offloadDiskJob runs work, which uses the disk, concurrently and then done. The disk is not
// replaced in between, but the session may be discarded.
func (r *Replica) offloadDiskJob(work func() error, done func(err error)) {
	var err error
	r.diskJobCount++
	startedAt := r.env.Elapsed()
	r.diskJobStarts = append(r.diskJobStarts, startedAt)
	r.env.Offload(func() { err = work() }, func() {
		r.diskJobCount--
		index := slices.Index(r.diskJobStarts, startedAt)
		r.diskJobStarts = slices.Delete(r.diskJobStarts, index, index+1)
		r.runEvent(func() { done(err) })
	})
}

// GetStages returns the recorder of the stages of overhead. The caller must not keep it beyond the current event.
func (r *Replica) GetStages() *stage.Recorder { return &r.stages }
