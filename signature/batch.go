package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// weightSize is the size of a signature's random weight, which bounds the probability that a batch
// with an invalid signature passes by 2^-128.
const weightSize = 16

// decompressPoint accepts non-canonical encodings, as ZIP-215 requires.
func decompressPoint(point *curve.EdwardsPoint, encoded [32]byte) (*curve.EdwardsPoint, error) {
	return point.SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
}

// checkBatchEquation reports whether all checks are valid, by the cofactored batch equation of ZIP-215:
//
//	[8]( sum z[i]*R[i] + sum (z[i]*k[i])*A[i] - (sum z[i]*s[i])*B ) = 0
//
// for random weights z. The library's batch verifier has one term per signature for its key A.
// Here signatures of one key share a term, which saves about a fifth (journal/signatures.md).
func checkBatchEquation(checks []pendingCheck) bool {
	randomBytes := make([]byte, weightSize*len(checks))
	rand.Read(randomBytes)
	type term struct {
		point  curve.EdwardsPoint
		weight scalar.Scalar
	}
	terms := make([]term, len(checks))
	points := make([]*curve.EdwardsPoint, len(checks))
	weights := make([]*scalar.Scalar, len(checks))
	baseWeight := scalar.New()
	keyPoints := []*curve.ExpandedEdwardsPoint{expandedBasepoint()}
	keyWeights := []*scalar.Scalar{baseWeight}
	weightByKey := map[*expandedKey]*scalar.Scalar{}
	for index := range checks {
		check, weight := &checks[index], &terms[index].weight
		var response, challenge scalar.Scalar
		var weightBytes [scalar.ScalarSize]byte
		copy(weightBytes[:], randomBytes[index*weightSize:][:weightSize])
		var input [96]byte
		copy(input[:], check.Signature[:32])
		copy(input[32:], check.Key[:])
		copy(input[64:], check.Digest[:])
		hash := sha512.Sum512(input[:])

		_, pointErr := decompressPoint(&terms[index].point, [32]byte(check.Signature[:32]))
		_, responseErr := response.SetCanonicalBytes(check.Signature[32:])
		_, challengeErr := challenge.SetBytesModOrderWide(hash[:])
		_, weightErr := weight.SetBits(weightBytes[:])
		if pointErr != nil || responseErr != nil || challengeErr != nil || weightErr != nil {
			return false
		}
		points[index], weights[index] = &terms[index].point, weight
		keyWeight := weightByKey[check.key]
		if keyWeight == nil {
			keyWeight = scalar.New()
			weightByKey[check.key], keyPoints, keyWeights = keyWeight, append(keyPoints, check.key.getPoint()), append(keyWeights, keyWeight)
		}
		keyWeight.Add(keyWeight, challenge.Mul(&challenge, weight))
		baseWeight.Sub(baseWeight, response.Mul(&response, weight))
	}
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(keyWeights, keyPoints, weights, points).IsSmallOrder()
}

var expandedBasepoint = sync.OnceValue(func() *curve.ExpandedEdwardsPoint {
	return curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
})
