// Package comb evaluates the Ed25519 equation for keys that are used often, with a table of multiples of each key:
// the fixed-base comb method with signed digits. It needs no decompression of a signature's point, and only seven
// doublings (journal/decisions/key-tables.md). All of its input is public, and it does not run in constant time.
package comb

import (
	"runtime"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// chunkSize is the number of equations that share one inversion.
const chunkSize = 64

var getBaseTable = sync.OnceValue(func() *Table {
	return newTable(*curve.ED25519_BASEPOINT_COMPRESSED, baseToothCount)
})

// Equation is the claim that R is the canonical encoding of [S]B - [Challenge]A, where Signature is R and then S,
// B is the base point, and A is the point of Key.
type Equation struct {
	Key       *Table
	Signature *[64]byte
	// Challenge is little-endian and below the group order.
	Challenge [32]byte
	// IsSatisfied is the result of CheckEquations.
	IsSatisfied bool
}

// CheckEquations sets IsSatisfied only if S is below the group order and the claim holds up to a point of small
// order, so that the signature is valid under ZIP-215. It does so for every signature of an honest signer. The owner
// of a key can craft others that are valid too, so an equation that is not satisfied needs a full verification.
func CheckEquations(equations []Equation) {
	var sums [chunkSize]point
	for chunk := range slices.Chunk(equations, chunkSize) {
		for index := range chunk {
			equation := &chunk[index]
			sums[index], equation.IsSatisfied = identity, scalar.ScMinimalVartime(equation.Signature[32:])
			if equation.IsSatisfied {
				equation.evaluate(&sums[index])
			}
		}
		isValid := normalizePoints(sums[:len(chunk)])
		for index := range chunk {
			equation := &chunk[index]
			equation.IsSatisfied = isValid && equation.IsSatisfied && sums[index].encode() == [32]byte(equation.Signature[:32])
		}
	}
}

// evaluate changes sum from the identity to [S]B - [Challenge]A.
func (e *Equation) evaluate(sum *point) {
	var storage [2][maxColumnCount]column
	products := [...][]column{
		getBaseTable().appendColumns(storage[0][:0], e.Signature[32:], false),
		e.Key.appendColumns(storage[1][:0], e.Challenge[:], true),
	}
	for _, columns := range products {
		prefetchAddends(columns)
	}
	for round := roundCount - 1; round >= 0; round-- {
		for _, columns := range products {
			for index := round; index < len(columns); index += roundCount {
				sum.add(columns[index].addend, columns[index].isNegative)
			}
		}
		if round > 0 {
			sum.double()
		}
	}
}

// prefetchAddends reads both cache lines of each addend. A table is seldom in the CPU cache, and only the misses of a
// short loop overlap.
func prefetchAddends(columns []column) {
	var checksum byte
	for _, next := range columns {
		checksum ^= next.addend.sum[0] ^ next.addend.product[0]
	}
	runtime.KeepAlive(checksum)
}
