// Package shorthash computes the SHA-256 of short inputs in one call of the library's block function.
package shorthash

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

const (
	// Capacity is sufficient for an input of up to 119 bytes with its padding.
	Capacity = 2 * sha256.BlockSize
	// minPaddingSize is that of the padding's first byte and of the input's length.
	minPaddingSize = 1 + 8
	// stateMagic starts a marshaled state of crypto/sha256, and the chaining value follows it.
	stateMagic = "sha\x03"
)

// Sum returns sha256.Sum256(input), and overwrites the spare capacity of input. If that holds the padding, it saves
// the library's buffering, which is a fifth of the time for two blocks (journal/measurements/replica-cpu.md).
func Sum(input []byte) [sha256.Size]byte {
	paddedSize := (len(input) + minPaddingSize + sha256.BlockSize - 1) &^ (sha256.BlockSize - 1)
	if paddedSize > cap(input) {
		return sha256.Sum256(input)
	}
	padded := input[:paddedSize]
	clear(padded[len(input):])
	padded[len(input)] = 0x80
	binary.BigEndian.PutUint64(padded[paddedSize-8:], 8*uint64(len(input)))
	hash := sha256.New()
	hash.Write(padded)
	var storage [Capacity]byte
	state, err := hash.(encoding.BinaryAppender).AppendBinary(storage[:0])
	if err != nil || string(state[:len(stateMagic)]) != stateMagic {
		return sha256.Sum256(input) // Another release of Go has changed the format.
	}
	return [sha256.Size]byte(state[len(stateMagic):])
}
