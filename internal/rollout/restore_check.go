package rollout

import (
	"context"
	"errors"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// CheckRestore fails if Open and RestoreLedgers could not sign the restore of config.RestoredLedgers now. It changes no
// ledger, and returns the newest registry.
func CheckRestore(ctx context.Context, config Config) (_ *registry.Registry, err error) {
	o, err := lockDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, o.Close()) }()
	o.states = map[ir.LedgerID]*LedgerState{}
	if err := o.connectLedgers(); err != nil {
		return nil, err
	}
	if o.IsDryRun {
		o.Ledgers = &previewLedgers{Ledgers: o.Ledgers, config: config}
	}
	if err := o.catchUp(ctx); err != nil {
		return nil, err
	}
	ids, err := o.resolveRestoredLedgers()
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if record := o.current.GetLedger(id); record.Incarnation >= ir.MaxIncarnation {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "ledger %s has been restored %d times, which is the limit", record.Name, record.Incarnation)
		}
	}
	if o.needsMove() {
		err = o.prepareMove(o.current.GetSequencer())
	} else if !o.isOffline {
		_, err = o.getSequencer()
	}
	if err != nil {
		return nil, err
	}
	return o.current, checkOperatorKeys(o.Directory, o.current)
}
