package libraries

import (
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/btcsuite/btcd/btcec/v2/schnorr/musig2"
)

// BenchmarkMuSig2 treats the threshold signers as an n-of-n group whose key the verifier has cached.
func BenchmarkMuSig2(b *testing.B) {
	runRoles(b, func(threshold int) roles {
		var privateKeys []*btcec.PrivateKey
		var publicKeys []*btcec.PublicKey
		var nonces []*musig2.Nonces
		var publicNonces [][musig2.PubNonceSize]byte
		for index := range threshold {
			privateKeys = append(privateKeys, requireValue(btcec.NewPrivateKey()))
			publicKeys = append(publicKeys, privateKeys[index].PubKey())
			nonces = append(nonces, requireValue(musig2.GenNonces(musig2.WithPublicKey(publicKeys[index]))))
			publicNonces = append(publicNonces, nonces[index].PubNonce)
		}
		combinedNonce := requireValue(musig2.AggregateNonces(publicNonces))
		signPart := func(index int) *musig2.PartialSignature {
			return requireValue(musig2.Sign(nonces[index].SecNonce, privateKeys[index], combinedNonce, publicKeys, digest, musig2.WithFastSign()))
		}
		var parts []*musig2.PartialSignature
		for index := range threshold {
			parts = append(parts, signPart(index))
		}
		groupKey, _, _, err := musig2.AggregateKeys(publicKeys, false)
		if err != nil {
			b.Fatal(err)
		}
		encoded := musig2.CombineSigs(parts[0].R, parts).Serialize()
		return roles{
			sign: func() {
				requireValue(musig2.GenNonces(musig2.WithPublicKey(publicKeys[0])))
				signPart(0)
			},
			coordinate: func() {
				requireValue(musig2.AggregateNonces(publicNonces))
				musig2.CombineSigs(parts[0].R, parts).Serialize()
			},
			verify: func() bool { return requireValue(schnorr.ParseSignature(encoded)).Verify(digest[:], groupKey.FinalKey) },
		}
	})
}
