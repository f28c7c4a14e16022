package destination

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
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

// takeNotice removes one group's worth of sequences from the first of Deferred, Stored, Dropped and Absent that has any.
func (d *Destination) takeNotice(p *pendingAcknowledgement) (group ir.OutcomeGroup) {
	sequences, notice := &p.Deferred, ir.Outcome{Verdict: ir.VerdictDeferred}
	if sequences.IsEmpty() {
		sequences, notice = &p.Stored, streamrules.StorageNotice
	}
	if sequences.IsEmpty() {
		sequences, notice = &p.Dropped, streamrules.DropNotice
	}
	if sequences.IsEmpty() {
		sequences, notice = &p.Absent, streamrules.AbsenceNotice
		d.block.Work.AddWork(block.StepWork * ir.MaxCommitted) // A query of one packet can name many.
	}
	for _, sequence := range sequences.List(0, ir.MaxCommitted) {
		sequences.Remove(sequence)
		group.Ranges = appendOutcome(group.Ranges, sequence, notice)
	}
	return group
}

// hasRulesV4 reports whether both ends of stream have rules version 4.
func (d *Destination) hasRulesV4(stream *inStream) bool {
	return d.block.HasRulesV4() && !d.block.HasRulesV1() && d.block.Registry.GetLedger(stream.Stream.Source).HasRulesV4()
}

// reportStorage answers an attempt whose message waits for a predecessor or a budget, unless it is decided before the
// acknowledgement is sent. The source would otherwise take the attempt for lost, and its path for faulty.
func (d *Destination) reportStorage(stream *inStream, attempt *ir.Attempt, sequence uint64) {
	if d.hasRulesV4(stream) {
		pending := d.scheduleAcknowledgement(stream, attempt)
		if pending.Absent.Remove(sequence); !pending.Deferred.Contains(sequence) {
			pending.Stored.Add(sequence)
		}
	}
}

// reportDrop answers an attempt whose message was not stored. Under rules version 3 it confirms no probe, because the
// resend would be dropped too. A source with earlier rules would take the notice for a deferral.
func (d *Destination) reportDrop(stream *inStream, attempt ir.Attempt, sequence uint64) {
	if !d.hasRulesV4(stream) {
		attempt.Number = 1
	}
	if d.block.HasRulesV3() && d.block.Registry.GetLedger(stream.Stream.Source).HasRulesV3() {
		d.scheduleAcknowledgement(stream, &attempt).Dropped.Add(sequence)
	}
}

// reportAbsence tells the source over the reverse of path that the message with sequence does not wait here.
// It answers no attempt, so it confirms no probe.
func (d *Destination) reportAbsence(stream *inStream, path ir.Path, sequence uint64) {
	d.scheduleAcknowledgement(stream, &ir.Attempt{Number: 1, Path: path}).Absent.Add(sequence)
}
