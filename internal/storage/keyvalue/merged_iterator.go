package keyvalue

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"
)

// mergedIterator visits the pairs of the overlays and the database in key order. For equal keys
// the first overlay has priority, then the second.
type mergedIterator struct {
	overlays [2]*overlay
	keys     [2]btree.SetIter[string]
	isValid  [2]bool
	stored   *pebble.Iterator
	// hasStoredKey is set if stored is at key.
	hasStoredKey bool
	// key and value are the current pair. A nil value marks a deletion.
	key, value []byte
}

func (m *mergedIterator) seek(start []byte) {
	m.stored.First()
	for layer := range m.overlays {
		m.keys[layer] = m.overlays[layer].sortKeys().Iter()
		m.isValid[layer] = m.keys[layer].Seek(string(start))
	}
}

// advance moves to the next pair. It returns false at the end and after an error of stored.
func (m *mergedIterator) advance() bool {
	if m.hasStoredKey {
		m.stored.Next()
	}
	if m.stored.Error() != nil {
		return false
	}
	isFound := m.stored.Valid()
	if isFound {
		m.key, m.value = append(m.key[:0], m.stored.Key()[1:]...), m.stored.Value()
	}
	for layer := len(m.overlays) - 1; layer >= 0; layer-- {
		if keys := &m.keys[layer]; m.isValid[layer] && (!isFound || keys.Key() <= string(m.key)) {
			m.key, m.value, isFound = append(m.key[:0], keys.Key()...), m.overlays[layer].values[keys.Key()], true
		}
	}
	m.hasStoredKey = m.stored.Valid() && string(m.stored.Key()[1:]) == string(m.key)
	for layer := range m.overlays {
		if m.isValid[layer] && m.keys[layer].Key() == string(m.key) {
			m.isValid[layer] = m.keys[layer].Next()
		}
	}
	return isFound
}
