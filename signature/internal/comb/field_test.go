package comb

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	fp "github.com/cloudflare/circl/math/fp25519"
)

func toInteger(element fp.Elt) *big.Int {
	slices.Reverse(element[:])
	return new(big.Int).SetBytes(element[:])
}

// drawEdgeElement returns any 256-bit value, mostly of words that cause the longest carries.
func drawEdgeElement(random *rand.Rand) (element fp.Elt) {
	for offset := 0; offset < len(element); offset += 8 {
		words := []uint64{
			0, 0, math.MaxUint64, math.MaxUint64, math.MaxInt64, 1 << 63,
			random.Uint64N(80), math.MaxUint64 - random.Uint64N(80), random.Uint64(),
		}
		binary.LittleEndian.PutUint64(element[offset:], words[random.IntN(len(words))])
	}
	return element
}

// The point formulas pass unreduced and aliased operands, which circl does not document. A lost carry would give one
// CPU architecture another result, and random scalars would not find it.
func TestFieldOperationsAgreeWithBigIntegersOnUnreducedOperands(t *testing.T) {
	random, prime := rand.New(rand.NewPCG(1, 2)), toInteger(fp.P())
	for range 30_000 {
		x, y := drawEdgeElement(random), drawEdgeElement(random)
		expectElement := func(operation string, actual fp.Elt, expected *big.Int) {
			if fp.Modp(&actual); toInteger(actual).Cmp(expected.Mod(expected, prime)) != 0 {
				t.Fatalf("%s of %v and %v is %v, expected %#x", operation, x, y, actual, expected)
			}
		}
		left, right := toInteger(x), toInteger(y)
		sum, difference, product, square, combinedSum, combinedDifference := x, y, x, x, x, y
		fp.Add(&sum, &sum, &y)
		fp.Sub(&difference, &x, &difference)
		fp.Mul(&product, &product, &y)
		fp.Sqr(&square, &square)
		fp.AddSub(&combinedSum, &combinedDifference)
		expectElement("Modp", x, new(big.Int).Set(left))
		expectElement("Neg", negateElement(x), new(big.Int).Neg(left))
		expectElement("Add", sum, new(big.Int).Add(left, right))
		expectElement("Sub", difference, new(big.Int).Sub(left, right))
		expectElement("Mul", product, new(big.Int).Mul(left, right))
		expectElement("Sqr", square, new(big.Int).Mul(left, left))
		expectElement("the sum of AddSub", combinedSum, new(big.Int).Add(left, right))
		expectElement("the difference of AddSub", combinedDifference, new(big.Int).Sub(left, right))
	}
}
