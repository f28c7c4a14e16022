package ir

import "github.com/fallowmere/hopgate/internal/wire"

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
	// VerdictIDConflict is the failure of a message whose ID the destination decided for another
	// digest. It follows from comparing the two digests, so no destination stores it.
	VerdictIDConflict
	// VerdictUnknown is not an outcome: the destination will never execute the ID again, and cannot
	// tell whether this message executed. No callback and no statement has it.
	VerdictUnknown
	// VerdictDeferred is not an outcome either. Only an acknowledgement has it, to say that the attempt
	// has arrived and waits for its application.
	VerdictDeferred
)

// String returns the verdict's name in the API.
func (v Verdict) String() string {
	return getEnumName(v, "executed", "application_error", "expired", "cancelled", "policy_refused", "channel_closed",
		"id_conflict", "outcome_unknown", "deferred")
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

// ParseVerdict returns the verdict whose String is name, or 0.
func ParseVerdict(name string) Verdict {
	for verdict := VerdictExecuted; verdict <= VerdictUnknown; verdict++ {
		if verdict.String() == name {
			return verdict
		}
	}
	return 0
}

// ReadAnyVerdict reads a verdict up to VerdictUnknown.
func ReadAnyVerdict(reader *wire.Reader) Verdict { return readEnum(reader, VerdictUnknown) }

// ReadVerdict reads a verdict that a destination can decide.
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

// Hash returns the checkpoint leaf that says that packet led to the outcome while the destination's
// registry was at revision. A zero revisionDigest, that of a revision without a root, is not hashed.
func (o Outcome) Hash(packet *Packet, revision uint64, revisionDigest Hash) Hash {
	var storage [96]byte
	fields := o.Append(wire.AppendUint(storage[:0], revision))
	if revisionDigest != (Hash{}) {
		fields = append(fields, revisionDigest[:]...)
	}
	return hashTagged(tagOutcome, packet.Digest, packet.LastReceipt[:], fields)
}
