package rollout

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Survey asks every ledger for its revision. It returns the newest registry, and the ledgers' states in the order of
// its records. It fails if two revisions with one number differ, unless a move of the sequencer has omitted one.
func Survey(ctx context.Context, ledgers Ledgers, current *registry.Registry) (*registry.Registry, []*LedgerState, error) {
	var states []*LedgerState
	isRetired := func(state *LedgerState) bool {
		return current.GetLedgerByName(state.Ledger).Phase == registry.PhaseRetired
	}
	for ; len(states) < len(current.Records().Ledgers); states = slices.DeleteFunc(states, isRetired) {
		known, firstIndex := current, len(states)
		for _, ledger := range known.Records().Ledgers[firstIndex:] {
			states = append(states, &LedgerState{Ledger: ledger.Name})
		}
		var mutex sync.Mutex
		conflicts := map[*LedgerState]*registry.Registry{}
		if err := forEachLedger(states[firstIndex:], func(state *LedgerState) error {
			revisions, err := fetchState(ctx, ledgers, known, state)
			if err != nil {
				return state.recordFailure(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if findConflict(current.Revisions(), revisions) > 0 {
				conflicts[state], err = known.Genesis().ApplyAll(revisions)
				return err
			}
			merged, err := current.ApplyAll(revisions[min(uint64(len(revisions)), current.Revision()):])
			if err == nil {
				current = merged
			}
			return err
		}); err != nil {
			return nil, nil, err
		}
		for _, other := range conflicts {
			if other.Supersedes(current) {
				return Survey(ctx, ledgers, other)
			}
		}
		for state, other := range conflicts {
			if err := state.recordConflict(current, other); err != nil {
				return nil, nil, err
			}
		}
	}
	return current, states, ctx.Err()
}

// recordConflict marks the ledger, whose registry is installed, as superseded by current. It fails if it is not.
func (s *LedgerState) recordConflict(current, installed *registry.Registry) error {
	number := findConflict(current.Revisions(), installed.Revisions())
	if !current.Supersedes(installed) {
		return ir.Errorf(ir.CodeInvalidRevision, "ledger %s: its revision %d differs from this directory's or another "+
			"ledger's, so the registry has forked; see docs/operate/rollouts.md", s.Ledger, number)
	}
	s.isSuperseded = true
	return s.recordFailure(ir.Errorf(ir.CodeRolledBack, "the move of the sequencer omitted its revision %d; run "+
		"`hopgate ledger restore %s` with a backup from before that revision", number, s.Ledger))
}

// findConflict returns the number of the first revision in which left and right differ, or 0.
func findConflict(left, right [][]byte) int {
	for index := range min(len(left), len(right)) {
		if !bytes.Equal(left[index], right[index]) {
			return index + 1
		}
	}
	return 0
}

// fetchState sets state and returns the ledger's revisions from number 1 on. It reads the fence first, so that the
// revisions are all that an earlier term has installed.
func fetchState(ctx context.Context, ledgers Ledgers, known *registry.Registry, state *LedgerState) (_ [][]byte, err error) {
	if state.FenceTerm, err = ledgers.GetFenceTerm(ctx, known, state.Ledger); err != nil {
		return nil, err
	}
	// Each revision binds its predecessors by hash, so the last one of known stands for all.
	revisions, err := fetchRevisions(ctx, ledgers, known, state, known.Revisions()[:max(known.Revision(), 1)-1])
	if err == nil && findConflict(known.Revisions(), revisions) > 0 {
		return fetchRevisions(ctx, ledgers, known, state, nil)
	}
	return revisions, err
}

// fetchRevisions sets state.Revision and returns the ledger's revisions, of which it does not read those of prefix.
func fetchRevisions(
	ctx context.Context, ledgers Ledgers, known *registry.Registry, state *LedgerState, prefix [][]byte,
) ([][]byte, error) {
	for revisions := slices.Clip(prefix); ; {
		installed, page, err := ledgers.ListRevisions(ctx, known, state.Ledger, uint64(len(revisions)))
		if err != nil {
			return nil, err
		}
		if len(page) == 0 && installed > 0 && installed <= uint64(len(revisions)) {
			revisions = slices.Clip(revisions[:installed-1])
			continue
		}
		state.Revision = installed
		revisions = append(revisions, page...)
		if uint64(len(revisions)) >= installed || len(page) == 0 {
			return revisions, nil
		}
	}
}
