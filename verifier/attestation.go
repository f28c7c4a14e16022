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

	firstCheck, endCheck int
}

// Batch collects checks at one time, so that their signatures are verified together.
type Batch struct {
	Verifier
	now     ir.Time
	checks  []signature.Check
	pending []*Result
	hops    map[*ir.Hop]*Result
}

// NewBatch returns an empty batch that judges epochs and windows at now.
func (v Verifier) NewBatch(now ir.Time) *Batch {
	return &Batch{Verifier: v, now: now, hops: map[*ir.Hop]*Result{}}
}

// Grow reserves space for about attestationCount more attestations.
func (b *Batch) Grow(attestationCount int) {
	const typicalThreshold = 5
	b.checks, b.pending = slices.Grow(b.checks, typicalThreshold*attestationCount), slices.Grow(b.pending, attestationCount)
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
	b.checks = append(b.checks, check)
	result := &Result{Threshold: 1, firstCheck: len(b.checks) - 1, endCheck: len(b.checks)}
	b.pending = append(b.pending, result)
	return result
}

// AddAttestations adds the check that there is at least one attestation and that all are valid.
func (b *Batch) AddAttestations(attestations ...protocol.Attestation) *Result {
	result := &Result{firstCheck: len(b.checks)}
	if len(attestations) == 0 {
		result.Err = ir.Errorf(ir.CodeBelowThreshold, "no attestation")
	}
	for index := 0; index < len(attestations) && result.Err == nil; index++ {
		result.Err = b.addAttestation(result, &attestations[index])
	}
	if result.Err != nil {
		b.checks = b.checks[:result.firstCheck]
		return result
	}
	result.endCheck, b.pending = len(b.checks), append(b.pending, result)
	return result
}

func (b *Batch) addAttestation(result *Result, attestation *protocol.Attestation) (err *ir.Error) {
	keySet := attestation.KeySet
	number := attestation.Quorum.Epoch
	if keySet == nil {
		return ir.Errorf(ir.CodeUnknownEpoch, "the registry has no key set for the signers")
	}
	epoch := keySet.GetEpoch(number)
	switch {
	case epoch == nil:
		return ir.Errorf(ir.CodeUnknownEpoch, "key set %s has no epoch %d at registry revision %d",
			keySet.Name, number, b.Registry.Revision())
	case epoch.Revoked:
		return ir.Errorf(ir.CodeInactiveProfile, "epoch %d of key set %s is revoked", number, keySet.Name)
	case epoch.ValidUntil != 0 && b.now > epoch.ValidUntil:
		return ir.Errorf(ir.CodeInactiveProfile, "epoch %d of key set %s ended at %d, before %d",
			number, keySet.Name, epoch.ValidUntil, b.now)
	}
	result.Threshold = max(result.Threshold, epoch.Threshold)
	b.checks, err = epoch.AppendChecks(b.checks, attestation.Digest, attestation.Quorum)
	return err
}

// Verify verifies the signatures of the checks added since its last call.
func (b *Batch) Verify() { b.finish(b.Signatures.VerifyGroups(b.checks, b.appendGroupEnds(nil, 0))) }

// appendGroupEnds appends the end of each pending result's checks, plus offset.
func (b *Batch) appendGroupEnds(groupEnds []int, offset int) []int {
	groupEnds = slices.Grow(groupEnds, len(b.pending))
	for _, result := range b.pending {
		groupEnds = append(groupEnds, offset+result.endCheck)
	}
	return groupEnds
}

// VerifyBatches has the effect of Verify on each of batches, at a lower cost per signature.
func VerifyBatches(signatures *signature.Verifier, batches ...*Batch) {
	checks := make([][]signature.Check, len(batches))
	checkCount := 0
	var groupEnds []int
	for index, batch := range batches {
		checks[index], groupEnds = batch.checks, batch.appendGroupEnds(groupEnds, checkCount)
		checkCount += len(batch.checks)
	}
	valid := signatures.VerifyGroups(slices.Concat(checks...), groupEnds)
	for index, batch := range batches {
		batch.finish(valid[:len(checks[index])])
		valid = valid[len(checks[index]):]
	}
}

// finish completes the pending results with the validity of each check.
func (b *Batch) finish(valid []bool) {
	for _, result := range b.pending {
		if index := slices.Index(valid[result.firstCheck:result.endCheck], false); index >= 0 {
			check := &b.checks[result.firstCheck+index]
			result.Err = ir.Errorf(ir.CodeInvalidSignature, "key %.16s did not sign digest %.16s: the signed data or the signature was altered",
				check.Key, check.Digest)
		}
	}
	b.checks, b.pending = nil, nil
}
