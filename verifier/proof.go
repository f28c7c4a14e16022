package verifier

import (
	"fmt"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// Report describes a valid proof.
type Report struct {
	Contents
	// Hops is empty for KindStatus.
	Hops []HopReport
	// Warnings name the proof's key epochs that a later revision has revoked, or has ended before
	// the outcome's time. Whoever stole those keys could have made the proof.
	Warnings []string
}

// HopReport describes one verified hop.
type HopReport struct {
	From     string `json:"from"`
	To       string `json:"to"`
	Protocol string `json:"protocol"`
	// Threshold is the highest threshold among the hop's attestations.
	Threshold  int     `json:"threshold"`
	ReceivedAt ir.Time `json:"received_at"`
}

// VerifyProof checks proof offline. The root of trust is trusted: the registry of the network's
// manifest, at revision 0 or later. The proof's revisions must agree with those that trusted has,
// and later ones yield Report.Warnings. Every error is an *ir.Error.
//
// It accepts the proof of any message, except an id_conflict: another message with that ID may have executed.
// VerifyMessageProof also checks which message the proof is of, and accepts an id_conflict that has
// Expectation.Digest or, with Expectation.AllowsUnbound, no digest.
func VerifyProof(trusted *registry.Registry, protocols protocol.Set, proof *ir.Proof) (*Report, error) {
	return VerifyMessageProof(trusted, protocols, proof, Expectation{})
}

// VerifyMessageProof is VerifyProof for the expected message. A status proof has no header from which
// to compute its digest, so it matches expected.Digest only together with expected.ID.
func VerifyMessageProof(
	trusted *registry.Registry, protocols protocol.Set, proof *ir.Proof, expected Expectation,
) (*Report, error) {
	contents, err := OpenProof(trusted, proof)
	if err != nil {
		return nil, err
	}
	statement, signer := ir.Statement(contents.Checkpoint), contents.ID.Destination
	if contents.Kind == KindStatus {
		statement, signer = *proof.Status, proof.Status.GetSigner()
	}
	// A status has no time, so the end of an epoch cannot be judged: its checkpoint's time is 0.
	batch := Verifier{
		Registry:   contents.Registry,
		Protocols:  protocols,
		Signatures: signature.NewVerifier(signature.DefaultCacheSize),
	}.NewBatch(contents.Checkpoint.Time)
	certificate := NewCertificate(contents.Registry, signer, statement, proof.Certificate)
	certified := batch.AddAttestations(certificate)
	if contents.Kind == KindJourney {
		batch.Registry = contents.DecisionRegistry
		batch.AddPacket(contents.Packet)
	}
	batch.Verify()
	if err := batch.checkContents(contents); err != nil {
		return nil, err
	}
	if certified.Err != nil {
		return nil, ir.Errorf(certified.Err.Code, "the outcome's certificate: %s", certified.Err.Detail)
	}
	if err := expected.check(contents); err != nil {
		return nil, err
	}
	return batch.buildReport(contents, certificate, trusted), nil
}

func (b *Batch) checkContents(contents *Contents) *ir.Error {
	if contents.Kind == KindJourney {
		if _, err := b.CheckChain(contents.Packet, contents.ID.Destination); err != nil {
			return err
		}
		return checkOutcome(contents)
	}
	id := contents.ID
	if b.Registry.GetLedger(id.Source) == nil || b.Registry.GetLedger(id.Destination) == nil || id.Source == id.Destination {
		return ir.Errorf(ir.CodeWrongEndpoint, "message %s is not between two different known ledgers", b.Registry.FormatMessageID(id))
	}
	if id.Sequence == 0 {
		return ir.Errorf(ir.CodeMalformed, "the message's sequence is zero")
	}
	return nil
}

// checkOutcome checks the outcome of a journey whose chain is valid.
func checkOutcome(contents *Contents) *ir.Error {
	checkpoint := contents.Checkpoint
	hops := contents.Packet.Hops()
	kind := contents.Packet.Attempt.Kind
	switch last := len(hops) - 1; {
	case checkpoint.Ledger != contents.ID.Destination:
		return ir.Errorf(ir.CodeWrongEndpoint, "the outcome's checkpoint is of %s, which is not the destination",
			contents.Registry.GetLedgerName(checkpoint.Ledger))
	case checkpoint.Height == 0 || checkpoint.Time == 0:
		return ir.Errorf(ir.CodeMalformed, "the height or time of the outcome's checkpoint is zero")
	case hops[last].ReceivedAt > checkpoint.Time:
		return ir.Errorf(ir.CodeInvalidOutcome, "the packet was received at %d, after its outcome at %d",
			hops[last].ReceivedAt, checkpoint.Time).AtHop(last)
	case kind == ir.KindAcknowledge || !isVerdictPossible(contents.Outcome.Verdict, kind, &contents.Header, checkpoint.Time):
		return ir.Errorf(ir.CodeInvalidOutcome, "an attempt of kind %s with deadline %d and channel sequence %d cannot lead to the verdict %s at %d",
			kind, contents.Header.Deadline, contents.Header.ChannelSequence, contents.Outcome.Verdict, checkpoint.Time)
	}
	return nil
}

func isVerdictPossible(verdict ir.Verdict, kind ir.AttemptKind, header *ir.Header, decidedAt ir.Time) bool {
	isLate := decidedAt > header.Deadline
	switch verdict {
	case ir.VerdictExecuted, ir.VerdictApplicationError:
		return kind == ir.KindDeliver && decidedAt <= header.Deadline
	case ir.VerdictExpired:
		return isLate
	case ir.VerdictCancelled:
		return kind == ir.KindCancel || kind == ir.KindExpire && !isLate // a retirement
	case ir.VerdictPolicyRefused:
		return kind == ir.KindDeliver
	case ir.VerdictChannelClosed:
		return header.ChannelSequence > 0
	}
	return false
}

func (b *Batch) buildReport(contents *Contents, certificate protocol.Attestation, trusted *registry.Registry) *Report {
	report := &Report{Contents: *contents}
	if contents.Kind == KindJourney {
		for index, hop := range contents.Packet.Hops() {
			result := b.hops[hop]
			profile := result.Profile
			report.Hops = append(report.Hops, HopReport{
				From:       profile.From.Name,
				To:         profile.To.Name,
				Protocol:   profile.Link.Protocol,
				Threshold:  result.Threshold,
				ReceivedAt: hop.ReceivedAt,
			})
			attestations, _ := b.Protocols[profile.Link.Protocol].DecodeEvidence(profile, hop.SignedDigest, hop.Evidence) // CheckChain accepted it
			report.addWarnings(fmt.Sprintf("hop %d", index+1), trusted, attestations...)
		}
	}
	report.addWarnings("outcome", trusted, certificate)
	return report
}

func (r *Report) addWarnings(subject string, trusted *registry.Registry, attestations ...protocol.Attestation) {
	for _, attestation := range attestations {
		name := attestation.KeySet.Name
		number := attestation.Quorum.Epoch
		prefix := fmt.Sprintf("%s: epoch %d of key set %s", subject, number, name)
		switch epoch, latest := findLatestEpoch(name, number, trusted, r.Registry, r.DecisionRegistry); {
		case epoch.Revoked:
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s is revoked as of revision %d", prefix, latest))
		case epoch.ValidUntil != 0 && r.Kind == KindStatus:
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s ends at %d as of revision %d, and a status has no time",
				prefix, epoch.ValidUntil, latest))
		case epoch.ValidUntil != 0 && r.Checkpoint.Time > epoch.ValidUntil:
			r.Warnings = append(r.Warnings, fmt.Sprintf("%s ended at %d, before the outcome, as of revision %d",
				prefix, epoch.ValidUntil, latest))
		}
	}
}

// findLatestEpoch returns an epoch from the latest of registries that has it, with that registry's
// revision. An element of registries may be nil or partial.
func findLatestEpoch(
	keySetName string, number uint32, registries ...*registry.Registry,
) (epoch *registry.Epoch, revision uint64) {
	for _, candidate := range registries {
		if candidate == nil || candidate.Revision() < revision {
			continue
		}
		if keySet := candidate.GetKeySet(keySetName); keySet != nil && keySet.GetEpoch(number) != nil {
			epoch, revision = keySet.GetEpoch(number), candidate.Revision()
		}
	}
	return epoch, revision
}
