package registry

import (
	"maps"
	"slices"
)

// denseIDLimit bounds the IDs that an idMap keeps in its array, and so the memory that one high ID can take.
const denseIDLimit = 1 << 13

// idMap maps IDs to values. IDs are mostly assigned in order, so a look-up is mostly an array access. A missing ID has
// the zero value, and the zero idMap is empty.
type idMap[ID ~uint16 | ~uint32, V any] struct {
	dense  []V
	sparse map[ID]V
}

func (m *idMap[ID, V]) get(id ID) V {
	if uint64(id) < uint64(len(m.dense)) {
		return m.dense[id]
	}
	return m.sparse[id]
}

func (m *idMap[ID, V]) set(id ID, value V) {
	if id < denseIDLimit {
		m.dense = append(m.dense, make([]V, max(int(id)+1-len(m.dense), 0))...)
		m.dense[id] = value
		return
	}
	if m.sparse == nil {
		m.sparse = map[ID]V{}
	}
	m.sparse[id] = value
}

func (m *idMap[ID, V]) clone() idMap[ID, V] {
	return idMap[ID, V]{dense: slices.Clone(m.dense), sparse: maps.Clone(m.sparse)}
}

// listValues returns the values in any order, and may include the zero value for missing IDs.
func (m *idMap[ID, V]) listValues() []V {
	return slices.AppendSeq(slices.Clip(m.dense), maps.Values(m.sparse))
}
