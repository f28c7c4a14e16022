package rollout

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// RestoreLedgers starts the next incarnation of Config.RestoredLedgers, and returns their records. It leaves the
// restore permits of those that do not answer in the directory.
func (o *Operator) RestoreLedgers(ctx context.Context) ([]registry.Ledger, error) {
	names := slices.Compact(slices.Sorted(slices.Values(o.RestoredLedgers)))
	ids, err := o.resolveRestoredLedgers()
	if err != nil {
		return nil, err
	}
	if err := o.ActivateRulesForRestore(ctx); err != nil {
		return nil, err
	}
	var changes registry.Records
	for _, id := range ids {
		restored := *o.current.GetLedger(id)
		restored.Incarnation++
		changes.Ledgers = append(changes.Ledgers, restored)
	}
	savePermits := func() (err error) {
		for _, restored := range changes.Ledgers {
			err = errors.Join(err, o.savePermit(ctx, &restored))
		}
		return err
	}
	if err := o.saveRevision(ctx, "restore ledger "+strings.Join(names, ", "), changes, savePermits); err != nil {
		return nil, err
	}
	return changes.Ledgers, o.install(ctx)
}

// savePermit spends the permit of restored at once if that ledger answers. It then runs on original disks, and takes the
// revision from this change.
func (o *Operator) savePermit(ctx context.Context, restored *registry.Ledger) error {
	err := o.Directory.SaveRestorePermit(restored.Name, restored.Incarnation)
	if state := o.states[restored.ID]; err != nil || state == nil || !state.isReachable() {
		return err
	}
	if _, err := o.Directory.ConsumeRestorePermit(restored.Name, restored.Incarnation); err != nil {
		return err
	}
	o.Ledgers.AnnounceSpentPermit(ctx, o.current, restored)
	return nil
}

// IsOffline reports whether the change restores every ledger while all are down. No ledger can order its revision, so
// it is only saved in the directory.
func (o *Operator) IsOffline() bool { return o.isOffline }

// startOfflineRestore is called if no ledger answers. It fails unless the change restores every ledger of current and
// no replica runs, because a process reads the directory's revisions only at its start.
func (o *Operator) startOfflineRestore(ctx context.Context, current *registry.Registry, states []*LedgerState) error {
	if index := slices.IndexFunc(states, func(s *LedgerState) bool { return !slices.Contains(o.RestoredLedgers, s.Ledger) }); index >= 0 {
		remedy := "start the network with `hopgate up`"
		if len(o.RestoredLedgers) > 0 {
			remedy = "start only the ledgers that lost nothing, or name every ledger if all were rolled back"
		}
		return ir.Errorf(ir.CodeUnavailable, "no ledger answers, so the newest revision is unknown; %s (%s)",
			remedy, states[index].Error)
	}
	o.isOffline = true
	return forEachLedger(states, func(state *LedgerState) error {
		for _, name := range current.GetValidators(current.GetLedgerByName(state.Ledger).ID).Members {
			if o.Ledgers.CheckListening(ctx, current.GetProcess(name)) == nil {
				return ir.Errorf(ir.CodeUnavailable, "%s runs although no ledger answers, so it would miss the "+
					"restore; stop every replica with `hopgate down`, and repeat the command", name)
			}
		}
		return ctx.Err()
	})
}
