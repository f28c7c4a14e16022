package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"math/big"
	"slices"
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
// Here signatures of one key share a term, which saves about a fifth (journal/signatures.md). The
// products are summed as integers, and each sum is reduced once (journal/hot-path.md).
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
	sumByKey := map[*expandedKey]*big.Int{}
	var baseSum, weight, factor, product big.Int
	for index := range checks {
		check := &checks[index]
		commitment, response := check.Signature[:32], check.Signature[32:]
		points[index], weights[index] = &terms[index].point, &terms[index].weight
		var weightBytes [scalar.ScalarSize]byte
		copy(weightBytes[:], randomBytes[index*weightSize:][:weightSize])
		_, pointErr := decompressPoint(points[index], [32]byte(commitment))
		_, weightErr := weights[index].SetBits(weightBytes[:])
		if pointErr != nil || weightErr != nil || !scalar.ScMinimalVartime(response) {
			return false
		}
		var input [96]byte
		copy(input[:], commitment)
		copy(input[32:], check.Key[:])
		copy(input[64:], check.Digest[:])
		challenge := sha512.Sum512(input[:])

		keySum := sumByKey[check.key]
		if keySum == nil {
			keySum = new(big.Int)
			sumByKey[check.key] = keySum
		}
		setLittleEndian(&weight, weightBytes[:weightSize])
		keySum.Add(keySum, product.Mul(&weight, setLittleEndian(&factor, challenge[:])))
		baseSum.Sub(&baseSum, product.Mul(&weight, setLittleEndian(&factor, response)))
	}
	keyPoints := append(make([]*curve.ExpandedEdwardsPoint, 0, len(sumByKey)+1), expandedBasepoint())
	keyWeights := append(make([]*scalar.Scalar, 0, len(sumByKey)+1), reduceToScalar(&baseSum, &product, &factor))
	for key, sum := range sumByKey {
		keyPoints, keyWeights = append(keyPoints, key.getPoint()), append(keyWeights, reduceToScalar(sum, &product, &factor))
	}
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(keyWeights, keyPoints, weights, points).IsSmallOrder()
}

// setLittleEndian sets value to encoded, which has at most sha512.Size bytes.
func setLittleEndian(value *big.Int, encoded []byte) *big.Int {
	reversed := append(make([]byte, 0, sha512.Size), encoded...)
	slices.Reverse(reversed)
	return value.SetBytes(reversed)
}

// reduceToScalar returns value modulo basepointOrder. It overwrites quotient and remainder.
func reduceToScalar(value, quotient, remainder *big.Int) *scalar.Scalar {
	quotient.DivMod(value, basepointOrder, remainder)
	encoded := remainder.FillBytes(make([]byte, scalar.ScalarSize))
	slices.Reverse(encoded)
	reduced, _ := scalar.NewFromBits(encoded) // encoded has the required size
	return reduced
}

var basepointOrder = func() *big.Int {
	encoded, _ := scalar.BASEPOINT_ORDER.MarshalBinary() // never fails
	return setLittleEndian(new(big.Int), encoded)
}()

var expandedBasepoint = sync.OnceValue(func() *curve.ExpandedEdwardsPoint {
	return curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
})
