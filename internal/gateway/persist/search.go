package persist

import "sort"

// SearchQueue returns the first index in [first, next) at which isReached holds, or next. isReached
// must be monotonic.
func SearchQueue(first, next uint64, isReached func(index uint64) bool) uint64 {
	return first + uint64(sort.Search(int(next-first), func(offset int) bool { return isReached(first + uint64(offset)) }))
}

// SearchQueueFromStart is SearchQueue as an exponential search. If the result is near first, it
// reads only the oldest records.
func SearchQueueFromStart(first, next uint64, isReached func(index uint64) bool) uint64 {
	for step := uint64(1); step <= next-first; step *= 2 {
		if isReached(first + step - 1) {
			return SearchQueue(first, first+step-1, isReached)
		}
		first += step
	}
	return SearchQueue(first, next, isReached)
}

// SearchQueueFromEnd is SearchQueue as an exponential search. If the result is near next, it reads
// only the newest records, which are in memory.
func SearchQueueFromEnd(first, next uint64, isReached func(index uint64) bool) uint64 {
	for step := uint64(1); step <= next-first; step *= 2 {
		if !isReached(next - step) {
			return SearchQueue(next-step+1, next, isReached)
		}
		next -= step
	}
	return SearchQueue(first, next, isReached)
}
