package signature

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// partSize is the number of checks per equation after the equation of a whole batch has failed.
const partSize = 32

// verifyWithoutTables sets isValid. After a failure it tries the equation on parts, and checks a part that
// fails singly. credit limits the checks in failed parts to about what the valid parts have saved,
// so the worst case is close to one equation plus one single check per signature.
func verifyWithoutTables(pending []*pendingCheck) {
	if len(pending) > 1 && acceptBatch(pending) {
		return
	}
	credit, failedGroup := len(pending)/16, -1
	for part := range slices.Chunk(pending, partSize) {
		if credit >= partSize && len(part) > 1 {
			if acceptBatch(part) {
				credit += partSize / 2
				continue
			}
			credit -= partSize
		}
		previous := failedGroup
		failedGroup = verifySingly(part, failedGroup)
		if failedGroup == previous {
			credit += partSize / 8 // resumes the equations after a run of invalid signatures
		}
	}
}

// acceptBatch marks checks as valid if they satisfy the batch equation.
func acceptBatch(checks []*pendingCheck) bool {
	isValid := checkBatchEquation(checks)
	for _, check := range checks {
		check.isValid = isValid
	}
	return isValid
}

// verifySingly skips the checks that only a failed group needs, and returns the last group that failed.
func verifySingly(checks []*pendingCheck, failedGroup int) int {
	for _, check := range checks {
		if check.group == failedGroup && !check.isRepeated {
			continue
		}
		check.isValid = ed25519.VerifyExpandedWithOptions(check.key.getSingle(), check.Digest[:], check.Signature[:], zip215)
		if !check.isValid {
			failedGroup = check.group
		}
	}
	return failedGroup
}
