package gateway

import (
	"bytes"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

// Bounds of a cachedStore: the number of keys, and the bytes of a key with its value.
const maxCachedKeys, maxCachedPairSize = 4096, 256

// cachedStore is a write-through cache of the short values that were read from a Store. Channels,
// producers and link states are read in every block, and a hash table finds them with fewer CPU
// cache misses than the Store's ordered indexes (journal/hot-path.md).
type cachedStore struct {
	statemachine.Store
	// values points to nil for a key that the Store does not have.
	values map[string]*[]byte
}

func newCachedStore(store statemachine.Store) *cachedStore {
	return &cachedStore{Store: store, values: map[string]*[]byte{}}
}

func (s *cachedStore) Get(key []byte) []byte {
	if cached := s.values[string(key)]; cached != nil {
		return *cached
	}
	value := s.Store.Get(key)
	if len(key)+len(value) <= maxCachedPairSize {
		if len(s.values) >= maxCachedKeys {
			clear(s.values)
		}
		s.values[string(key)] = &value
	}
	return value
}

func (s *cachedStore) Set(key, value []byte) {
	s.Store.Set(key, value)
	if len(key)+len(value) > maxCachedPairSize {
		delete(s.values, string(key))
	} else if cached := s.values[string(key)]; cached != nil {
		*cached = slices.Clip(bytes.Clone(value))
	}
}

func (s *cachedStore) Delete(key []byte) {
	s.Store.Delete(key)
	delete(s.values, string(key))
}
