package comb

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func encodePoint(p *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p)
}

func encodeScalar(s *scalar.Scalar) (encoded [32]byte) {
	_ = s.ToBytes(encoded[:])
	return encoded
}

// listScalars returns 0, every power of two below the group order with its neighbours, their negatives, and random ones.
func listScalars(random *rand.ChaCha8) (scalars []*scalar.Scalar) {
	power := scalar.One()
	for range scalarBitCount {
		drawn, _ := scalar.New().SetRandom(random)
		for _, value := range []*scalar.Scalar{
			drawn, power, scalar.New().Sub(power, scalar.One()), scalar.New().Add(power, scalar.One()),
		} {
			scalars = append(scalars, value, scalar.New().Neg(value))
		}
		power = scalar.New().Add(power, power)
	}
	return scalars
}

// createEquation computes R with the library.
func createEquation(key *curve.EdwardsPoint, table *Table, response, challenge *scalar.Scalar) Equation {
	commitment := encodePoint(curve.NewEdwardsPoint().DoubleScalarMulBasepointVartime(
		challenge, curve.NewEdwardsPoint().Neg(key), response))
	encoded := encodeScalar(response)
	return Equation{
		Key: table, Signature: (*[64]byte)(slices.Concat(commitment[:], encoded[:])), Challenge: encodeScalar(challenge),
	}
}

func createKey(random *rand.ChaCha8) *curve.EdwardsPoint {
	secret, _ := scalar.New().SetRandom(random)
	return curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, secret)
}

func TestEquationsAgreeWithTheLibraryOnEdgeScalars(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	scalars := listScalars(random)
	var equations []Equation
	for range 3 {
		key := createKey(random)
		table := NewKeyTable(encodePoint(key))
		for index, other := range rand.New(random).Perm(len(scalars)) {
			equations = append(equations, createEquation(key, table, scalars[index], scalars[other]))
		}
	}
	CheckEquations(equations)
	for _, equation := range equations {
		if !equation.IsSatisfied {
			t.Errorf("signature %x with challenge %x is not satisfied", equation.Signature, equation.Challenge)
		}
	}
}

func TestEveryChangedBitFailsOnlyItsOwnEquation(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	key := createKey(random)
	response, _ := scalar.New().SetRandom(random)
	challenge, _ := scalar.New().SetRandom(random)
	valid := createEquation(key, NewKeyTable(encodePoint(key)), response, challenge)
	var equations []Equation
	for bit := range 512 + scalarBitCount - 1 {
		changed := valid
		if changed.Signature = new(*valid.Signature); bit < 512 {
			changed.Signature[bit/8] ^= 1 << (bit % 8)
		} else {
			changed.Challenge[bit/8-64] ^= 1 << (bit % 8)
		}
		equations = append(equations, valid, changed)
	}
	CheckEquations(equations)
	for index, equation := range equations {
		if equation.IsSatisfied != (index%2 == 0) {
			t.Errorf("equation %d of bit %d: IsSatisfied is %t", index%2, index/2, equation.IsSatisfied)
		}
	}
}

func TestResponseFromTheGroupOrderOnIsNotSatisfied(t *testing.T) {
	key := createKey(rand.NewChaCha8([32]byte{2}))
	table := NewKeyTable(encodePoint(key))
	for _, response := range []byte{0, 2} { // The sum with the group order is odd, so it needs no subtraction.
		equations := []Equation{createEquation(key, table, scalar.NewFromUint64(uint64(response)), scalar.One())}
		copy(equations[0].Signature[32:], new(encodeScalar(scalar.New().Neg(scalar.One())))[:])
		equations[0].Signature[32] += response + 1
		if CheckEquations(equations); equations[0].IsSatisfied {
			t.Errorf("the group order plus %d is accepted as S", response)
		}
	}
}

func FuzzDecodePointAgreesWithTheLibrary(f *testing.F) {
	for _, torsion := range curve.EIGHT_TORSION {
		encoded := encodePoint(torsion)
		f.Add(slices.Clone(encoded[:]))
		encoded[31] ^= 0x80
		f.Add(encoded[:])
	}
	for lowest := range byte(19) { // y is at least the field's prime
		f.Add(slices.Concat([]byte{0xed + lowest}, slices.Repeat([]byte{0xff}, 31)))
		f.Add([]byte{lowest})
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded curve.CompressedEdwardsY
		copy(encoded[:], input)
		expected, err := curve.NewEdwardsPoint().SetCompressedY(&encoded)
		actual, isOnCurve := decodePoint(encoded)
		if isOnCurve != (err == nil) || isOnCurve && actual.encode() != encodePoint(expected) {
			t.Errorf("%x decodes to %x (%t), expected %v (%v)", encoded, actual.encode(), isOnCurve, expected, err)
		}
	})
}

func BenchmarkNewKeyTable(b *testing.B) {
	for b.Loop() {
		NewKeyTable(*curve.ED25519_BASEPOINT_COMPRESSED)
	}
}

// A table of zeros stands for an arithmetic error that gives a point with z = 0.
func TestZeroDenominatorSatisfiesNoEquation(t *testing.T) {
	broken := *getBaseTable()
	broken.addends = make([]addend, len(broken.addends))
	var signature [64]byte
	signature[32] = 1
	equations := []Equation{{Key: &broken, Signature: &signature, Challenge: [32]byte{1}}, {Key: getBaseTable(), Signature: &signature}}
	CheckEquations(equations)
	for index, equation := range equations {
		if equation.IsSatisfied {
			t.Errorf("equation %d accepts R = 0 and S = 1", index)
		}
	}
}
