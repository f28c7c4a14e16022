package registry

import (
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

type entryKind uint8

const (
	entryLedger entryKind = 1 + iota
	entryLink
	entryApplication
	entryEpoch
)

// EntryKey names an entry: the fields of one record, or of one key epoch, that the verifier of a
// proof reads. Clients and processes have no entries, so no proof can name them.
type EntryKey struct {
	kind   entryKind
	name   string
	number uint32
}

// NewLedgerKey returns the key of the entry of the ledger with id.
func NewLedgerKey(id ir.LedgerID) EntryKey { return EntryKey{kind: entryLedger, number: uint32(id)} }

// NewLinkKey returns the key of the entry that defines both directions of link.
func NewLinkKey(link ir.LinkID) EntryKey { return EntryKey{kind: entryLink, number: uint32(link &^ 1)} }

// NewApplicationKey returns the key of the entry of the application called name.
func NewApplicationKey(name string) EntryKey { return EntryKey{kind: entryApplication, name: name} }

// NewEpochKey returns the key of the entry of one epoch of the key set called keySetName.
func NewEpochKey(keySetName string, epochNumber uint32) EntryKey {
	return EntryKey{kind: entryEpoch, name: keySetName, number: epochNumber}
}

func (k EntryKey) encode() []byte {
	return wire.AppendUint(wire.AppendBytes([]byte{byte(k.kind)}, k.name), k.number)
}

// computePath returns the entry's position in the tree. The first two bytes give each kind, and
// nearly each key set, its own subtree, so that changes to it do not lengthen the other paths.
func (k EntryKey) computePath() ir.Hash {
	path := sha256.Sum256(k.encode())
	path[0], path[1] = byte(k.kind), sha256.Sum256([]byte(k.name))[0]
	return path
}

// listEntryKeys returns the keys of the entries of records.
func listEntryKeys(records *Records) (keys []EntryKey) {
	for index := range records.Ledgers {
		keys = append(keys, NewLedgerKey(records.Ledgers[index].ID))
	}
	for _, link := range records.Links {
		keys = append(keys, NewLinkKey(link.ID))
	}
	for index := range records.Applications {
		keys = append(keys, NewApplicationKey(records.Applications[index].Name))
	}
	for _, keySet := range records.KeySets {
		for index := range keySet.Epochs {
			keys = append(keys, NewEpochKey(keySet.Name, uint32(index+1)))
		}
	}
	return keys
}

// encodeEntry returns the entry with key, which starts with that key, or nil if there is none.
func (r *Registry) encodeEntry(key EntryKey) []byte {
	switch key.kind {
	case entryLedger:
		if ledger := r.ledgers.get(ir.LedgerID(key.number)); ledger != nil {
			return wire.AppendBytes(wire.AppendBytes(key.encode(), ledger.Name), ledger.Validators)
		}
	case entryLink:
		if profile := r.profiles.get(ir.LinkID(key.number)); profile != nil {
			return appendLink(key.encode(), profile.Link)
		}
	case entryApplication:
		if application := r.applications[key.name]; application != nil {
			return application.Policy.Append(key.encode())
		}
	case entryEpoch:
		if keySet := r.keySets[key.name]; keySet != nil && keySet.GetEpoch(key.number) != nil {
			epoch := keySet.GetEpoch(key.number)
			return wire.AppendBool(wire.AppendUint(appendSigners(key.encode(), epoch), epoch.ValidUntil), epoch.Revoked)
		}
	}
	return nil
}

// entries is a set of decoded entries. The records have only the fields of their entries.
type entries struct {
	ledgers      map[ir.LedgerID]*Ledger
	links        map[ir.LinkID]*Link
	applications map[string]*Application
	epochs       map[EntryKey]*Epoch
}

func newEntries() *entries {
	return &entries{
		ledgers: map[ir.LedgerID]*Ledger{}, links: map[ir.LinkID]*Link{},
		applications: map[string]*Application{}, epochs: map[EntryKey]*Epoch{},
	}
}

// readEntry adds the next entry of reader and returns its key.
func (e *entries) readEntry(reader *wire.Reader) EntryKey {
	key := EntryKey{kind: entryKind(reader.Byte()), name: readText(reader), number: reader.Uint32()}
	switch ledger, link := ir.LedgerID(key.number&ir.MaxLedgerID), ir.LinkID(key.number); {
	case key == NewLedgerKey(ledger):
		e.ledgers[ledger] = &Ledger{ID: ledger, Name: readText(reader), Validators: readText(reader)}
	case key == NewLinkKey(link) && !link.IsSettlement():
		e.links[link] = readLink(reader, link)
	case key == NewApplicationKey(key.name):
		e.applications[key.name] = &Application{Name: key.name, Policy: readPolicy(reader)}
	case key.kind == entryEpoch && key.number > 0:
		epoch := readSigners(reader)
		if epoch == nil {
			reader.Fail("epoch without keys")
			break
		}
		epoch.ValidUntil, epoch.Revoked = ir.ReadTime(reader), reader.Bool()
		e.epochs[key] = epoch
	default:
		reader.Fail("invalid entry key of kind %d with number %d", key.kind, key.number)
	}
	return key
}

func appendLink(buffer []byte, link *Link) []byte {
	buffer = wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, link.Between[0]), link.Between[1]), link.Protocol)
	buffer = wire.AppendBool(wire.AppendUint(buffer, link.ChallengeWindow), link.Removed)
	for _, names := range link.KeySets {
		buffer = wire.AppendUint(buffer, len(names))
		for _, role := range slices.Sorted(maps.Keys(names)) {
			buffer = wire.AppendBytes(wire.AppendBytes(buffer, role), names[role])
		}
	}
	return buffer
}

func readLink(reader *wire.Reader, id ir.LinkID) *Link {
	link := &Link{
		ID:              id,
		Between:         [2]ir.LedgerID{ir.ReadLedgerID(reader), ir.ReadLedgerID(reader)},
		Protocol:        readText(reader),
		ChallengeWindow: ir.Duration(reader.Bounded(uint64(MaxWindow))),
		Removed:         reader.Bool(),
		KeySets:         [2]map[string]string{{}, {}},
	}
	for _, names := range link.KeySets {
		for range reader.Count(1) {
			role := readText(reader)
			names[role] = readText(reader)
		}
	}
	return link
}

// appendSigners appends the keys and the threshold of epoch, which may be nil.
func appendSigners(buffer []byte, epoch *Epoch) []byte {
	if epoch == nil || len(epoch.Keys) == 0 {
		return append(buffer, 0)
	}
	buffer = wire.AppendUint(buffer, len(epoch.Keys))
	for _, key := range epoch.Keys {
		buffer = append(buffer, key[:]...)
	}
	return wire.AppendUint(buffer, epoch.Threshold)
}

// readSigners reads what appendSigners wrote.
func readSigners(reader *wire.Reader) *Epoch {
	keys := make([]ir.PublicKey, reader.Bounded(ir.MaxSigners))
	if len(keys) == 0 {
		return nil
	}
	for index := range keys {
		keys[index] = reader.Hash()
	}
	threshold := int(reader.Bounded(uint64(len(keys))))
	if threshold == 0 {
		reader.Fail("threshold 0")
	}
	return &Epoch{Keys: keys, Threshold: threshold}
}

// readPolicy reads the encoding of an ir.Policy without the bounds of a message's header, which do
// not apply to the policy of an application.
func readPolicy(reader *wire.Reader) (policy ir.Policy) {
	for range reader.Count(1) {
		policy.Protocols = append(policy.Protocols, readText(reader))
	}
	policy.MinThreshold, policy.MaxHops = reader.Byte(), reader.Byte()
	for range reader.Count(1) {
		policy.ExcludedLedgers = append(policy.ExcludedLedgers, ir.LedgerID(reader.Bounded(math.MaxUint16)))
	}
	return policy
}

func readText(reader *wire.Reader) string {
	text := reader.Blob()
	if !utf8.Valid(text) {
		reader.Fail("text is not valid UTF-8")
	}
	return string(text)
}
