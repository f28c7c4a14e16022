// Package fanout lets the followers of a busy leader forward its appends to each other. Sending each entry to every
// follower is otherwise the largest cost of that leader's machine (journal/decisions/replication-fanout.md).
//
// A forwarded append is the leader's own frame, and its response goes directly to the leader. To Raft, a forwarder is
// therefore only a part of the network, which may lose, delay or reorder frames.
package fanout

import (
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

const (
	// holdDownDuration is how long a follower gets its appends directly after it fell behind while its forwarder did not.
	holdDownDuration = 10 * time.Second
	// nearDuration is how long Follower.IsNear counts, because direct appends that fill the leader's link lengthen every round trip.
	nearDuration = 10 * time.Second
)

// Follower is what a leader knows of a follower at a heartbeat tick.
type Follower struct {
	*group.Member
	// MatchIndex is the last entry that the follower has acknowledged.
	MatchIndex uint64
	// IsReplicating is set if the follower responds, and accepts appends without probes.
	IsReplicating bool
	// IsNear is set if the follower is on another host with a short round trip. A further hop then adds little to a commit.
	IsNear bool
	// Utilization is that of the follower's machine.
	Utilization float64
}

// Tree is a leader's routes of appends. The zero value sends all directly.
type Tree struct {
	// forwarders is by the index of a member. A forwarder is its own, and a member in no branch has nil.
	forwarders               [maxMemberCount]*group.Member
	heldDownUntil, nearUntil [maxMemberCount]time.Duration
	// The routes were planned for the bitmap plannedMembers, and for branches of at most plannedBranchSize.
	plannedMembers    uint32
	plannedBranchSize int
	// bestMatchIndex is the highest MatchIndex at the previous tick.
	bestMatchIndex uint64
	requests       []request
}

// UpdateRoutes runs at each heartbeat tick. A ledger that is not busy forwards nothing. The routes change only with the
// set of usable followers, because a change can reorder appends.
func (t *Tree) UpdateRoutes(followers []Follower, majority int, isBusy bool, now time.Duration) {
	// A follower is compared with the best one, so an overloaded leader, for which all are late, keeps its routes.
	var current, usable uint32
	currentCount, minIndex := 0, t.bestMatchIndex
	for _, follower := range followers {
		t.bestMatchIndex = max(t.bestMatchIndex, follower.MatchIndex)
		if follower.IsReplicating && follower.MatchIndex >= minIndex {
			current |= 1 << follower.Index
			currentCount++
		}
	}
	var members []Follower
	for _, follower := range followers {
		forwarder, isCurrent := t.forwarders[follower.Index], current&(1<<follower.Index) != 0
		if !isCurrent && forwarder != nil && current&(1<<forwarder.Index) != 0 {
			t.heldDownUntil[follower.Index] = now + holdDownDuration
		}
		if follower.IsNear {
			t.nearUntil[follower.Index] = now + nearDuration
		}
		if isBusy && isCurrent && now < t.nearUntil[follower.Index] && now >= t.heldDownUntil[follower.Index] {
			usable |= 1 << follower.Index
			members = append(members, follower)
		}
	}
	// The members outside any one branch are a majority, so the failure of a forwarder delays no commit.
	if branchSize := 1 + currentCount - majority; usable != t.plannedMembers || branchSize != t.plannedBranchSize {
		t.plannedMembers, t.plannedBranchSize = usable, branchSize
		t.planBranches(members, branchSize)
	}
}

// planBranches divides members into the fewest branches. Those on the least busy machines forward.
func (t *Tree) planBranches(members []Follower, branchSize int) {
	clear(t.forwarders[:])
	if branchSize < 2 {
		return
	}
	slices.SortStableFunc(members, func(left, right Follower) int { return cmp.Compare(left.Utilization, right.Utilization) })
	branchCount := (len(members) + branchSize - 1) / branchSize
	for rank := branchCount; rank < len(members); rank++ {
		forwarder := members[rank%branchCount].Member
		t.forwarders[members[rank].Index], t.forwarders[forwarder.Index] = forwarder, forwarder
	}
}

// RemoveMember ends the routes to and through member until the next tick.
func (t *Tree) RemoveMember(member *group.Member) {
	for index, forwarder := range t.forwarders {
		if forwarder == member || index == member.Index {
			t.forwarders[index], t.plannedMembers = nil, 0
		}
	}
}
