package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// receiver gives each verified message its one outcome, at once or after it has waited.
type receiver struct {
	*blockContext
	state        *receiverState
	inStreams    *inStreamTable
	acknowledger *acknowledger
	waiting      *waitingTable
	host         *applicationHost
	refusals     *refusalLog
	restore      *restoreState
}

type receiverState struct {
	// Draining lists the keys of the channelV1 records whose waiting messages may be decidable.
	Draining [][]byte
}

// repeatLogInterval is the shortest time between two log entries for a stream's repeated attempts.
// Retries repeat attempts in bulk, which must not push other refusals out of the log.
const repeatLogInterval = ir.Second

// receiveAttempt handles an attempt whose whole chain is verified. Nothing before this point touches
// the state of a message's identity.
func (r *receiver) receiveAttempt(packet *ir.Packet, header *ir.Header) *ir.Error {
	attempt := &packet.Attempt
	source := header.ID.Source
	err := cmp.Or(r.checkSourceRestored(source), r.checkAttemptIncarnation(packet, source))
	if err = cmp.Or(err, r.inStreams.checkStreamLimits(header.ID)); err != nil {
		return err
	}
	stream := r.inStreams.openInStream(header.ID.Stream)
	stream.SourceSettled = min(attempt.Settled, header.ID.Sequence-1)
	r.inStreams.releaseResults(stream, attempt.Settled)
	r.inStreams.closeEarlierIncarnations(stream, stream.SourceSettled)
	if verdict := stream.Decided.get(header.ID.Sequence); verdict != 0 {
		r.head.Totals.RepeatedAttempts++
		r.acknowledger.scheduleAcknowledgement(stream, attempt).Sequences.Add(header.ID.Sequence)
		if stream.RepeatLoggedAt.Add(repeatLogInterval) > r.head.Time {
			return nil
		}
		stream.RepeatLoggedAt = r.head.Time
		if digest, ok := stream.Digests.get(header.ID.Sequence); ok && digest != packet.Digest {
			return ir.Errorf(ir.CodeDuplicateMessage,
				"attempt %d has an id_conflict: the ID was decided for the digest %s",
				attempt.Number, digest)
		}
		return ir.Errorf(ir.CodeDuplicateMessage, "attempt %d repeats a message that is %s already; the outcome is reported again",
			attempt.Number, verdict)
	}
	if attempt.Kind == ir.KindExpire && r.head.Time <= header.Deadline {
		return ir.Errorf(ir.CodeNotExpired, "the deadline %d has not passed at %d", header.Deadline, r.head.Time)
	}
	if r.block.historyErr != nil {
		return r.block.historyErr
	}
	return r.receiveUndecided(stream, packet, header)
}

// findFailure returns the verdict that keeps a message from executing now, or 0.
func (r *receiver) findFailure(packet *ir.Packet, header *ir.Header) ir.Verdict {
	switch {
	case r.head.Time > header.Deadline:
		return ir.VerdictExpired
	case packet.Attempt.Kind == ir.KindCancel:
		return ir.VerdictCancelled
	}
	record := r.registry.GetApplication(header.ID.Application)
	if len(record.AllowedSources) > 0 && !slices.Contains(record.AllowedSources, header.ID.Source) ||
		len(record.AllowedSenders) > 0 && header.Sender != "" && !slices.Contains(record.AllowedSenders, header.Sender) {
		return ir.VerdictPolicyRefused
	}
	return 0
}

// decide gives an undecided message its one outcome.
func (r *receiver) decide(stream *inStream, packet *ir.Packet, header *ir.Header, outcome ir.Outcome) {
	sequence := header.ID.Sequence
	if outcome.Verdict.IsExecuted() {
		r.head.Totals.Executed++
	} else {
		r.head.Totals.Failed++
	}
	stream.span.add(sequence, stream.Decided.Watermark)
	stream.Decided.add(sequence, outcome.Verdict)
	r.waiting.releaseSuccessor(stream, header)
	if len(outcome.Result) > 0 {
		stream.Results.Add(sequence)
		size := resultOverhead + uint64(len(outcome.Result))
		if !r.hasRulesV1() {
			stream.ResultShares.Add(r.getInboundOwner(header), size, stream.ResultBytes, r.limits.BacklogBytes)
		}
		stream.ResultBytes += size
		r.work.addWork(keyWork + len(outcome.Result))
		r.store.Set(getMessageKey(prefixResult, stream.Stream, sequence), outcome.Result)
	}
	r.block.decisions = append(r.block.decisions, ir.Decision{Packet: packet, Outcome: outcome})
	if pending := r.acknowledger.scheduleAcknowledgement(stream, &packet.Attempt); r.hasRulesV1() {
		pending.Sequences.Add(sequence)
	} else {
		record := digestRecord{sequence: sequence, digest: packet.Digest, hasResult: len(outcome.Result) > 0}
		stream.Digests.add(record)
		pending.addDecision(record)
	}
	r.emit(&event.Event{
		Kind:          event.Decided,
		ID:            header.ID,
		Attempt:       describeAttempt(packet),
		Message:       describeMessage(header, packet),
		HopCount:      uint8(len(packet.Hops())),
		Previous:      event.NewFingerprint(packet.PreviousReceipt),
		Verdict:       outcome.Verdict,
		EvidenceBytes: uint32(packet.GetEvidenceSize()),
	})
}
