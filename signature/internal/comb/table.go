package comb

import (
	"encoding/binary"
	"math/bits"
)

const (
	// scalarBitCount is the length of the group order.
	scalarBitCount = 253
	// roundCount is the number of columns that share a block of a Table. A multiplication has one doubling fewer.
	roundCount = 8
	// A key's table has 48 KiB and needs 32 additions. That of the base point has 576 KiB and needs 22.
	keyToothCount, baseToothCount = 8, 12
	maxColumnCount                = (scalarBitCount + keyToothCount - 1) / keyToothCount
)

// groupOrder is in little-endian words.
var groupOrder = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// Table has precomputed multiples of one point P. It is immutable.
//
// An odd scalar is a sum of one term, +2^i or -2^i, for every i below toothCount*columnCount. Column c has the terms
// with i = tooth*columnCount + c. It is read from block c/roundCount, and then doubled c%roundCount times.
// A block has P times every sum of its first column's terms in which the last term is positive. Bit j of a sum's
// index is set if the term of tooth j is positive.
type Table struct {
	toothCount, columnCount int
	addends                 []addend
}

// NewKeyTable returns the table of a public key, or nil if that is not a curve point.
func NewKeyTable(key [32]byte) *Table { return newTable(key, keyToothCount) }

func newTable(encoded [32]byte, toothCount int) *Table {
	power, isOnCurve := decodePoint(encoded)
	if !isOnCurve {
		return nil
	}
	columnCount := (scalarBitCount + toothCount - 1) / toothCount
	blockCount := (columnCount + roundCount - 1) / roundCount
	// powers has [2^i]P and [2^(i+1)]P for each tooth of each block's first column.
	powers := make([]point, 2*blockCount*toothCount)
	for exponent := range toothCount * columnCount {
		previous, tooth, column := power, exponent/columnCount, exponent%columnCount
		if power.double(); column%roundCount == 0 {
			index := 2 * (column/roundCount*toothCount + tooth)
			powers[index], powers[index+1] = previous, power
		}
	}
	sums := make([]point, 1<<(toothCount-1))
	table := &Table{toothCount: toothCount, columnCount: columnCount, addends: make([]addend, 0, blockCount*len(sums))}
	for terms := appendAddends(nil, powers); len(terms) > 0; terms = terms[2*toothCount:] {
		sums[0] = identity
		for tooth := range toothCount {
			sums[0].add(&terms[2*tooth], tooth < toothCount-1)
		}
		for index := 1; index < len(sums); index++ { // Each sum makes one term of an earlier one positive.
			sums[index] = sums[index&(index-1)]
			sums[index].add(&terms[2*bits.TrailingZeros(uint(index))+1], false)
		}
		table.addends = appendAddends(table.addends, sums)
	}
	return table
}

// column is an element of a Table that a multiplication adds or subtracts.
type column struct {
	addend     *addend
	isNegative bool
}

// appendColumns appends the columns of [scalar]P, or of its negative. scalar is little-endian and below groupOrder.
//
// For an even scalar it takes the negative of [groupOrder-scalar]P. That differs by a point of small order if P is
// not in the subgroup of prime order.
func (t *Table) appendColumns(columns []column, scalar []byte, isNegative bool) []column {
	var odd [len(groupOrder) + 2]uint64
	var borrow uint64
	isEven := scalar[0]&1 == 0
	for index := range groupOrder {
		if odd[index] = binary.LittleEndian.Uint64(scalar[8*index:]); isEven {
			odd[index], borrow = bits.Sub64(groupOrder[index], odd[index], borrow)
		}
	}
	// Term i is positive if bit i+1 of odd is set, and the highest term is always positive.
	termCount := t.toothCount * t.columnCount
	odd[termCount/64] |= 1 << (termCount % 64)
	var signs [maxColumnCount / 4]uint64 // 16 bits per column
	for tooth := range uint(t.toothCount) {
		start := tooth*uint(t.columnCount) + 1
		row := odd[start/64]>>(start%64) | odd[start/64+1]<<(64-start%64)
		for index := range signs {
			signs[index] |= spreadBits(row>>(4*index)) << (tooth % 16)
		}
	}
	blockSize := 1 << (t.toothCount - 1)
	for index := range t.columnCount {
		columnSigns := uint16(signs[index/4] >> (16 * (index % 4)))
		lastSign := int(columnSigns) >> (t.toothCount - 1)
		sumIndex := (int(columnSigns) ^ (lastSign - 1)) & (blockSize - 1) // A negative last term inverts all signs.
		columns = append(columns, column{
			addend: &t.addends[index/roundCount*blockSize+sumIndex], isNegative: isNegative != isEven != (lastSign == 0),
		})
	}
	return columns
}

// spreadBits moves bit i of the lowest four to bit 16i.
func spreadBits(value uint64) uint64 {
	return (value & 0xf) * (1 | 1<<15 | 1<<30 | 1<<45) & (1 | 1<<16 | 1<<32 | 1<<48)
}
