package rollout

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// With Config.Sequencer, any ledger may have committed a revision that the others lack. The functions of this file
// look for one before another revision gets its number.

// fetchFromReplicas returns current after the next revision of a replica of the ledger called name, or nil. It needs
// no quorum. It skips a ledger that the change restores, whose lost revisions stay lost.
func (o *Operator) fetchFromReplicas(ctx context.Context, current *registry.Registry, name string) *registry.Registry {
	if slices.Contains(o.RestoredLedgers, name) {
		return nil
	}
	members := current.GetValidators(current.GetLedgerByName(name).ID).Members
	return findFirstResult(members, func(member string) *registry.Registry {
		request := probe.StatusRequest{RequestedNumber: current.Revision() + 1}
		status, err := o.Ledgers.FetchStatus(ctx, current.GetProcess(member), request)
		if err != nil {
			return nil
		}
		// An invalid answer is no error, or one stolen replica could prevent its own revocation.
		next, _ := current.Apply(status.RequestedRevision)
		return next
	})
}

// findFirstResult calls fetch for all sources concurrently, and returns the first result that is not nil, or nil.
func findFirstResult[T, Result any](sources []T, fetch func(T) *Result) *Result {
	results := make([]*Result, len(sources))
	var group sync.WaitGroup
	for index, source := range sources {
		group.Go(func() { results[index] = fetch(source) })
	}
	group.Wait()
	return cmp.Or(results...)
}

// surveyWithReplicas is surveyWithSequencer, with the revisions of the unreachable ledgers' running replicas.
func (o *Operator) surveyWithReplicas(
	ctx context.Context, saved *registry.Registry,
) (*registry.Registry, []*LedgerState, error) {
	current, states, err := o.surveyWithSequencer(ctx, saved)
	for err == nil {
		next := findFirstResult(states, func(state *LedgerState) *registry.Registry {
			if state.isReachable() {
				return nil
			}
			return o.fetchFromReplicas(ctx, current, state.Ledger)
		})
		if next == nil {
			break
		}
		if current = next; len(current.Records().Ledgers) > len(states) {
			current, states, err = Survey(ctx, o.Ledgers, current)
		}
	}
	return current, states, err
}

// checkNumberUnused fails if a ledger or a replica has another revision with the number of the last one of next.
// A command may propose a revision long after its survey.
func (o *Operator) checkNumberUnused(ctx context.Context, next *registry.Registry) error {
	index := o.current.Revision()
	return forEachLedger(o.GetStatus().Ledgers, func(state *LedgerState) (err error) {
		var page [][]byte
		if state.isReachable() {
			_, page, err = o.Ledgers.ListRevisions(ctx, o.current, state.Ledger, index)
		}
		if !state.isReachable() || err != nil {
			if other := o.fetchFromReplicas(ctx, o.current, state.Ledger); other != nil {
				page = other.Revisions()[index:]
			}
		}
		if len(page) > 0 && !bytes.Equal(page[0], next.Revisions()[index]) {
			return ir.Errorf(ir.CodeInvalidRevision,
				"it has a revision %d from another copy of the operator's directory", next.Revision())
		}
		return nil
	})
}
