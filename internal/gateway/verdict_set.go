package gateway

import (
	"slices"
	"sort"

	"github.com/fallowmere/hopgate/ir"
)

// verdictSet maps a stream's sequences to their verdicts, forever. It is the destination's replay
// state and the source's record of settled messages.
type verdictSet struct {
	// Watermark is the sequence up to which every message has a verdict.
	Watermark uint64
	// Above holds the sequences above Watermark that have one, except those in Unknown.
	Above sequenceSet
	// Others holds the sequences of each verdict but ir.VerdictExecuted and ir.VerdictUnknown.
	Others []*verdictSequences
	// Unknown is sorted and disjoint. At a source it holds the skipped sequences.
	Unknown []*unknownRange `json:",omitempty"`
}

type verdictSequences struct {
	Verdict   ir.Verdict
	Sequences sequenceSet
}

// unknownRange gives ir.VerdictUnknown to the sequences in [First, End), in constant space.
type unknownRange struct {
	First, End uint64
	// Except holds those that had a verdict before.
	Except sequenceSet
}

// get returns the verdict of sequence, or 0.
func (v *verdictSet) get(sequence uint64) ir.Verdict {
	if unknown := v.findUnknown(sequence); unknown == nil {
		if sequence == 0 || sequence > v.Watermark && !v.Above.Contains(sequence) {
			return 0
		}
	} else if !unknown.Except.Contains(sequence) {
		return ir.VerdictUnknown
	}
	for _, other := range v.Others {
		if other.Sequences.Contains(sequence) {
			return other.Verdict
		}
	}
	return ir.VerdictExecuted
}

// findUnknown returns the range that covers sequence, or nil.
func (v *verdictSet) findUnknown(sequence uint64) *unknownRange {
	if sequence >= v.getUnknownEnd() {
		return nil
	}
	found := v.Unknown[sort.Search(len(v.Unknown), func(index int) bool { return v.Unknown[index].End > sequence })]
	if sequence < found.First {
		return nil
	}
	return found
}

// getUnknownEnd returns the end of the last unknown range, or 0.
func (v *verdictSet) getUnknownEnd() uint64 {
	if len(v.Unknown) == 0 {
		return 0
	}
	return v.Unknown[len(v.Unknown)-1].End
}

// countVerdicts returns the number of sequences with a verdict.
func (v *verdictSet) countVerdicts() uint64 {
	count := v.Watermark + v.Above.GetCardinality()
	for index := len(v.Unknown) - 1; index >= 0 && v.Unknown[index].First > v.Watermark; index-- {
		count += v.Unknown[index].End - v.Unknown[index].First
	}
	return count
}

// hasAtLeast reports whether count or more sequences have a verdict.
func (v *verdictSet) hasAtLeast(count uint64) bool {
	return count <= v.Watermark || count <= v.countVerdicts()
}

// add records the verdict of a sequence that has none.
func (v *verdictSet) add(sequence uint64, verdict ir.Verdict) {
	if sequence == v.Watermark+1 {
		v.Watermark++
		v.advanceWatermark()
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

// addUnknown gives ir.VerdictUnknown to each sequence in [first, end) that has no verdict and is
// above the earlier ranges.
func (v *verdictSet) addUnknown(first, end uint64) {
	added := &unknownRange{First: max(first, v.Watermark+1, v.getUnknownEnd()), End: end}
	if added.First >= end {
		return
	}
	if !v.Above.IsEmpty() && v.Above.Maximum() >= added.First { // never at a source, where the copy has no budget
		added.Except.Bitmap = *v.Above.Clone()
		v.Above.RemoveRange(added.First, end)
		added.Except.AndNot(&v.Above.Bitmap)
	}
	v.Unknown = append(v.Unknown, added)
	v.advanceWatermark()
}

func (v *verdictSet) advanceWatermark() {
	for {
		if v.Above.Contains(v.Watermark + 1) {
			v.Watermark = v.Above.removeRun(v.Watermark+1) - 1
		} else if unknown := v.findUnknown(v.Watermark + 1); unknown != nil {
			v.Watermark = unknown.End - 1
		} else {
			return
		}
	}
}
