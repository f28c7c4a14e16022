package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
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
// Here signatures of one key share a term, which saves about a fifth (journal/decisions/signatures.md). The
// products are summed as integers, and each sum is reduced once (journal/measurements/hot-path.md).
func checkBatchEquation(checks []*pendingCheck) bool {
	e := equations.Get().(*equation)
	defer equations.Put(e)
	e.reset(len(checks))
	rand.Read(e.randomBytes)
	var baseSum productSum
	for index, check := range checks {
		term := &e.terms[index]
		commitment, response := [32]byte(check.Signature[:32]), [32]byte(check.Signature[32:])
		weight := [weightSize]byte(e.randomBytes[index*weightSize:])
		var paddedWeight [scalar.ScalarSize]byte
		copy(paddedWeight[:], weight[:])
		_, pointErr := decompressPoint(&term.point, commitment)
		_, weightErr := term.weight.SetBits(paddedWeight[:])
		if pointErr != nil || weightErr != nil || !scalar.ScMinimalVartime(response[:]) {
			return false
		}
		e.points, e.weights = append(e.points, &term.point), append(e.weights, &term.weight)
		e.openKeyTerm(check.key).sum.addProduct(weight, computeChallenge(check.Check))
		baseSum.addProduct(weight, response)
	}
	baseSum.reduceInto(&e.baseWeight)
	e.keyPoints = append(e.keyPoints, expandedBasepoint())
	e.keyWeights = append(e.keyWeights, e.baseWeight.Neg(&e.baseWeight))
	for index := range e.keyTerms {
		term := &e.keyTerms[index]
		term.sum.reduceInto(&term.weight)
		e.keyPoints, e.keyWeights = append(e.keyPoints, term.key.getPoint()), append(e.keyWeights, &term.weight)
	}
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(e.keyWeights, e.keyPoints, e.weights, e.points).IsSmallOrder()
}

// computeChallenge returns k of check, reduced and in little-endian order.
func computeChallenge(check *Check) (challenge [scalar.ScalarSize]byte) {
	var input [96]byte
	copy(input[:], check.Signature[:32])
	copy(input[32:], check.Key[:])
	copy(input[64:], check.Digest[:])
	hash := sha512.Sum512(input[:])
	var reduced scalar.Scalar
	_, _ = reduced.SetBytesModOrderWide(hash[:]) // Both slices have the required size.
	_ = reduced.ToBytes(challenge[:])
	return challenge
}

// equation is the memory of checkBatchEquation.
type equation struct {
	randomBytes []byte
	terms       []commitmentTerm
	keyTerms    []keyTerm
	indexByKey  map[*expandedKey]int // in keyTerms
	baseWeight  scalar.Scalar

	// The arguments of the multiplication.
	points              []*curve.EdwardsPoint
	keyPoints           []*curve.ExpandedEdwardsPoint
	weights, keyWeights []*scalar.Scalar
}

type commitmentTerm struct {
	point  curve.EdwardsPoint
	weight scalar.Scalar
}

type keyTerm struct {
	key    *expandedKey
	sum    productSum
	weight scalar.Scalar
}

var equations = sync.Pool{New: func() any { return &equation{indexByKey: map[*expandedKey]int{}} }}

// reset gives randomBytes and terms the length for checkCount checks, and empties the rest.
func (e *equation) reset(checkCount int) {
	e.randomBytes = slices.Grow(e.randomBytes[:0], weightSize*checkCount)[:weightSize*checkCount]
	e.terms = slices.Grow(e.terms[:0], checkCount)[:checkCount]
	clear(e.indexByKey)
	e.keyTerms, e.points, e.keyPoints = e.keyTerms[:0], e.points[:0], e.keyPoints[:0]
	e.weights, e.keyWeights = e.weights[:0], e.keyWeights[:0]
}

func (e *equation) openKeyTerm(key *expandedKey) *keyTerm {
	index, ok := e.indexByKey[key]
	if !ok {
		index = len(e.keyTerms)
		e.indexByKey[key], e.keyTerms = index, append(e.keyTerms, keyTerm{key: key})
	}
	return &e.keyTerms[index]
}

// productSum is a 512-bit integer in little-endian words. A product has 384 bits, so no sum of them overflows it.
type productSum [8]uint64

// addProduct adds the product of two little-endian integers.
func (s *productSum) addProduct(weight [weightSize]byte, factor [scalar.ScalarSize]byte) {
	for row := range weightSize / 8 {
		multiplier, carry := binary.LittleEndian.Uint64(weight[8*row:]), uint64(0)
		for column := range len(s) - row {
			var high, low, firstCarry, secondCarry uint64
			if column < scalar.ScalarSize/8 {
				high, low = bits.Mul64(multiplier, binary.LittleEndian.Uint64(factor[8*column:]))
			}
			low, firstCarry = bits.Add64(low, carry, 0)
			s[row+column], secondCarry = bits.Add64(s[row+column], low, 0)
			carry = high + firstCarry + secondCarry // A product of words plus two words fits in two words.
		}
	}
}

// reduceInto sets reduced to the sum modulo the order of the base point.
func (s *productSum) reduceInto(reduced *scalar.Scalar) {
	var encoded [scalar.ScalarWideSize]byte
	for index, word := range s {
		binary.LittleEndian.PutUint64(encoded[8*index:], word)
	}
	_, _ = reduced.SetBytesModOrderWide(encoded[:]) // encoded has the required size
}

var expandedBasepoint = sync.OnceValue(func() *curve.ExpandedEdwardsPoint {
	return curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
})
