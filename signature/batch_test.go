package signature

import (
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/fallowmere/hopgate/ir"
)

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// knownPoint is the encoding of [logarithm]B plus a point of small order.
type knownPoint struct {
	encoded   [32]byte
	logarithm *scalar.Scalar
}

// listEdgePoints returns every encoding of a small-order point, canonical or not, and points of mixed order.
func listEdgePoints(random *rand.ChaCha8) (points []knownPoint) {
	add := func(encoded [32]byte, logarithm *scalar.Scalar) {
		if !slices.ContainsFunc(points, func(known knownPoint) bool { return known.encoded == encoded }) {
			points = append(points, knownPoint{encoded, logarithm})
		}
	}
	for _, torsion := range curve.EIGHT_TORSION {
		encoded := [32]byte(*curve.NewCompressedEdwardsY().SetEdwardsPoint(torsion))
		add(encoded, scalar.New())
		encoded[31] ^= 0x80
		add(encoded, scalar.New())
		secret, _ := scalar.New().SetRandom(random)
		for _, logarithm := range []*scalar.Scalar{secret, scalar.New().Neg(scalar.One())} { // -1 gives the highest valid S
			point := curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, logarithm)
			add(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, torsion)), logarithm)
		}
	}
	for _, lowest := range []byte{0xed, 0xee} { // y is p or p + 1
		for _, highest := range []byte{0x7f, 0xff} {
			add([32]byte(slices.Concat([]byte{lowest}, slices.Repeat([]byte{0xff}, 30), []byte{highest})), scalar.New())
		}
	}
	return points
}

func createEdgeCheck(key, commitment knownPoint, digest ir.Hash) Check {
	check := Check{Key: key.encoded, Digest: digest}
	hash := sha512.Sum512(slices.Concat(commitment.encoded[:], key.encoded[:], digest[:]))
	response, _ := scalar.NewFromBytesModOrderWide(hash[:])
	encoded, _ := response.Add(response.Mul(response, key.logarithm), commitment.logarithm).MarshalBinary()
	copy(check.Signature[:], slices.Concat(commitment.encoded[:], encoded))
	return check
}

// addToResponse adds addend to the little-endian S of check.
func addToResponse(check Check, addend *big.Int) Check {
	response := check.Signature[32:]
	slices.Reverse(response)
	new(big.Int).Add(new(big.Int).SetBytes(response), addend).FillBytes(response)
	slices.Reverse(response)
	return check
}

func listPending(checks []Check) (pending []*pendingCheck) {
	found, _ := NewVerifier(0).lookUp([][]Check{checks}, make([]bool, len(checks)))
	for index := range found {
		pending = append(pending, &found[index])
	}
	return pending
}

func passesBatchEquation(checks ...Check) bool {
	pending := listPending(checks)
	return len(pending) == len(checks) && checkBatchEquation(pending)
}

// The test calls the equation itself, because the fallback to single checks hides a wrong refusal.
func TestBatchEquationAgreesWithSingleVerificationOnEdgePoints(t *testing.T) {
	points, honest, verifier := listEdgePoints(rand.NewChaCha8([32]byte{})), createCheck(1), NewVerifier(0)
	if len(points) != 14+16 {
		t.Fatalf("%d edge points, expected the 14 small-order encodings of ZIP-215 and 16 others", len(points))
	}
	var all []Check
	for _, key := range points {
		for _, commitment := range points {
			valid := createEdgeCheck(key, commitment, ir.Hash{byte(len(all))})
			all = append(all, valid)
			for index, check := range []Check{valid, addToResponse(valid, big.NewInt(1)), addToResponse(valid, groupOrder)} {
				if single, batch := verifier.Verify(check), passesBatchEquation(check, honest); single != (index == 0) || batch != single {
					t.Errorf("variant %d of %+v: single %t, batch %t", index, valid, single, batch)
				}
			}
		}
	}
	if !passesBatchEquation(all...) { // above 190 terms the library uses another algorithm
		t.Errorf("%d valid checks fail together", len(all))
	}
	if passesBatchEquation(addToResponse(honest, big.NewInt(1)), addToResponse(honest, big.NewInt(-1))) {
		t.Error("two invalid signatures whose errors cancel pass together")
	}
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, invalidInterval := range []int{8192, 1024, 64, 8, 1} {
		checks := make([]Check, 4096)
		for index := range checks {
			key, digest := NewPrivateKey(Seed{byte(index % 7)}), ir.Hash{byte(index), byte(index >> 8)}
			if checks[index] = (Check{key.Public(), digest, key.Sign(digest)}); (index+1)%invalidInterval == 0 {
				checks[index].Digest[31]++
			}
		}
		b.Run(fmt.Sprint(len(checks)/invalidInterval, "_invalid"), func(b *testing.B) {
			for b.Loop() {
				NewVerifier(0).VerifyBatch(checks)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(checks)), "us/signature")
		})
	}
}

func BenchmarkVerifyCertificate(b *testing.B) {
	checks := []Check{createCheck(0), createCheck(1), createCheck(2), createCheck(3)}
	pending := listPending(checks)
	b.ReportAllocs()
	for b.Loop() {
		if !checkBatchEquation(pending) {
			b.Fatal("valid checks fail")
		}
	}
}
