// Package share divides a limit among its owners, usually clients, so that one owner at its share
// leaves room for the others.
//
// An owner may hold three quarters of what the others leave. A single owner can thus use most of the
// limit, no owner has to be known in advance, and n owners that all need more converge on equal
// amounts with 1/(3n+1) of the limit free. The zero value of each type is empty, and the names of the
// exported fields are a disk format.
package share

import "math/bits"

// Get returns how much of limit one owner may hold while the others hold usedByOthers.
func Get(limit, usedByOthers uint64) uint64 {
	free := limit - min(limit, usedByOthers)
	return free - free/4
}

// Allows reports whether an owner that holds used, out of the total of all owners, may add amount.
// An owner that holds nothing may take all that is free, so any amount within limit passes some time.
func Allows(limit, total, used, amount uint64) bool {
	if used == 0 {
		return total+amount <= limit
	}
	return used+amount <= Get(limit, total-used)
}

// Quota is the amounts that the owners of one limit hold.
type Quota struct {
	Total uint64  `json:",omitempty"`
	Used  Amounts `json:",omitzero"`
}

// GetShare returns how much of limit owner may hold now.
func (q *Quota) GetShare(owner string, limit uint64) uint64 {
	return Get(limit, q.Total-q.Used.Get(owner))
}

// Allows reports whether owner may add amount.
func (q *Quota) Allows(owner string, amount, limit uint64) bool {
	return Allows(limit, q.Total, q.Used.Get(owner), amount)
}

// Add charges amount to owner, whatever its share.
func (q *Quota) Add(owner string, amount uint64) {
	if amount == 0 {
		return
	}
	q.Used.set(owner, q.Used.Get(owner)+amount)
	q.Total += amount
}

// Release gives back amount, or all that owner holds if that is less.
func (q *Quota) Release(owner string, amount uint64) {
	used := q.Used.Get(owner)
	q.Used.set(owner, used-min(amount, used))
	q.Total -= min(amount, used)
}

// Scale multiplies each amount by numerator / denominator, rounded down. No amount may overflow.
func (q *Quota) Scale(numerator, denominator uint64) {
	if q.Total == 0 || denominator == 0 {
		return
	}
	previous := *q
	*q = Quota{}
	for owner, used := range previous.Used.All() {
		high, low := bits.Mul64(used, numerator)
		scaled, _ := bits.Div64(high, low, denominator)
		q.Add(owner, scaled)
	}
}

// FindLargestOwner returns the owner that holds most, and the lowest name among equals.
func (q *Quota) FindLargestOwner() (largest string) {
	var maxUsed uint64
	for owner, used := range q.Used.All() {
		if used > maxUsed || used == maxUsed && owner < largest {
			largest, maxUsed = owner, used
		}
	}
	return largest
}
