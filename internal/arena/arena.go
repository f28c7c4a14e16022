// Package arena reuses the memory of values that all become garbage at one known moment.
package arena

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

const (
	// The size of an Arena's chunks doubles from minChunkBytes, up to maxDoublingCount times.
	minChunkBytes, maxDoublingCount = 2 << 10, 6
	// maxRetainedChunks bounds the memory that an Arena keeps after Reset to about 1.4 MiB.
	maxRetainedChunks = 16
)

// IsPoisoning makes Reset zero all elements, so that a later use of one fails at once. It is for tests: the elements
// have left the CPU cache by then, so it costs about what the reuse saves.
var IsPoisoning atomic.Bool

// Arena allocates elements that are valid until its next Reset. The zero value is ready for use. It is not safe for
// concurrent use.
type Arena[T any] struct {
	chunks []chunk[T]
	// current is the index of the first chunk that may have room, or len(chunks).
	current int
}

// chunk has usedCount elements in use. Those from there to dirtyCount are from before the last Reset.
type chunk[T any] struct {
	elements              []T
	usedCount, dirtyCount int
}

// Allocate returns count zero elements. A nil Arena takes them from the heap, where they stay valid.
func (a *Arena[T]) Allocate(count int) []T {
	if a == nil || count == 0 || count > getChunkLength[T](maxDoublingCount) {
		return make([]T, count)
	}
	for ; ; a.current++ {
		if a.current == len(a.chunks) {
			a.chunks = append(a.chunks, chunk[T]{elements: make([]T, max(count, getChunkLength[T](a.current)))})
		}
		if c := &a.chunks[a.current]; c.usedCount+count <= len(c.elements) {
			c.usedCount += count
			allocated := slices.Clip(c.elements[c.usedCount-count : c.usedCount])
			clear(allocated)
			return allocated
		}
	}
}

// AllocateOne is Allocate of one element.
func (a *Arena[T]) AllocateOne() *T { return &a.Allocate(1)[0] }

func getChunkLength[T any](index int) int {
	return minChunkBytes << min(index, maxDoublingCount) / int(unsafe.Sizeof(*new(T)))
}

// Reset invalidates all elements. What they refer to stays reachable until the next Reset at the latest.
func (a *Arena[T]) Reset() {
	a.chunks, a.current = slices.Delete(a.chunks, min(len(a.chunks), maxRetainedChunks), len(a.chunks)), 0
	for index := range a.chunks {
		c := &a.chunks[index]
		if IsPoisoning.Load() {
			clear(c.elements[:c.usedCount])
		}
		clear(c.elements[c.usedCount:max(c.usedCount, c.dirtyCount)])
		c.usedCount, c.dirtyCount = 0, c.usedCount
	}
}
