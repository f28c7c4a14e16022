package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// fenceRulesVersion is the first rules version whose binaries can decode a fence and a move of the sequencer.
const fenceRulesVersion = 4

// restoreRulesVersion is the first rules version whose transactions sign the ledger's incarnation.
const restoreRulesVersion = 4

// ActivateRules switches every ledger to the rules version, once every replica and running agent implements it.
func (o *Operator) ActivateRules(ctx context.Context, version uint32) error {
	for _, ledger := range o.current.Records().Ledgers {
		if active := max(ledger.RulesVersion, registry.MinRulesVersion); active > version {
			return ir.Errorf(ir.CodeInvalidArgument, "ledger %s has rules version %d, which cannot go back to %d",
				ledger.Name, active, version)
		}
	}
	changes := listRulesChanges(o.current, version)
	if len(changes.Ledgers) == 0 {
		o.Logf("Rules version %d is active already.", version)
		return nil
	}
	if err := o.checkRulesSupport(ctx, version, nil); err != nil {
		return err
	}
	return o.Revise(ctx, fmt.Sprint("activate rules version ", version), changes)
}

// ActivateRulesForRestore switches every ledger to restoreRulesVersion, because a restore under earlier rules can run a
// transaction twice. It only warns if a replica of a ledger that is not restored does not confirm those rules.
func (o *Operator) ActivateRulesForRestore(ctx context.Context) error {
	changes := listRulesChanges(o.current, restoreRulesVersion)
	if len(changes.Ledgers) == 0 {
		return nil
	}
	description := fmt.Sprint("activate rules version ", restoreRulesVersion)
	var err error
	switch {
	case o.isOffline: // Every replica is started anyway. No later command could replace an unreliable permit.
	case o.move != nil: // beginMove has checked the binaries. The restore follows, so its sequencer must answer.
		o.move.Ledger = o.move.Term.GetCoordinator()
		description += ", and move the sequencer to " + o.current.GetLedgerName(o.move.Ledger)
	default:
		err = o.checkRulesSupport(ctx, restoreRulesVersion, o.RestoredLedgers)
	}
	if err != nil {
		o.Logf("Warning: the restore runs under the earlier rules, which can run a transaction twice, because rules "+
			"version %d is not confirmed: %v", restoreRulesVersion, err)
		return ctx.Err()
	}
	o.Logf("Activating rules version %d first. Start the restored replicas with this release.", restoreRulesVersion)
	return o.Revise(ctx, description, changes)
}

// listRulesChanges returns the records that bring every ledger of current to at least the rules version.
func listRulesChanges(current *registry.Registry, version uint32) (changes registry.Records) {
	for _, ledger := range current.Records().Ledgers {
		if max(ledger.RulesVersion, registry.MinRulesVersion) < version {
			ledger.RulesVersion = version
			changes.Ledgers = append(changes.Ledgers, ledger)
		}
	}
	return changes
}

// checkRulesSupport fails if a running process lacks the rules version, or if a replica does not answer whose ledger
// is not in optionalLedgers.
func (o *Operator) checkRulesSupport(ctx context.Context, version uint32, optionalLedgers []string) error {
	feature := fmt.Sprint("rules version ", version)
	var agentChecks errgroup.Group
	for _, process := range o.current.Records().Processes {
		if process.Role == registry.RoleReplica {
			continue
		}
		agentChecks.Go(func() error {
			status, err := o.Ledgers.FetchStatus(ctx, &process, probe.StatusRequest{})
			if err == nil && status.RulesVersion < version || errors.Is(err, probe.ErrStatusUnsupported) {
				return ir.Errorf(ir.CodeInvalidArgument, "%s on host %s runs a binary without %s; first upgrade every "+
					"host with `hopgate restart --rolling`", process.Name, process.Host, feature)
			}
			return nil
		})
	}
	hasRules := func(status netdir.ReplicaStatus) bool { return status.RulesVersion >= version }
	return errors.Join(agentChecks.Wait(), o.checkBinaries(ctx, feature, optionalLedgers, hasRules))
}

// checkBinaries fails unless every replica's binary has feature. Only those of optionalLedgers and of retired
// ledgers need not answer. A ledger whose binary cannot apply a revision would refuse it, and with it every later one.
func (o *Operator) checkBinaries(
	ctx context.Context, feature string, optionalLedgers []string, hasFeature func(netdir.ReplicaStatus) bool,
) error {
	var states []*LedgerState
	for _, ledger := range o.current.GetAllRecords().Ledgers {
		states = append(states, &LedgerState{Ledger: ledger.Name})
	}
	return forEachLedger(states, func(state *LedgerState) error {
		id := o.current.GetLedgerByName(state.Ledger).ID
		isRetired := o.current.GetPhase(id) == registry.PhaseRetired
		statuses := o.Ledgers.ListReplicaStatuses(ctx, o.current, id)
		replicaCount := len(o.current.GetValidators(id).Members)
		if len(statuses) < replicaCount && !isRetired && !slices.Contains(optionalLedgers, state.Ledger) {
			return ir.Errorf(ir.CodeUnavailable, "%d of %d replicas answer, and all must confirm %s; start them with `hopgate up`",
				len(statuses), replicaCount, feature)
		}
		if lacking := slices.DeleteFunc(statuses, hasFeature); len(lacking) > 0 {
			remedy := "upgrade them with `hopgate restart --rolling`"
			if isRetired {
				remedy += ", or stop this retired ledger with `hopgate down " + state.Ledger + "`"
			}
			return ir.Errorf(ir.CodeInvalidArgument, "%d replicas run a binary without %s; %s", len(lacking), feature, remedy)
		}
		return nil
	})
}
