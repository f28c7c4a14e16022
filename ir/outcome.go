package ir

import (
	"math"

	"github.com/fallowmere/hopgate/internal/wire"
)

// Verdict is a destination's one decision about a message. Zero means no decision yet.
type Verdict uint8

// Verdicts.
const (
	VerdictExecuted Verdict = 1 + iota
	// VerdictApplicationError is an execution whose writes were rolled back. Its result is the error text.
	VerdictApplicationError
	VerdictExpired
	VerdictCancelled
	VerdictPolicyRefused
	VerdictChannelClosed
)

// String returns the verdict's name in the API.
func (v Verdict) String() string {
	return getEnumName(v, "executed", "application_error", "expired", "cancelled", "policy_refused", "channel_closed")
}

// IsExecuted reports whether the application ran.
func (v Verdict) IsExecuted() bool { return v == VerdictExecuted || v == VerdictApplicationError }

// GetStatus returns the status of a message with this verdict: "executed" or "failed".
func (v Verdict) GetStatus() string {
	if v.IsExecuted() {
		return "executed"
	}
	return "failed"
}

// ReadVerdict reads a non-zero verdict.
func ReadVerdict(reader *wire.Reader) Verdict { return readEnum(reader, VerdictChannelClosed) }

// Outcome is a verdict with the application's result.
type Outcome struct {
	Verdict Verdict
	Result  []byte
}

// Append appends the canonical encoding.
func (o Outcome) Append(buffer []byte) []byte {
	return wire.AppendBytes(append(buffer, byte(o.Verdict)), o.Result)
}

// ReadOutcome reads an outcome.
func ReadOutcome(reader *wire.Reader) Outcome {
	return Outcome{Verdict: ReadVerdict(reader), Result: reader.Bytes(MaxResultSize)}
}

// Hash returns the checkpoint leaf that says that packet led to the outcome while the
// destination's registry was at revision.
func (o Outcome) Hash(packet *Packet, revision uint64) Hash {
	var storage [64]byte
	return hashTagged(tagOutcome, packet.Digest, packet.LastReceipt[:], o.Append(wire.AppendUint(storage[:0], revision)))
}

// MaxAcknowledged bounds the sequences in one acknowledgement.
const MaxAcknowledged = 1 << 16

// OutcomeRange is the common outcome of Count sequences from First on.
type OutcomeRange struct {
	First, Count uint64
	Outcome
}

// EncodeAcknowledgement returns the payload of an acknowledgement. The ranges must be increasing
// and disjoint.
func EncodeAcknowledgement(ranges []OutcomeRange) []byte {
	buffer := wire.AppendUint([]byte(nil), len(ranges))
	end := uint64(0)
	for _, outcomes := range ranges {
		buffer = outcomes.Append(wire.AppendUint(wire.AppendUint(buffer, outcomes.First-end), outcomes.Count))
		end = outcomes.First + outcomes.Count
	}
	return buffer
}

// DecodeAcknowledgement decodes the payload of an acknowledgement.
func DecodeAcknowledgement(payload []byte) ([]OutcomeRange, error) {
	reader := wire.NewReader(payload)
	ranges := make([]OutcomeRange, reader.Count(4))
	end, remaining := uint64(0), uint64(MaxAcknowledged)
	for index := range ranges {
		ranges[index] = OutcomeRange{
			First:   end + reader.Bounded(math.MaxUint64-MaxAcknowledged-min(end, math.MaxUint64-MaxAcknowledged)),
			Count:   reader.Bounded(remaining),
			Outcome: ReadOutcome(reader),
		}
		end = ranges[index].First + ranges[index].Count
		remaining -= ranges[index].Count
	}
	return ranges, reader.Finish()
}
