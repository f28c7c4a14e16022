package netdir

import (
	"slices"

	"golang.org/x/sys/unix"
)

// minFreeBytes is the free space below which a file system counts as full. A process that has failed for lack of
// space may have deleted its temporary files.
const minFreeBytes = 16 << 20

// IsDiskFull reports whether the file system of the logs, or of the data of the process called name, is full.
func (d Directory) IsDiskFull(name string) bool {
	return slices.ContainsFunc([]string{d.GetLogDirectory(), d.GetDataDirectory(name)}, func(path string) bool {
		var usage unix.Statfs_t
		return unix.Statfs(path, &usage) == nil &&
			(usage.Blocks > 0 && usage.Bavail*uint64(usage.Bsize) < minFreeBytes || usage.Files > 0 && usage.Ffree == 0)
	})
}
