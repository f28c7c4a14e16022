package gateway

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/fallowmere/hopgate/protocol"
)

// prefixedStore is the part of a store whose keys have a prefix.
type prefixedStore struct {
	store  protocol.Store
	prefix []byte
}

func (s prefixedStore) Get(key []byte) []byte { return s.store.Get(slices.Concat(s.prefix, key)) }
func (s prefixedStore) Set(key, value []byte) { s.store.Set(slices.Concat(s.prefix, key), value) }
func (s prefixedStore) Delete(key []byte)     { s.store.Delete(slices.Concat(s.prefix, key)) }

// getLimit treats a nil end as the end of the prefix.
func (s prefixedStore) getLimit(end []byte) []byte {
	if end == nil {
		return getPrefixEnd(s.prefix)
	}
	return slices.Concat(s.prefix, end)
}

func (s prefixedStore) Prefetch(start, end []byte, count int) {
	protocol.PrefetchPairs(s.store, slices.Concat(s.prefix, start), s.getLimit(end), count)
}

func (s prefixedStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.store.Scan(slices.Concat(s.prefix, start), s.getLimit(end), func(key, value []byte) bool { return visit(key[len(s.prefix):], value) })
}

// overlayStore holds writes in memory on top of a base store, which it only reads.
type overlayStore struct {
	base protocol.Store
	// writes maps a deleted key to an empty value.
	writes btree.Map[string, []byte]
}

func (s *overlayStore) Get(key []byte) []byte {
	value, ok := s.writes.Get(string(key))
	switch {
	case !ok:
		return s.base.Get(key)
	case len(value) == 0:
		return nil
	}
	return value
}

func (s *overlayStore) Set(key, value []byte) { s.writes.Set(string(key), bytes.Clone(value)) }
func (s *overlayStore) Delete(key []byte)     { s.writes.Set(string(key), nil) }

// Scan merges the writes with the base. A nil end is no end.
func (s *overlayStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	writes := s.writes.Iter()
	hasWrite, proceed := writes.Seek(string(start)), true
	visitWritesBefore := func(limit []byte) {
		for ; proceed && hasWrite && (limit == nil || writes.Key() < string(limit)); hasWrite = writes.Next() {
			proceed = len(writes.Value()) == 0 || visit([]byte(writes.Key()), writes.Value())
		}
	}
	s.base.Scan(start, end, func(key, value []byte) bool {
		visitWritesBefore(key)
		if proceed && (!hasWrite || writes.Key() != string(key)) {
			proceed = visit(key, value)
		}
		return proceed
	})
	visitWritesBefore(end)
}
