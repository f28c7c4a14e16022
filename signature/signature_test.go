package signature

import (
	"crypto/ed25519"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/fallowmere/hopgate/ir"
)

func createCheck(index int) Check {
	key, digest := NewPrivateKey(Seed{byte(index % 5)}), ir.Hash{byte(index)}
	return Check{key.Public(), digest, key.Sign(digest)}
}

func TestSignatureMatchesStandardLibrary(t *testing.T) {
	seed, digest, keyring := Seed{7}, ir.Hash{9}, Keyring{}
	public := keyring.Add(NewPrivateKey(seed))
	actual, err := keyring.Sign(public, digest)
	if expected := ir.Signature(ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), digest[:])); err != nil || actual != expected || keyring[public].Seed() != seed {
		t.Errorf("signature is %x (%v), expected %x", actual, err, expected)
	}
	if _, err := keyring.Sign(ir.PublicKey{1}, digest); err == nil {
		t.Error("signing with an unknown key succeeded")
	}
}

func TestBatchAndCacheAgreeWithSingleVerification(t *testing.T) {
	shared := NewVerifier(8)
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for size := range 20 {
				checks, expected := make([]Check, size), make([]bool, size)
				for index := range checks {
					check := createCheck(random.IntN(20))
					if expected[index] = random.IntN(4) > 0; !expected[index] {
						field := [][]byte{check.Key[:], check.Digest[:], check.Signature[:]}[random.IntN(3)]
						field[random.IntN(len(field))] ^= 1 << random.IntN(8)
					}
					checks[index] = check
				}
				cold, first, cached := NewVerifier(8).VerifyBatch(checks), shared.VerifyBatch(checks), shared.VerifyBatch(checks)
				for index, check := range checks {
					results := [4]bool{NewVerifier(8).Verify(check), cold[index], first[index], cached[index]}
					if isValid := expected[index]; results != [4]bool{isValid, isValid, isValid, isValid} {
						t.Errorf("%+v: single, batch, shared and cached results are %v, expected %t", check, results, isValid)
					}
				}
			}
		})
	}
	workers.Wait()
	if size := len(shared.current) + len(shared.previous); size > 16 {
		t.Errorf("cache has %d entries, expected at most 16", size)
	}
}

func TestFingerprintCollisionIsNoCacheHit(t *testing.T) {
	verifier, valid, invalid := NewVerifier(8), createCheck(1), createCheck(1)
	invalid.Digest[31]++
	verifier.remember(&pendingCheck{Check: &valid, fingerprint: maphash.Comparable(verifier.seed, invalid)})
	if verifier.Verify(invalid) {
		t.Error("an invalid check with the fingerprint of a cached one passes")
	}
}

// Under ZIP-215 a small-order R with S = 0 is a valid signature of anything by a small-order key.
func TestSmallOrderKeysAreWeakAndVerifyConsistently(t *testing.T) {
	var points []ir.PublicKey
	for _, point := range curve.EIGHT_TORSION {
		points = append(points, ir.PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
	for _, key := range points {
		if IsStrongKey(key) {
			t.Errorf("small-order key %s is reported as strong", key)
		}
		for _, commitment := range points {
			check := Check{Key: key}
			copy(check.Signature[:], commitment[:])
			if single, batch := NewVerifier(8).Verify(check), NewVerifier(8).VerifyBatch([]Check{check, createCheck(1)}); !single || !batch[0] || !batch[1] {
				t.Errorf("key %s, R %s: single %t, batch %v", key, commitment, single, batch)
			}
		}
	}
	notOnCurve := ir.PublicKey{2}
	if IsStrongKey(ir.PublicKey{}) || IsStrongKey(notOnCurve) || !IsStrongKey(createCheck(1).Key) || NewVerifier(8).Verify(Check{Key: notOnCurve}) {
		t.Error("the zero key, a key that is not on the curve or a generated key is misclassified")
	}
}

func FuzzBatchEqualsSingle(f *testing.F) {
	valid := createCheck(1)
	f.Add(valid.Key[:], valid.Digest[:], valid.Signature[:])
	f.Add([]byte{1}, []byte{}, []byte{1})
	f.Fuzz(func(t *testing.T, key, digest, signature []byte) {
		var check Check
		copy(check.Key[:], key)
		copy(check.Digest[:], digest)
		copy(check.Signature[:], signature)
		if single, batch := NewVerifier(8).Verify(check), NewVerifier(8).VerifyBatch([]Check{check, valid}); single != batch[0] || !batch[1] {
			t.Errorf("%+v: single %t, batch %v", check, single, batch)
		}
	})
}

// A wrong equation would only make every batch fall back to single checks, which no result shows.
func TestBatchEquationHoldsExactlyForValidChecks(t *testing.T) {
	for _, count := range []int{2, 60, 400} {
		checks := make([]Check, count)
		for index := range checks {
			key, digest := NewPrivateKey(Seed{byte(index % 7)}), [32]byte{byte(index), byte(index >> 8)}
			checks[index] = Check{key.Public(), digest, key.Sign(digest)}
		}
		pending := listPending(checks)
		if !checkBatchEquation(pending) {
			t.Errorf("%d valid checks fail", count)
		}
		if checks[count/2].Digest[31]++; checkBatchEquation(pending) {
			t.Errorf("%d checks with an invalid one pass", count)
		}
	}
}
