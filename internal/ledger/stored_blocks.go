package ledger

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
)

// ScanBlocks visits the blocks of a log that was never compacted, committed or not, until visit returns false.
func ScanBlocks(log storage.Log, visit func(statemachine.Block) bool) error {
	var height uint64
	for index := uint64(1); index <= log.GetLastIndex(); index++ {
		entries, err := log.Read(index, index+1, maxBlockSize)
		if err != nil {
			return err
		}
		if len(entries[0].Data) == 0 {
			continue
		}
		height++
		block := statemachine.Block{Height: height}
		if _, err := scanBlock(entries[0].Data, &block); err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		if !visit(block) {
			break
		}
	}
	return nil
}
