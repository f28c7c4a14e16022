// Package seqset has the compact records that both ends of a stream keep by sequence: sets, verdicts and digests.
// The names of their exported fields are a disk format.
package seqset

import (
	"encoding/base64"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fallowmere/hopgate/internal/gateway/persist"
)

// Set is a compressed set of sequences. The zero value is empty.
type Set struct{ roaring64.Bitmap }

// IsZero lets the JSON option omitzero omit every empty set.
func (s *Set) IsZero() bool { return s.IsEmpty() }

// MarshalText implements encoding.TextMarshaler.
func (s *Set) MarshalText() ([]byte, error) {
	if s.IsEmpty() {
		return nil, nil
	}
	s.RunOptimize()
	encoded, err := s.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, encoded), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(encoded) == 0 {
		return err
	}
	return s.UnmarshalBinary(encoded)
}

// List returns up to limit sequences from first on, in order.
func (s *Set) List(first uint64, limit int) (sequences []uint64) {
	iterator := s.Iterator()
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
