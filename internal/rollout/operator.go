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
	// Sequencer names the ledger that orders revisions. The default is the manifest's first ledger.
	// Copies of the directory that use different sequencers can fork the registry if they reach no common replica.
	Sequencer string
	// IgnoresProposals lets a change take the number of an announced proposal. That forks the registry if the
	// proposal's sequencer still commits it.
	IgnoresProposals bool
	// RestoredLedgers names the ledgers that the change restores. They stay down until it is committed.
	RestoredLedgers []string
	// Timeout is the time after which a ledger that does not answer counts as unreachable. Only
	// the sequencer is also waited for while it refuses connections.
	Timeout time.Duration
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

	isOffline bool
}

// Open locks the directory's revisions, catches up with the ledgers and finishes an interrupted
// proposal. It fails without the operator keys, and if no ledger answers unless all are restored.
func Open(ctx context.Context, config Config) (*Operator, error) {
	o, err := lockDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	o.states = map[ir.LedgerID]*LedgerState{}
	if err = o.connectLedgers(); err == nil {
		err = o.catchUp(ctx)
	}
	if err == nil {
		err = o.resumeProposal(ctx)
	}
	if err == nil {
		// The ledgers may have a handover to keys that this directory lacks.
		err = checkOperatorKeys(o.Directory, o.current)
	}
	if err == nil {
		err = o.finishRotations()
	}
	if err != nil {
		return nil, errors.Join(err, o.Close())
	}
	if err := o.reissueRevokedCertificates(); err != nil {
		// A change such as a revocation needs no authority, and must not wait for its repair.
		o.Logf("Cannot replace the revoked certificates in %s: %v", o.Directory, err)
	}
	return o, nil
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
	handovers, err := listHandovers(current)
	if err != nil {
		return err
	}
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
	current, states, err := o.surveyWithReplicas(ctx, saved)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(states, (*LedgerState).isReachable) {
		if err := o.startOfflineRestore(ctx, current, states); err != nil {
			return err
		}
	}
	o.current = current
	for index, ledger := range current.Records().Ledgers {
		o.states[ledger.ID] = states[index]
	}
	return o.saveSurvey(current, states)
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
	signed, err := o.current.SignRevision(description, changes, o.Directory.GetOperatorKeyring())
	if err != nil {
		return err
	}
	next, err := o.current.Apply(signed)
	if err != nil {
		return err
	}
	if err := o.Protocols.CheckRegistry(next); err != nil {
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

// install sends each reachable ledger the revisions that it lacks. It skips ledgers that were added
// after the last catchUp.
func (o *Operator) install(ctx context.Context) error {
	var states []*LedgerState
	for _, ledger := range o.current.Records().Ledgers {
		if state := o.states[ledger.ID]; state != nil && state.isReachable() && state.Revision < o.current.Revision() {
			states = append(states, state)
		}
	}
	err := forEachLedger(states, func(state *LedgerState) error { return installRevisions(ctx, o.Ledgers, o.current, state) })
	if err == nil && !o.isOffline && !slices.ContainsFunc(o.GetStatus().Ledgers, (*LedgerState).isReachable) {
		err = ir.Errorf(ir.CodeUnavailable, "no ledger answers")
	}
	if err = errors.Join(ctx.Err(), err); err != nil {
		return fmt.Errorf("%w\nRevision %d is saved; finish its rollout with `hopgate registry resume`", err, o.current.Revision())
	}
	return nil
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
