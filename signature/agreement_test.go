package signature

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/fallowmere/hopgate/ir"
)

func verifyWithLibrary(check Check) bool {
	return ed25519.VerifyWithOptions(check.Key[:], check.Digest[:], check.Signature[:], zip215)
}

// The input selects a valid signature over two edge points. isNegated makes S that of -R, orderCount adds multiples of
// the group order to S, and mask is XORed into R and S.
func FuzzResultWithATableEqualsTheLibrarys(f *testing.F) {
	points, verifier := listEdgePoints(rand.NewChaCha8([32]byte{})), NewVerifier(0)
	for index, key := range points {
		if !useKeyOften(verifier, key.encoded, maxTableUseCount) {
			f.Fatalf("key %x has no table", key.encoded)
		}
		for variant := range byte(4) {
			f.Add(byte(index), byte(index), variant/2 == 1, variant%2, []byte{byte(index)}, []byte{})
		}
	}
	f.Fuzz(func(t *testing.T, keyIndex, commitmentIndex byte, isNegated bool, orderCount byte, digestPrefix, mask []byte) {
		var digest ir.Hash
		copy(digest[:], digestPrefix)
		commitment := points[int(commitmentIndex)%len(points)]
		if isNegated {
			commitment.logarithm = scalar.New().Neg(commitment.logarithm)
		}
		check := createEdgeCheck(points[int(keyIndex)%len(points)], commitment, digest)
		check = addToResponse(check, new(big.Int).Mul(groupOrder, big.NewInt(int64(orderCount%8))))
		for index := range min(len(mask), len(check.Signature)) {
			check.Signature[index] ^= mask[index]
		}
		if actual, expected := verifier.Verify(check), verifyWithLibrary(check); actual != expected {
			t.Errorf("%+v: validity is %t, expected %t", check, actual, expected)
		}
	})
}

// A call keeps the tables of its look-up, while another one sweeps the tables or clears all keys.
func TestResultsDoNotDependOnConcurrentEvictions(t *testing.T) {
	random, verifier := rand.New(rand.NewPCG(1, 2)), NewVerifier(0)
	checks, expected := make([]Check, 100), make([]bool, 100)
	for index := range checks {
		if checks[index] = createCheck(index); random.IntN(4) == 0 {
			checks[index].Signature[random.IntN(len(ir.Signature{}))] ^= 1 << random.IntN(8)
		}
		expected[index] = verifyWithLibrary(checks[index])
	}
	var workers sync.WaitGroup
	for range 3 {
		workers.Go(func() {
			for range 10 {
				if actual := verifier.VerifyBatch(checks); !slices.Equal(actual, expected) {
					t.Errorf("validity is %v, expected %v", actual, expected)
				}
			}
		})
	}
	for index := range 2 * maxExpandedKeys { // About half are curve points.
		useKeyOften(verifier, ir.PublicKey{byte(index), byte(index >> 8)}, maxTableUseCount)
		verifier.mutex.Lock()
		keyCount, tableCount := len(verifier.keys), len(verifier.tables.owners)
		verifier.mutex.Unlock()
		if keyCount > maxExpandedKeys || tableCount > maxTableCount {
			t.Errorf("%d keys and %d tables, expected at most %d and %d", keyCount, tableCount, maxExpandedKeys, maxTableCount)
			break
		}
	}
	workers.Wait()
}
