package collections

// maxRetainedCount bounds the elements that an Arena keeps after Reset.
const maxRetainedCount = 1 << 12

// Arena allocates elements that all have the same lifetime, and reuses their memory. The zero value is ready for use.
type Arena[T any] struct {
	// memory has the elements in use. Its spare capacity is zero values.
	memory []T
}

// Allocate returns count zero elements, which are valid until Reset.
func (a *Arena[T]) Allocate(count int) []T {
	if len(a.memory)+count > cap(a.memory) {
		a.memory = make([]T, 0, max(count, min(2*cap(a.memory), maxRetainedCount)))
	}
	start := len(a.memory)
	a.memory = a.memory[:start+count]
	return a.memory[start : start+count : start+count]
}

// Reset zeroes the elements that it will reuse, so a use after it changes a block's digest at once.
func (a *Arena[T]) Reset() {
	if a.memory = ResetSlice(a.memory); cap(a.memory) > maxRetainedCount {
		a.memory = nil
	}
}
