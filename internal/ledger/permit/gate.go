// Package permit keeps a restore from starting its incarnation twice.
package permit

import (
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/ir"
)

// A restore's permit lets copied disks start its incarnation, which must not have served before. Original disks need no
// such release. But if they served while the permit was still valid, it would release later copies. So a leader admits
// the revision of its restore only once the permit is spent.

// Store is the permits in a replica's own directory.
type Store interface {
	// HasRestore reports whether the directory shows that incarnation, or a later one that it has restored, has never served.
	HasRestore(incarnation ir.Incarnation) bool
	// SpendPermit invalidates the permit for incarnation. isConsumed is true at most once, on all replicas together.
	SpendPermit(incarnation ir.Incarnation) (isConsumed bool, err error)
	// MarkApplied records that the ledger has applied incarnation. Every event calls it.
	MarkApplied(incarnation ir.Incarnation)
}

// leaderPermit is a leader's knowledge of the permit. It ends with the leadership, so that it releases no later copies.
type leaderPermit struct {
	// consumed is the incarnation whose permit was consumed for this leader.
	consumed ir.Incarnation
	// missing is the incarnation whose revision this leader has refused, until FinishRestore.
	missing ir.Incarnation
	// newest is the highest incarnation whose revision this leader has checked.
	newest ir.Incarnation
}

// spentPermit is a replica's knowledge that the permit of incarnation is spent. It holds only in the history in which
// it was learned: a group that continues from copies starts another, and the incarnation may have served before that.
type spentPermit struct {
	incarnation ir.Incarnation
	history     uint64
}

// Restores is what a Gate needs of its replica.
type Restores struct {
	// GetIncarnations returns the last restore that the machine has applied, and the last that it knows of.
	GetIncarnations func() (applied, known ir.Incarnation)
	// CheckUnprovenBlocks fails, and makes the group truncate its logs, if the start of incarnation must drop blocks.
	CheckUnprovenBlocks func(incarnation ir.Incarnation) *ir.Error
}

// Gate decides when a leader admits the revision of its restore, and starts that incarnation's history.
type Gate struct {
	ledger      ir.LedgerID
	store       Store
	restores    Restores
	node        *consensus.Node
	spentPermit spentPermit
	leader      leaderPermit
}

// NewGate returns a gate that needs Attach before its first use. store may be nil.
func NewGate(ledger ir.LedgerID, store Store, restores Restores) *Gate {
	return &Gate{ledger: ledger, store: store, restores: restores}
}

// Attach replaces the node.
func (g *Gate) Attach(node *consensus.Node) { g.node = node }

// getSpentIncarnation returns the last incarnation that the current history may start, or 0.
func (g *Gate) getSpentIncarnation() ir.Incarnation {
	if g.node.AwaitsRestore() || g.spentPermit.history != raftlog.GetHistory(g.node.GetTerm()) {
		return 0
	}
	return g.spentPermit.incarnation
}

func (g *Gate) recordSpentPermit(incarnation ir.Incarnation) {
	g.spentPermit = spentPermit{max(incarnation, g.getSpentIncarnation()), raftlog.GetHistory(g.node.GetTerm())}
}

// CheckRestorePermit refuses the revision that starts incarnation unless its permit, or a later one, is spent.
func (g *Gate) CheckRestorePermit(incarnation ir.Incarnation) *ir.Error {
	// The truncation ends this leader's term, so the permit is left to the next leader.
	if err := g.restores.CheckUnprovenBlocks(incarnation); err != nil {
		return err
	}
	permit := &g.leader
	permit.newest = max(permit.newest, incarnation)
	isAdmitted := incarnation <= max(permit.consumed, g.getSpentIncarnation())
	if permits := g.store; !isAdmitted && permits != nil && permits.HasRestore(incarnation) {
		isConsumed, err := permits.SpendPermit(incarnation)
		if isAdmitted = err == nil; isConsumed && g.node.AwaitsRestore() {
			permit.consumed = incarnation
		} else if isConsumed {
			g.recordSpentPermit(incarnation)
		}
	}
	if permit.missing = 0; isAdmitted {
		return nil
	}
	permit.missing = incarnation
	return ir.Errorf(ir.CodeUnavailable, "incarnation %d of ledger %d waits for its permit; run `hopgate ledger "+
		"finish-restore` in the directory of `hopgate ledger restore`", incarnation, g.ledger)
}

// EnterIncarnation makes a leader campaign for a term of a new incarnation. In an unverified term it does so as soon as
// it has consumed the permit, which its failure would lose. The permit of a superseded restore releases nothing, because
// the later incarnation may have served.
func (g *Gate) EnterIncarnation() {
	applied, known := g.restores.GetIncarnations()
	if permits := g.store; applied > 0 && permits != nil {
		permits.MarkApplied(applied)
	}
	if !g.node.IsLeader() {
		return
	}
	switch permit := &g.leader; {
	case !g.node.AwaitsRestore() && g.node.GetTerm() < applied.GetOffset():
		spent := g.getSpentIncarnation()
		g.node.StartNextHistory(applied)
		g.recordSpentPermit(spent)
	case g.node.AwaitsRestore() && permit.consumed > 0 && permit.consumed == max(known, permit.newest):
		released := permit.consumed
		permit.consumed = 0
		// A term of the new incarnation would keep the blocks that the restore must drop.
		if g.restores.CheckUnprovenBlocks(released) == nil {
			g.node.StartNextHistory(released)
			g.recordSpentPermit(released)
		}
	}
}

// FinishRestore records that the permit for incarnation is spent. isConsumed lets this leader serve from copied disks.
func (g *Gate) FinishRestore(incarnation ir.Incarnation, isConsumed bool) {
	g.recordSpentPermit(incarnation)
	if g.leader.missing = 0; isConsumed && g.node.AwaitsRestore() {
		g.leader.consumed = incarnation
	}
}

// IsMissing reports whether this leader has refused the revision of its restore, because it lacks the permit.
func (g *Gate) IsMissing() bool { return g.leader.missing > 0 }

// StopLeading forgets what this replica knew as a leader.
func (g *Gate) StopLeading() { g.leader = leaderPermit{} }

// NeedsRestorePermit reports whether the group awaits a restore, unless the replica is about to apply one that it knows of.
func (g *Gate) NeedsRestorePermit() bool {
	if !g.node.AwaitsRestore() {
		return false
	}
	applied, known := g.restores.GetIncarnations()
	return applied >= known || g.leader.missing > 0
}
