package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Revocation configures Revoke.
type Revocation struct {
	// Epoch is the number of the epoch to revoke, or 0 for every epoch that has not ended.
	Epoch uint32
	// Threshold is as in Rotate.
	Threshold int
	// SkipsRollbackCheck states that the ledgers whose validators are revoked have lost no final block.
	SkipsRollbackCheck bool
}

// Revoke revokes epochs of keySets. The same revision replaces a revoked active epoch, so that no ledger
// ever has one. With a ledger's validators it revokes the signers of that ledger's outbound links too,
// because they sign whatever the stolen keys certify.
func (o *Operator) Revoke(ctx context.Context, keySets []*registry.KeySet, revocation Revocation) error {
	gracePeriod, err := Activation{}.resolveGracePeriod(o.current)
	if err != nil {
		return err
	}
	isNamed := map[string]bool{}
	for _, keySet := range keySets {
		isNamed[keySet.Name] = true
	}
	isDependent := findDependentKeySets(o.current, isNamed)
	var change keyChange
	var names []string
	for _, record := range o.current.GetAllRecords().KeySets {
		if !isNamed[record.Name] && !isDependent[record.Name] {
			continue
		}
		keySet, threshold := change.addKeySet(&record), 0
		var numbers []uint32
		if isNamed[keySet.Name] {
			if numbers, threshold = revokeEpochs(keySet, revocation.Epoch), revocation.Threshold; len(numbers) == 0 {
				return ir.Errorf(ir.CodeInvalidArgument, "epoch %d of key set %s does not exist or is revoked "+
					"already; `hopgate profile list` shows the epochs", revocation.Epoch, keySet.Name)
			}
		}
		if isDependent[keySet.Name] {
			numbers = append(numbers, revokeEpochs(keySet, 0)...)
		}
		names = append(names, fmt.Sprintf("%s epochs %v", keySet.Name, numbers))
		if keySet.GetEpoch(keySet.Active).Revoked {
			change.appendEpoch(o.current, keySet, keySet.Members, threshold)
			if err := checkThreshold(o.current, keySet); err != nil {
				return err
			}
			activateNewestEpoch(keySet, gracePeriod)
		} else if threshold != 0 {
			return ir.Errorf(ir.CodeInvalidArgument, "epoch %d of key set %s is not active, so no new epoch takes "+
				"the threshold; use `hopgate profile rotate`", revocation.Epoch, keySet.Name)
		}
	}
	if !revocation.SkipsRollbackCheck {
		if err := o.checkRollbacks(ctx, isNamed); err != nil {
			// Each attempt may wait for a timeout, so one refusal names every flag that the next one needs.
			_, sequencerErr := o.getSequencer()
			return errors.Join(err, sequencerErr)
		}
	}
	err = o.reviseKeys(ctx, "revoke "+strings.Join(names, ", "), &change)
	if err == nil && o.reportNewKeys(change.owners) {
		o.Logf("The key sets sign nothing until then. Messages wait, and none is lost.")
	}
	return err
}

// findDependentKeySets returns the names of the key sets that sign checkpoints of the validators in isRevoked.
func findDependentKeySets(current *registry.Registry, isRevoked map[string]bool) map[string]bool {
	isDependent := map[string]bool{}
	for _, link := range current.Records().Links {
		for direction, sender := range link.Between {
			if !link.Removed && isRevoked[current.GetLedger(sender).Validators] {
				for _, name := range link.KeySets[direction] {
					isDependent[name] = true
				}
			}
		}
	}
	return isDependent
}

// checkRollbacks fails unless every ledger whose validators are in isRevoked answers that it is not stopped.
// The evidence of a rollback has those validators' signatures, so their revocation would end a true stop too.
func (o *Operator) checkRollbacks(ctx context.Context, isRevoked map[string]bool) error {
	states := slices.DeleteFunc(o.GetStatus().Ledgers, func(state *LedgerState) bool {
		return !isRevoked[o.current.GetLedgerByName(state.Ledger).Validators]
	})
	err := forEachLedger(states, func(state *LedgerState) error {
		if !state.isReachable() {
			return ir.Errorf(ir.CodeUnavailable, "it does not answer, and may be rolled back (%s)", state.Error)
		}
		return o.Ledgers.CheckRollback(ctx, o.current, state.Ledger)
	})
	if err != nil {
		return fmt.Errorf("%w\nNothing is revoked, because that would void the evidence of a rollback. "+
			"If final blocks are lost, run `hopgate ledger restore` first. Then, or if none is lost, "+
			"repeat this command with --no-rollback", err)
	}
	return nil
}

// revokeEpochs revokes the epochs that Revoke describes, and returns the numbers of those that were not revoked.
// A signature does not bind its epoch, so that includes every epoch with a key of a selected one.
func revokeEpochs(keySet *registry.KeySet, epochNumber uint32) (numbers []uint32) {
	now, isRevoked := time.Now(), map[ir.PublicKey]bool{}
	for index, epoch := range keySet.Epochs {
		number := uint32(index + 1)
		hasEnded := epoch.Revoked || epoch.ValidUntil != 0 && now.After(epoch.ValidUntil.Std())
		if number == epochNumber || epochNumber == 0 && (!hasEnded || number == keySet.Active) {
			for _, key := range epoch.Keys {
				isRevoked[key] = true
			}
		}
	}
	for index := range keySet.Epochs {
		epoch := &keySet.Epochs[index]
		if !epoch.Revoked && slices.ContainsFunc(epoch.Keys, func(key ir.PublicKey) bool { return isRevoked[key] }) {
			epoch.Revoked, numbers = true, append(numbers, uint32(index+1))
		}
	}
	return numbers
}
