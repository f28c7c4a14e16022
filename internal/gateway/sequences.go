package gateway

import (
	"encoding/base64"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// sequenceSet is a compressed set of sequences. The zero value is empty.
type sequenceSet struct{ roaring64.Bitmap }

// MarshalText implements encoding.TextMarshaler.
func (s *sequenceSet) MarshalText() ([]byte, error) {
	if s.IsEmpty() {
		return nil, nil
	}
	s.RunOptimize()
	encoded, err := s.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, encoded), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *sequenceSet) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(encoded) == 0 {
		return err
	}
	return s.UnmarshalBinary(encoded)
}

// list returns up to limit sequences from first on, in order.
func (s *sequenceSet) list(first uint64, limit int) (sequences []uint64) {
	iterator := s.Iterator()
	for iterator.AdvanceIfNeeded(first); iterator.HasNext() && len(sequences) < limit; {
		sequences = append(sequences, iterator.Next())
	}
	return sequences
}
