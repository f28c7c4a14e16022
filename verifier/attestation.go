// Package verifier is the one chain checker. A destination and offline verification both use it.
package verifier

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// Verifier checks evidence against one state of the registry.
type Verifier struct {
	Registry   *registry.Registry
	Protocols  protocol.Set
	Signatures *signature.Verifier
}

// Result is the result of one check of a Batch. It is complete after Batch.Verify.
type Result struct {
	Err *ir.Error
	// Threshold is the highest threshold among the attestations' epochs.
	Threshold int
	// Profile is set for a hop on a known link.
	Profile *registry.Profile

	attestations []protocol.Attestation // until Batch.addPending
	checks       []signature.Check      // until Batch.Verify
	// isSkipped is set for a hop whose checks were dropped.
	isSkipped bool
	// isForwarded is set for a hop that must end with valid evidence, and not just with a cover.
	isForwarded bool
}

// Batch collects checks at one time, so that their signatures are verified together.
type Batch struct {
	Verifier
	now     ir.Time
	group   *Group // until Group.Verify, or nil
	pending []*Result
	hops    map[*ir.Hop]*Result
	// hasInactiveHop is set once a hop has a revoked or ended epoch, or a removed link.
	hasInactiveHop bool
}

// NewBatch returns an empty batch that judges epochs and windows at now.
func (v Verifier) NewBatch(now ir.Time) *Batch {
	return &Batch{Verifier: v, now: now, hops: map[*ir.Hop]*Result{}}
}

// CheckAttestations verifies attestations at now.
func (v Verifier) CheckAttestations(now ir.Time, attestations ...protocol.Attestation) *ir.Error {
	batch := v.NewBatch(now)
	result := batch.AddAttestations(attestations...)
	batch.Verify()
	return result.Err
}

// NewCertificate returns the attestation that certificate is ledger's signatures of statement.
func NewCertificate(current *registry.Registry, ledger ir.LedgerID, statement ir.Statement, certificate ir.Quorum) protocol.Attestation {
	return protocol.Attestation{
		KeySet: current.GetValidators(ledger),
		Digest: ir.HashStatement(current.Network(), statement.Encode()),
		Quorum: certificate,
	}
}

// AddSignature adds the check of a single signature.
func (b *Batch) AddSignature(check signature.Check) *Result {
	result := &Result{Threshold: 1, checks: []signature.Check{check}}
	b.pending = append(b.pending, result)
	return result
}

// AddAttestations adds the check that there is at least one attestation and that all are valid.
func (b *Batch) AddAttestations(attestations ...protocol.Attestation) *Result {
	result := &Result{attestations: attestations}
	result.Threshold, result.Err = b.checkQuorums(attestations)
	return b.addPending(result)
}

// addPending adds the signatures of a result of checkQuorums, unless it has failed. It returns result.
func (b *Batch) addPending(result *Result) *Result {
	for index := 0; index < len(result.attestations) && result.Err == nil; index++ {
		attestation := &result.attestations[index]
		epoch := attestation.KeySet.GetEpoch(attestation.Quorum.Epoch)
		result.checks, result.Err = epoch.AppendChecks(result.checks, attestation.Digest, attestation.Quorum)
	}
	if result.attestations = nil; result.Err == nil {
		b.pending = append(b.pending, result)
	}
	return result
}

// checkQuorums checks the epochs and signers of attestations, and returns the highest threshold.
func (b *Batch) checkQuorums(attestations []protocol.Attestation) (threshold int, _ *ir.Error) {
	if len(attestations) == 0 {
		return 0, ir.Errorf(ir.CodeBelowThreshold, "no attestation")
	}
	for index := range attestations {
		epoch, err := b.getValidEpoch(attestations[index].KeySet, attestations[index].Quorum.Epoch)
		if err == nil {
			threshold, err = max(threshold, epoch.Threshold), epoch.CheckSigners(attestations[index].Quorum)
		}
		if err != nil {
			return threshold, err
		}
	}
	return threshold, nil
}

func (b *Batch) getValidEpoch(keySet *registry.KeySet, number uint32) (*registry.Epoch, *ir.Error) {
	if keySet == nil {
		return nil, ir.Errorf(ir.CodeUnknownEpoch, "the registry has no key set for the signers")
	}
	epoch := keySet.GetEpoch(number)
	switch {
	case epoch == nil:
		return nil, ir.Errorf(ir.CodeUnknownEpoch, "key set %s has no epoch %d at registry revision %d",
			keySet.Name, number, b.Registry.Revision())
	case epoch.Revoked:
		return nil, ir.Errorf(ir.CodeInactiveProfile, "epoch %d of key set %s is revoked", number, keySet.Name)
	case epoch.ValidUntil != 0 && b.now > epoch.ValidUntil:
		return nil, ir.Errorf(ir.CodeInactiveProfile, "epoch %d of key set %s ended at %d, before %d",
			number, keySet.Name, epoch.ValidUntil, b.now)
	}
	return epoch, nil
}

// ListSignatures returns the signatures that Verify will verify.
func (b *Batch) ListSignatures() (checks []signature.Check) {
	for _, result := range b.pending {
		checks = append(checks, result.checks...)
	}
	return checks
}

// Verify verifies the signatures of the checks added since its last call.
func (b *Batch) Verify() { VerifyBatches(b.Signatures, b) }

// VerifyBatches has the effect of Verify on each of batches, at a lower cost per signature.
func VerifyBatches(signatures *signature.Verifier, batches ...*Batch) {
	var results []*Result
	for _, batch := range batches {
		results, batch.pending = append(results, batch.pending...), nil
	}
	groups := make([][]signature.Check, len(results))
	for index, result := range results {
		groups[index], result.checks = result.checks, nil
	}
	valid := signatures.VerifyGroups(groups)
	for group, checks := range groups {
		if index := slices.Index(valid[:len(checks)], false); index >= 0 {
			results[group].Err = ir.Errorf(ir.CodeInvalidSignature, "key %.16s did not sign digest %.16s: the signed data or the signature was altered",
				checks[index].Key, checks[index].Digest)
		}
		valid = valid[len(checks):]
	}
}
