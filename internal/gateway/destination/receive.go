package destination

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// repeatLogInterval is the shortest time between two log entries for a stream's repeated attempts.
// Retries repeat attempts in bulk, which must not push other refusals out of the log.
const repeatLogInterval = ir.Second

// A stream's state is in memory forever. These limits bound what a source's stolen keys can add to it.
const (
	// maxUnregisteredStreams bounds a source's streams of applications that this ledger does not know.
	// Only a settlement link opens them, so that a message expires even if a revision never arrives.
	maxUnregisteredStreams = 16
	// maxSequenceStep is how far a sequence may exceed the highest decided one, whatever its lead. A stream that
	// was advanced to the limit would otherwise wait for each of its messages in turn.
	maxSequenceStep = 1 << 12
)

// inStream is the destination's side of a stream.
type inStream struct {
	Stream ir.Stream
	// Decided is the replay state.
	Decided seqset.VerdictSet
	// Digests has those of the decided messages, until long after the source has settled them.
	Digests seqset.DigestLog
	// Unbound holds the sequences that were decided under rules version 1, and so have no digest.
	Unbound seqset.Set
	// SourceSettled is the watermark of the latest attempt, so a genuine attempt replaces a forged one.
	SourceSettled uint64
	// Release applies from rules version 5 on.
	Release releaseBound `json:",omitzero"`
	// Results holds the sequences whose result is stored, until the source has settled them.
	Results seqset.Set
	// SettledResults is the part of Results that a result release has named.
	SettledResults seqset.Set
	// ResultBytes is the size of those results, and ChannelCount the number of channelV1 records.
	ResultBytes, ChannelCount uint64
	// ResultShares has the senders' shares while ResultBytes is near its limit.
	ResultShares share.Reserve `json:",omitzero"`
	Pending      []*pendingAcknowledgement
	Waiting      waitingSets
	// EarlyBytes is the size of the packets that wait on a channelV1.
	EarlyBytes uint64
	// HighestDecided is the highest sequence with a verdict.
	HighestDecided uint64
	// ReceivedOffset is the highest incarnation offset in the sequence of a verified attempt, from rules version 5 on.
	ReceivedOffset uint64 `json:",omitzero"`
	RepeatLoggedAt ir.Time

	// index locates decisions in the history; see decisionSpan.
	index statemachine.Queue
	// span is that of the current block.
	span decisionSpan
}

func (d *Destination) attachInStream(stream *inStream) {
	stream.index = d.block.Store.Queue(fmt.Sprintf("decisions/%d/%s", stream.Stream.Source, stream.Stream.Application))
	stream.Digests.Attach(d.block.Store, stream.Stream)
	d.inStreams.Add(stream.Stream, stream)
}

func (d *Destination) openInStream(id ir.Stream) *inStream {
	stream := d.inStreams.Get(id)
	if stream == nil {
		stream = &inStream{Stream: id}
		d.state.InStreams = append(d.state.InStreams, stream)
		d.attachInStream(stream)
	}
	return stream
}

// checkStreamLimits says whether the replay state can take id.
func (d *Destination) checkStreamLimits(id ir.MessageID) *ir.Error {
	stream := d.inStreams.Get(id.Stream)
	sequence := id.Sequence
	if sequence > ir.IncarnationSpan &&
		(stream == nil || stream.Decided.Watermark < sequence-sequence%ir.IncarnationSpan) {
		sequence -= d.block.GetSequenceOffset(id.Source, sequence) // the skipped sequences have no verdicts yet
	}
	isNearDecided := d.block.HasRulesV3() && stream != nil && id.Sequence <= stream.HighestDecided+maxSequenceStep
	if sequence > streamrules.MaxSequenceLead && !isNearDecided &&
		(stream == nil || !stream.Decided.HasAtLeast(sequence-streamrules.MaxSequenceLead)) {
		return ir.Errorf(ir.CodeSequenceGap, "sequence %d exceeds the stream's number of outcomes by more than %d",
			id.Sequence, uint64(streamrules.MaxSequenceLead))
	}
	if stream != nil || d.block.Registry.GetApplication(id.Application) != nil {
		return nil
	}
	if err := registry.CheckName(id.Application); err != nil && d.block.HasRulesV3() {
		return ir.Errorf(ir.CodeUnknownApplication, "no revision can add the application: %v", err)
	}
	unregisteredCount := 0
	for _, other := range d.state.InStreams {
		if other.Stream.Source == id.Source && d.block.Registry.GetApplication(other.Stream.Application) == nil {
			unregisteredCount++
		}
	}
	if unregisteredCount >= maxUnregisteredStreams {
		return ir.Errorf(ir.CodeUnknownApplication, "application %q is unknown at registry revision %d, like %d others from this source; install the revision that adds it",
			id.Application, d.block.Registry.Revision(), unregisteredCount)
	}
	return nil
}

// ReceiveAttempt handles an attempt whose whole chain is verified. Nothing before this point touches
// the state of a message's identity.
func (d *Destination) ReceiveAttempt(packet *ir.Packet, header *ir.Header) *ir.Error {
	attempt := &packet.Attempt
	source := header.ID.Source
	err := cmp.Or(d.restore.CheckSourceRestored(source), d.restore.CheckAttemptIncarnation(packet, source))
	if err = cmp.Or(err, d.restore.CheckIncarnationKnown(packet, source), d.checkStreamLimits(header.ID)); err != nil {
		return err
	}
	stream := d.openInStream(header.ID.Stream)
	stream.SourceSettled = min(attempt.Settled, header.ID.Sequence-1)
	if d.block.HasRulesV5() && !d.block.HasRulesV1() {
		stream.Release.addAttempt(attempt, header.ID.Sequence, stream.getDecidedThrough(), d.block.Time)
	}
	d.releaseResults(stream, attempt.Settled)
	d.closeEarlierIncarnations(stream, stream.SourceSettled)
	d.closeSupersededIncarnations(stream, header.ID.Sequence)
	if verdict := stream.Decided.Get(header.ID.Sequence); verdict != 0 {
		d.block.Totals.RepeatedAttempts++
		d.scheduleAcknowledgement(stream, attempt).Sequences.Add(header.ID.Sequence)
		if stream.RepeatLoggedAt.Add(repeatLogInterval) > d.block.Time {
			return nil
		}
		stream.RepeatLoggedAt = d.block.Time
		if digest, ok := stream.Digests.Get(header.ID.Sequence); ok && digest != packet.Digest {
			return ir.Errorf(ir.CodeDuplicateMessage,
				"attempt %d has an id_conflict: the ID was decided for the digest %s",
				attempt.Number, digest)
		}
		return ir.Errorf(ir.CodeDuplicateMessage,
			"attempt %d repeats a message that is %s already; the outcome is reported again",
			attempt.Number, verdict)
	}
	if attempt.Kind == ir.KindExpire && d.block.Time <= header.Deadline &&
		d.block.Registry.GetPhase(source, d.block.LedgerID) != registry.PhaseCancelling {
		return ir.Errorf(ir.CodeNotExpired, "the deadline %d has not passed at %d", header.Deadline, d.block.Time)
	}
	if d.historyErr != nil {
		return d.historyErr
	}
	return d.receiveUndecided(stream, packet, header)
}

// findFailure returns the verdict that keeps a message from executing now, or 0.
func (d *Destination) findFailure(packet *ir.Packet, header *ir.Header) ir.Verdict {
	switch {
	case d.block.Time > header.Deadline:
		return ir.VerdictExpired
	case packet.Attempt.Kind == ir.KindCancel, packet.Attempt.Kind == ir.KindExpire: // the latter only in a retirement
		return ir.VerdictCancelled
	}
	record := d.block.Registry.GetApplication(header.ID.Application)
	if len(record.AllowedSources) > 0 && !slices.Contains(record.AllowedSources, header.ID.Source) ||
		len(record.AllowedSenders) > 0 && header.Sender != "" &&
			!slices.Contains(record.AllowedSenders, header.Sender) {
		return ir.VerdictPolicyRefused
	}
	return 0
}

// decide gives an undecided message its one outcome.
func (d *Destination) decide(stream *inStream, packet *ir.Packet, header *ir.Header, outcome ir.Outcome) {
	sequence := header.ID.Sequence
	if outcome.Verdict.IsExecuted() {
		d.block.Totals.Executed++
	} else {
		d.block.Totals.Failed++
	}
	if stream.span.high == 0 {
		d.decidingStreams = append(d.decidingStreams, stream)
	}
	stream.span.add(sequence, stream.Decided.Watermark)
	stream.Decided.Add(sequence, outcome.Verdict)
	d.releaseSuccessor(stream, header)
	if len(outcome.Result) > 0 {
		stream.Results.Add(sequence)
		size := streamrules.ResultOverhead + uint64(len(outcome.Result))
		if !d.block.HasRulesV1() {
			stream.ResultShares.Add(d.block.GetInboundOwner(header), size, stream.ResultBytes,
				d.block.Limits.BacklogBytes)
		}
		stream.ResultBytes += size
		d.block.Work.AddWork(block.KeyWork + len(outcome.Result))
		d.block.Store.Set(persist.GetMessageKey(persist.PrefixResult, stream.Stream, sequence), outcome.Result)
	}
	d.decisions = append(d.decisions, ir.Decision{Packet: packet, Outcome: outcome})
	if pending := d.scheduleAcknowledgement(stream, &packet.Attempt); d.block.HasRulesV1() {
		pending.Sequences.Add(sequence)
	} else {
		record := seqset.DigestRecord{Sequence: sequence, Digest: packet.Digest, HasResult: len(outcome.Result) > 0}
		stream.Digests.Add(record)
		pending.addDecision(record)
	}
	d.block.Emit(&event.Event{
		Kind:          event.Decided,
		ID:            header.ID,
		Attempt:       block.DescribeAttempt(packet),
		Message:       block.DescribeMessage(header, packet),
		HopCount:      uint8(len(packet.Hops())),
		Previous:      event.NewFingerprint(packet.PreviousReceipt),
		Verdict:       outcome.Verdict,
		EvidenceBytes: uint32(packet.GetEvidenceSize()),
	})
}
