package apphost

import (
	"bytes"
	"fmt"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

// migrationStepWork bounds what one block does to convert or delete one application's old state: about
// a thousand small keys.
const migrationStepWork = 512 << 10

// stateMigration copies an application's state, converted, into the keyspace of its next version.
//
// The active version keeps serving, and its writes below Cursor are converted at once. The new keyspace
// thus always holds exactly the conversion of the keys below Cursor, and a failure loses nothing.
type stateMigration struct {
	Keyspace uint64
	// RegistryVersion is the registry's version at the start. It fixes the function for the whole migration.
	RegistryVersion uint32
	// Cursor is the lowest key that is not converted yet.
	Cursor   []byte
	KeyCount uint64
	// extraWork is what the current block wrote from Cursor on. The step grows by it, so that it outruns any load.
	extraWork int
}

// obsoleteKeyspace is a keyspace whose keys below Cursor are deleted.
type obsoleteKeyspace struct {
	Keyspace uint64
	Cursor   []byte
}

type keyValue struct{ key, value []byte }

func (p keyValue) getWork() int { return block.KeyWork + len(p.key) + len(p.value) }

// getNextKey returns the lowest key after the pair's.
func (p keyValue) getNextKey() []byte { return append(bytes.Clone(p.key), 0) }

// readPairs returns the pairs from start on, until their work has reached limit.
func readPairs(store protocol.Store, start []byte, limit int) (pairs []keyValue) {
	store.Scan(start, nil, func(key, value []byte) bool {
		pairs = append(pairs, keyValue{key: bytes.Clone(key), value: bytes.Clone(value)})
		limit -= pairs[len(pairs)-1].getWork()
		return limit > 0
	})
	return pairs
}

// getMigrateFunc returns the running migration's function: the newest activated correction, or else the original.
func (a *Application) getMigrateFunc() app.MigrateFunc {
	next := a.state.Version + 1
	for number := a.state.Migration.RegistryVersion; number > next; number-- {
		if corrected := app.GetVersion(a.versions[number]).CorrectedMigrations[next]; corrected != nil {
			return corrected
		}
	}
	return app.GetVersion(a.versions[next]).Migrate
}

// continueMigration does one block's step, and reports whether the state is now that of the next version.
func (h *Host) continueMigration(a *Application) bool {
	state := a.state
	if !a.needsMigration() {
		return true
	}
	if state.Migration == nil {
		state.LastKeyspace++
		state.Migration = &stateMigration{
			Keyspace: state.LastKeyspace, RegistryVersion: h.block.Registry.GetApplication(a.name).GetVersion(),
		}
	}
	migration := state.Migration
	remaining := migrationStepWork
	extraWork := migration.extraWork
	migration.extraWork = 0
	for _, pair := range readPairs(a.store, migration.Cursor, remaining+extraWork) {
		written, err := h.addConverted(a, pair)
		if err != nil {
			a.abortMigration(pair.key, err)
			return false
		}
		migration.Cursor = pair.getNextKey()
		migration.KeyCount++
		if extraWork > 0 {
			extraWork -= pair.getWork()
		} else if remaining -= pair.getWork() + written; remaining <= 0 {
			break
		}
	}
	if len(readPairs(a.store, migration.Cursor, 1)) > 0 {
		a.store.Prefetch(migration.Cursor, nil, migrationStepWork/block.KeyWork)
		return false
	}
	state.Obsolete = append(state.Obsolete, obsoleteKeyspace{Keyspace: state.Keyspace})
	state.Keyspace, state.Migration = migration.Keyspace, nil
	return true
}

func (a *Application) abortMigration(key []byte, err error) {
	state := a.state
	state.Obsolete = append(state.Obsolete, obsoleteKeyspace{Keyspace: state.Migration.Keyspace})
	text := fmt.Sprintf("the migration to version %d failed at key %.200q: %v", state.Version+1, key, err)
	state.Migration, state.MigrationError = nil, ir.TruncateText(text, ir.MaxResultSize)
}

// convertPair returns the next version's pairs for one of the active version. An empty value has none.
func (h *Host) convertPair(a *Application, pair keyValue) (converted []keyValue, err error) {
	if len(pair.value) == 0 {
		return nil, nil
	}
	_, err = h.callApplicationCode(a, func() ([]byte, error) {
		return nil, a.getMigrateFunc()(string(pair.key), bytes.Clone(pair.value), func(key string, value []byte) {
			if len(value) > 0 {
				converted = append(converted, keyValue{key: []byte(key), value: bytes.Clone(value)})
			}
		})
	})
	return converted, err
}

// addConverted stores the conversion of pair, and returns the work of the writes.
func (h *Host) addConverted(a *Application, pair keyValue) (work int, err error) {
	converted, err := h.convertPair(a, pair)
	if err != nil {
		return 0, err
	}
	target := a.openKeyspace(h.block.Store, a.state.Migration.Keyspace)
	for _, added := range converted {
		if target.Get(added.key) != nil {
			return 0, fmt.Errorf("the new key %.200q is set twice", added.key)
		}
		target.Set(added.key, added.value)
		h.block.Effects.Write(wire.AppendBytes(wire.AppendBytes(nil, added.key), added.value))
		work += added.getWork()
	}
	requests, err := h.listBlockRequests(a, converted)
	h.storeBlockRequests(requests)
	return work + len(requests)*block.KeyWork, err
}

// listBlockRequests returns the times of the blocks that the next version needs for its pairs.
func (h *Host) listBlockRequests(a *Application, pairs []keyValue) (times []ir.Time, err error) {
	getDeadline := app.GetVersion(a.versions[a.state.Version+1]).GetDeadline
	if getDeadline == nil {
		return nil, nil
	}
	_, err = h.callApplicationCode(a, func() ([]byte, error) {
		for _, pair := range pairs {
			times = h.appendBlockRequest(times, getDeadline(string(pair.key), bytes.Clone(pair.value)))
		}
		return nil, nil
	})
	return times, err
}

// mirrorWrites applies a handler's writes to a running migration, before they change the active keyspace.
func (h *Host) mirrorWrites(a *Application, writes *persist.OverlayStore) {
	migration := a.state.Migration
	var changed []keyValue
	writes.Writes.Scan(func(key string, value []byte) bool {
		if pair := (keyValue{key: []byte(key), value: value}); key < string(migration.Cursor) {
			changed = append(changed, pair)
		} else {
			migration.extraWork += pair.getWork()
		}
		return true
	})
	// All deletions come first, because a new key may pass from one old key to another.
	target := a.openKeyspace(h.block.Store, migration.Keyspace)
	for _, pair := range changed {
		outdated, err := h.convertPair(a, keyValue{key: pair.key, value: a.store.Get(pair.key)})
		if err != nil {
			a.abortMigration(pair.key, err)
			return
		}
		for _, removed := range outdated {
			target.Delete(removed.key)
			h.block.Work.AddWork(removed.getWork())
		}
	}
	for _, pair := range changed {
		written, err := h.addConverted(a, pair)
		if err != nil {
			a.abortMigration(pair.key, err)
			return
		}
		h.block.Work.AddWork(written)
	}
}

func (a *Application) deleteObsoleteKeys(store statemachine.Store) {
	if len(a.state.Obsolete) == 0 {
		return
	}
	obsolete := &a.state.Obsolete[0]
	keyspace := a.openKeyspace(store, obsolete.Keyspace)
	pairs := readPairs(keyspace, obsolete.Cursor, migrationStepWork)
	if len(pairs) == 0 {
		a.state.Obsolete = a.state.Obsolete[1:]
		return
	}
	for _, pair := range pairs {
		keyspace.Delete(pair.key)
	}
	obsolete.Cursor = pairs[len(pairs)-1].getNextKey()
}
