package sim

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

const revisionRetryInterval = time.Second

// operator signs registry revisions. It gives each to one ledger only, so the others learn it late.
type operator struct {
	// registry has every signed revision.
	registry *registry.Registry
	// history has the registry at each revision.
	history      []*registry.Registry
	nextRepairAt time.Duration
	// keys holds every process's keys of every epoch.
	keys signature.Keyring
}

func (s *simulation) startOperator() {
	s.operator = operator{registry: s.Registry, history: []*registry.Registry{s.Registry}, keys: signature.Keyring{}}
	for _, keyring := range s.ProcessKeys {
		maps.Copy(s.operator.keys, keyring)
	}
}

func (s *simulation) revise(description string, changes registry.Records) {
	current := s.operator.registry
	s.operator.registry = requireValue(current.Apply(requireValue(current.SignRevision(description, changes, s.OperatorKeys))))
	s.operator.history = append(s.operator.history, s.operator.registry)
	s.logger.Info("signed a revision", "revision", s.operator.registry.Revision(), "description", description)
	s.count("run/revisions")
	s.deliverRevisions(s.drawLedger(), s.operator.registry.Revisions())
}

// deliverRevisions submits revisions until l has all of them. The agents carry them to the other ledgers.
func (s *simulation) deliverRevisions(l *ledgerState, revisions [][]byte) {
	if state := s.findGateway(l); state != nil {
		knownCount := int(state.GetRegistry().Revision())
		if knownCount >= len(revisions) {
			return
		}
		for _, signed := range revisions[knownCount:] {
			s.submitTransaction(l, (&ir.RevisionTransaction{Revision: signed}).Encode(), nil)
		}
	}
	s.World.After(revisionRetryInterval, func() { s.deliverRevisions(l, revisions) })
}

// replaceKeys activates a new epoch of a random key set. It revokes the old one or gives it a grace period.
func (s *simulation) replaceKeys(isRevocation bool) bool {
	keySet := s.addEpoch(drawElement(s, s.operator.registry.Records().KeySets...))
	previous := keySet.GetEpoch(keySet.Active - 1)
	previous.Revoked = isRevocation
	if !isRevocation {
		previous.ValidUntil = s.getTime().Add(drawElement(s, 2*ir.Second, ir.Minute, 24*ir.Hour))
	}
	s.revise("replace the keys of "+keySet.Name, registry.Records{KeySets: []registry.KeySet{keySet}})
	return true
}

// addEpoch returns a copy of keySet with a new active epoch, whose keys it gives to the members.
func (s *simulation) addEpoch(keySet registry.KeySet) registry.KeySet {
	keySet.Epochs = slices.Clone(keySet.Epochs)
	added := registry.Epoch{Threshold: keySet.GetEpoch(keySet.Active).Threshold}
	for _, member := range keySet.Members {
		var seed signature.Seed
		binary.LittleEndian.PutUint64(seed[:], s.random.Uint64())
		key := signature.NewPrivateKey(seed)
		s.ProcessKeys[member].Add(key)
		added.Keys = append(added.Keys, s.operator.keys.Add(key))
	}
	keySet.Epochs = append(keySet.Epochs, added)
	keySet.Active++
	return keySet
}

func (s *simulation) reviseLink(description string, id ir.LinkID, change func(*registry.Link)) {
	link := *s.operator.registry.GetProfile(id).Link
	change(&link)
	s.revise(description+" "+s.operator.registry.FormatLink(id), registry.Records{Links: []registry.Link{link}})
}

// addLink adds one alternate link per run, and activates it whether or not every ledger knows it.
func (s *simulation) addLink() bool {
	if len(s.operator.registry.Records().Links) > len(s.plan.topology.Links) {
		return false
	}
	ends := s.drawLedgerPair()
	link := topology.Link{Between: []string{s.getLedger(ends[0]).name, s.getLedger(ends[1]).name}, Protocol: lightclient.Name}
	added := requireValue(topology.Extend(s.operator.registry, nil, []topology.Link{link}, topology.Options{Protocols: s.Protocols})).Records
	s.revise("add a link", added)
	s.World.After(s.drawFaultDuration(), func() {
		s.reviseLink("activate", added.Links[0].ID, func(link *registry.Link) { link.Pending = false })
	})
	return true
}

// removeLink removes one of the alternate links.
func (s *simulation) removeLink() bool {
	alternates := s.operator.registry.Records().Links[len(s.ledgers)-1:]
	if len(alternates) == 0 {
		return false
	}
	link := drawElement(s, alternates...)
	if !link.Removed {
		s.reviseLink("remove", link.ID, func(link *registry.Link) { link.Removed = true })
	}
	return !link.Removed
}

func (s *simulation) pauseLink() bool {
	id := drawElement(s, s.operator.registry.Records().Links...).ID
	s.reviseLink("pause", id, func(link *registry.Link) { link.Paused = true })
	s.World.After(s.drawFaultDuration(), func() { s.reviseLink("resume", id, func(link *registry.Link) { link.Paused = false }) })
	return true
}

func (s *simulation) reviseLedger(description string, l *ledgerState, change func(*registry.Ledger)) {
	record := *s.operator.registry.GetLedger(l.id)
	change(&record)
	s.revise(description+" "+l.name, registry.Records{Ledgers: []registry.Ledger{record}})
}

func (s *simulation) pauseLedger() bool {
	l := s.drawLedger()
	s.reviseLedger("pause", l, func(record *registry.Ledger) { record.Paused = true })
	s.World.After(s.drawFaultDuration(), func() {
		s.reviseLedger("resume", l, func(record *registry.Ledger) { record.Paused = false })
	})
	return true
}

// liftFreezes unfreezes the links on which a forged checkpoint may conflict with a genuine one.
func (s *simulation) liftFreezes() {
	if len(s.adversary.conflictingLinks) > 0 {
		s.World.RunFor(maxFaultDuration) // the forged batches become final first
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(s.adversary.conflictingLinks))) {
		s.reviseLink("unfreeze", id, func(link *registry.Link) { link.UnfreezeCount++ })
	}
	s.adversary.conflictingLinks = nil
}
