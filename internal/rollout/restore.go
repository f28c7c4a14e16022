package rollout

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// restoreRequestLength is the number of random base32 characters in a restore's description.
const restoreRequestLength = 8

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
	description := "restore ledger " + strings.Join(names, ", ")
	if !o.isOffline { // Otherwise the sequencer would confirm one revision to two directories, and both would have a permit.
		description += " (request " + rand.Text()[:restoreRequestLength] + ")"
	}
	previousSequencer := o.current.GetSequencer().ID
	if err := o.saveRevision(ctx, description, changes, nil); err != nil {
		return nil, err
	}
	if sequencer := o.current.GetSequencer(); sequencer.ID != previousSequencer {
		o.Logf("%s is the sequencer now.", sequencer.Name)
	}
	return changes.Ledgers, o.install(ctx)
}

// FinishRestores is deploy.FinishRestores for config.RestoredLedgers. It restores those with an unreliable permit again
// while their replicas run, so that no process can have started the new incarnation. skipWitnesses runs meanwhile.
func FinishRestores(ctx context.Context, config Config, skipWitnesses func(context.Context)) error {
	err := deploy.FinishRestores(ctx, config.Directory, config.RestoredLedgers)
	if !errors.Is(err, deploy.ErrUnreliablePermit) {
		return err
	}
	config.Logf("Skipping an incarnation, because %v.", err)
	skipCtx, cancel := context.WithCancel(ctx)
	var skipper sync.WaitGroup
	skipper.Go(func() { skipWitnesses(skipCtx) })
	defer skipper.Wait()
	defer cancel()
	if err := repeatUnreliableRestores(ctx, config); err != nil {
		return fmt.Errorf("%w\nRepeat the command. If no other ledger runs, first run `hopgate down` and `hopgate ledger restore`", err)
	}
	return deploy.FinishRestores(ctx, config.Directory, config.RestoredLedgers)
}

func repeatUnreliableRestores(ctx context.Context, config Config) error {
	current, err := config.Directory.LoadRegistry()
	if err != nil {
		return err
	}
	config.RestoredLedgers = slices.DeleteFunc(slices.Clone(config.RestoredLedgers), func(name string) bool {
		record := current.GetLedgerByName(name)
		return record == nil || !config.Directory.HasRestorePermit(name, record.Incarnation) ||
			!netdir.CanStartWithoutPermit(current, record.ID, record.Incarnation)
	})
	if len(config.RestoredLedgers) == 0 { // A concurrent command has done it.
		return nil
	}
	operator, err := Open(ctx, config)
	if err != nil {
		return err
	}
	defer operator.Close()
	_, err = operator.RestoreLedgers(ctx)
	return err
}

// endAppliedPermits ends the restore permit of each ledger that has confirmed every revision. Replicas of 635ed7f leave
// it valid, and it would release a backup from before that restore.
func (o *Operator) endAppliedPermits() (err error) {
	for _, record := range o.current.Records().Ledgers {
		state := o.states[record.ID]
		if record.Incarnation > 0 && state != nil && state.isReachable() && state.Revision >= o.current.Revision() {
			err = errors.Join(err, o.Directory.MarkRestoreApplied(record.Name, record.Incarnation))
		}
	}
	return err
}

// listRestoredLedgers returns the records of next that start an incarnation.
func (o *Operator) listRestoredLedgers(next *registry.Registry) []registry.Ledger {
	return slices.DeleteFunc(slices.Clone(next.Records().Ledgers), func(record registry.Ledger) bool {
		previous := o.current.GetLedger(record.ID)
		return previous == nil || previous.Incarnation >= record.Incarnation
	})
}

// permitRestoredSequencer lets the sequencer commit the revision that restores it, if it is among restored.
func (o *Operator) permitRestoredSequencer(ctx context.Context, restored []registry.Ledger) error {
	sequencer, err := o.getSequencer()
	return o.savePermits(ctx, slices.DeleteFunc(slices.Clone(restored), func(record registry.Ledger) bool {
		return err != nil || record.Name != sequencer.Ledger
	}))
}

// savePermits follows the commit of the revision that has restored, because until then another directory can restore
// the same incarnation. The permit of a ledger that answers is spent from the start, and that ledger takes the revision
// from this change. It may run on copies if it has stopped, so the first announcement releases them. Under the earlier
// rules, the same holds for a ledger that runs and waits, because a valid permit would prove nothing.
func (o *Operator) savePermits(ctx context.Context, restored []registry.Ledger) error {
	for _, record := range restored {
		state := o.states[record.ID]
		isSpent := state != nil && state.isReachable()
		var processes netdir.ReplicaProcesses
		if isSpent || record.RulesVersion < restoreRulesVersion {
			processes = netdir.MapReplicaProcesses(o.Ledgers.ListReplicaStatuses(ctx, o.current, record.ID))
			isSpent = isSpent || len(processes) > len(o.current.GetValidators(record.ID).Members)/2
		}
		isConsumed := !o.Directory.IsRestorePermitSpent(record.Name, record.Incarnation)
		if isSpent && isConsumed {
			if err := o.Directory.SaveRestoreProcesses(record.Name, record.Incarnation, processes); err != nil {
				return err
			}
		}
		if err := o.Directory.SaveRestorePermit(record.Name, record.Incarnation, isSpent); err != nil {
			return err
		}
		if isSpent {
			o.Ledgers.AnnounceSpentPermit(ctx, o.Directory, o.current, &record, isConsumed)
		}
	}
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
