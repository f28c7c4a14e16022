package ledger

import (
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A replica whose digest differs from a peer's is disputed until a majority, itself included, has its digest at that
// height or a higher one. After disputeTimeout it is no longer current, and so neither answers, signs nor proposes. It
// stays in Raft, so that a member that returns or is replaced can complete a majority.
// journal/divergent-replicas.md has the options.

const (
	// disputeTimeout lets the replicas of a majority confirm each other without an interruption of their service.
	disputeTimeout = 3 * heartbeatInterval
	disputeKey     = "\xffdispute"
)

// dispute is the last difference between this replica's digests and a peer's.
type dispute struct {
	// height is that of the difference, or 0.
	height uint64
	// isOpen is set until a majority agrees, and isReported once that is overdue on a log of the ledger's history.
	isOpen, isReported bool
	// isUnsaved asks for a commit of the state, even without a new entry.
	isUnsaved bool
	// openedAt is a monotonic time.
	openedAt time.Duration
	// questionHeight is that of the next question. It lags by one interval, so that the peers have applied it.
	questionHeight uint64
	timer          deadline
}

// DigestStatus is the comparison of a replica's state with those of its peers.
type DigestStatus struct {
	// DisputedHeight is set while the replica does not serve because no majority has its state at that height.
	DisputedHeight uint64 `json:"disputed_height,omitempty"`
	// AgreeingPeers have the replica's state at DisputedHeight, if that is set.
	AgreeingPeers []string `json:"agreeing_peers,omitempty"`
	// DifferingPeers had another state at the last comparison.
	DifferingPeers []string `json:"differing_peers,omitempty"`
}

func (r *Replica) getDigestStatus() (status DigestStatus) {
	if r.dispute.isReported {
		status.DisputedHeight, status.AgreeingPeers = r.dispute.height, r.listAgreeingPeers()
	}
	for index, compared := range r.digests.peers {
		if compared.differingHeight > 0 && (r.dispute.isReported || r.isServing()) {
			status.DifferingPeers = append(status.DifferingPeers, r.members[index].name)
		}
	}
	return status
}

func (r *Replica) listAgreeingPeers() (names []string) {
	for _, peer := range r.peers {
		if r.digests.peers[peer.index].agreedHeight >= r.dispute.height {
			names = append(names, peer.name)
		}
	}
	return names
}

// openDispute records a difference at height, unless the last dispute covers it.
func (r *Replica) openDispute(height uint64) {
	d := &r.dispute
	if height <= d.height {
		return
	}
	if !d.isOpen {
		d.isOpen, d.openedAt = true, r.env.Elapsed()
	}
	d.height, d.questionHeight = height, height
	r.setDeadline(&d.timer, r.env.Elapsed(), (*Replica).handleDisputeTimer)
	r.resolveDispute()
}

// resolveDispute closes the dispute if a majority agrees. updateRecovery then makes the replica current again.
func (r *Replica) resolveDispute() {
	if d := &r.dispute; d.isOpen && 1+len(r.listAgreeingPeers()) >= r.majority {
		r.env.Logger().Info("a majority has this replica's state", "ledger", r.config.Ledger, "height", d.height)
		d.isOpen, d.isReported = false, false
		r.saveDispute()
	}
}

func (r *Replica) handleDisputeTimer() {
	d, now := &r.dispute, r.env.Elapsed()
	if !d.isOpen {
		return
	}
	r.setDeadline(&d.timer, now+heartbeatInterval, (*Replica).handleDisputeTimer)
	if r.node == nil {
		return
	}
	question, isFound := r.digests.find(d.questionHeight)
	if d.questionHeight = r.applied.height; !isFound {
		question = r.applied.getHeightDigest()
	}
	for _, peer := range r.peers {
		r.sendDigest(peer, question, true)
	}
	if now-d.openedAt < disputeTimeout {
		return
	}
	if !d.isReported && r.hasLedgerHistory() {
		r.env.Logger().Error("not serving, because no majority has this replica's state; run `hopgate health`",
			"ledger", r.config.Ledger, "height", d.height, "agreeing_peers", r.listAgreeingPeers())
		d.isReported = true
		r.saveDispute()
	}
	if r.recovery.isCurrent {
		r.stopServing()
	}
}

// stopServing ends all requests. A leader hands over, because the others may have a majority without it.
func (r *Replica) stopServing() {
	r.handOverLeadership()
	r.recovery.isCurrent = false
	r.certifier.waitingRequests = nil
	r.stopProposer()
	r.redirectSubscribers()
	err := r.newNotServingError()
	for _, pending := range r.pipeline.blocks {
		waiters := pending.waiters
		pending.waiters = nil
		failWaiters(waiters, err)
	}
	r.reads.failAll(err)
	r.notifyWatchers()
}

// saveDispute commits the dispute with the state, so that a restart does not end it.
func (r *Replica) saveDispute() {
	d := &r.dispute
	r.log.state.Set([]byte(disputeKey), wire.AppendBool(wire.AppendUint(nil, d.height), d.isOpen))
	d.isUnsaved, r.log.requiresSnapshot = true, true
	r.scheduleStateCommit()
}

func (r *Replica) loadDispute() {
	encoded := r.log.state.Get([]byte(disputeKey))
	if encoded == nil {
		return
	}
	reader := wire.NewReader(encoded)
	height, isOpen := reader.Uint(), reader.Bool()
	if err := reader.Finish(); err != nil {
		checkError(fmt.Errorf("%w: the state's key %q: %w", storage.ErrCorrupt, disputeKey, err))
	}
	if isOpen {
		r.openDispute(height)
	}
	r.dispute.height, r.dispute.isReported, r.log.requiresSnapshot = height, r.dispute.isOpen, true
}
