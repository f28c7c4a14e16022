package archive

import (
	"path/filepath"

	"github.com/fallowmere/hopgate/internal/wire"
)

// syncedFileName names the file with a directory's synced index: every record below it was durable or in a gap, and the
// ledger's archive cursor is not above it. It never decreases.
const syncedFileName = "synced"

// loadSyncedIndex returns 0 if directory has no intact file with that index.
func loadSyncedIndex(directory string) uint64 {
	body, err := readFrameFile(filepath.Join(directory, syncedFileName))
	if err != nil {
		return 0
	}
	return wire.NewReader(body).Uint()
}

func saveSyncedIndex(directory string, index uint64) error {
	return writeFrameFile(filepath.Join(directory, syncedFileName), wire.AppendUint(nil, index))
}
