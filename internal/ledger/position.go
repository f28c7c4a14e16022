package ledger

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// stateFormat is the first byte of the state's metadata, which starts like an entry in that format.
const stateFormat = singleBlockFormat

// logPosition identifies a log entry.
type logPosition struct{ term, index uint64 }

// isBefore is Raft's order of logs by their last entries.
func (p logPosition) isBefore(other logPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func (p logPosition) append(frame []byte) []byte {
	return wire.AppendUint(wire.AppendUint(frame, p.term), p.index)
}

func readLogPosition(reader *wire.Reader) logPosition {
	return logPosition{term: reader.Bounded(maxLogValue), index: reader.Bounded(maxLogValue)}
}

// appliedState is the last entry that is applied completely, and the last applied block.
type appliedState struct {
	logPosition
	// partialBlockCount is the number of applied blocks of the next entry. It is 0 in a stored state: a restore may
	// replace that entry, and the proven index does not cover a part of it.
	partialBlockCount uint64
	height            uint64
	time              ir.Time
	digest            ir.Hash
	corrections       clockCorrections
}

func (a *appliedState) newBlockCursor() blockCursor {
	return blockCursor{index: a.index, height: a.height - a.partialBlockCount, appliedHeight: a.height}
}

// getStartedIndex returns the index of the last entry that is applied at least in part.
func (a *appliedState) getStartedIndex() uint64 { return a.index + min(a.partialBlockCount, 1) }

func (a *appliedState) toPosition() storage.Position {
	metadata := a.corrections.append([]byte{stateFormat})
	metadata = append(wire.AppendUint(wire.AppendUint(metadata, a.height), a.time), a.digest[:]...)
	return storage.Position{Index: a.index, Term: a.term, Metadata: metadata}
}

func decodeAppliedState(position storage.Position) (appliedState, error) {
	if position.Index == 0 {
		return appliedState{}, nil
	}
	reader := wire.NewReader(position.Metadata)
	_, corrections := readFormatHeader(reader, stateFormat)
	state := appliedState{
		logPosition: logPosition{term: position.Term, index: position.Index},
		corrections: corrections,
		height:      reader.Uint(),
		time:        ir.ReadTime(reader),
		digest:      reader.Hash(),
	}
	if err := reader.Finish(); err != nil {
		return state, fmt.Errorf("metadata of the state at index %d: %w", position.Index, err)
	}
	return state, nil
}
