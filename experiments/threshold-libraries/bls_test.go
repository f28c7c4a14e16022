package libraries

import (
	"crypto/rand"
	"math/big"
	"testing"

	circl "github.com/cloudflare/circl/sign/bls"
	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// BenchmarkGnarkBLS sums signatures in G1 and verifies the sum under the cached sum of the keys.
func BenchmarkGnarkBLS(b *testing.B) {
	hashDigest := func() *gnark.G1Affine { return new(requireValue(gnark.HashToG1(digest[:], []byte("benchmark")))) }
	sign := func(secret *big.Int) [gnark.SizeOfG1AffineCompressed]byte {
		return new(gnark.G1Affine).ScalarMultiplication(hashDigest(), secret).Bytes()
	}
	decode := func(encoded [gnark.SizeOfG1AffineCompressed]byte) (point gnark.G1Affine) {
		requireValue(point.SetBytes(encoded[:]))
		return point
	}
	runRoles(b, func(threshold int) roles {
		var secret *big.Int
		var groupKey gnark.G2Affine
		var parts [][gnark.SizeOfG1AffineCompressed]byte
		for range threshold {
			secret = requireValue(rand.Int(rand.Reader, fr.Modulus()))
			groupKey.Add(&groupKey, new(gnark.G2Affine).ScalarMultiplicationBase(secret))
			parts = append(parts, sign(secret))
		}
		combine := func() [gnark.SizeOfG1AffineCompressed]byte {
			var sum gnark.G1Affine
			for _, part := range parts {
				sum.Add(&sum, new(decode(part)))
			}
			return sum.Bytes()
		}
		_, _, _, generator := gnark.Generators()
		combined, keys := combine(), []gnark.G2Affine{groupKey, *generator.Neg(&generator)}
		return roles{
			sign: func() { sign(secret) }, coordinate: func() { combine() },
			verify: func() bool {
				return requireValue(gnark.PairingCheck([]gnark.G1Affine{*hashDigest(), decode(combined)}, keys))
			},
		}
	})
}

// BenchmarkCirclBLS verifies one signature under one key, which is the cost of a threshold signature.
func BenchmarkCirclBLS(b *testing.B) {
	runRoles(b, func(threshold int) roles {
		key := requireValue(circl.KeyGen[circl.G2](digest[:], nil, nil))
		var parts []circl.Signature
		for range threshold {
			parts = append(parts, circl.Sign(key, digest[:]))
		}
		return roles{
			sign: func() { circl.Sign(key, digest[:]) }, coordinate: func() { requireValue(circl.Aggregate(circl.G2{}, parts)) },
			verify: func() bool { return circl.Verify(key.PublicKey(), digest[:], parts[0]) },
		}
	})
}
