package raftlog

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
)

// ScanEntries visits the blocks of each entry of a log that was never compacted, committed or not, until visit returns false.
func ScanEntries(log storage.Log, visit func([]statemachine.Block) bool) error {
	var height uint64
	for index := uint64(1); index <= log.GetLastIndex(); index++ {
		entries, err := log.Read(index, index+1, MaxBlockSize)
		if err != nil {
			return err
		}
		blocks, _, err := DecodeEntry(height, entries[0].Data)
		if err != nil {
			return err
		}
		if height += uint64(len(blocks)); len(blocks) > 0 && !visit(blocks) {
			break
		}
	}
	return nil
}
