package shorthash

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestSumEqualsTheLibrarysAtEverySizeAndCapacity(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := range 3 * sha256.BlockSize {
		for spareSize := range 2 * sha256.BlockSize {
			memory := make([]byte, size+spareSize)
			_, _ = random.Read(memory)
			original := bytes.Clone(memory[:size])
			if Sum(memory[:size]) != sha256.Sum256(original) || !bytes.Equal(memory[:size], original) {
				t.Fatalf("wrong hash or changed input for %d bytes with a spare capacity of %d", size, spareSize)
			}
		}
	}
}

func BenchmarkSum(b *testing.B) {
	for name, sum := range map[string]func([]byte) [sha256.Size]byte{"library": sha256.Sum256, "padded": Sum} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			input := make([]byte, 1+2*sha256.Size, Capacity)
			for b.Loop() {
				hash := sum(input)
				copy(input[1:], hash[:])
			}
		})
	}
}
