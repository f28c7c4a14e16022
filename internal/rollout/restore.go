package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// IsOffline reports whether the change restores every ledger while all are down. No ledger can order its revision, so
// it is only saved in the directory.
func (o *Operator) IsOffline() bool { return o.isOffline }

// startOfflineRestore is called if no ledger answers. It fails unless the change restores every ledger of current and
// no replica runs, because a process reads the directory's revisions only at its start.
func (o *Operator) startOfflineRestore(ctx context.Context, current *registry.Registry, states []*LedgerState) error {
	if slices.ContainsFunc(states, func(s *LedgerState) bool { return !slices.Contains(o.RestoredLedgers, s.Ledger) }) {
		remedy := "start the network with `hopgate up`"
		if len(o.RestoredLedgers) > 0 {
			remedy = "start only the ledgers that lost nothing, or name every ledger if all were rolled back"
		}
		return ir.Errorf(ir.CodeUnavailable, "no ledger answers, so the newest revision is unknown; %s (%s)",
			remedy, states[0].Error)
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

// ActivateRulesForRestore switches every ledger to the newest rules, because a restore under earlier ones can run a
// transaction twice. It only warns unless every replica of the ledgers that are not restored confirms those rules.
func (o *Operator) ActivateRulesForRestore(ctx context.Context) error {
	var changes registry.Records
	for _, ledger := range o.current.Records().Ledgers {
		if ledger.RulesVersion < registry.RulesVersion {
			ledger.RulesVersion = registry.RulesVersion
			changes.Ledgers = append(changes.Ledgers, ledger)
		}
	}
	if len(changes.Ledgers) == 0 {
		return nil
	}
	if err := o.checkRulesForRestore(ctx); err != nil {
		o.Logf("Warning: the restore runs under the earlier rules, which can run a transaction twice, because rules "+
			"version %d is not confirmed: %v", registry.RulesVersion, err)
		return ctx.Err()
	}
	o.Logf("Activating rules version %d first. Start the restored replicas with this release.", registry.RulesVersion)
	return o.Revise(ctx, fmt.Sprint("activate rules version ", registry.RulesVersion), changes)
}

// checkRulesForRestore fails if a replica lacks the newest rules, or if one that is not restored does not answer.
func (o *Operator) checkRulesForRestore(ctx context.Context) error {
	if o.isOffline {
		return errors.New("no replica runs")
	}
	return forEachLedger(o.GetStatus().Ledgers, func(state *LedgerState) error {
		id := o.current.GetLedgerByName(state.Ledger).ID
		statuses := deploy.ListReplicaStatuses(ctx, o.credentials, o.current, id)
		replicaCount := len(o.current.GetValidators(id).Members)
		if len(statuses) < replicaCount && !slices.Contains(o.RestoredLedgers, state.Ledger) {
			return fmt.Errorf("%d of %d replicas answer", len(statuses), replicaCount)
		}
		for _, status := range statuses {
			if status.RulesVersion < registry.RulesVersion {
				return fmt.Errorf("%s does not report it", status.Name)
			}
		}
		return nil
	})
}
