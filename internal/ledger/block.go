package ledger

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// formatVersion is the first byte of a block and of the state's metadata. Version 1 has no clockCorrections.
	formatVersion = 3
	// lastRulesV1Format is the newest format whose blocks are applied under rules version 1.
	lastRulesV1Format = 2
	// maxBlockSize bounds the total of getEncodedSize over a block's transactions.
	maxBlockSize = 4 << 20
)

func getEncodedSize(transaction []byte) int { return len(transaction) + 4 }

// readFormatHeader reads the start of a block or of the state's metadata.
func readFormatHeader(reader *wire.Reader) clockCorrections {
	switch version := reader.Byte(); version {
	case 1:
	case lastRulesV1Format, formatVersion:
		return readClockCorrections(reader)
	default:
		reader.Fail("format version %d, expected 1 to %d", version, formatVersion)
	}
	return nil
}

// encodeBlock returns the data of a block's log entry. An entry without data is not a block. The
// height is not stored: it is the number of blocks in the log. Trailing zero fields are omitted.
func encodeBlock(block statemachine.Block, corrections clockCorrections, transactionBytes int) []byte {
	data := corrections.append(append(make([]byte, 0, transactionBytes+16+8*len(corrections)), formatVersion))
	data = wire.AppendUint(wire.AppendUint(data, block.Time), len(block.Transactions))
	for _, transaction := range block.Transactions {
		data = wire.AppendBytes(data, transaction)
	}
	if block.ClockStep > 0 || block.PrecedesService {
		data = wire.AppendUint(data, block.ClockStep)
	}
	if block.PrecedesService {
		data = wire.AppendBool(data, true)
	}
	return data
}

// scanBlock checks data and, unless block is nil, stores its contents there.
func scanBlock(data []byte, block *statemachine.Block) (clockCorrections, error) {
	reader := wire.NewReader(data)
	corrections := readFormatHeader(reader)
	blockTime, count := ir.ReadTime(reader), reader.Count(1)
	if block != nil && reader.Err() == nil {
		block.Time, block.HasRulesV1 = blockTime, data[0] <= lastRulesV1Format
		block.Transactions, block.ClockLag = make([][]byte, count), corrections.getClockLag()
	}
	for index := range count {
		if transaction := reader.Blob(); block != nil {
			block.Transactions[index] = transaction
		}
	}
	if reader.Err() == nil && reader.Remaining() > 0 && data[0] > lastRulesV1Format {
		step := ir.Duration(reader.Bounded(uint64(never.Milliseconds())))
		if precedesService := reader.Remaining() > 0 && reader.Bool(); block != nil {
			block.ClockStep, block.PrecedesService = step, precedesService
		}
	}
	return corrections, reader.Finish()
}

// decodeBlock decodes an entry of the replica's own log.
func decodeBlock(height uint64, data []byte) (statemachine.Block, clockCorrections) {
	block := statemachine.Block{Height: height}
	corrections, err := scanBlock(data, &block)
	if err != nil {
		checkError(fmt.Errorf("block %d: %w", height, err))
	}
	return block, corrections
}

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

// appliedState is the last applied entry and the last applied block.
type appliedState struct {
	logPosition
	height      uint64
	time        ir.Time
	digest      ir.Hash
	corrections clockCorrections
}

func (a *appliedState) toPosition() storage.Position {
	metadata := a.corrections.append([]byte{formatVersion})
	metadata = append(wire.AppendUint(wire.AppendUint(metadata, a.height), a.time), a.digest[:]...)
	return storage.Position{Index: a.index, Term: a.term, Metadata: metadata}
}

func decodeAppliedState(position storage.Position) (appliedState, error) {
	if position.Index == 0 {
		return appliedState{}, nil
	}
	reader := wire.NewReader(position.Metadata)
	state := appliedState{
		logPosition: logPosition{term: position.Term, index: position.Index},
		corrections: readFormatHeader(reader),
		height:      reader.Uint(),
		time:        ir.ReadTime(reader),
		digest:      reader.Hash(),
	}
	if err := reader.Finish(); err != nil {
		return state, fmt.Errorf("metadata of the state at index %d: %w", position.Index, err)
	}
	return state, nil
}
