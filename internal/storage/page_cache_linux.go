package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCachedPages frees the page cache of a synced file, so that the next writes reuse those pages
// and the backlog stays cached. It is advice, so its failure does not matter.
func dropCachedPages(file vfs.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
