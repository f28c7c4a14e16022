package destination

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// maxDecidedAboveGap is how many settled decisions may follow an undecided sequence that the source
// reports as settled. The source has skipped it, and the gap would keep the watermark from advancing.
const maxDecidedAboveGap = 1 << 16

// markUnknown gives ir.VerdictUnknown to each undecided sequence below next, which then never executes.
func (d *Destination) markUnknown(stream *inStream, next uint64) {
	stream.Decided.AddUnknown(1, next)
	d.recheckWaiting(stream)
}

// loadBoundOutcome returns what the destination may report about a decided sequence: the outcome and the
// digest that it binds. Only a decision under rules version 1 has an outcome without a digest.
func (d *Destination) loadBoundOutcome(stream *inStream, sequence uint64) (ir.Outcome, ir.Hash) {
	outcome, record := d.loadOutcome(stream, sequence), stream.Digests.FindRecord(sequence)
	// A forged watermark, or one from before a source's rollback, releases what the source still needs.
	mayHaveResult := record.HasResult || record.Sequence == 0 && d.mayLackUnboundResult(stream, outcome.Verdict)
	if record.Sequence == 0 && !stream.Unbound.Contains(sequence) || mayHaveResult && len(outcome.Result) == 0 {
		outcome = ir.Outcome{Verdict: ir.VerdictUnknown}
	}
	return outcome, record.Digest
}

// mayLackUnboundResult reports whether a decision under rules version 1 may have had a result that is released and
// that its source still needs. Nothing records which of them had one, and a restored source may have settled any.
func (d *Destination) mayLackUnboundResult(stream *inStream, verdict ir.Verdict) bool {
	return d.block.HasRulesV3() && verdict.IsExecuted() &&
		d.block.Registry.GetLedger(stream.Stream.Source).Incarnation > 0
}

// PruneDigests releases the digests of messages that settled long ago.
func (d *Destination) PruneDigests() {
	for _, stream := range d.state.InStreams {
		streamrules.ReleaseDigests(d.block, &stream.Digests, stream.Stream.Source, d.getReleaseWatermark(stream))
		if above := &stream.Decided.Above; above.Rank(stream.SourceSettled) > maxDecidedAboveGap {
			next, err := above.Select(maxDecidedAboveGap)
			persist.CheckStored(err)
			d.markUnknown(stream, next)
		}
	}
}

// MigrateOutcomes records which messages were decided under rules version 1.
func (d *Destination) MigrateOutcomes() {
	for _, stream := range d.state.InStreams {
		stream.Unbound = *stream.Decided.Above.Clone()
		stream.Unbound.AddRange(1, stream.Decided.Watermark+1)
		stream.SourceSettled = 0 // format 1 lacks it, so it depends on how many blocks the replica has replayed
	}
}

// IsStatusTrue reports whether the decisions prove claimed, which is a destination's status.
func (d *Destination) IsStatusTrue(claimed ir.Status) bool {
	sequence := claimed.ID.Sequence
	stream := d.inStreams.Get(claimed.ID.Stream)
	if stream == nil {
		return false
	}
	verdict := stream.Decided.Get(sequence)
	if claimed.Digest == (ir.Hash{}) {
		return stream.Unbound.Contains(sequence) && verdict == claimed.Verdict
	}
	digest, isRetained := stream.Digests.Get(sequence)
	if digest != claimed.Digest {
		verdict = ir.VerdictIDConflict
	}
	return isRetained && verdict == claimed.Verdict
}
