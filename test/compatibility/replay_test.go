package compatibility

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"testing"

	"github.com/fallowmere/hopgate/internal/sim"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// reopenInterval is the number of blocks between two restarts of a replayed gateway.
const reopenInterval = 7

// TestBlocksOfRulesV1KeepTheirEffect replays whole logs, and compares each block's state digest with the one
// that the release computed. The digest covers checkpoints, responses, events and the applications' writes.
//
// The logs are those of the simulator's seeds at commit 2c549c8.
func TestBlocksOfRulesV1KeepTheirEffect(t *testing.T) {
	replayArchive(t, "testdata/blocks/rules-1.zip", 1)
}

// TestBlocksOfRulesV2KeepTheirEffect does the same for commit ea271bc. Its seeds include
// restores, key thefts and clock steps.
func TestBlocksOfRulesV2KeepTheirEffect(t *testing.T) {
	replayArchive(t, "testdata/blocks/rules-2.zip", 2)
}

// TestBlocksOfRulesV3KeepTheirEffect does the same for the commit that last changed the archive.
func TestBlocksOfRulesV3KeepTheirEffect(t *testing.T) {
	replayArchive(t, "testdata/blocks/rules-3.zip", 3)
}

// TestBlocksOfRulesV4KeepTheirEffect does the same for commit 54749450. Its applications also defer messages and
// callbacks.
func TestBlocksOfRulesV4KeepTheirEffect(t *testing.T) {
	replayArchive(t, "testdata/blocks/rules-4.zip", 4)
}

// TestBlocksOfRulesV5KeepTheirEffect does the same for the archive that record-blocks.sh writes.
func TestBlocksOfRulesV5KeepTheirEffect(t *testing.T) {
	replayArchive(t, "testdata/blocks/rules-5.zip", 5)
}

func replayArchive(t *testing.T, path string, rulesVersion int) {
	archive := must(zip.OpenReader(path))
	t.Cleanup(func() { archive.Close() })
	for _, run := range must(fs.ReadDir(archive, ".")) {
		t.Run(run.Name(), func(t *testing.T) {
			t.Parallel()
			files := must(fs.Sub(archive, run.Name()))
			genesis := must(registry.New(must(registry.DecodeManifest(must(fs.ReadFile(files, "manifest.json"))))))
			for _, record := range genesis.Records().Ledgers {
				log := must(fs.ReadFile(files, fmt.Sprint(record.ID, ".blocks")))
				open := newOpener(genesis, record.ID)
				if rulesVersion >= 4 {
					open = newOpenerWithApplications(genesis, record.ID, sim.ListReplayApplications(genesis))
				}
				if err := replayLog(open, log, rulesVersion); err != nil {
					t.Errorf("ledger %s: %v", record.Name, err)
				}
			}
		})
	}
}

// readEntry reads the blocks of a log entry, the first of which has firstHeight.
func readEntry(reader *wire.Reader, firstHeight uint64, rulesVersion int) []statemachine.Block {
	blockCount := 1
	if rulesVersion >= 4 {
		blockCount = reader.Count(1)
	}
	blocks := make([]statemachine.Block, blockCount)
	for offset := range blocks {
		block := &blocks[offset]
		block.Height, block.Time, block.HasRulesV1 = firstHeight+uint64(offset), ir.ReadTime(reader), rulesVersion == 1
		if rulesVersion >= 2 {
			block.ClockStep, block.PrecedesService = ir.Duration(reader.Uint()), reader.Bool()
		}
		if rulesVersion >= 4 {
			block.ClockLag, block.IsInterim = ir.Duration(reader.Uint()), reader.Bool()
		}
		for range reader.Count(1) {
			block.Transactions = append(block.Transactions, reader.Blob())
		}
	}
	return blocks
}

func replayLog(open statemachine.Open, log []byte, rulesVersion int) error {
	store, reader := storage.NewMemoryStore(), wire.NewReader(log)
	machine := must(open(store))
	var blocks []statemachine.Block
	var values []any
	for height, reopenedHeight := uint64(1), uint64(0); reader.Remaining() > 0; height++ {
		expected := reader.Hash()
		if len(blocks) == 0 {
			blocks = readEntry(reader, height, rulesVersion)
			values = machine.Prepare(blocks...)
		}
		if reader.Err() != nil {
			return reader.Err()
		}
		if result := machine.Apply(blocks[0], values[0]); result.Digest != expected {
			return fmt.Errorf("height %d has the digest %s, expected %s; its responses are %q",
				height, result.Digest, expected, result.Responses)
		}
		if blocks, values = blocks[1:], values[1:]; len(blocks) == 0 && height >= reopenedHeight+reopenInterval {
			machine.Save()
			machine, reopenedHeight = must(open(store)), height
		}
	}
	return nil
}
