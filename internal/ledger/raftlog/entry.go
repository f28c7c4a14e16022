package raftlog

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A log entry with data holds one or more consecutive blocks, which agree in PrecedesService and ClockLag. Heights are
// not stored: a block's height is the number of blocks in the log up to it.

// The first byte of an entry is its format. Format 1 has no clock.Corrections.
const (
	// lastRulesV1Format is the newest format whose blocks are applied under rules version 1.
	lastRulesV1Format = 2
	// SingleBlockFormat is the newest format that releases without rules version 4 read. It has one regular block.
	SingleBlockFormat = 3
	multiBlockFormat  = 4
)

const (
	// MaxBlockSize bounds the total of GetEncodedSize over the transactions of a block, and of an entry.
	MaxBlockSize = 4 << 20
	// MaxEntryBlockCount bounds the blocks of an entry.
	MaxEntryBlockCount = 256
)

// Bits of the first byte of a block in multiBlockFormat.
const (
	flagHasClockStep byte = 1 << iota
	flagPrecedesService
	flagIsInterim
	flagLimit
)

// GetEncodedSize bounds the size of transaction in an entry.
func GetEncodedSize(transaction []byte) int { return len(transaction) + 4 }

// readFormatHeader reads the start of an entry or of the state's metadata.
func readFormatHeader(reader *wire.Reader, maxFormat byte) (format byte, corrections clock.Corrections) {
	switch format = reader.Byte(); {
	case format == 0 || format > maxFormat:
		reader.Fail("format version %d, expected 1 to %d", format, maxFormat)
	case format > 1:
		corrections = clock.ReadCorrections(reader)
	}
	return format, corrections
}

func startEntryData(format byte, corrections clock.Corrections, blocks ...statemachine.Block) []byte {
	size := 2 + 8*len(corrections) + 24*len(blocks)
	for _, block := range blocks {
		for _, transaction := range block.Transactions {
			size += GetEncodedSize(transaction)
		}
	}
	return corrections.Append(append(make([]byte, 0, size), format))
}

func appendBlockBody(data []byte, block *statemachine.Block) []byte {
	data = wire.AppendUint(wire.AppendUint(data, block.Time), len(block.Transactions))
	for _, transaction := range block.Transactions {
		data = wire.AppendBytes(data, transaction)
	}
	return data
}

// EncodeSingleBlock returns an entry in SingleBlockFormat, which omits trailing zero fields.
func EncodeSingleBlock(block statemachine.Block, corrections clock.Corrections) []byte {
	data := appendBlockBody(startEntryData(SingleBlockFormat, corrections, block), &block)
	if block.ClockStep > 0 || block.PrecedesService {
		data = wire.AppendUint(data, block.ClockStep)
	}
	if block.PrecedesService {
		data = wire.AppendBool(data, true)
	}
	return data
}

// EncodeEntry returns an entry in multiBlockFormat.
func EncodeEntry(blocks []statemachine.Block, corrections clock.Corrections) []byte {
	data := startEntryData(multiBlockFormat, corrections, blocks...)
	for _, block := range blocks {
		var flags byte
		for bit, isSet := range []bool{block.ClockStep > 0, block.PrecedesService, block.IsInterim} {
			if isSet {
				flags |= 1 << bit
			}
		}
		if data = appendBlockBody(append(data, flags), &block); block.ClockStep > 0 {
			data = wire.AppendUint(data, block.ClockStep)
		}
	}
	return data
}

// readBlock reads one block without its Height and ClockLag. It skips the transactions unless keepsTransactions is set.
func readBlock(reader *wire.Reader, format byte, keepsTransactions bool) statemachine.Block {
	var flags byte
	if format == multiBlockFormat {
		if flags = reader.Byte(); flags >= flagLimit {
			reader.Fail("unknown block flags %#x", flags)
		}
	}
	block := statemachine.Block{
		Time: ir.ReadTime(reader), HasRulesV1: format <= lastRulesV1Format,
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
	hasTrailer := format == SingleBlockFormat && reader.Remaining() > 0
	if hasTrailer || flags&flagHasClockStep != 0 {
		block.ClockStep = ir.Duration(reader.Bounded(uint64(eventloop.Never.Milliseconds())))
	}
	if hasTrailer && reader.Remaining() > 0 {
		block.PrecedesService = reader.Bool()
	}
	return block
}

// scanEntry checks data, which is not empty, and passes each block to visit without its Height.
func scanEntry(data []byte, keepsTransactions bool, visit func(statemachine.Block)) (clock.Corrections, error) {
	reader := wire.NewReader(data)
	format, corrections := readFormatHeader(reader, multiBlockFormat)
	precedesService := false
	for offset := 0; reader.Err() == nil; offset++ {
		block := readBlock(reader, format, keepsTransactions)
		if offset > 0 && block.PrecedesService != precedesService {
			reader.Fail("block %d of the entry differs from the first in PrecedesService", offset)
		}
		precedesService = block.PrecedesService
		visit(block)
		if format != multiBlockFormat || reader.Remaining() == 0 || offset+1 == MaxEntryBlockCount {
			break
		}
	}
	return corrections, reader.Finish()
}

// DecodeEntry returns the blocks of data, which follow the block at previousHeight.
func DecodeEntry(previousHeight uint64, data []byte) (blocks []statemachine.Block, _ clock.Corrections, _ error) {
	if len(data) == 0 {
		return nil, nil, nil
	}
	corrections, err := scanEntry(data, true, func(block statemachine.Block) { blocks = append(blocks, block) })
	if err != nil {
		return nil, nil, fmt.Errorf("the entry after block %d: %w", previousHeight, err)
	}
	clockLag := corrections.GetClockLag()
	for offset := range blocks {
		blocks[offset].Height, blocks[offset].ClockLag = previousHeight+uint64(offset)+1, clockLag
	}
	return blocks, corrections, nil
}

// DecodeLastBlock returns the last block of an entry of the replica's own log, which must have data. The block has
// no Height, ClockLag or Transactions.
func DecodeLastBlock(entry *pb.Entry) (last statemachine.Block, _ clock.Corrections) {
	corrections, err := scanEntry(entry.GetData(), false, func(block statemachine.Block) { last = block })
	if err != nil {
		eventloop.CheckError(fmt.Errorf("entry %d: %w", entry.GetIndex(), err))
	}
	return last, corrections
}

// BlockCursor numbers the blocks of the entries that follow the applied state.
type BlockCursor struct {
	// Index and Height are those of the last entry and the last block that were read.
	Index, Height uint64
	AppliedHeight uint64
}

// ReadBlocks returns those blocks of entry, the one after c.index, that were not applied when c was created.
func (c *BlockCursor) ReadBlocks(entry *pb.Entry) []statemachine.Block {
	blocks, _, err := DecodeEntry(c.Height, entry.GetData())
	eventloop.CheckError(err)
	appliedCount := c.AppliedHeight - min(c.Height, c.AppliedHeight)
	c.Index, c.Height = c.Index+1, c.Height+uint64(len(blocks))
	return blocks[appliedCount:]
}

// CheckEntry returns an error unless data is empty or has valid blocks.
func CheckEntry(data []byte) (err error) {
	if len(data) > 0 {
		_, err = scanEntry(data, false, func(statemachine.Block) {})
	}
	return err
}
