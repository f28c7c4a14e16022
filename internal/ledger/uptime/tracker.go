// Package uptime tracks which members have kept running, and so whether the ledger can have been rolled back.
package uptime

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

// serviceCheckInterval is the time between two reads of ConfirmMembers that fail.
const serviceCheckInterval = 500 * time.Millisecond

// Tracker knows which members have run since a leader served. They cannot have returned to an old disk.
type Tracker struct {
	env   *eventloop.Loop
	group *group.Group
	node  *consensus.Node
	// servingIncarnations has, by member index, the incarnation at the time when a leader was last known to serve.
	servingIncarnations []uint64
	// hasReported is set, by member index, by a group.FrameRunning in this leader's term.
	hasReported []bool
	// nextCheckAt is the monotonic time before which ConfirmMembers starts no further read.
	nextCheckAt time.Duration
}

// New returns a tracker that needs Attach before its first use.
func New(env *eventloop.Loop, members *group.Group) *Tracker {
	count := len(members.Members)
	return &Tracker{env: env, group: members, servingIncarnations: make([]uint64, count), hasReported: make([]bool, count)}
}

// Attach replaces the node, which the tracker only reads.
func (t *Tracker) Attach(node *consensus.Node) { t.node, t.nextCheckAt = node, 0 }

// IsUnrecorded reports whether m has started since a leader was last known to serve.
func (t *Tracker) IsUnrecorded(m *group.Member) bool {
	return m.Incarnation != t.servingIncarnations[m.Index]
}

// RecordMember notes that m has run while a leader served.
func (t *Tracker) RecordMember(m *group.Member) { t.servingIncarnations[m.Index] = m.Incarnation }

// ForgetMember is for a member that has kept running, and whose log may not be of the leader's history.
func (t *Tracker) ForgetMember(m *group.Member) {
	t.servingIncarnations[m.Index], t.hasReported[m.Index] = 0, false
}

// ForgetReport is called when peer restarts, or this replica stops leading.
func (t *Tracker) ForgetReport(peer *group.Member) { t.hasReported[peer.Index] = false }

// StartTerm is called on a new leader.
func (t *Tracker) StartTerm() {
	if raftlog.GetHistory(t.node.GetTerm()) > 0 {
		// A peer may have abandoned its log under another leader, so only its group.FrameRunning counts.
		for _, peer := range t.group.Peers {
			t.servingIncarnations[peer.Index] = 0
		}
	}
}

// NeedsConfirmation reports whether ConfirmMembers is due.
func (t *Tracker) NeedsConfirmation() bool {
	return slices.ContainsFunc(t.group.Members, t.IsUnrecorded) && t.node.GetLeader() != nil && !t.node.IsLeader() &&
		t.env.Elapsed() >= t.nextCheckAt
}

// ConfirmMembers lets a follower record the started members without waiting for a block to be final. The caller starts
// a read that only a serving leader confirms, and calls the result if that succeeds.
func (t *Tracker) ConfirmMembers() (finish func()) {
	incarnations := make([]uint64, len(t.group.Members))
	for index, m := range t.group.Members {
		incarnations[index] = m.Incarnation
	}
	t.nextCheckAt = t.env.Elapsed() + serviceCheckInterval
	return func() {
		t.nextCheckAt = 0
		for index, m := range t.group.Members {
			if m.Incarnation == incarnations[index] {
				t.RecordMember(m)
			}
		}
	}
}

// ReceiveRunning handles a group.FrameRunning.
func (t *Tracker) ReceiveRunning(peer *group.Member) {
	t.RecordMember(peer)
	t.hasReported[peer.Index] = t.node.IsLeader()
}

// CheckFollowers reports whether the responsive followers that have sent a group.FrameRunning would be a running
// majority for this leader's successor, and whether all that have responded are among them.
func (t *Tracker) CheckFollowers() (areEnough, hasAllReports bool) {
	runningCount, hasAllReports := 0, true
	for _, peer := range t.group.Peers {
		switch follower := t.node.GetFollower(peer); {
		case follower.SilentTickCount > consensus.MaxSilentTickCount:
		case t.hasReported[peer.Index]:
			runningCount++
		case follower.HasResponded:
			hasAllReports = false
		}
	}
	return runningCount == len(t.group.Peers) || t.group.IntersectsEveryMajority(runningCount), hasAllReports
}

// RecordRunningMembers notes the members' incarnations on a leader that has served. A follower cannot tell whether
// the block that it applies is older than a member's start, so it uses ConfirmMembers.
func (t *Tracker) RecordRunningMembers() {
	for _, running := range t.group.Members {
		if t.node.IsLeader() && !t.node.GetFollower(running).IsUnconfirmed {
			t.RecordMember(running)
		}
	}
}

// RecordLeader notes a leader that serves, without waiting for a block to be final, if the other running members prove
// that the ledger has not been rolled back.
func (t *Tracker) RecordLeader() {
	if t.HasRunningMajority() {
		t.RecordMember(t.group.Self)
	}
}

// ReportRunning tells a new leader that this replica has run since a leader served. That leader may have restarted
// itself, or have missed this replica's start.
func (t *Tracker) ReportRunning() {
	if t.node.GetLeader() != nil && !t.node.IsLeader() && !t.IsUnrecorded(t.group.Self) {
		t.env.Send(t.node.GetLeader().Name, t.group.StartFrame(t.node.GetLeader(), group.FrameRunning, 0))
	}
}

// HasRunningMajority reports whether every majority has a member that has run since a leader served. A leader counts
// only the peers that have responded in its term, because another may have restarted unnoticed.
// A follower cannot tell, and so needs a whole majority.
func (t *Tracker) HasRunningMajority() bool {
	if t.node.AwaitsRestore() {
		return false
	}
	runningCount := 0
	for _, m := range t.group.Members {
		isKnown := !t.node.IsLeader() || m == t.group.Self || t.node.GetFollower(m).HasResponded
		if isKnown && m.Incarnation != 0 && !t.IsUnrecorded(m) {
			runningCount++
		}
	}
	return runningCount >= t.group.Majority || t.node.IsLeader() && t.group.IntersectsEveryMajority(runningCount)
}
