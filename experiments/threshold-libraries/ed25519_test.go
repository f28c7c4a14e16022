package libraries

import (
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

func BenchmarkEd25519Sign(b *testing.B) {
	key := signature.NewPrivateKey(signature.Seed{1})
	for b.Loop() {
		key.Sign(digest)
	}
}

// BenchmarkEd25519Batch compares the library's BatchVerifier with signature.Verifier, both with
// expanded keys and without cached results. The signatures use the keys in turn.
func BenchmarkEd25519Batch(b *testing.B) {
	options := &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	for _, keyCount := range []int{20, 200} {
		const checkCount = 4096
		checks, expandedKeys := make([]signature.Check, checkCount), map[ir.PublicKey]*ed25519.ExpandedPublicKey{}
		for index := range checks {
			key, signed := signature.NewPrivateKey(signature.Seed{byte(index % keyCount)}), ir.Hash{byte(index), byte(index >> 8)}
			checks[index] = signature.Check{Key: key.Public(), Digest: signed, Signature: key.Sign(signed)}
			if index < keyCount {
				expandedKeys[key.Public()] = requireValue(ed25519.NewExpandedPublicKey(checks[index].Key[:]))
			}
		}
		for _, size := range []int{1, 4, 16, 64, 256, 1024} {
			run := func(name string, verify func([]signature.Check) bool) {
				b.Run(fmt.Sprintf("%s/keys=%d/size=%d", name, keyCount, size), func(b *testing.B) {
					verify(checks[checkCount-keyCount:]) // Expands the keys.
					for offset := 0; b.Loop(); offset = (offset + size) % checkCount {
						if !verify(checks[offset:][:size]) {
							b.Fatal("a valid batch is refused")
						}
					}
					b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "us/signature")
				})
			}
			run("library", func(batch []signature.Check) bool {
				verifier := ed25519.NewBatchVerifierWithCapacity(len(batch))
				for index := range batch {
					verifier.AddExpandedWithOptions(expandedKeys[batch[index].Key], batch[index].Digest[:], batch[index].Signature[:], options)
				}
				return verifier.VerifyBatchOnly(nil)
			})
			verifier := signature.NewVerifier(0)
			run("hopgate", func(batch []signature.Check) bool { return !slices.Contains(verifier.VerifyBatch(batch), false) })
		}
	}
}
