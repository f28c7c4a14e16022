package digest

import (
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A replica whose digest differs from a peer's is disputed until a majority, itself included, has its digest at that
// height or a higher one. After disputeTimeout it is no longer current, and so neither answers, signs nor proposes. It
// stays in Raft, so that a member that returns or is replaced can complete a majority.
// journal/decisions/divergent-replicas.md has the options.

const (
	// disputeTimeout lets the replicas of a majority confirm each other without an interruption of their service.
	disputeTimeout = 3 * group.HeartbeatInterval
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
	timer          eventloop.Deadline
}

// Status is the comparison of a replica's state with those of its peers.
type Status struct {
	// DisputedHeight is set while the replica does not serve because no majority has its state at that height.
	DisputedHeight uint64 `json:"disputed_height,omitempty"`
	// AgreeingPeers have the replica's state at DisputedHeight, if that is set.
	AgreeingPeers []string `json:"agreeing_peers,omitempty"`
	// DifferingPeers had another state at the last comparison.
	DifferingPeers []string `json:"differing_peers,omitempty"`
}

// GetStatus returns the result of the comparisons.
func (c *Comparer) GetStatus(isServing bool) (status Status) {
	if c.dispute.isReported {
		status.DisputedHeight, status.AgreeingPeers = c.dispute.height, c.listAgreeingPeers()
	}
	for index, compared := range c.peers {
		if compared.differingHeight > 0 && (c.dispute.isReported || isServing) {
			status.DifferingPeers = append(status.DifferingPeers, c.group.Members[index].Name)
		}
	}
	return status
}

func (c *Comparer) listAgreeingPeers() (names []string) {
	for _, peer := range c.group.Peers {
		if c.peers[peer.Index].agreedHeight >= c.dispute.height {
			names = append(names, peer.Name)
		}
	}
	return names
}

// openDispute records a difference at height, unless the last dispute covers it.
func (c *Comparer) openDispute(height uint64) {
	d := &c.dispute
	if height <= d.height {
		return
	}
	if !d.isOpen {
		d.isOpen, d.openedAt = true, c.env.Elapsed()
	}
	d.height, d.questionHeight = height, height
	c.env.SetDeadline(&d.timer, c.env.Elapsed(), c.handleDisputeTimer)
	c.resolveDispute()
}

// resolveDispute closes the dispute if a majority agrees. The replica may then become current again.
func (c *Comparer) resolveDispute() {
	if d := &c.dispute; d.isOpen && 1+len(c.listAgreeingPeers()) >= c.group.Majority {
		c.env.Logger().Info("a majority has this replica's state", "ledger", c.group.Ledger, "height", d.height)
		d.isOpen, d.isReported = false, false
		c.saveDispute()
	}
}

func (c *Comparer) handleDisputeTimer() {
	d, now := &c.dispute, c.env.Elapsed()
	if !d.isOpen {
		return
	}
	c.env.SetDeadline(&d.timer, now+group.HeartbeatInterval, c.handleDisputeTimer)
	if !c.participant.IsJoined() {
		return
	}
	question, isFound := c.find(d.questionHeight)
	if d.questionHeight = c.last.Height; !isFound {
		question = c.last
	}
	for _, peer := range c.group.Peers {
		c.sendDigest(peer, question, true)
	}
	if now-d.openedAt < disputeTimeout {
		return
	}
	if !d.isReported && c.participant.HasLedgerHistory() {
		c.env.Logger().Error("not serving, because no majority has this replica's state; run `hopgate health`",
			"ledger", c.group.Ledger, "height", d.height, "agreeing_peers", c.listAgreeingPeers())
		d.isReported = true
		c.saveDispute()
	}
	c.participant.StopServing()
}

// saveDispute commits the dispute with the state, so that a restart does not end it.
func (c *Comparer) saveDispute() {
	d := &c.dispute
	c.state.Set([]byte(disputeKey), wire.AppendBool(wire.AppendUint(nil, d.height), d.isOpen))
	d.isUnsaved = true
	c.log.RequireSnapshot()
	c.participant.CommitState()
}

func (c *Comparer) loadDispute() {
	encoded := c.state.Get([]byte(disputeKey))
	if encoded == nil {
		return
	}
	reader := wire.NewReader(encoded)
	height, isOpen := reader.Uint(), reader.Bool()
	if err := reader.Finish(); err != nil {
		eventloop.CheckError(fmt.Errorf("%w: the state's key %q: %w", storage.ErrCorrupt, disputeKey, err))
	}
	if isOpen {
		c.openDispute(height)
	}
	c.dispute.height, c.dispute.isReported = height, c.dispute.isOpen
	c.log.RequireSnapshot()
}

// IsDisputed reports whether no majority has confirmed this replica's state since a peer's differed.
func (c *Comparer) IsDisputed() bool { return c.dispute.isOpen }

// IsReported reports whether that confirmation is overdue on a log of the ledger's history.
func (c *Comparer) IsReported() bool { return c.dispute.isReported }

// GetLastDisputedHeight returns the height of the last difference, even if it is resolved, or 0.
func (c *Comparer) GetLastDisputedHeight() uint64 { return c.dispute.height }

// IsUnsaved reports whether the dispute needs a commit of the state, even without a new entry.
func (c *Comparer) IsUnsaved() bool { return c.dispute.isUnsaved }

// MarkSaved is called at the start of a commit.
func (c *Comparer) MarkSaved() { c.dispute.isUnsaved = false }
