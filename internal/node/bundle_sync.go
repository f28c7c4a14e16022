package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

// maxConcurrentSyncs lets the syncs of many revisions share flushes of the disk.
const maxConcurrentSyncs = 32

// syncBundle makes the files durable that the process called name needs for its next start. cp, tar and rsync sync
// nothing, and what the process confirms from now on is unreadable without them.
func syncBundle(fileSystem vfs.FS, directory netdir.Directory, name string) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	startSync := func(sync func(vfs.FS, string) error, path string) {
		syncs.Go(func() error {
			// Whoever reads a file reports that it is missing or forbidden, and a read-only file system may refuse a sync.
			err, ignored := sync(fileSystem, path), []error{fs.ErrNotExist, fs.ErrPermission, syscall.EROFS, syscall.EINVAL}
			if err == nil || slices.ContainsFunc(ignored, func(target error) bool { return errors.Is(err, target) }) {
				return nil
			}
			return fmt.Errorf("sync %s: %w", path, err)
		})
	}
	startSync(diskfile.SyncTree, directory.GetManifestPath())
	startSync(diskfile.SyncTree, directory.GetProcessDirectory(name))
	revisionsPath := directory.GetRevisionsDirectory()
	revisionNames, _ := fileSystem.List(revisionsPath) // The directory is optional.
	for _, revisionName := range revisionNames {
		startSync(diskfile.SyncTree, filepath.Join(revisionsPath, revisionName))
	}
	root := string(directory)
	for _, path := range []string{revisionsPath, directory.GetProcessDirectory(""), root, filepath.Join(root, "..")} {
		startSync(diskfile.SyncDirectory, path)
	}
	return syncs.Wait()
}
