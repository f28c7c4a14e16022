package signature

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// partSize bounds the checks of one batch equation, all of which are repeated singly if one is invalid.
const partSize = 512

// verifyWithoutTables sets isValid. The worst case is one equation's share plus one single check per signature.
func verifyWithoutTables(pending []*pendingCheck) {
	failedGroup := -1
	for part := range slices.Chunk(pending, partSize) {
		if len(part) == 1 || !checkBatchEquation(part) {
			failedGroup = verifySingly(part, failedGroup)
			continue
		}
		for _, check := range part {
			check.isValid = true
		}
	}
}

// checkBatchEquation reports whether all checks are valid, by the cofactored batch equation of ZIP-215.
func checkBatchEquation(checks []*pendingCheck) bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(checks))
	for _, check := range checks {
		batch.AddExpandedWithOptions(check.key.getExpanded(), check.Digest[:], check.Signature[:], zip215)
	}
	return batch.VerifyBatchOnly(nil)
}

// verifySingly skips the checks that only a failed group needs, and returns the last group that failed.
func verifySingly(checks []*pendingCheck, failedGroup int) int {
	for _, check := range checks {
		if check.group == failedGroup && !check.isRepeated {
			continue
		}
		check.isValid = ed25519.VerifyExpandedWithOptions(check.key.getExpanded(), check.Digest[:], check.Signature[:], zip215)
		if !check.isValid {
			failedGroup = check.group
		}
	}
	return failedGroup
}
