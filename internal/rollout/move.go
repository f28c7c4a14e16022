package rollout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A move of the sequencer starts a new term, and so does its restore. models/sequencer.pml checks the steps:
//
//  1. Fence every voter, which is each ledger but the sequencer and the restored ones. None of them takes another
//     revision of an earlier term, except in a fence.
//  2. Read the voters' revisions, which no earlier term can extend any more.
//  3. Send the newest revisions to the coordinator, which is the first voter, and only then to the other voters.
//  4. Propose the move to the coordinator.
//
// So the coordinator's log decides every revision from step 1 to the move, whichever commands run concurrently.

// MoveSequencer finishes the move to Config.NextSequencer, which Open has begun.
func (o *Operator) MoveSequencer(ctx context.Context) error {
	if o.move == nil {
		o.Logf("%s is the sequencer.", o.NextSequencer)
		return o.install(ctx)
	}
	return o.Revise(ctx, "move the sequencer to "+o.NextSequencer, listRulesChanges(o.current, fenceRulesVersion))
}

// needsMove reports whether the change needs a new term.
func (o *Operator) needsMove() bool {
	name, isUnfinished := o.current.GetSequencer().Name, o.GetStatus().IsMoveUnfinished
	if o.NextSequencer != "" {
		return isUnfinished || o.NextSequencer != name
	}
	return !o.isOffline && len(o.RestoredLedgers) > 0 && (isUnfinished || slices.Contains(o.RestoredLedgers, name))
}

// beginMove runs steps 1 and 2, and sets o.move unless another command has finished a move meanwhile.
func (o *Operator) beginMove(ctx context.Context) error {
	sequencer := o.current.GetSequencer()
	if err := o.prepareMove(sequencer); err != nil {
		return err
	}
	for { // A revision that step 2 finds may add a voter.
		if err := o.checkFenceSupport(ctx, sequencer); err != nil {
			return err
		}
		if err := o.fenceLedgers(ctx, sequencer); err != nil {
			return err
		}
		if err := o.catchUp(ctx); err != nil || o.move == nil {
			return err
		}
		voters, err := o.listVoters(sequencer)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(voters, func(state *LedgerState) bool { return state.FenceTerm < o.move.Term }) {
			return nil
		}
	}
}

// prepareMove sets o.move. It fails before any fence if the move could not finish.
func (o *Operator) prepareMove(sequencer *registry.Ledger) error {
	if _, err := o.resolveRestoredLedgers(); err != nil {
		return err
	}
	if err := checkOperatorKeys(o.Directory, o.current); err != nil {
		return err
	}
	voters, err := o.listVoters(sequencer)
	if err != nil {
		return err
	}
	coordinator := o.current.GetLedgerByName(voters[0].Ledger)
	move, minTerm := &registry.Sequencer{Ledger: sequencer.ID}, o.current.GetTerm()+1
	for _, state := range o.states {
		minTerm = max(minTerm, state.FenceTerm)
	}
	move.Term = registry.NextTerm(minTerm, coordinator.ID)
	if o.NextSequencer != "" {
		if move.Ledger, err = o.current.ResolveLedger(o.NextSequencer); err != nil {
			return err
		}
		if err := o.current.CheckActive(move.Ledger); err != nil {
			return err
		}
	}
	// If two restored ledgers do not return, no later move could leave the sequencer, because it needs the other one.
	isRestoredAlone := len(o.RestoredLedgers) > 0 &&
		!slices.ContainsFunc(o.RestoredLedgers, func(name string) bool { return name != sequencer.Name })
	if !o.states[move.Ledger].isReachable() && !isRestoredAlone {
		if o.NextSequencer != "" {
			return ir.Errorf(ir.CodeUnavailable, "%s is unreachable (%s); name another ledger",
				o.NextSequencer, o.states[move.Ledger].Error)
		}
		move.Ledger = coordinator.ID
	}
	o.move = move
	return nil
}

// checkFenceSupport fails unless every replica of the ledgers that fenceLedgers fences can decode a fence. One that
// cannot would skip it, and diverge from its group.
func (o *Operator) checkFenceSupport(ctx context.Context, sequencer *registry.Ledger) error {
	if len(listRulesChanges(o.current, fenceRulesVersion).Ledgers) == 0 {
		return nil
	}
	unfenced := slices.Clip(o.RestoredLedgers)
	if !o.states[sequencer.ID].isReachable() {
		unfenced = append(unfenced, sequencer.Name)
	}
	if err := o.checkRulesSupport(ctx, fenceRulesVersion, unfenced); err != nil {
		return fmt.Errorf("a move or a restore of the sequencer activates rules version %d: %w", fenceRulesVersion, err)
	}
	return nil
}

// listVoters returns the states of the ledgers that a move from sequencer must fence. It fails unless all answer.
func (o *Operator) listVoters(sequencer *registry.Ledger) (voters []*LedgerState, err error) {
	for _, state := range o.GetStatus().Ledgers {
		if state.Ledger == sequencer.Name || slices.Contains(o.RestoredLedgers, state.Ledger) {
			continue
		}
		if !state.isReachable() {
			return nil, ir.Errorf(ir.CodeUnavailable, "a move or a restore of the sequencer %s needs every other ledger, "+
				"and %s is unreachable (%s); start it or, if it has lost its disks, name it in `hopgate ledger restore`",
				sequencer.Name, state.Ledger, state.Error)
		}
		voters = append(voters, state)
	}
	if len(voters) == 0 {
		return nil, ir.Errorf(ir.CodeUnavailable, "no ledger besides the sequencer %s can order this change; to restore "+
			"every ledger, stop all with `hopgate down` first", sequencer.Name)
	}
	return voters, nil
}

// fenceLedgers is step 1. It also fences a sequencer that answers and is not restored, so that step 2 finds its last
// revision and it need not stop.
func (o *Operator) fenceLedgers(ctx context.Context, sequencer *registry.Ledger) error {
	states := slices.DeleteFunc(o.GetStatus().Ledgers, func(state *LedgerState) bool {
		return !state.isReachable() || state.FenceTerm >= o.move.Term || slices.Contains(o.RestoredLedgers, state.Ledger)
	})
	err := forEachLedger(states, func(state *LedgerState) error {
		// The ledger needs the current operators. If an earlier fence refuses a revision, step 3 carries it.
		if err := installRevisions(ctx, o.Ledgers, o.current, state); ir.GetCode(err) != ir.CodeInvalidRevision && err != nil {
			return err
		}
		unconfirmed := LedgerState{Ledger: state.Ledger, Revision: o.current.Revision()}
		err := o.submitFence(ctx, o.current, &unconfirmed)
		state.Error = unconfirmed.Error
		return err
	})
	if err == nil {
		_, err = o.listVoters(sequencer)
	}
	return addMoveRemedy(err)
}

// carryRevisions is step 3.
func (o *Operator) carryRevisions(ctx context.Context) error {
	coordinator, err := o.getSequencer()
	if err == nil && coordinator.Revision < o.current.Revision() {
		if err = o.submitFence(ctx, o.current, coordinator); err == nil {
			_, err = o.getSequencer()
		}
	}
	if err == nil {
		err = forEachLedger(o.GetStatus().Ledgers, func(state *LedgerState) error { return o.carryPastFence(ctx, state) })
	}
	return addMoveRemedy(err)
}

// carryPastFence sends a ledger the revisions of o.current in a fence, if its own fence refuses the first that it
// lacks. The coordinator of that fence's term, or of a later one, must have those revisions.
func (o *Operator) carryPastFence(ctx context.Context, state *LedgerState) error {
	isFenced := state.FenceTerm > 0 && state.FenceTerm <= o.getTerm()
	if !isFenced || !state.isReachable() || state.Revision >= o.current.Revision() {
		return nil
	}
	next, err := o.current.Genesis().ApplyAll(o.current.Revisions()[:state.Revision+1])
	if err != nil || next.GetTerm() >= state.FenceTerm {
		return err
	}
	return o.submitFence(ctx, o.current, state)
}

// getTerm returns the term of the move, or else that of the registry.
func (o *Operator) getTerm() registry.Term {
	if o.move != nil {
		return o.move.Term
	}
	return o.current.GetTerm()
}

// submitFence fences a ledger, and installs the revisions of target that follow state.Revision.
func (o *Operator) submitFence(ctx context.Context, target *registry.Registry, state *LedgerState) error {
	id, term := o.current.GetLedgerByName(state.Ledger).ID, o.getTerm()
	fence, err := target.SignFence(id, term, state.Revision, o.Directory.GetOperatorKeyring())
	if err != nil {
		return err
	}
	if err := o.Ledgers.SubmitFence(ctx, o.current, state.Ledger, fence); err != nil {
		return state.recordFailure(err)
	}
	state.Revision, state.FenceTerm = target.Revision(), term
	return nil
}

func addMoveRemedy(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nThe move of the sequencer is unfinished, and blocks other changes; repeat the command", err)
}

// fetchFromProcesses returns current after the revisions that running processes have. A move that omitted those
// would stop the old sequencer, and make those processes drop them.
func (o *Operator) fetchFromProcesses(ctx context.Context, current *registry.Registry) *registry.Registry {
	for {
		processes := current.Records().Processes
		results := make([]*registry.Registry, len(processes))
		var group sync.WaitGroup
		for index := range processes {
			group.Go(func() {
				request := probe.StatusRequest{RequestedNumber: current.Revision() + 1}
				if status, err := o.Ledgers.FetchStatus(ctx, &processes[index], request); err == nil {
					// An invalid answer is no error, or one stolen process could prevent its own revocation.
					results[index], _ = current.Apply(status.RequestedRevision)
				}
			})
		}
		group.Wait()
		next := cmp.Or(results...)
		if next == nil {
			return current
		}
		current = next
	}
}
