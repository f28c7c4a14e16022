package gateway

import "sort"

// searchQueue returns the first index in [first, next) at which isReached holds, or next. isReached
// must be monotonic.
func searchQueue(first, next uint64, isReached func(index uint64) bool) uint64 {
	return first + uint64(sort.Search(int(next-first), func(offset int) bool { return isReached(first + uint64(offset)) }))
}

// searchQueueFromStart is searchQueue as an exponential search. If the result is near first, it
// reads only the oldest records.
func searchQueueFromStart(first, next uint64, isReached func(index uint64) bool) uint64 {
	for step := uint64(1); step <= next-first; step *= 2 {
		if isReached(first + step - 1) {
			return searchQueue(first, first+step-1, isReached)
		}
		first += step
	}
	return searchQueue(first, next, isReached)
}

// searchQueueFromEnd is searchQueue as an exponential search. If the result is near next, it reads
// only the newest records, which are in memory.
func searchQueueFromEnd(first, next uint64, isReached func(index uint64) bool) uint64 {
	for step := uint64(1); step <= next-first; step *= 2 {
		if !isReached(next - step) {
			return searchQueue(next-step+1, next, isReached)
		}
		next -= step
	}
	return searchQueue(first, next, isReached)
}
