package seqset

import (
	"slices"
	"sort"

	"github.com/fallowmere/hopgate/ir"
)

// VerdictSet maps a stream's sequences to their verdicts, forever. It is the destination's replay
// state and the source's record of settled messages.
type VerdictSet struct {
	// Watermark is the sequence up to which every message has a verdict.
	Watermark uint64
	// Above holds the sequences above Watermark that have one, except those in Unknown.
	Above Set
	// Others holds the sequences of each verdict but ir.VerdictExecuted and ir.VerdictUnknown.
	Others []*verdictSequences
	// Unknown is sorted and disjoint. At a source it holds the skipped sequences.
	Unknown []*UnknownRange `json:",omitempty"`
}

type verdictSequences struct {
	Verdict   ir.Verdict
	Sequences Set
}

// UnknownRange gives ir.VerdictUnknown to the sequences in [First, End), in constant space.
type UnknownRange struct {
	First, End uint64
	// Except holds those that had a verdict before.
	Except Set
}

// Get returns the verdict of sequence, or 0.
func (v *VerdictSet) Get(sequence uint64) ir.Verdict {
	if unknown := v.FindUnknown(sequence); unknown == nil {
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

// FindUnknown returns the range that covers sequence, or nil.
func (v *VerdictSet) FindUnknown(sequence uint64) *UnknownRange {
	if sequence >= v.GetUnknownEnd() {
		return nil
	}
	found := v.Unknown[sort.Search(len(v.Unknown), func(index int) bool { return v.Unknown[index].End > sequence })]
	if sequence < found.First {
		return nil
	}
	return found
}

// GetUnknownEnd returns the end of the last unknown range, or 0.
func (v *VerdictSet) GetUnknownEnd() uint64 {
	if len(v.Unknown) == 0 {
		return 0
	}
	return v.Unknown[len(v.Unknown)-1].End
}

// CountVerdicts returns the number of sequences with a verdict.
func (v *VerdictSet) CountVerdicts() uint64 {
	count := v.Watermark + v.Above.GetCardinality()
	for index := len(v.Unknown) - 1; index >= 0 && v.Unknown[index].First > v.Watermark; index-- {
		count += v.Unknown[index].End - v.Unknown[index].First
	}
	return count
}

// HasAtLeast reports whether count or more sequences have a verdict.
func (v *VerdictSet) HasAtLeast(count uint64) bool {
	return count <= v.Watermark || count <= v.CountVerdicts()
}

// Add records the verdict of a sequence that has none.
func (v *VerdictSet) Add(sequence uint64, verdict ir.Verdict) {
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

// AddUnknown gives ir.VerdictUnknown to each sequence in [first, end) that has no verdict and is
// above the earlier ranges.
func (v *VerdictSet) AddUnknown(first, end uint64) {
	added := &UnknownRange{First: max(first, v.Watermark+1, v.GetUnknownEnd()), End: end}
	if added.First >= end {
		return
	}
	if !v.Above.IsEmpty() && v.Above.Maximum() >= added.First { // never at a source, where the copy has no budget
		added.Except = *v.Above.Clone()
		v.Above.RemoveRange(added.First, end)
		added.Except.AndNot(&v.Above)
	}
	v.Unknown = append(v.Unknown, added)
	v.advanceWatermark()
}

func (v *VerdictSet) advanceWatermark() {
	for {
		if v.Above.Contains(v.Watermark + 1) {
			v.Watermark = v.Above.removeRun(v.Watermark+1) - 1
		} else if unknown := v.FindUnknown(v.Watermark + 1); unknown != nil {
			v.Watermark = unknown.End - 1
		} else {
			return
		}
	}
}
