package ir

import (
	"crypto/ed25519"
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey = Hash

// Signature is an Ed25519 signature of a 32-byte digest.
type Signature [ed25519.SignatureSize]byte

// Keyring holds a process's private keys.
type Keyring interface {
	// Sign signs digest with the private half of key. It fails if the keyring lacks that key.
	Sign(key PublicKey, digest Hash) (Signature, error)
}

// Quorum is a set of signatures of one digest by members of one epoch of a key set. A member
// cannot appear twice, because members are named by a bitmap.
type Quorum struct {
	Epoch uint32
	// Signers has bit i set if member i signed.
	Signers uint32
	// Signatures has one element per set bit, lowest bit first.
	Signatures []Signature
}

// Has reports whether the member at memberIndex has signed.
func (q *Quorum) Has(memberIndex int) bool { return q.Signers&(1<<memberIndex) != 0 }

// Add inserts the signature of the member at memberIndex unless that member has signed already.
func (q *Quorum) Add(memberIndex int, signature Signature) {
	if !q.Has(memberIndex) {
		q.Signatures = slices.Insert(q.Signatures, bits.OnesCount32(q.Signers&(1<<memberIndex-1)), signature)
		q.Signers |= 1 << memberIndex
	}
}

// Append appends the canonical encoding.
func (q *Quorum) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, q.Epoch), q.Signers)
	for index := range q.Signatures {
		buffer = append(buffer, q.Signatures[index][:]...)
	}
	return buffer
}

func readQuorumPrefix(reader *wire.Reader) (epoch, signers uint32) {
	return reader.Uint32(), uint32(reader.Bounded(1<<MaxSigners - 1))
}

// ReadQuorum reads a quorum.
func ReadQuorum(reader *wire.Reader) (quorum Quorum) {
	quorum.Epoch, quorum.Signers = readQuorumPrefix(reader)
	quorum.Signatures = make([]Signature, bits.OnesCount32(quorum.Signers))
	for index := range quorum.Signatures {
		copy(quorum.Signatures[index][:], reader.Fixed(ed25519.SignatureSize))
	}
	return quorum
}

// DecodeQuorum decodes a buffer that holds exactly one quorum.
func DecodeQuorum(encoded []byte) (Quorum, error) {
	reader := wire.NewReader(encoded)
	quorum := ReadQuorum(reader)
	return quorum, reader.Finish()
}
