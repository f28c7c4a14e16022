package typescript_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// smallOrderPoints are the identity in its canonical and two other encodings, and points of order 2 and 4.
var smallOrderPoints = []string{
	"01" + strings.Repeat("00", 31), "01" + strings.Repeat("00", 30) + "80", "ee" + strings.Repeat("ff", 30) + "7f",
	"ec" + strings.Repeat("ff", 30) + "7f", strings.Repeat("00", 32),
}

func reverseBytes(input []byte) []byte {
	output := slices.Clone(input)
	slices.Reverse(output)
	return output
}

// signWithSmallOrderPoint replaces the certificate's signature of member 0 with one on which
// Ed25519 libraries differ. It is valid under ZIP-215 unless the group order is added to S.
func (g *generator) signWithSmallOrderPoint(proof ir.Proof, expectation verifier.Expectation) []byte {
	var ledger ir.LedgerID
	if proof.Status != nil {
		ledger = proof.Status.GetSigner()
	} else {
		ledger = proof.Journey.Checkpoint.Ledger
	}
	contents, err := verifier.OpenProof(g.network.Registry, &proof)
	g.network.Check(err)
	validators := contents.Registry.GetValidators(ledger)
	keySeed := sha256.Sum256(fmt.Appendf(nil, "%s/%d/0", validators.Name, proof.Certificate.Epoch))
	secret := sha512.Sum512(keySeed[:])
	secret[0], secret[31] = secret[0]&248, secret[31]&63|64
	point, err := hex.DecodeString(drawElement(g.mutator, smallOrderPoints))
	g.network.Check(err)
	digest := ir.HashStatement(g.network.Manifest.Network, proof.GetStatement().Encode())
	challenge := sha512.Sum512(slices.Concat(point, ed25519.NewKeyFromSeed(keySeed[:])[ed25519.SeedSize:], digest[:]))
	scalar := new(big.Int).SetBytes(reverseBytes(challenge[:]))
	scalar.Mul(scalar, new(big.Int).SetBytes(reverseBytes(secret[:32]))).Mod(scalar, groupOrder)
	expected := "valid"
	if g.IntN(3) == 0 {
		scalar.Add(scalar, groupOrder)
		expected = string(ir.CodeInvalidSignature)
	}
	proof.Certificate.Signatures = slices.Clone(proof.Certificate.Signatures)
	proof.Certificate.Signatures[0] = ir.Signature(slices.Concat(point, reverseBytes(scalar.FillBytes(make([]byte, 32)))))
	encoded := proof.Encode()
	if actual, _ := describeResult(g.network.Registry, encoded, expectation); !strings.HasPrefix(actual, expected) {
		g.network.Check(fmt.Errorf("signature with R = %x gives %s, expected %s", point, actual, expected))
	}
	return encoded
}
