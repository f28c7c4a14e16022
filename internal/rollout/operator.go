// Package rollout changes a running network's registry. It signs each revision under a lock and
// proposes it to one ledger, the sequencer, whose log admits one revision per number. Only then does
// it save the revision in the network directory and install it on the other ledgers. All else that
// an unfinished change needs can be read from the registry.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

const pollInterval = 100 * time.Millisecond

// Config configures an Operator.
type Config struct {
	Directory netdir.Directory
	Protocols protocol.Set
	// Ledgers reaches the network. Nil is the replicas' API.
	Ledgers Ledgers
	// NextSequencer, unless empty, names the ledger to which MoveSequencer moves the sequencer.
	NextSequencer string
	// RestoredLedgers names the ledgers that the change restores. They stay down until it is committed.
	RestoredLedgers []string
	// Timeout is the time after which a ledger that does not answer counts as unreachable. Only
	// the sequencer is also waited for while it refuses connections.
	Timeout time.Duration
	// IsDryRun makes Open only read the ledgers, and the changes that support it stop after their checks.
	IsDryRun bool
	// Logf reports progress.
	Logf func(format string, arguments ...any)
}

// Operator holds the exclusive right to change the registry from one directory.
type Operator struct {
	Config
	lock        *os.File
	credentials *keys.Credentials
	current     *registry.Registry
	// states has the ledgers that were asked. One that has failed is not asked again.
	states map[ir.LedgerID]*LedgerState
	signed []Summary

	// move is set from the first fence until the move's commit. The next revision has it.
	move      *registry.Sequencer
	isOffline bool
}

// Open locks the directory's revisions, catches up with the ledgers and finishes an interrupted proposal. If the
// change moves or restores the sequencer, it fences the other ledgers.
// It fails without the operator keys, and if no ledger answers unless all are restored.
func Open(ctx context.Context, config Config) (*Operator, error) {
	o, err := lockDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := o.open(ctx); err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

// open is Open for a locked directory.
func (o *Operator) open(ctx context.Context) (err error) {
	o.states = map[ir.LedgerID]*LedgerState{}
	if err = o.connectLedgers(); err == nil {
		err = o.catchUp(ctx)
	}
	if err == nil && o.IsDryRun {
		_, err = o.getSequencer()
		return err
	}
	if err == nil {
		err = o.prepareSequencer(ctx)
	}
	if err == nil {
		// The ledgers may have a handover to keys that this directory lacks.
		err = checkOperatorKeys(o.Directory, o.current)
	}
	if err == nil {
		err = o.finishRotations()
	}
	if err != nil {
		return err
	}
	if err := o.reissueRevokedCertificates(); err != nil {
		// A change such as a revocation needs no authority, and must not wait for its repair.
		o.Logf("Cannot replace the revoked certificates in %s: %v", o.Directory, err)
	}
	return nil
}

// prepareSequencer begins a move if the change needs one, and finishes an interrupted proposal.
func (o *Operator) prepareSequencer(ctx context.Context) error {
	for { // The proposal, or another command, may finish a move that is not the one of this change.
		if o.needsMove() {
			if err := o.beginMove(ctx); err != nil {
				return err
			}
		}
		if err := o.resumeProposal(ctx); err != nil {
			return err
		}
		if o.move != nil {
			return o.carryRevisions(ctx)
		}
		if !o.needsMove() {
			return nil
		}
	}
}

// CheckOperatorKeys fails unless directory has enough operator keys to sign a revision.
func CheckOperatorKeys(directory netdir.Directory) error {
	current, err := directory.LoadRegistry()
	if err != nil {
		return err
	}
	return checkOperatorKeys(directory, current)
}

func checkOperatorKeys(directory netdir.Directory, current *registry.Registry) error {
	operators, keyCount := current.Records().Operators, 0
	for _, key := range operators.Keys {
		if _, err := directory.GetOperatorKeyring().Load(key); err == nil {
			keyCount++
		}
	}
	if keyCount >= operators.Threshold {
		return nil
	}
	handovers := listHandovers(current)
	remedy := "run the command in the directory that `hopgate init` created"
	if len(handovers) > 0 {
		remedy = fmt.Sprintf("revision %d replaced the keys, so use the directory that signed it, or a later backup",
			handovers[len(handovers)-1].Number)
	}
	return ir.Errorf(ir.CodeUnauthorized, "a registry change needs %d operator keys, and %s has %d; %s",
		operators.Threshold, directory.GetOperatorDirectory(), keyCount, remedy)
}

func (o *Operator) acquireLock(ctx context.Context) error {
	return netdir.AcquireFileLock(ctx, o.lock, func() { o.Logf("Waiting for another registry command to finish.") })
}

// catchUp saves the revisions that only the ledgers have.
func (o *Operator) catchUp(ctx context.Context) error {
	saved, err := o.Directory.LoadRegistry()
	if err != nil {
		return err
	}
	current, states, err := o.surveyWithSequencer(ctx, saved)
	if err == nil && o.move != nil {
		if newest := o.fetchFromProcesses(ctx, current); newest != current {
			current, states, err = Survey(ctx, o.Ledgers, newest)
		}
	}
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(states, (*LedgerState).isReachable) {
		if err := o.startOfflineRestore(ctx, current, states); err != nil {
			return err
		}
	}
	o.setRegistry(current)
	clear(o.states)
	for index, ledger := range current.Records().Ledgers {
		o.states[ledger.ID] = states[index]
	}
	return o.saveSurvey(current, states)
}

// setRegistry also ends a move that current has.
func (o *Operator) setRegistry(current *registry.Registry) {
	if o.current = current; o.move != nil && current.GetTerm() >= o.move.Term {
		o.move = nil
	}
}

// Close releases the lock.
func (o *Operator) Close() error { return o.lock.Close() }

// Registry returns the registry after the last saved revision.
func (o *Operator) Registry() *registry.Registry { return o.current }

// Revise signs and saves one revision with changes, and installs it on every reachable ledger.
func (o *Operator) Revise(ctx context.Context, description string, changes registry.Records) error {
	if err := o.saveRevision(ctx, description, changes, nil); err != nil {
		return err
	}
	return o.install(ctx)
}

// saveRevision signs, commits and saves the next revision. Unless it is nil, saveSecrets runs once the
// revision is known to be valid and before it is proposed, so no revision names a lost key.
func (o *Operator) saveRevision(ctx context.Context, description string, changes registry.Records, saveSecrets func() error) error {
	if _, err := o.getSequencer(); err != nil && !o.isOffline {
		return err
	}
	signed, next, err := o.signRevision(description, changes)
	if err != nil {
		return err
	}
	if saveSecrets != nil {
		if err := saveSecrets(); err != nil {
			return err
		}
	}
	if err := atomicfile.Write(o.Directory.GetProposalPath(), signed, 0o600); err != nil {
		return err
	}
	return o.commitProposal(ctx, next, description)
}

// signRevision returns the next revision and the registry after it, without saving either.
func (o *Operator) signRevision(description string, changes registry.Records) (signed []byte, next *registry.Registry, err error) {
	changes.Sequencer = o.move
	if signed, err = o.current.SignRevision(description, changes, o.Directory.GetOperatorKeyring()); err != nil {
		return nil, nil, err
	}
	if next, err = o.current.Apply(signed); err != nil {
		return nil, nil, err
	}
	if err := o.Protocols.CheckRegistry(next); err != nil {
		return nil, nil, err
	}
	return signed, next, nil
}

// install sends each reachable ledger the revisions that it lacks, and then confirms a provisional handover. It skips
// ledgers that were added after the last catchUp.
func (o *Operator) install(ctx context.Context) error {
	err := forEachLedger(o.GetStatus().Ledgers, func(state *LedgerState) error {
		if state.isSuperseded {
			for _, move := range o.current.ListMoves(state.Revision + 1) {
				_ = o.Ledgers.SubmitRevision(ctx, o.current, state.Ledger, move) // One stops it, unless it has stopped.
			}
		}
		if !state.isReachable() {
			return nil
		}
		if err := o.carryPastFence(ctx, state); err != nil || !state.isReachable() {
			return err
		}
		return installRevisions(ctx, o.Ledgers, o.current, state)
	})
	if err == nil && !o.isOffline && !slices.ContainsFunc(o.GetStatus().Ledgers, (*LedgerState).isReachable) {
		err = ir.Errorf(ir.CodeUnavailable, "no ledger answers")
	}
	if err = errors.Join(ctx.Err(), err, o.endAppliedPermits()); err != nil {
		return fmt.Errorf("%w\nRevision %d is saved; finish its rollout with `hopgate registry resume`", err, o.current.Revision())
	}
	return o.confirmHandover(ctx)
}

// GetStatus returns the state of the rollout as far as the operator knows it.
func (o *Operator) GetStatus() *Status {
	var states []*LedgerState
	for _, ledger := range o.current.Records().Ledgers {
		state := o.states[ledger.ID]
		if state == nil {
			state = &LedgerState{Ledger: ledger.Name, Error: "not started"}
		}
		states = append(states, state)
	}
	status := NewStatus(o.current, states)
	status.Signed = o.signed
	return status
}
