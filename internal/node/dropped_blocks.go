package node

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
)

// droppedBlocksFormat names a file in the data directory by its first and last height, and the term of its last block.
const droppedBlocksFormat = "blocks-%d-%d-term-%d.dropped"

// droppedBlockRecord is one line of such a file.
type droppedBlockRecord struct {
	Height       uint64   `json:"height"`
	Term         uint64   `json:"term"`
	Time         ir.Time  `json:"time"`
	Transactions [][]byte `json:"transactions"`
}

// saveDroppedBlocks implements ledger.Config.SaveDroppedBlocks.
func (n *node) saveDroppedBlocks(blocks []recovery.DroppedBlock) error {
	var lines []byte
	for _, block := range blocks {
		line, err := json.Marshal(droppedBlockRecord{block.Height, block.Term, block.Time, block.Transactions})
		if err != nil {
			return err
		}
		lines = append(append(lines, line...), '\n')
	}
	last := blocks[len(blocks)-1]
	path := filepath.Join(n.Directory.GetDataDirectory(n.Name), fmt.Sprintf(droppedBlocksFormat, blocks[0].Height, last.Height, last.Term))
	n.logger.Warn("saving the blocks that the restore drops, because this disk cannot prove that they were committed", "path", path)
	return atomicfile.Write(path, lines, 0o600)
}

// droppedBlocksFile is a file of saveDroppedBlocks.
type droppedBlocksFile struct {
	netdir.DroppedBlocks
	lastTerm uint64
}

func (n *node) listDroppedBlocksFiles() (files []droppedBlocksFile) {
	directory := n.Directory.GetDataDirectory(n.Name)
	entries, _ := os.ReadDir(directory) // A replica that cannot read it has failed already.
	for _, entry := range entries {
		var file droppedBlocksFile
		if _, err := fmt.Sscanf(entry.Name()+"\n", droppedBlocksFormat+"\n", &file.FirstHeight, &file.LastHeight, &file.lastTerm); err == nil {
			file.Path = filepath.Join(directory, entry.Name())
			files = append(files, file)
		}
	}
	return files
}

// selectLostBlocks returns the blocks of files that no other disk has given back to replica. It must run as its event.
func selectLostBlocks(replica *ledger.Replica, files []droppedBlocksFile) (lost []netdir.DroppedBlocks) {
	for _, file := range files {
		if keptHeight, isKnown := replica.FindLastHeight(file.lastTerm); isKnown && keptHeight < file.LastHeight {
			file.FirstHeight = max(file.FirstHeight, keptHeight+1)
			lost = append(lost, file.DroppedBlocks)
		}
	}
	return lost
}
