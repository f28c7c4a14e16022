package rollout

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// retrySequencer repeats request, which records a failure in sequencer, while the sequencer is
// unreachable and less than Timeout has passed since startedAt.
func (o *Operator) retrySequencer(
	ctx context.Context, sequencer *LedgerState, startedAt time.Time, request func(context.Context) error,
) (err error) {
	ctx, cancel := context.WithDeadline(ctx, startedAt.Add(o.Timeout))
	defer cancel()
	if !sequencer.isReachable() && ctx.Err() == nil {
		o.Logf("Waiting up to %v for the sequencer %s.", o.Timeout, sequencer.Ledger)
	}
	for err == nil && !sequencer.isReachable() && timeutil.Sleep(ctx, pollInterval) {
		sequencer.Error = ""
		err = request(ctx)
	}
	return err
}

// surveyWithSequencer is Survey, but waits for the sequencer unless the change replaces or restores it.
func (o *Operator) surveyWithSequencer(
	ctx context.Context, saved *registry.Registry,
) (*registry.Registry, []*LedgerState, error) {
	startedAt := time.Now()
	current, states, err := Survey(ctx, o.Ledgers, saved)
	if err != nil {
		return nil, nil, err
	}
	name := current.GetSequencer().Name
	sequencer := states[slices.IndexFunc(states, func(state *LedgerState) bool { return state.Ledger == name })]
	if sequencer.isReachable() || o.NextSequencer != "" || slices.Contains(o.RestoredLedgers, name) {
		return current, states, nil
	}
	err = o.retrySequencer(ctx, sequencer, startedAt, func(ctx context.Context) error {
		if _, _, err := o.Ledgers.ListRevisions(ctx, current, name, current.Revision()); err != nil {
			return sequencer.recordFailure(err)
		}
		return nil
	})
	if err != nil || !sequencer.isReachable() {
		return current, states, cmp.Or(err, ctx.Err())
	}
	return Survey(ctx, o.Ledgers, current)
}

// getSequencer returns the state of the ledger that orders the next revision, and fails if it cannot. During a move,
// that is the coordinator.
func (o *Operator) getSequencer() (*LedgerState, error) {
	ledger := o.current.GetSequencer()
	if o.move != nil {
		ledger = o.current.GetLedger(o.move.Term.GetCoordinator())
	} else if o.GetStatus().IsMoveUnfinished {
		return nil, ir.Errorf(ir.CodeUnavailable, "a move of the sequencer is unfinished; repeat `hopgate registry "+
			"move-sequencer LEDGER`, or the `hopgate ledger restore` that began it")
	}
	state := cmp.Or(o.states[ledger.ID], &LedgerState{Error: "not started"})
	if !state.isReachable() {
		return nil, ir.Errorf(ir.CodeUnavailable, "the sequencer %s, which orders revisions, is unreachable (%s); "+
			"start it, or run `hopgate registry move-sequencer LEDGER`", ledger.Name, state.Error)
	}
	return state, nil
}
