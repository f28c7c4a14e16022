package ir

import (
	"math"

	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	// MaxAcknowledged bounds the sequences in one acknowledgement.
	MaxAcknowledged = 1 << 16
	// MaxCommitted bounds the sequences under one commitment, and with them the work of a mismatch.
	MaxCommitted = 256

	acknowledgementVersion = 2
)

// OutcomeRange is the common outcome of Count sequences from First on.
type OutcomeRange struct {
	First, Count uint64
	Outcome
}

// OutcomeGroup is a part of an acknowledgement that the source accepts or refuses as a whole.
type OutcomeGroup struct {
	// Commitment is the result of ExtendCommitment for the digests of the decided messages, in the
	// order of their sequences. It is zero if the destination has no digest of them.
	Commitment Hash
	// Ranges are increasing and disjoint. Their verdict is a destination's, VerdictUnknown or, without a
	// commitment, VerdictDeferred.
	Ranges []OutcomeRange
}

// ExtendCommitment returns the commitment to the digests of previous, which is zero for none, and to
// digest. The commitment to one message is its digest.
func ExtendCommitment(previous, digest Hash) Hash {
	if previous == (Hash{}) {
		return digest
	}
	return hashTagged(tagCommitment, previous, digest[:])
}

// EncodeAcknowledgement returns the payload of an acknowledgement. Its first byte is 0, which in
// version 1 nothing may follow.
func EncodeAcknowledgement(groups []OutcomeGroup) []byte {
	buffer := wire.AppendUint(append(make([]byte, 0, 64), 0, acknowledgementVersion), len(groups))
	for _, group := range groups {
		isBound := group.Commitment != Hash{}
		if buffer = wire.AppendBool(buffer, isBound); isBound {
			buffer = append(buffer, group.Commitment[:]...)
		}
		buffer = appendOutcomeRanges(buffer, group.Ranges)
	}
	return buffer
}

// DecodeAcknowledgement decodes the payload of an acknowledgement. One of version 1 is a single group
// without a commitment.
func DecodeAcknowledgement(payload []byte) ([]OutcomeGroup, error) {
	if len(payload) < 2 || payload[0] != 0 {
		ranges, err := DecodeAcknowledgementV1(payload)
		return []OutcomeGroup{{Ranges: ranges}}, err
	}
	reader := wire.NewReader(payload[1:])
	reader.Version(acknowledgementVersion)
	groups := make([]OutcomeGroup, reader.Count(6))
	remaining := uint64(MaxAcknowledged)
	for index := range groups {
		group, limit, lastVerdict := &groups[index], remaining, VerdictDeferred
		if reader.Bool() {
			group.Commitment, limit, lastVerdict = readDigest(reader), min(remaining, MaxCommitted), VerdictUnknown
		}
		readVerdict := func(reader *wire.Reader) Verdict { return readEnum(reader, lastVerdict) }
		group.Ranges = readOutcomeRanges(reader, limit, readVerdict)
		for _, outcomes := range group.Ranges {
			if outcomes.Count == 0 || outcomes.Verdict == VerdictIDConflict {
				reader.Fail("range of %d sequences with verdict %s", outcomes.Count, outcomes.Verdict)
			}
			remaining -= outcomes.Count
		}
	}
	return groups, reader.Finish()
}

// EncodeAcknowledgementV1 returns a payload of version 1, which binds no digest.
func EncodeAcknowledgementV1(ranges []OutcomeRange) []byte { return appendOutcomeRanges(nil, ranges) }

// DecodeAcknowledgementV1 decodes a payload of version 1 and refuses every other.
func DecodeAcknowledgementV1(payload []byte) ([]OutcomeRange, error) {
	reader := wire.NewReader(payload)
	ranges := readOutcomeRanges(reader, MaxAcknowledged, ReadVerdict)
	return ranges, reader.Finish()
}

func appendOutcomeRanges(buffer []byte, ranges []OutcomeRange) []byte {
	buffer = wire.AppendUint(buffer, len(ranges))
	end := uint64(0)
	for _, outcomes := range ranges {
		buffer = outcomes.Append(wire.AppendUint(wire.AppendUint(buffer, outcomes.First-end), outcomes.Count))
		end = outcomes.First + outcomes.Count
	}
	return buffer
}

// readOutcomeRanges reads ranges with at most remaining sequences in total.
func readOutcomeRanges(reader *wire.Reader, remaining uint64, readVerdict func(*wire.Reader) Verdict) []OutcomeRange {
	const maxFirst = math.MaxUint64 - MaxAcknowledged
	ranges := make([]OutcomeRange, reader.Count(4))
	end := uint64(0)
	for index := range ranges {
		ranges[index] = OutcomeRange{
			First:   end + reader.Bounded(maxFirst-min(end, maxFirst)),
			Count:   reader.Bounded(remaining),
			Outcome: Outcome{Verdict: readVerdict(reader), Result: reader.Bytes(MaxResultSize)},
		}
		end = ranges[index].First + ranges[index].Count
		remaining -= ranges[index].Count
	}
	return ranges
}
