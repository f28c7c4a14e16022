// Package seqset has the compact records that both ends of a stream keep by sequence: sets, verdicts and digests.
// The names of their exported fields are a disk format.
package seqset

import (
	"encoding/base64"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
)

// Set is a compressed set of sequences. The zero value is empty. Methods that a roaring64.Bitmap has mean the same.
//
// Most sets are empty, or one run that grows at its end and shrinks at its start. Those need no bitmap, whose
// lookup takes five dependent loads that each miss the CPU cache.
type Set struct {
	// The set is the count sequences from first on, unless bitmap is not nil. count is then 0, and bitmap not empty.
	first, count uint64
	bitmap       *roaring64.Bitmap
}

// GetBitmap returns the sequences, which the caller must not change.
func (s *Set) GetBitmap() *roaring64.Bitmap {
	if s.bitmap != nil {
		return s.bitmap
	}
	bitmap := roaring64.New()
	if s.count > 0 {
		last := s.first + s.count - 1 // The end of the run may overflow.
		bitmap.AddRange(s.first, last)
		bitmap.Add(last)
	}
	return bitmap
}

func (s *Set) changeBitmap(change func(*roaring64.Bitmap)) {
	*s = Set{bitmap: s.GetBitmap()}
	if change(s.bitmap); s.bitmap.IsEmpty() {
		s.bitmap = nil
	}
}

// compact drops a bitmap that has one run.
func (s *Set) compact() {
	if s.bitmap != nil && s.Maximum()-s.Minimum() == s.GetCardinality()-1 {
		*s = Set{first: s.Minimum(), count: s.GetCardinality()}
	}
}

// IsEmpty reports whether the set has no sequence.
func (s *Set) IsEmpty() bool { return s.count == 0 && s.bitmap == nil }

// IsZero lets the JSON option omitzero omit every empty set.
func (s *Set) IsZero() bool { return s.IsEmpty() }

// Contains reports whether the set has sequence.
func (s *Set) Contains(sequence uint64) bool {
	return sequence-s.first < s.count || s.bitmap != nil && s.bitmap.Contains(sequence)
}

// GetCardinality returns the number of sequences.
func (s *Set) GetCardinality() uint64 {
	if s.bitmap != nil {
		return s.bitmap.GetCardinality()
	}
	return s.count
}

// Minimum returns the lowest sequence of a set that is not empty.
func (s *Set) Minimum() uint64 {
	if s.count > 0 {
		return s.first
	}
	return s.GetBitmap().Minimum()
}

// Maximum returns the highest sequence of a set that is not empty.
func (s *Set) Maximum() uint64 {
	if s.count > 0 {
		return s.first + s.count - 1
	}
	return s.GetBitmap().Maximum()
}

// Rank returns the number of sequences up to sequence.
func (s *Set) Rank(sequence uint64) uint64 {
	switch {
	case s.bitmap != nil:
		return s.bitmap.Rank(sequence)
	case s.count == 0 || sequence < s.first:
		return 0
	}
	return min(sequence-s.first, s.count-1) + 1
}

// Select returns the sequence that has index lower ones.
func (s *Set) Select(index uint64) (uint64, error) {
	if index < s.count {
		return s.first + index, nil
	}
	return s.GetBitmap().Select(index)
}

// Add adds sequence.
func (s *Set) Add(sequence uint64) { s.CheckedAdd(sequence) }

// CheckedAdd adds sequence, and reports whether it is new.
func (s *Set) CheckedAdd(sequence uint64) (isNew bool) {
	switch {
	case s.IsEmpty():
		*s = Set{first: sequence, count: 1}
	case s.count > 0 && sequence > s.first && sequence-s.first == s.count:
		s.count++
	case sequence-s.first < s.count:
		return false
	default:
		*s = Set{bitmap: s.GetBitmap()}
		return s.bitmap.CheckedAdd(sequence)
	}
	return true
}

// Remove removes sequence.
func (s *Set) Remove(sequence uint64) { s.CheckedRemove(sequence) }

// CheckedRemove removes sequence, and reports whether the set had it.
func (s *Set) CheckedRemove(sequence uint64) (wasPresent bool) {
	switch {
	case s.count > 0 && sequence == s.first:
		s.first, s.count = s.first+1, s.count-1
		return true
	case s.bitmap != nil || s.Contains(sequence):
		s.changeBitmap(func(bitmap *roaring64.Bitmap) { wasPresent = bitmap.CheckedRemove(sequence) })
	}
	return wasPresent
}

// AddRange adds the sequences in [first, end).
func (s *Set) AddRange(first, end uint64) {
	s.changeBitmap(func(bitmap *roaring64.Bitmap) { bitmap.AddRange(first, end) })
}

// RemoveRange removes the sequences in [first, end).
func (s *Set) RemoveRange(first, end uint64) {
	switch {
	case s.bitmap != nil || s.count > 0 && first > s.first:
		s.changeBitmap(func(bitmap *roaring64.Bitmap) { bitmap.RemoveRange(first, end) })
	case end > s.first:
		removedCount := min(end-s.first, s.count)
		s.first, s.count = s.first+removedCount, s.count-removedCount
	}
}

// Or adds the sequences of other.
func (s *Set) Or(other *Set) {
	if !other.IsEmpty() {
		s.changeBitmap(func(bitmap *roaring64.Bitmap) { bitmap.Or(other.GetBitmap()) })
	}
}

// And keeps only the sequences of other.
func (s *Set) And(other *Set) {
	s.changeBitmap(func(bitmap *roaring64.Bitmap) { bitmap.And(other.GetBitmap()) })
}

// AndNot removes the sequences of other.
func (s *Set) AndNot(other *Set) {
	s.changeBitmap(func(bitmap *roaring64.Bitmap) { bitmap.AndNot(other.GetBitmap()) })
}

// Clear removes all sequences.
func (s *Set) Clear() { *s = Set{} }

// Clone returns a copy that shares no memory with the set.
func (s *Set) Clone() *Set {
	clone := *s
	if s.bitmap != nil {
		clone.bitmap = s.bitmap.Clone()
	}
	return &clone
}

// MarshalText implements encoding.TextMarshaler. It also compacts the set's memory.
func (s *Set) MarshalText() ([]byte, error) {
	if s.IsEmpty() {
		return nil, nil
	}
	s.compact()
	bitmap := s.GetBitmap()
	bitmap.RunOptimize()
	encoded, err := bitmap.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, encoded), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(encoded) == 0 {
		return err
	}
	if s.changeBitmap(func(bitmap *roaring64.Bitmap) { err = bitmap.UnmarshalBinary(encoded) }); err == nil {
		s.compact()
	}
	return err
}

// List returns up to limit sequences from first on, in order.
func (s *Set) List(first uint64, limit int) (sequences []uint64) {
	if s.bitmap == nil {
		for offset := first - min(first, s.first); offset < s.count && len(sequences) < limit; offset++ {
			sequences = append(sequences, s.first+offset)
		}
		return sequences
	}
	iterator := s.bitmap.Iterator()
	for iterator.AdvanceIfNeeded(first); iterator.HasNext() && len(sequences) < limit; {
		sequences = append(sequences, iterator.Next())
	}
	return sequences
}

// removeRun removes first, which is in the set, with its consecutive successors, and returns the
// sequence after them. It bisects, because one late message can precede billions of others.
func (s *Set) removeRun(first uint64) (end uint64) {
	end = first + 1
	if s.Contains(end) {
		firstRank := s.Rank(first)
		end = persist.SearchQueueFromStart(end, s.Maximum()+1, func(sequence uint64) bool {
			return s.Rank(sequence)-firstRank < sequence-first
		})
	}
	s.RemoveRange(first, end)
	return end
}
