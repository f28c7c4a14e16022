package recovery

import (
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// A dropped block may have been committed: its replica can fail between its acknowledgement and the news of the commit.
// The disk may then have the only copy, so the blocks are saved before the truncation.

// DroppedBlock is a service block that a restore removes from a log, with the term of its entry.
type DroppedBlock struct {
	statemachine.Block
	Term uint64
}

// saveDroppedBlocks passes the service blocks after lastIndex to Config.SaveDroppedBlocks, if there are any.
func (r *Recovery) saveDroppedBlocks(lastIndex uint64) error {
	log := r.config.Disk.Log()
	applied, err := raftlog.DecodeApplied(r.config.Disk.State().GetPosition())
	if err != nil || r.config.SaveDroppedBlocks == nil || lastIndex == log.GetLastIndex() {
		return err
	}
	var dropped []DroppedBlock
	for index, height := applied.Index+1, applied.Height; index <= log.GetLastIndex(); index++ {
		entries, err := log.Read(index, index+1, raftlog.MaxBlockSize)
		if err != nil {
			return err
		}
		blocks, _, err := raftlog.DecodeEntry(height, entries[0].Data)
		if err != nil {
			return err
		}
		height += uint64(len(blocks))
		for _, block := range blocks {
			if index > lastIndex && !block.PrecedesService {
				dropped = append(dropped, DroppedBlock{Block: block, Term: entries[0].Term})
			}
		}
	}
	if len(dropped) == 0 {
		return nil
	}
	return r.config.SaveDroppedBlocks(dropped)
}
