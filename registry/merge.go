package registry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// upsert returns current with each of changes replacing the record with its key, if check allows
// that, or appended.
func upsert[T any, K comparable](kind string, current, changes []T, getKey func(*T) K, check func(before, after *T) bool) ([]T, error) {
	merged := slices.Clone(current)
	for _, change := range changes {
		index := slices.IndexFunc(merged, func(record T) bool { return getKey(&record) == getKey(&change) })
		switch {
		case index < 0:
			merged = append(merged, change)
		case check != nil && !check(&merged[index], &change):
			return nil, fmt.Errorf("%s %v: an immutable field changes", kind, getKey(&change))
		default:
			merged[index] = change
		}
	}
	return merged, nil
}

func (r *Registry) merge(changes *Records) (Records, error) {
	current := &r.records
	merged := Records{
		Operators: cmp.Or(changes.Operators, current.Operators),
		Sequencer: cmp.Or(changes.Sequencer, current.Sequencer),
	}
	var errs [7]error
	merged.Ledgers, errs[0] = upsert("ledger", current.Ledgers, changes.Ledgers,
		func(l *Ledger) ir.LedgerID { return l.ID }, isLedgerChangeAllowed)
	merged.Links, errs[1] = upsert("link", current.Links, changes.Links,
		func(l *Link) ir.LinkID { return l.ID }, isLinkChangeAllowed)
	merged.KeySets, errs[2] = upsert("key set", current.KeySets, changes.KeySets,
		func(k *KeySet) string { return k.Name }, isKeySetChangeAllowed)
	merged.Applications, errs[3] = upsert("application", current.Applications, changes.Applications,
		func(a *Application) string { return a.Name }, isApplicationChangeAllowed)
	merged.Clients, errs[4] = upsert("client", current.Clients, changes.Clients,
		func(c *Client) string { return c.Name }, isClientChangeAllowed)
	merged.Processes, errs[5] = upsert("process", current.Processes, changes.Processes,
		func(p *Process) string { return p.Name }, isProcessChangeAllowed)
	if errs[0] == nil {
		errs[6] = r.mergePhases(merged.Ledgers, changes.PhaseChange)
	}
	return merged, errors.Join(errs[:]...)
}

func isLedgerChangeAllowed(before, after *Ledger) bool {
	return before.Name == after.Name && before.FinalityDelay == after.FinalityDelay && before.Validators == after.Validators &&
		before.RulesVersion <= after.RulesVersion && before.Incarnation <= after.Incarnation
}

func isLinkChangeAllowed(before, after *Link) bool {
	return before.Between == after.Between && before.Protocol == after.Protocol && before.ChallengeWindow == after.ChallengeWindow &&
		maps.Equal(before.KeySets[0], after.KeySets[0]) && maps.Equal(before.KeySets[1], after.KeySets[1]) &&
		(!before.Removed || after.Removed) && before.UnfreezeCount <= after.UnfreezeCount
}

func isKeySetChangeAllowed(before, after *KeySet) bool {
	return slices.Equal(before.Members, after.Members) && before.Active <= after.Active && len(before.Epochs) <= len(after.Epochs) &&
		slices.EqualFunc(before.Epochs, after.Epochs[:len(before.Epochs)], func(old, changed Epoch) bool {
			return slices.Equal(old.Keys, changed.Keys) && old.Threshold == changed.Threshold && (!old.Revoked || changed.Revoked)
		})
}

func isApplicationChangeAllowed(before, after *Application) bool {
	return before.Version <= after.Version
}

func isClientChangeAllowed(before, after *Client) bool { return before.Generation <= after.Generation }

func isProcessChangeAllowed(before, after *Process) bool {
	return before.Role == after.Role && before.Generation <= after.Generation
}
