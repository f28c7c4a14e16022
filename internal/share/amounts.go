package share

import (
	"encoding/json"
	"iter"
	"maps"
)

// Amounts maps owners to amounts above 0, and is a JSON object. Most limits have one owner at a time, and that one
// needs no map, whose lookup misses the CPU cache several times.
type Amounts struct {
	// first is the amount of firstOwner, who is not in others. It is 0 if there is no such owner.
	firstOwner string
	first      uint64
	others     map[string]uint64
}

// Get returns the amount of owner, or 0.
func (a Amounts) Get(owner string) uint64 {
	if a.first > 0 && a.firstOwner == owner {
		return a.first
	}
	return a.others[owner]
}

// set removes owner if amount is 0.
func (a *Amounts) set(owner string, amount uint64) {
	switch {
	case a.first > 0 && a.firstOwner == owner:
		a.first = amount
	case a.first == 0 || amount == 0:
		delete(a.others, owner)
		if amount > 0 {
			a.firstOwner, a.first = owner, amount
		}
	case a.others == nil:
		a.others = map[string]uint64{owner: amount}
	default:
		a.others[owner] = amount
	}
}

// Len returns the number of owners.
func (a Amounts) Len() int { return int(min(a.first, 1)) + len(a.others) }

// All yields the owners with their amounts in no particular order.
func (a Amounts) All() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		if a.first == 0 || yield(a.firstOwner, a.first) {
			maps.All(a.others)(yield)
		}
	}
}

// IsZero lets the JSON option omitzero omit an empty value.
func (a Amounts) IsZero() bool { return a.Len() == 0 }

// MarshalJSON implements json.Marshaler.
func (a Amounts) MarshalJSON() ([]byte, error) { return json.Marshal(maps.Collect(a.All())) }

// UnmarshalJSON implements json.Unmarshaler.
func (a *Amounts) UnmarshalJSON(encoded []byte) error {
	*a = Amounts{}
	return json.Unmarshal(encoded, &a.others)
}
