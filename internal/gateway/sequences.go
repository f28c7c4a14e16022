package gateway

import (
	"encoding/base64"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fallowmere/hopgate/ir"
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

// verdictSet maps a stream's sequences to their verdicts, forever. It is the destination's replay
// state and the source's record of settled messages.
type verdictSet struct {
	// Watermark is the sequence up to which every message has a verdict.
	Watermark uint64
	// Above holds the sequences above Watermark that have one.
	Above sequenceSet
	// Others holds the sequences of each verdict but ir.VerdictExecuted.
	Others []*verdictSequences
}

type verdictSequences struct {
	Verdict   ir.Verdict
	Sequences sequenceSet
}

// get returns the verdict of sequence, or 0.
func (v *verdictSet) get(sequence uint64) ir.Verdict {
	if sequence == 0 || sequence > v.Watermark && !v.Above.Contains(sequence) {
		return 0
	}
	for _, other := range v.Others {
		if other.Sequences.Contains(sequence) {
			return other.Verdict
		}
	}
	return ir.VerdictExecuted
}

// hasAtLeast reports whether count or more sequences have a verdict.
func (v *verdictSet) hasAtLeast(count uint64) bool {
	return count <= v.Watermark || count-v.Watermark <= v.Above.GetCardinality()
}

// add records the verdict of a sequence that has none.
func (v *verdictSet) add(sequence uint64, verdict ir.Verdict) {
	if sequence == v.Watermark+1 {
		for v.Watermark++; v.Above.CheckedRemove(v.Watermark + 1); {
			v.Watermark++
		}
	} else {
		v.Above.Add(sequence)
	}
	if verdict == ir.VerdictExecuted {
		return
	}
	index := slices.IndexFunc(v.Others, func(other *verdictSequences) bool { return other.Verdict == verdict })
	if index < 0 {
		index = len(v.Others)
		v.Others = append(v.Others, &verdictSequences{Verdict: verdict})
	}
	v.Others[index].Sequences.Add(sequence)
}
