package node

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/ledger/digest"
)

// mapLastResult returns ledger.Config.LastResult. It maps a file, so that it survives a crash without a system call per
// block. The mapping lasts until the process ends.
func mapLastResult(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A write allocates the file's block, for which a store to the mapping could report a full disk only by a signal.
	contents := make([]byte, digest.LastResultSize)
	_, _ = file.ReadAt(contents, 0) // A short file fails the checksum.
	_, writeErr := file.WriteAt(contents, 0)
	memory, mapErr := unix.Mmap(int(file.Fd()), 0, len(contents), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return memory, errors.Join(writeErr, mapErr)
}
