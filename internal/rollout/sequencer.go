package rollout

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (o *Operator) getSequencerName(current *registry.Registry) string {
	return cmp.Or(o.Sequencer, current.Genesis().Records().Ledgers[0].Name)
}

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

// surveyWithSequencer is Survey, but waits for the sequencer, which may have revisions that the others lack.
func (o *Operator) surveyWithSequencer(
	ctx context.Context, saved *registry.Registry,
) (*registry.Registry, []*LedgerState, error) {
	startedAt, name := time.Now(), o.getSequencerName(saved)
	current, states, err := Survey(ctx, o.Ledgers, saved)
	index := slices.IndexFunc(states, func(state *LedgerState) bool { return state.Ledger == name })
	isAnyReachable := slices.ContainsFunc(states, (*LedgerState).isReachable)
	if err == nil && o.Sequencer == "" && slices.Contains(o.RestoredLedgers, name) {
		// A sequencer that answers may have lost revisions too. Without any answer, catchUp decides.
		if isAnyReachable {
			o.Sequencer, err = selectSubstituteSequencer(states, o.RestoredLedgers)
		}
		return current, states, err
	}
	if err != nil || index < 0 || states[index].isReachable() {
		return current, states, err
	}
	sequencer := states[index]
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

// selectSubstituteSequencer returns the ledger that orders the restore of the sequencer: the first that answers.
// Every ledger that is not restored must answer, because any of them may have a revision that the others lack.
func selectSubstituteSequencer(states []*LedgerState, restoredLedgers []string) (name string, err error) {
	for _, state := range states {
		if state.isReachable() {
			name = cmp.Or(name, state.Ledger)
		} else if !slices.Contains(restoredLedgers, state.Ledger) {
			return "", ir.Errorf(ir.CodeUnavailable, "the restore of the sequencer needs the revisions of every other "+
				"ledger, and %s is unreachable (%s); start it, or name it too if it has lost its disks",
				state.Ledger, state.Error)
		}
	}
	return name, nil
}

// getSequencer returns the state of the ledger that orders revisions, and fails if it is unreachable.
func (o *Operator) getSequencer() (*LedgerState, error) {
	name := o.getSequencerName(o.current)
	id, err := o.current.ResolveLedger(name)
	if err != nil {
		return nil, err
	}
	state := cmp.Or(o.states[id], &LedgerState{Error: "not started"})
	if !state.isReachable() {
		return nil, ir.Errorf(ir.CodeUnavailable, "the sequencer %s, which orders revisions, is unreachable (%s); start it, or pass --sequencer with another ledger if no other copy of the operator's directory has made or will make a change",
			name, state.Error)
	}
	return state, nil
}

// commitProposal has the sequencer commit the last revision of next, which is in the proposal file,
// and then saves it. Until then no process can read it, so a refused one can be discarded.
func (o *Operator) commitProposal(ctx context.Context, next *registry.Registry, description string) error {
	err := o.submitProposal(ctx, next, description)
	if ir.GetCode(err) == ir.CodeInvalidRevision {
		return o.discardProposal(ctx, Summary{Number: next.Revision(), Description: description}, err)
	}
	if err != nil {
		return fmt.Errorf("%w\nRevision %d is signed; remove that cause, then finish its rollout with `hopgate registry resume`",
			err, next.Revision())
	}
	return o.saveProposal(next, description)
}

// submitProposal returns nil once the sequencer has committed the last revision of next. An offline restore has no
// sequencer, and is only checked for conflicts.
func (o *Operator) submitProposal(ctx context.Context, next *registry.Registry, description string) error {
	if o.isOffline {
		return o.announceProposal(ctx, next, description)
	}
	if _, err := o.getSequencer(); err != nil {
		return err
	}
	if err := o.checkNumberUnused(ctx, next); err != nil {
		return err
	}
	defer func(configured string) { o.Sequencer = configured }(o.Sequencer)
	if err := o.announceProposal(ctx, next, description); err != nil {
		return err
	}
	sequencer, err := o.getSequencer()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	propose := func(ctx context.Context) error { return o.proposeRevision(ctx, next, sequencer) }
	if err = propose(ctx); err == nil {
		err = o.retrySequencer(ctx, sequencer, startedAt, propose)
	}
	if err == nil {
		_, err = o.getSequencer() // installRevisions records a timeout in the state.
	}
	if ir.GetCode(err) == ir.CodeInvalidRevision {
		return errors.Join(err, os.Remove(o.getRecipientPath(sequencer.Ledger)))
	}
	return err
}

// proposeRevision sends the last revision of next to a ledger, and records in state if that is unreachable.
func (o *Operator) proposeRevision(ctx context.Context, next *registry.Registry, state *LedgerState) error {
	if err := atomicfile.Write(o.getRecipientPath(state.Ledger), nil, 0o600); err != nil {
		return err
	}
	if err := installRevisions(ctx, o.Ledgers, o.current, state); err != nil || !state.isReachable() {
		return err
	}
	// The proposal may move the ledger's leader or revoke its certificate, but not before its commit.
	return submitRevisions(ctx, o.Ledgers, o.current, next, state)
}

// saveProposal moves the last revision of next from the proposal file to the directory's revisions.
func (o *Operator) saveProposal(next *registry.Registry, description string) error {
	if err := o.Directory.SaveRevision(next.Revisions()[next.Revision()-1]); err != nil {
		return err
	}
	o.current, o.signed = next, append(o.signed, Summary{Number: next.Revision(), Description: description})
	o.Logf("Saved revision %d: %s.", next.Revision(), description)
	// The number of the withdrawn and the abandoned announcements is taken.
	return errors.Join(o.removeProposal(), os.RemoveAll(o.getTombstonePath("")),
		os.RemoveAll(o.getAbandonedPath("", "")))
}

// discardProposal removes the proposal file, so that it blocks no later change, and returns cause with the outcome.
func (o *Operator) discardProposal(ctx context.Context, proposal Summary, cause error) error {
	signed, err := os.ReadFile(o.Directory.GetProposalPath())
	if err != nil {
		return errors.Join(cause, err)
	}
	outcome := "is discarded; check `hopgate registry show` and repeat it"
	names := o.listUndecidedRecipients(ctx, proposal.Number, signed)
	for _, name := range names {
		path := o.getAbandonedPath(name, ir.Hash(sha256.Sum256(signed)).String())
		if err := atomicfile.Write(path, signed, 0o600); err != nil {
			return errors.Join(cause, err)
		}
	}
	if len(names) > 0 {
		outcome = fmt.Sprintf("will not be sent again, but %s may still install it as revision %d; check "+
			"`hopgate registry status` and `hopgate registry show` before you repeat it",
			strings.Join(names, ", "), proposal.Number)
	}
	return errors.Join(fmt.Errorf("%w\nThe change %q %s", cause, proposal.Description, outcome),
		o.withdrawProposal(ctx, names), o.removeProposal())
}

// abandonProposal is discardProposal for a proposal whose number is still unused. Its announcement would block other
// changes whenever its recipient is down, so that ledger gets an empty revision with the same number.
func (o *Operator) abandonProposal(ctx context.Context, proposal Summary, cause error) error {
	recipients := slices.DeleteFunc(o.GetStatus().Ledgers, func(s *LedgerState) bool { return !o.isRecipient(s.Ledger) })
	signed, err := os.ReadFile(o.Directory.GetProposalPath())
	if err != nil {
		return errors.Join(cause, err)
	}
	discardErr := o.discardProposal(ctx, proposal, cause)
	// A second recipient may still commit the proposal. A recipient's file remains only if the discard has failed.
	if len(recipients) != 1 || o.isRecipient(recipients[0].Ledger) ||
		slices.Contains(o.RestoredLedgers, recipients[0].Ledger) {
		return discardErr
	}
	configured := o.Config
	defer func() { o.Config = configured }()
	o.Sequencer, o.IgnoresProposals = recipients[0].Ledger, false
	err = o.saveRevision(ctx, "abandon an unfinished change", registry.Records{}, nil)
	if ir.GetCode(err) == ir.CodeInvalidRevision {
		if configured.IgnoresProposals { // Otherwise no flag could end a permanent refusal.
			return discardErr
		}
		// The recipient probably has the proposal in its log. If it stops, another ledger must commit the same revision.
		if err := o.reinstateProposal(signed, o.Sequencer); err != nil {
			return errors.Join(discardErr, err)
		}
		refusal, _, _ := strings.Cut(err.Error(), "\n") // The next line advises to repeat the empty revision.
		return fmt.Errorf("%w\nThe change %q stays pending, because %s may still install it; run `hopgate registry "+
			"resume` after that ledger's finality delay. An empty revision %d was refused: %s",
			cause, proposal.Description, o.Sequencer, proposal.Number, refusal)
	}
	if err != nil {
		return errors.Join(discardErr, err) // The empty revision stays pending, because the recipient may commit it.
	}
	return errors.Join(fmt.Errorf("%w\nThe change %q is discarded, and revision %d is empty",
		cause, proposal.Description, proposal.Number), o.install(ctx))
}

// reinstateProposal makes the discarded revision signed, which was sent to recipient, the pending proposal again.
func (o *Operator) reinstateProposal(signed []byte, recipient string) error {
	if err := atomicfile.Write(o.getRecipientPath(recipient), nil, 0o600); err != nil {
		return err
	}
	return atomicfile.Write(o.Directory.GetProposalPath(), signed, 0o600)
}

// listUndecidedRecipients returns the ledgers that were sent the proposal signed, and have neither refused it nor
// shown another revision with its number.
func (o *Operator) listUndecidedRecipients(ctx context.Context, number uint64, signed []byte) (names []string) {
	for _, state := range o.GetStatus().Ledgers {
		if !o.isRecipient(state.Ledger) {
			continue
		}
		if state.isReachable() {
			_, page, err := o.Ledgers.ListRevisions(ctx, o.current, state.Ledger, number-1)
			if err == nil && len(page) > 0 && !bytes.Equal(page[0], signed) {
				continue
			}
		}
		names = append(names, state.Ledger)
	}
	return names
}

func (o *Operator) isRecipient(name string) bool {
	_, err := os.Stat(o.getRecipientPath(name))
	return !errors.Is(err, fs.ErrNotExist)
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
		return o.removeProposal()
	}
	revision, err := registry.DecodeRevision(signed)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	proposal := Summary{Number: revision.Number, Description: revision.Description}
	next, err := o.current.Apply(signed)
	if err != nil {
		return o.discardProposal(ctx, proposal, err)
	}
	for _, moved := range netdir.ListReplacedReplicas(&revision.Records) {
		check, canAbandon := o.probeReplacement, o.isProposalUncommitted()
		if canAbandon {
			check = o.checkReplaceable
		}
		cause := check(ctx, netdir.MapReplicasToLedgers(o.current)[moved.Name], moved)
		if cause == nil || ctx.Err() != nil {
			continue
		}
		if canAbandon {
			if err = o.abandonProposal(ctx, proposal, cause); o.current.Revision() == proposal.Number {
				return err
			}
		}
		if err = errors.Join(err, o.retainDisk(&moved, cause)); err != nil {
			return err
		}
	}
	return o.commitProposal(ctx, next, revision.Description)
}

// getRecipientPath returns the path of an empty file that says that the proposal was sent to the ledger called name,
// which has not refused it. Earlier releases wrote none for the default sequencer.
func (o *Operator) getRecipientPath(name string) string {
	return filepath.Join(o.Directory.GetOperatorDirectory(), "proposal-recipients", name)
}

// isProposalUncommitted reports whether every ledger that may have received the proposal has answered without it.
// Otherwise another revision with its number could fork the registry.
func (o *Operator) isProposalUncommitted() bool {
	for index, state := range o.GetStatus().Ledgers {
		if (index == 0 || o.isRecipient(state.Ledger)) && !state.isReachable() {
			return false
		}
	}
	return true
}

func (o *Operator) removeProposal() error {
	// This comes first, so that no later proposal reuses an ID.
	if err := os.RemoveAll(o.getAnnouncementPath("")); err != nil {
		return err
	}
	if err := os.Remove(o.Directory.GetProposalPath()); err != nil {
		return err
	}
	return os.RemoveAll(o.getRecipientPath(""))
}
