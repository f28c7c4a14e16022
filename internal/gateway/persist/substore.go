package persist

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/fallowmere/hopgate/protocol"
)

// PrefixedStore is the part of a store whose keys have a prefix.
type PrefixedStore struct {
	Store protocol.Store
	// Prefix has the key of each Get, Set and Delete in its spare capacity, if that is sufficient.
	Prefix []byte
}

// Get implements protocol.Store.
func (s PrefixedStore) Get(key []byte) []byte { return s.Store.Get(append(s.Prefix, key...)) }

// Set implements protocol.Store.
func (s PrefixedStore) Set(key, value []byte) { s.Store.Set(append(s.Prefix, key...), value) }

// Delete implements protocol.Store.
func (s PrefixedStore) Delete(key []byte) { s.Store.Delete(append(s.Prefix, key...)) }

// getLimit treats a nil end as the end of the prefix.
func (s PrefixedStore) getLimit(end []byte) []byte {
	if end == nil {
		return GetPrefixEnd(s.Prefix)
	}
	return slices.Concat(s.Prefix, end)
}

// Prefetch implements the method of statemachine.Store.
func (s PrefixedStore) Prefetch(start, end []byte, count int) {
	protocol.PrefetchPairs(s.Store, slices.Concat(s.Prefix, start), s.getLimit(end), count)
}

// Scan implements protocol.Store.
func (s PrefixedStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(slices.Concat(s.Prefix, start), s.getLimit(end), func(key, value []byte) bool { return visit(key[len(s.Prefix):], value) })
}

// OverlayStore holds writes in memory on top of a base store, which it only reads.
type OverlayStore struct {
	Base protocol.Store
	// Writes maps a deleted key to an empty value.
	Writes btree.Map[string, []byte]
}

// Get implements protocol.Store.
func (s *OverlayStore) Get(key []byte) []byte {
	value, ok := s.Writes.Get(string(key))
	switch {
	case !ok:
		return s.Base.Get(key)
	case len(value) == 0:
		return nil
	}
	return value
}

// Set implements protocol.Store.
func (s *OverlayStore) Set(key, value []byte) { s.Writes.Set(string(key), bytes.Clone(value)) }

// Delete implements protocol.Store.
func (s *OverlayStore) Delete(key []byte) { s.Writes.Set(string(key), nil) }

// Scan merges the writes with the base. A nil end is no end.
func (s *OverlayStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	writes := s.Writes.Iter()
	hasWrite, proceed := writes.Seek(string(start)), true
	visitWritesBefore := func(limit []byte) {
		for ; proceed && hasWrite && (limit == nil || writes.Key() < string(limit)); hasWrite = writes.Next() {
			proceed = len(writes.Value()) == 0 || visit([]byte(writes.Key()), writes.Value())
		}
	}
	s.Base.Scan(start, end, func(key, value []byte) bool {
		visitWritesBefore(key)
		if proceed && (!hasWrite || writes.Key() != string(key)) {
			proceed = visit(key, value)
		}
		return proceed
	})
	visitWritesBefore(end)
}

// GetBase returns the final state, for protocol.GetFinalStore.
func (s *OverlayStore) GetBase() protocol.Store { return s.Base }
