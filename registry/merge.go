package registry

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// table is the records of one kind while revisions change them. It copies and indexes them at the first change.
type table[T any, K comparable] struct {
	records []T
	indices map[K]int
}

// upsert lets each of changes replace the record with its key, if check allows that, or appends it.
func (t *table[T, K]) upsert(kind string, changes []T, getKey func(*T) K, check func(before, after *T) bool) error {
	if t.indices == nil && len(changes) > 0 {
		t.records, t.indices = slices.Clone(t.records), make(map[K]int, len(t.records))
		for index := range t.records {
			t.indices[getKey(&t.records[index])] = index
		}
	}
	for _, change := range changes {
		index, exists := t.indices[getKey(&change)]
		switch {
		case !exists:
			t.indices[getKey(&change)], t.records = len(t.records), append(t.records, change)
		case check != nil && !check(&t.records[index], &change):
			return fmt.Errorf("%s %v: an immutable field changes", kind, getKey(&change))
		default:
			t.records[index] = change
		}
	}
	return nil
}

// merger adds revisions to a registry, each in a time that depends only on its own size.
type merger struct {
	base         *Registry
	operators    *Epoch
	sequencer    *Sequencer
	ledgers      table[Ledger, ir.LedgerID]
	links        table[Link, ir.LinkID]
	keySets      table[KeySet, string]
	applications table[Application, string]
	clients      table[Client, string]
	processes    table[Process, string]
	// phases and entries have the values that differ from those of base.
	phases  map[ir.LedgerID]Phase
	entries map[EntryKey][]byte
	tree    *treeNode
	// moveErr is the first error of checkMove, which has a lower priority than those of build.
	moveErr error
}

func (r *Registry) newMerger() *merger {
	current := &r.records
	m := &merger{
		base: r, operators: current.Operators, sequencer: current.Sequencer, tree: r.getHeader(r.Revision()).tree,
		phases: map[ir.LedgerID]Phase{}, entries: map[EntryKey][]byte{},
	}
	m.ledgers.records, m.links.records, m.keySets.records = current.Ledgers, current.Links, current.KeySets
	m.applications.records, m.clients.records, m.processes.records = current.Applications, current.Clients, current.Processes
	return m
}

func (m *merger) addChanges(changes *Records) error {
	if err := errors.Join(
		m.ledgers.upsert("ledger", changes.Ledgers, func(l *Ledger) ir.LedgerID { return l.ID }, isLedgerChangeAllowed),
		m.links.upsert("link", changes.Links, func(l *Link) ir.LinkID { return l.ID }, isLinkChangeAllowed),
		m.keySets.upsert("key set", changes.KeySets, func(k *KeySet) string { return k.Name }, isKeySetChangeAllowed),
		m.applications.upsert("application", changes.Applications, func(a *Application) string { return a.Name }, isApplicationChangeAllowed),
		m.clients.upsert("client", changes.Clients, func(c *Client) string { return c.Name }, isClientChangeAllowed),
		m.processes.upsert("process", changes.Processes, func(p *Process) string { return p.Name }, isProcessChangeAllowed),
		m.changePhase(changes.PhaseChange),
	); err != nil {
		return err
	}
	m.moveErr = cmp.Or(m.moveErr, m.checkMove(changes.Sequencer))
	m.operators, m.sequencer = cmp.Or(changes.Operators, m.operators), cmp.Or(changes.Sequencer, m.sequencer)
	m.extendTree(changes)
	return nil
}

func (m *merger) findLedger(id ir.LedgerID) *Ledger {
	if index, exists := m.ledgers.indices[id]; exists {
		return &m.ledgers.records[index]
	}
	return m.base.ledgers.get(id)
}

// build returns a registry with the merged records, and without revisions.
func (m *merger) build() (*Registry, error) {
	ledgers := slices.Clone(m.ledgers.records)
	for index := range ledgers {
		ledgers[index].Phase = m.getPhase(ledgers[index].ID)
	}
	next, err := build(m.base.network, Records{
		Operators: m.operators, Sequencer: m.sequencer, Ledgers: ledgers, Links: m.links.records, KeySets: m.keySets.records,
		Applications: m.applications.records, Clients: m.clients.records, Processes: m.processes.records,
	}, m.base)
	return next, cmp.Or(err, m.moveErr)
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
