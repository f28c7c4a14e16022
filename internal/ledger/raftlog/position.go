package raftlog

import (
	"fmt"
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// stateFormat is the first byte of the state's metadata, which starts like an entry in that format.
const stateFormat = SingleBlockFormat

// MaxValue bounds terms and indices so that incrementing them cannot overflow.
const MaxValue = math.MaxInt64

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// IsBefore is Raft's order of logs by their last entries.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Append appends the encoding of p.
func (p Position) Append(frame []byte) []byte {
	return wire.AppendUint(wire.AppendUint(frame, p.Term), p.Index)
}

// ReadPosition decodes a position.
func ReadPosition(reader *wire.Reader) Position {
	return Position{Term: reader.Bounded(MaxValue), Index: reader.Bounded(MaxValue)}
}

// Applied is the last entry that is applied completely, and the last applied block.
type Applied struct {
	Position
	// PartialBlockCount is the number of applied blocks of the next entry. It is 0 in a stored state: a restore may
	// replace that entry, and the proven index does not cover a part of it.
	PartialBlockCount uint64
	Height            uint64
	Time              ir.Time
	Digest            ir.Hash
	Corrections       clock.Corrections
}

// NewBlockCursor returns a cursor at the last entry that is applied completely.
func (a *Applied) NewBlockCursor() BlockCursor {
	return BlockCursor{Index: a.Index, Height: a.Height - a.PartialBlockCount, AppliedHeight: a.Height}
}

// GetStartedIndex returns the index of the last entry that is applied at least in part.
func (a *Applied) GetStartedIndex() uint64 { return a.Index + min(a.PartialBlockCount, 1) }

// ToPosition returns the position with which the state is stored.
func (a *Applied) ToPosition() storage.Position {
	metadata := a.Corrections.Append([]byte{stateFormat})
	metadata = append(wire.AppendUint(wire.AppendUint(metadata, a.Height), a.Time), a.Digest[:]...)
	return storage.Position{Index: a.Index, Term: a.Term, Metadata: metadata}
}

// DecodeApplied is the inverse of ToPosition.
func DecodeApplied(position storage.Position) (Applied, error) {
	if position.Index == 0 {
		return Applied{}, nil
	}
	reader := wire.NewReader(position.Metadata)
	_, corrections := readFormatHeader(reader, stateFormat)
	state := Applied{
		Position:    Position{Term: position.Term, Index: position.Index},
		Corrections: corrections,
		Height:      reader.Uint(),
		Time:        ir.ReadTime(reader),
		Digest:      reader.Hash(),
	}
	if err := reader.Finish(); err != nil {
		return state, fmt.Errorf("metadata of the state at index %d: %w", position.Index, err)
	}
	return state, nil
}

// ApplyTarget is reached when every block up to Index that is final at Time is applied.
type ApplyTarget struct {
	Index uint64
	Time  time.Duration
}
