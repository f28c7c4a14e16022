package source

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// matchAcknowledgement returns the outcomes that a verified acknowledgement proves for the messages
// that stream, which may be nil, has saved. They are sorted by their first sequence and may overlap.
// Drop and absence notices come last, because an earlier notice can name their messages too.
// A refusal with a nil slice concerns the whole acknowledgement.
func (s *Source) matchAcknowledgement(stream *outStream, packet *ir.Packet) ([]ir.OutcomeRange, *ir.Error) {
	groups, err := s.decodeAcknowledgement(packet.Payload)
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "acknowledgement: %v", err)
	}
	next := s.block.Ledger.Incarnation.GetOffset() + 1
	if stream != nil {
		next = stream.GetNextSequence()
	}
	isUnsaved := func(outcomes ir.OutcomeRange) bool { return outcomes.First+outcomes.Count > next }
	hasUnsaved := func(group ir.OutcomeGroup) bool { return slices.ContainsFunc(group.Ranges, isUnsaved) }
	if stream == nil && next == 1 || slices.ContainsFunc(groups, hasUnsaved) {
		s.recordUnsavedOutcomes(packet, groups)
		return nil, ir.Errorf(ir.CodeInvalidOutcome, "the acknowledgement names a message that %s has not saved",
			s.block.Ledger.Name)
	}
	if stream == nil {
		return nil, nil // only lost blocks had the stream
	}
	if s.block.HasRulesV1() {
		return groups[0].Ranges, nil
	}
	var refusal *ir.Error
	matched := make([]ir.OutcomeRange, 0, len(groups))
	var dropped []ir.OutcomeRange
	for _, group := range groups {
		if len(group.Ranges) > 0 && !slices.ContainsFunc(group.Ranges, func(outcomes ir.OutcomeRange) bool {
			return !streamrules.IsDropNotice(s.block, outcomes.Outcome) && !streamrules.IsAbsenceNotice(s.block, outcomes.Outcome)
		}) {
			dropped = append(dropped, group.Ranges...)
			continue
		}
		if group.Commitment == (ir.Hash{}) {
			matched = stream.appendUnbound(matched, group.Ranges)
			continue
		}
		ranges, err := s.matchCommitment(stream, group, packet)
		matched, refusal = append(matched, ranges...), cmp.Or(err, refusal)
		if err != nil && err.Code == ir.CodeInvalidOutcome {
			break // a hub can repeat the acknowledgement, so it gets one commitment that settles nothing
		}
	}
	slices.SortStableFunc(matched, func(a, b ir.OutcomeRange) int { return cmp.Compare(a.First, b.First) })
	return append(matched, dropped...), refusal
}

func (s *Source) decodeAcknowledgement(payload []byte) ([]ir.OutcomeGroup, error) {
	if s.block.HasRulesV1() {
		ranges, err := ir.DecodeAcknowledgementV1(payload)
		return []ir.OutcomeGroup{{Ranges: ranges}}, err
	}
	return ir.DecodeAcknowledgement(payload)
}

// appendUnbound appends outcomes that bind no digest. They count only for messages that were saved
// under rules version 1, and leave the outcome of every later one unknown.
func (s *outStream) appendUnbound(matched, ranges []ir.OutcomeRange) []ir.OutcomeRange {
	groups := s.listGroups()
	for _, outcomes := range ranges {
		if outcomes.Verdict == ir.VerdictDeferred {
			isAffected := func(g group) bool { return (g.v3 == nil || g.v3.AcceptsDeferral()) && g.HasUnsettled(outcomes) }
			if slices.ContainsFunc(groups, isAffected) {
				matched = append(matched, outcomes)
			}
			continue
		}
		first, end := outcomes.First, outcomes.First+outcomes.Count
		if outcomes.Verdict != ir.VerdictUnknown && first <= s.UnboundThrough {
			outcomes.Count = min(end, s.UnboundThrough+1) - first
			matched, first = append(matched, outcomes), first+outcomes.Count
		}
		unknown := ir.OutcomeRange{First: first, Count: end - first, Outcome: ir.Outcome{Verdict: ir.VerdictUnknown}}
		isAffected := func(g group) bool { return !g.NeedsResolution && g.HasUnsettled(unknown) }
		if first < end && slices.ContainsFunc(groups, isAffected) {
			matched = append(matched, unknown)
		}
	}
	return matched
}

// matchCommitment returns the outcomes of a group with a commitment. A group that it skips settles later:
// the destination answers a repeated attempt with a group for that message alone.
func (s *Source) matchCommitment(
	stream *outStream, group ir.OutcomeGroup, packet *ir.Packet,
) ([]ir.OutcomeRange, *ir.Error) {
	if canSettle, err := s.canSettleAny(stream, group.Ranges, packet); !canSettle {
		return nil, err
	}
	var commitment ir.Hash
	var count, end uint64
	for _, outcomes := range group.Ranges {
		count, end = count+outcomes.Count, outcomes.First+outcomes.Count
		for sequence := outcomes.First; sequence < end; sequence++ {
			digest, ok := s.findSentDigest(stream, sequence)
			if !ok {
				return nil, nil
			}
			commitment = ir.ExtendCommitment(commitment, digest)
		}
	}
	s.block.Work.AddWork(block.KeyWork / 4 * int(count))
	stream.Digests.Prefetch(end, count*3/2+persist.PrefetchSlack)
	switch first := group.Ranges[0].First; {
	case commitment == group.Commitment:
		return group.Ranges, nil
	case count == 1:
		return []ir.OutcomeRange{{First: first, Count: 1, Outcome: ir.Outcome{Verdict: ir.VerdictIDConflict}}}, nil
	default:
		return nil, ir.Errorf(ir.CodeInvalidOutcome,
			"the destination decided another message than %s saved under one of the sequences %d to %d; "+
				"retries find it",
			s.block.Ledger.Name, first, end-1)
	}
}

// canSettleAny reports whether ranges have an unsettled message whose policy accepts the path of the
// acknowledgement. Its work does not grow with the lengths of the ranges.
func (s *Source) canSettleAny(stream *outStream, ranges []ir.OutcomeRange, packet *ir.Packet) (bool, *ir.Error) {
	var refusal *ir.Error
	for _, group := range stream.listGroups() {
		s.block.Work.AddWork(block.StepWork * len(ranges))
		if !group.Unsettled.IsEmpty() && slices.ContainsFunc(ranges, group.HasUnsettled) {
			if refusal = s.block.Batch.CheckPolicy(packet, &group.Policy); refusal == nil {
				return true, nil
			}
		}
	}
	return false, refusal
}

// findSentDigest returns the digest of an unsettled message, or of a settled one while it is retained.
func (s *Source) findSentDigest(stream *outStream, sequence uint64) (ir.Hash, bool) {
	if digest, isStored := stream.Digests.Get(sequence); isStored || sequence > stream.UnboundThrough {
		return digest, isStored
	}
	if !stream.isUnsettled(sequence) {
		return ir.Hash{}, false
	}
	return s.computeSentDigest(stream, sequence), true
}

// recordSent retains the digest of a message that was just saved.
func (s *Source) recordSent(stream *outStream, sequence uint64, digest ir.Hash) {
	if !s.block.HasRulesV1() {
		stream.Digests.Add(seqset.DigestRecord{Sequence: sequence, Digest: digest})
	}
}

// ListSentDigests returns the digests of messages that the current block saved.
func (s *Source) ListSentDigests(ids []ir.MessageID) (digests []ir.Hash) {
	for _, id := range ids {
		if digest, ok := s.outStreams.Get(id.Stream).Digests.Get(id.Sequence); ok { // rules version 1 retain none
			digests = append(digests, digest)
		}
	}
	return digests
}

// PruneSentDigests releases the digests of messages that settled long ago.
func (s *Source) PruneSentDigests() {
	for _, stream := range s.state.OutStreams {
		streamrules.ReleaseDigests(s.block, &stream.Digests, stream.Stream.Source, stream.Settled.Watermark)
	}
}
