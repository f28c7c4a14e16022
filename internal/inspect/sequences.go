package inspect

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fallowmere/hopgate/ir"
)

// Settlement has these fields of SourceStatus.
type Settlement struct {
	Digest     ir.Hash
	Verdict    ir.Verdict
	IsResolved bool
}

// Sequences is the sequences of a stream that have a verdict at one of its ends.
type Sequences struct {
	// The set has the sequences up to Watermark, those in Above, and Ranges as pairs of a first sequence and a count.
	Watermark uint64
	Above     *roaring64.Bitmap
	Ranges    []uint64
	// Count is the size of the set.
	Count uint64
	// Next is the sequence of the source's next message. At the destination it is 1.
	Next uint64
}
