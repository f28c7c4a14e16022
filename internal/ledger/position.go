package ledger

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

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
	// entryOffset is the number of applied blocks of the next entry.
	entryOffset int
	height      uint64
	time        ir.Time
	digest      ir.Hash
	corrections clockCorrections
}

func (a *appliedState) toPosition() storage.Position {
	metadata := a.corrections.append([]byte{formatVersion})
	metadata = append(wire.AppendUint(wire.AppendUint(metadata, a.height), a.time), a.digest[:]...)
	metadata = wire.AppendUint(metadata, a.entryOffset)
	return storage.Position{Index: a.index, Term: a.term, Metadata: metadata}
}

func decodeAppliedState(position storage.Position) (appliedState, error) {
	if position.Index == 0 {
		return appliedState{}, nil
	}
	reader := wire.NewReader(position.Metadata)
	corrections, hasRulesV1 := readFormatHeader(reader)
	state := appliedState{
		logPosition: logPosition{term: position.Term, index: position.Index},
		corrections: corrections,
		height:      reader.Uint(),
		time:        ir.ReadTime(reader),
		digest:      reader.Hash(),
	}
	if !hasRulesV1 {
		state.entryOffset = int(reader.Bounded(maxEntryBlockCount))
	}
	if err := reader.Finish(); err != nil {
		return state, fmt.Errorf("metadata of the state at index %d: %w", position.Index, err)
	}
	return state, nil
}
