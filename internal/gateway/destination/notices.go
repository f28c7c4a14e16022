package destination

import (
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// reportDeferral answers an attempt whose message is deferred, or waits on a channel behind one that is.
func (d *Destination) reportDeferral(stream *inStream, attempt *ir.Attempt, header *ir.Header, reason waitReason) {
	deferred, isDeferred := &stream.Waiting.Deferred, reason == waitApplication
	if reason == waitPredecessor && !deferred.IsEmpty() {
		blocker, _ := d.getStalledChannel(header).findGap()
		isDeferred = deferred.Contains(blocker) || deferred.Contains(header.Extension.Predecessor)
	}
	if isDeferred {
		d.scheduleAcknowledgement(stream, attempt).Deferred.Add(header.ID.Sequence)
	}
}

// takeDeferralNotice removes one group's worth of sequences from Deferred or, once that is empty, from Dropped.
func (p *pendingAcknowledgement) takeDeferralNotice() (group ir.OutcomeGroup) {
	sequences, notice := &p.Deferred, ir.Outcome{Verdict: ir.VerdictDeferred}
	if sequences.IsEmpty() {
		sequences, notice = &p.Dropped, streamrules.DropNotice
	}
	for _, sequence := range sequences.List(0, ir.MaxCommitted) {
		sequences.Remove(sequence)
		group.Ranges = appendOutcome(group.Ranges, sequence, notice)
	}
	return group
}

// reportDrop answers an attempt over path whose message was not stored. It confirms no probe, because the resend
// would be dropped too. A source with earlier rules would take the notice for a deferral.
func (d *Destination) reportDrop(stream *inStream, path ir.Path, sequence uint64) {
	if d.block.HasRulesV3() && d.block.Registry.GetLedger(stream.Stream.Source).HasRulesV3() {
		d.scheduleAcknowledgement(stream, &ir.Attempt{Number: 1, Path: path}).Dropped.Add(sequence)
	}
}
