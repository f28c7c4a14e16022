// Package collections has the operations on slices and maps that several parts of the gateway share.
package collections

import "slices"

// OpenEntry returns the value under key, and adds a zero one if there is none.
func OpenEntry[K comparable, V any](entries *map[K]*V, key K) *V {
	entry := (*entries)[key]
	if entry == nil {
		if *entries == nil {
			*entries = map[K]*V{}
		}
		entry = new(V)
		(*entries)[key] = entry
	}
	return entry
}

// AppendBounded returns a new list of the last maxCount elements of earlier and added.
func AppendBounded[T any](earlier []T, added T, maxCount int) []T {
	return slices.Concat(earlier[max(len(earlier)+1-maxCount, 0):], []T{added})
}

// ResetSlice empties slice for reuse, and drops the references in its elements.
func ResetSlice[T any](slice []T) []T { return slices.Delete(slice, 0, len(slice)) }

// GetRotated returns the element at index of elements rotated left by distance.
func GetRotated[T any](elements []T, index int, distance uint64) T {
	return elements[(distance+uint64(index))%uint64(len(elements))]
}
