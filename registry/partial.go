package registry

import (
	"maps"

	"github.com/fallowmere/hopgate/ir"
)

// buildPartial returns the partial registry of an excerpt that follows r. It modifies proved, the
// excerpt's entries. An entry of the manifest that the excerpt does not prove unchanged is left out,
// so a prover that hides a revocation hides the key with it.
func (r *Registry) buildPartial(header *revisionHeader, proved *entries) *Registry {
	genesis := r.Genesis()
	proved.addUnchanged(genesis, header.tree)
	partial := &Registry{
		network: r.network, genesis: genesis, revisionNumber: header.number, revisionDigest: header.digest,
		ledgers: r.ledgers.clone(), ledgersByName: maps.Clone(r.ledgersByName), applications: proved.applications,
		keySets: map[string]*KeySet{},
	}
	for id, ledger := range proved.ledgers {
		partial.ledgers.set(id, ledger)
		partial.ledgersByName[ledger.Name] = ledger
	}
	for key, epoch := range proved.epochs {
		partial.ensureKeySet(key.name).provedEpochs[key.number] = epoch
	}
	for _, ledger := range partial.ledgers.listValues() {
		if ledger != nil {
			partial.ensureKeySet(ledger.Validators)
		}
	}
	for _, link := range proved.links {
		if partial.ledgers.get(link.Between[0]) == nil || partial.ledgers.get(link.Between[1]) == nil {
			continue
		}
		for direction, names := range link.KeySets {
			for _, name := range names {
				partial.ensureKeySet(name)
			}
			partial.addProfile(link, direction)
		}
	}
	return partial
}

// addUnchanged adds the entries of genesis that tree shows no revision to have changed.
func (e *entries) addUnchanged(genesis *Registry, tree *treeNode) {
	for _, key := range listEntryKeys(&genesis.records) {
		switch link := ir.LinkID(key.number); {
		case key.kind == entryLedger || tree.findNode(key) != nil:
		case key.kind == entryLink:
			e.links[link] = genesis.profiles.get(link).Link
		case key.kind == entryApplication:
			e.applications[key.name] = genesis.applications[key.name]
		default:
			e.epochs[key] = genesis.keySets[key.name].GetEpoch(key.number)
		}
	}
}

// ensureKeySet returns a partial registry's key set called name, which it adds if necessary.
func (r *Registry) ensureKeySet(name string) *KeySet {
	if r.keySets[name] == nil {
		r.keySets[name] = &KeySet{Name: name, provedEpochs: map[uint32]*Epoch{}}
	}
	return r.keySets[name]
}
