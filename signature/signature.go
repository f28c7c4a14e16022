// Package signature signs digests and verifies Ed25519 signatures under the ZIP-215 rules, under
// which batch and single verification agree on every input.
package signature

import (
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/fallowmere/hopgate/ir"
)

// Seed is the 32-byte secret from which a key pair is derived.
type Seed = [ed25519.SeedSize]byte

// PrivateKey is an Ed25519 key pair.
type PrivateKey struct{ key ed25519.PrivateKey }

// NewPrivateKey derives a key pair from seed.
func NewPrivateKey(seed Seed) PrivateKey { return PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

// Public returns the public key.
func (k PrivateKey) Public() ir.PublicKey { return ir.PublicKey(k.key[ed25519.SeedSize:]) }

// Seed returns the secret.
func (k PrivateKey) Seed() Seed { return Seed(k.key[:ed25519.SeedSize]) }

// Sign returns the deterministic signature of digest.
func (k PrivateKey) Sign(digest ir.Hash) ir.Signature {
	return ir.Signature(ed25519.Sign(k.key, digest[:]))
}

// Keyring is an in-memory ir.Keyring.
type Keyring map[ir.PublicKey]PrivateKey

// Add inserts key and returns its public half.
func (k Keyring) Add(key PrivateKey) ir.PublicKey {
	k[key.Public()] = key
	return key.Public()
}

// Sign implements ir.Keyring.
func (k Keyring) Sign(key ir.PublicKey, digest ir.Hash) (ir.Signature, error) {
	private, ok := k[key]
	if !ok {
		return ir.Signature{}, fmt.Errorf("keyring has no private key for %s", key)
	}
	return private.Sign(digest), nil
}
