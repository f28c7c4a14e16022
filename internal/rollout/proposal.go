package rollout

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// commitProposal has the sequencer commit the last revision of next, which is in the proposal file,
// and then saves it. Until then no process can read it, so a refused one can be discarded.
func (o *Operator) commitProposal(ctx context.Context, next *registry.Registry, description string) error {
	restored := o.listRestoredLedgers(next)
	if err := o.permitRestoredSequencer(ctx, restored); err != nil {
		return err
	}
	err := o.submitProposal(ctx, next)
	if ir.GetCode(err) == ir.CodeInvalidRevision {
		return o.discardProposal(description, err)
	}
	if err != nil && o.move != nil {
		return addMoveRemedy(err)
	}
	if err != nil {
		return fmt.Errorf("%w\nRevision %d is signed; remove that cause, then finish its rollout with `hopgate registry resume`",
			err, next.Revision())
	}
	if err := o.Directory.SaveRevision(next.Revisions()[next.Revision()-1]); err != nil {
		return err
	}
	if err := o.savePermits(ctx, restored); err != nil {
		return err
	}
	o.setRegistry(next)
	o.signed = append(o.signed, Summary{Number: next.Revision(), Description: description})
	o.Logf("Saved revision %d: %s.", next.Revision(), description)
	return os.Remove(o.Directory.GetProposalPath())
}

// submitProposal returns nil once the sequencer has committed the last revision of next. An offline restore has no
// sequencer.
func (o *Operator) submitProposal(ctx context.Context, next *registry.Registry) error {
	if o.isOffline {
		return nil
	}
	sequencer, err := o.getSequencer()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	propose := func(ctx context.Context) error {
		if o.move != nil {
			return o.submitFence(ctx, next, sequencer)
		}
		if err := installRevisions(ctx, o.Ledgers, o.current, sequencer); err != nil || !sequencer.isReachable() {
			return err
		}
		// The proposal may move the ledger's leader or revoke its certificate, but not before its commit.
		return submitRevisions(ctx, o.Ledgers, o.current, next, sequencer)
	}
	if err = propose(ctx); err == nil {
		err = o.retrySequencer(ctx, sequencer, startedAt, propose)
	}
	if err == nil {
		_, err = o.getSequencer() // propose records a timeout in the state.
	}
	return err
}

// discardProposal removes the proposal file, so that it blocks no later change, and returns cause with the outcome.
func (o *Operator) discardProposal(description string, cause error) error {
	return errors.Join(
		fmt.Errorf("%w\nThe change %q is discarded; check `hopgate registry show` and repeat it", cause, description),
		os.Remove(o.Directory.GetProposalPath()))
}

// resumeProposal commits or discards the proposal of an interrupted command, if there is one.
func (o *Operator) resumeProposal(ctx context.Context) error {
	path := o.Directory.GetProposalPath()
	signed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if hasRevision(o.current, signed) {
		return os.Remove(path)
	}
	revision, err := registry.DecodeRevision(signed)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	next, err := o.current.Apply(signed)
	if err == nil {
		if refusal := next.CheckSignedTerm(); refusal != nil {
			err = refusal // No ledger admits it, so a fence must not carry it.
		}
	}
	switch {
	case revision.Sequencer != nil && (err != nil || o.move == nil || o.move.Term != revision.Sequencer.Term):
		// Only its own coordinator may commit a move. The fences remain, so the repeated command signs another.
		if o.move == nil && o.GetStatus().IsMoveUnfinished {
			return nil
		}
		o.Logf("The interrupted change %q is discarded.", revision.Description)
		return os.Remove(path)
	case err != nil && o.move != nil:
		o.Logf("Warning: %v.", o.discardProposal(revision.Description, err))
		return nil
	case err != nil:
		return o.discardProposal(revision.Description, err)
	}
	if err := o.checkResumedReplacements(ctx, revision); err != nil {
		return err
	}
	return o.commitProposal(ctx, next, revision.Description)
}

// checkResumedReplacements discards the proposal revision if it replaces a replica that is no longer replaceable, and
// the sequencer answers without it. The sequencer may have admitted it nevertheless, so the replica keeps its disk.
func (o *Operator) checkResumedReplacements(ctx context.Context, revision *registry.Revision) error {
	_, sequencerErr := o.getSequencer()
	check, canDiscard := o.probeReplacement, sequencerErr == nil && o.move == nil
	if canDiscard {
		check = o.checkReplaceable
	}
	for _, moved := range netdir.ListReplacedReplicas(&revision.Records) {
		ledger := netdir.MapReplicasToLedgers(o.current)[moved.Name]
		if ledger.Phase == registry.PhaseRetired { // It need not run.
			continue
		}
		cause := check(ctx, ledger, moved)
		if cause == nil || ctx.Err() != nil {
			continue
		}
		if err := o.retainDisk(&moved, cause); err != nil {
			return err
		}
		if canDiscard {
			return o.discardProposal(revision.Description, cause)
		}
	}
	return nil
}
