// Package streamrules has the limits, intervals and notices on which a stream's source and destination must agree.
package streamrules

import (
	"bytes"
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// AcknowledgementInterval is the least time between a stream's acknowledgements. Those of later
// attempts follow at the next timer, because the source waits for them. Each acknowledgement costs
// signature checks on its whole path, and a longer interval delays outcome callbacks (journal/decisions/scheduling.md).
const AcknowledgementInterval = 2 * ir.Second

// GetAcknowledgementInterval adds at most a fortieth of the floor, which the source's round trip allows for.
// On a slow path, that saves acknowledgements at a small relative delay.
func GetAcknowledgementInterval(current *registry.Registry, path ir.Path) ir.Duration {
	return AcknowledgementInterval * (1 + routing.GetFloor(current, path)/(40*AcknowledgementInterval))
}

// DropNotice is the outcome with which an acknowledgement names dropped messages.
var DropNotice = ir.Outcome{Verdict: ir.VerdictDeferred, Result: []byte{1}}

// StorageNotice is the outcome with which an acknowledgement names messages that wait for a predecessor or a budget.
// Both ends need rules version 4.
var StorageNotice = ir.Outcome{Verdict: ir.VerdictDeferred, Result: []byte{2}}

// AbsenceNotice is the outcome with which an acknowledgement names messages that no longer wait at the destination.
// Both ends need rules version 5.
var AbsenceNotice = ir.Outcome{Verdict: ir.VerdictDeferred, Result: []byte{3}}

// HasRulesV5 reports whether both ends of stream have rules version 5.
func HasRulesV5(context *block.Context, stream ir.Stream) bool {
	return !context.HasRulesV1() && context.Registry.GetLedger(stream.Source).HasRulesV5() &&
		context.Registry.GetLedger(stream.Destination).HasRulesV5()
}

// IsAbsenceNotice reports whether outcome is AbsenceNotice under the rules of the current block.
func IsAbsenceNotice(context *block.Context, outcome ir.Outcome) bool {
	return outcome.Verdict == AbsenceNotice.Verdict && bytes.Equal(outcome.Result, AbsenceNotice.Result) &&
		context.HasRulesV5()
}

// IsDropNotice reports whether outcome is DropNotice under the rules of the current block.
func IsDropNotice(context *block.Context, outcome ir.Outcome) bool {
	return outcome.Verdict == DropNotice.Verdict && bytes.Equal(outcome.Result, DropNotice.Result) &&
		context.HasRulesV3()
}

// MaxSequenceLead bounds a sequence by its stream's number of verdicts, which keeps the bitmaps dense.
const MaxSequenceLead = 1 << 32

// MaxAdvancedSequence bounds ir.AdvanceStream.Next, so that no later sequence overflows.
const MaxAdvancedSequence = 1 << 62

// ResultOverhead is the size that a stored result counts for its key.
const ResultOverhead = 32

// ReleaseDigests does not count the sequences that a restored source skipped as settled messages. They would
// release the digests of the lost blocks' messages, which the operator is about to reconcile.
func ReleaseDigests(context *block.Context, digests *seqset.DigestLog, source ir.LedgerID, settled uint64) {
	retainedCount := cmp.Or(context.Bounds.RetainedDigests, seqset.RetainedDigests)
	if settled%ir.IncarnationSpan >= retainedCount || context.GetSequenceOffset(source, settled) == 0 {
		digests.ReleaseBeyond(settled, retainedCount)
	}
}

// IsOrderedV1 reports whether header is that of an ordered message which names no predecessor.
func IsOrderedV1(header *ir.Header) bool {
	return header.ChannelSequence > 0 && header.Extension.ApplicationVersion == 0
}

// MaxChannelsV1 bounds the counters per source. A source opened no more, so only its stolen keys reach the limit.
// It is a variable for tests.
var MaxChannelsV1 uint64 = 1 << 22

// ReadClaimedID returns the ID at the start of an encoded header, or zero if it is malformed.
func ReadClaimedID(header []byte) ir.MessageID {
	reader := wire.NewReader(header)
	if id := ir.ReadMessageID(reader); reader.Err() == nil {
		return id
	}
	return ir.MessageID{}
}
