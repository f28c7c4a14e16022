package rollout

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/registry"
)

// synchronizeTimeout is the default Config.Timeout of Synchronize.
const synchronizeTimeout = 5 * time.Second

// LockDirectory excludes every other command that changes the registry or the secrets of config.Directory,
// until the result is closed. It fails for a directory without an operator key.
func LockDirectory(ctx context.Context, config Config) (io.Closer, error) {
	o, err := lockDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	return o, nil
}

func lockDirectory(ctx context.Context, config Config) (o *Operator, err error) {
	// Which keys are current is known only after catchUp, because the directory may lack a handover.
	if !config.Directory.HasOperatorKey() {
		if err := CheckOperatorKeys(config.Directory); err != nil {
			return nil, err
		}
	}
	o = &Operator{Config: config}
	if o.lock, err = os.Open(config.Directory.GetOperatorDirectory()); err != nil {
		return nil, err
	}
	if err := o.acquireLock(ctx); err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

// Synchronize is LockDirectory for commands that issue or copy secrets without a revision, and so must work while
// the network is down. It first brings the directory up to date with the ledgers that answer.
func Synchronize(ctx context.Context, config Config) (io.Closer, error) {
	config.Timeout = cmp.Or(config.Timeout, synchronizeTimeout)
	o, err := lockDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	if err = o.catchUpIfReachable(ctx); err == nil {
		err = o.reissueRevokedCertificates()
	}
	if err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

func (o *Operator) catchUpIfReachable(ctx context.Context) (err error) {
	if o.current, err = o.Directory.LoadRegistry(); err != nil {
		return err
	}
	residency, err := o.Directory.LoadResidency(o.current)
	if err != nil || !residency.IsAnyHostDeployed() {
		return err
	}
	var current *registry.Registry
	var states []*LedgerState
	if err = o.connectLedgers(); err == nil {
		current, states, err = Survey(ctx, o.Ledgers, o.current)
	}
	if !slices.ContainsFunc(states, (*LedgerState).isReachable) {
		if err := cmp.Or[Ledgers](o.Ledgers, apiLedgers{}).CheckAuthority(ctx, o.Directory, o.current); err != nil {
			return err
		}
	}
	if err != nil {
		// Expired certificates cause this, and their renewal must not depend on them.
		o.Logf("Continuing from revision %d, because the ledgers cannot be asked: %v", o.current.Revision(), err)
		return ctx.Err()
	}
	o.current = current
	return o.saveSurvey(current, states)
}

func (o *Operator) connectLedgers() (err error) {
	if o.credentials, err = o.Directory.LoadProcessCredentials(netdir.OperatorTool); err == nil && o.Ledgers == nil {
		o.Ledgers = NewAPILedgers(o.credentials, o.Timeout)
	}
	return err
}

// saveSurvey saves the revisions of current, and records which ledgers have started.
func (o *Operator) saveSurvey(current *registry.Registry, states []*LedgerState) error {
	for _, state := range states {
		if state.isReachable() {
			if err := o.Directory.MarkLedgerStarted(state.Ledger); err != nil {
				return err
			}
		}
	}
	omitted, err := o.Directory.ReplaceSupersededRevisions(current.ListMoves(current.Revision())...)
	if err != nil {
		return err
	}
	for _, revision := range omitted {
		o.Logf("Warning: the move of the sequencer has omitted the change %q. Repeat it.", revision.Description)
	}
	return o.Directory.SaveRevisions(current)
}

func (o *Operator) reissueRevokedCertificates() error {
	names, err := deploy.ReissueRevokedCertificates(o.Directory, o.current)
	if err == nil && len(names) > 0 {
		o.Logf("Replaced the revoked certificates of %s in %s.", strings.Join(names, ", "), o.Directory)
	}
	return err
}
