package ledger

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A log entry with data holds one or more consecutive blocks. Heights are not stored: a block's height is
// the number of blocks in the log up to it.

const (
	// formatVersion is the first byte of an entry and of the state's metadata. Version 1 has no clockCorrections.
	formatVersion = 3
	// lastRulesV1Format is the newest format whose entries hold one block, under rules version 1.
	lastRulesV1Format = 2
	// maxBlockSize bounds the total of getEncodedSize over the transactions of a block, and of an entry.
	maxBlockSize       = 4 << 20
	maxEntryBlockCount = 256
)

// Bits of the first byte of an encoded block.
const (
	flagHasClockStep byte = 1 << iota
	flagPrecedesService
	flagIsInterim
	flagLimit
)

func getEncodedSize(transaction []byte) int { return len(transaction) + 4 }

// readFormatHeader reads the start of an entry or of the state's metadata.
func readFormatHeader(reader *wire.Reader) (corrections clockCorrections, hasRulesV1 bool) {
	version := reader.Byte()
	switch version {
	case 1:
	case lastRulesV1Format, formatVersion:
		corrections = readClockCorrections(reader)
	default:
		reader.Fail("format version %d, expected 1 to %d", version, formatVersion)
	}
	return corrections, version <= lastRulesV1Format
}

func encodeEntry(blocks []statemachine.Block, corrections clockCorrections, transactionBytes int) []byte {
	data := make([]byte, 0, transactionBytes+24*len(blocks)+8*len(corrections)+2)
	data = corrections.append(append(data, formatVersion))
	for _, block := range blocks {
		var flags byte
		for bit, isSet := range []bool{block.ClockStep > 0, block.PrecedesService, block.IsInterim} {
			if isSet {
				flags |= 1 << bit
			}
		}
		data = wire.AppendUint(wire.AppendUint(append(data, flags), block.Time), len(block.Transactions))
		for _, transaction := range block.Transactions {
			data = wire.AppendBytes(data, transaction)
		}
		if block.ClockStep > 0 {
			data = wire.AppendUint(data, block.ClockStep)
		}
	}
	return data
}

// readBlock reads one block without its height. It skips the transactions unless keepsTransactions is set.
func readBlock(reader *wire.Reader, hasRulesV1, keepsTransactions bool) statemachine.Block {
	var flags byte
	if !hasRulesV1 {
		if flags = reader.Byte(); flags >= flagLimit {
			reader.Fail("unknown block flags %#x", flags)
		}
	}
	block := statemachine.Block{
		Time: ir.ReadTime(reader), HasRulesV1: hasRulesV1,
		PrecedesService: flags&flagPrecedesService != 0, IsInterim: flags&flagIsInterim != 0,
	}
	count := reader.Count(1)
	if keepsTransactions {
		block.Transactions = make([][]byte, count)
	}
	for index := range count {
		if transaction := reader.Blob(); keepsTransactions {
			block.Transactions[index] = transaction
		}
	}
	if flags&flagHasClockStep != 0 {
		block.ClockStep = ir.Duration(reader.Bounded(uint64(never.Milliseconds())))
	}
	return block
}

// scanEntry checks data. It returns the blocks, without their heights, only if keepsBlocks is set.
func scanEntry(data []byte, keepsBlocks bool) (blocks []statemachine.Block, _ clockCorrections, _ error) {
	reader := wire.NewReader(data)
	corrections, hasRulesV1 := readFormatHeader(reader)
	for range maxEntryBlockCount {
		if block := readBlock(reader, hasRulesV1, keepsBlocks); keepsBlocks {
			blocks = append(blocks, block)
		}
		if hasRulesV1 || reader.Err() != nil || reader.Remaining() == 0 {
			break
		}
	}
	return blocks, corrections, reader.Finish()
}

// decodeEntry decodes the blocks that follow previousHeight.
func decodeEntry(previousHeight uint64, data []byte) ([]statemachine.Block, clockCorrections, error) {
	if len(data) == 0 {
		return nil, nil, nil
	}
	blocks, corrections, err := scanEntry(data, true)
	if err != nil {
		return nil, nil, fmt.Errorf("the entry after block %d: %w", previousHeight, err)
	}
	for offset := range blocks {
		blocks[offset].Height = previousHeight + uint64(offset) + 1
	}
	return blocks, corrections, nil
}
