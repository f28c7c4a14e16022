package inspect

import (
	"cmp"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// GetDigest returns the digest of the message that the destination has, or zero if it has none.
func (s *DestinationStatus) GetDigest() ir.Hash {
	if s.Packet != nil {
		return s.Packet.Digest
	}
	return s.RetainedDigest
}

// Match returns the status of the message with digest, or for a zero digest that of whichever message
// the destination has under the ID.
func (s *DestinationStatus) Match(digest ir.Hash) DestinationStatus {
	own, isAny := s.GetDigest(), digest == ir.Hash{}
	other := DestinationStatus{HighestDecided: s.HighestDecided, IsReleased: s.IsReleased}
	switch {
	case s.IsSkipped:
	case own == ir.Hash{} && s.Outcome.Verdict != 0 && (!isAny || !s.IsUnbound):
		other.Outcome.Verdict = ir.VerdictUnknown
	case isAny || own == digest:
		return *s
	case s.Outcome.Verdict != 0:
		other.Outcome.Verdict, other.RetainedDigest = ir.VerdictIDConflict, digest
	}
	return other
}

// buildStatusProof is BuildProof for a decided ID without a journey of the message with digest.
func (d *Decision) buildStatusProof(digest ir.Hash) (*ir.Proof, *ir.Error) {
	retained := d.Status
	retained.Packet = nil // validators check a status without the history
	status := &ir.Status{
		ID: d.ID, Verdict: retained.Match(digest).Outcome.Verdict, Digest: cmp.Or(digest, retained.RetainedDigest),
	}
	if status.Verdict == ir.VerdictUnknown {
		return nil, ir.Errorf(ir.CodePruned, "%s retains no digest of %s; its source or an archive has the proof",
			d.Registry.GetLedgerName(d.ID.Destination), d.Registry.FormatMessageID(d.ID))
	}
	return &ir.Proof{Status: status}, nil
}

// BuildProof returns the source's proof of a settled message, without its certificate. Unless digest is
// zero, the source must retain it. current is the source's registry.
func (s *SourceStatus) BuildProof(current *registry.Registry, digest ir.Hash) (*ir.Proof, *ir.Error) {
	switch {
	case s.Verdict == 0:
		return nil, ir.Errorf(ir.CodeUnknownMessage,
			"the source has no outcome of the message; `hopgate status` says why")
	case s.IsResolved:
		return nil, ir.Errorf(ir.CodeOutcomeUnknown, "an administrator resolved the message, so no ledger can prove it")
	case digest != ir.Hash{} && digest != s.Digest:
		return nil, ir.Errorf(ir.CodeUnknownMessage, "the source does not retain the digest %s under this ID", digest)
	}
	status := &ir.Status{ID: s.Header.ID, Verdict: s.Verdict, BySource: true}
	if current.GetLedger(status.ID.Source).HasRulesV5() { // A replica of an earlier release cannot sign the digest.
		status.Digest = s.Digest
	}
	return &ir.Proof{Status: status}, nil
}
