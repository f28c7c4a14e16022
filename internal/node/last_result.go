package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/ledger/digest"
)

// builtInApplicationPrefix starts the packages whose handlers change only with a rules version.
const builtInApplicationPrefix = "github.com/fallowmere/hopgate/apps/"

// lastResult has a replica's two files for the check of a replay, and implements digest.BuildRecord.
//
// The result file is mapped, so that it survives a crash without a system call per block. A power loss can leave it
// outdated. The build file is synced once, and names the executable whose results may then be missing.
// journal/bugs/applications/edited-build-after-a-power-loss.md has the options.
type lastResult struct {
	// memory is ledger.Config.LastResult, followed by a bootMark. The mapping lasts until the process ends.
	memory []byte
	// bootMark identifies this boot of the machine. It is in memory once that has the replica's newest result.
	bootMark  [sha256.Size]byte
	buildPath string
	// build is this process's result of hashCustomBuild, and storedBuild the contents of the build file.
	build, storedBuild string
}

func (n *node) openLastResult() (*lastResult, error) {
	build, err := hashCustomBuild(n.Applications)
	if err != nil {
		n.logger.Warn("cannot read the executable, so a replay by another build after a power loss is not detected", "error", err)
	}
	boot, _ := readBootClock() // Without a boot ID, only a lost bootMark shows a power loss.
	return openLastResultFiles(n.Directory.GetLastResultPath(n.Name), n.Directory.GetBuildPath(n.Name), build, boot.id)
}

// hashCustomBuild returns the SHA-256 of the executable, or "" if all applications are built in.
func hashCustomBuild(applications []app.Application) (string, error) {
	if !slices.ContainsFunc(applications, func(application app.Application) bool {
		return !strings.HasPrefix(reflect.TypeOf(application).PkgPath(), builtInApplicationPrefix)
	}) {
		return "", nil
	}
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return "", err
	}
	return hex.EncodeToString(hash.Sum(nil)), nil
}

func openLastResultFiles(resultPath, buildPath, build, bootID string) (*lastResult, error) {
	storedBuild, err := os.ReadFile(buildPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	r := &lastResult{bootMark: sha256.Sum256([]byte(bootID)), buildPath: buildPath, build: build, storedBuild: string(storedBuild)}
	if r.memory, err = mapFile(resultPath, digest.LastResultSize+len(r.bootMark)); err != nil {
		return nil, err
	}
	if r.storedBuild == "" {
		r.MarkComplete()
	}
	return r, nil
}

func mapFile(path string, size int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A write allocates the file's block, for which a store to the mapping could report a full disk only by a signal.
	contents := make([]byte, size)
	_, _ = file.ReadAt(contents, 0) // A short file fails the checksum.
	_, writeErr := file.WriteAt(contents, 0)
	memory, mapErr := unix.Mmap(int(file.Fd()), 0, len(contents), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return memory, errors.Join(writeErr, mapErr)
}

func (r *lastResult) isComplete() bool {
	return bytes.Equal(r.memory[digest.LastResultSize:], r.bootMark[:])
}

// MarkComplete implements digest.BuildRecord.
func (r *lastResult) MarkComplete() { copy(r.memory[digest.LastResultSize:], r.bootMark[:]) }

// MayLackResult implements digest.BuildRecord.
func (r *lastResult) MayLackResult() bool {
	return !r.isComplete() && r.storedBuild != "" && r.storedBuild != r.build
}

// AdoptBuild implements digest.BuildRecord.
func (r *lastResult) AdoptBuild(needsLastResult bool) error {
	if needsLastResult && r.MayLackResult() {
		return fmt.Errorf("the machine failed while this replica ran another build, so this build could change confirmed results "+
			"unnoticed; leave the other replicas running, and start only this one with that build (SHA-256 %s), or, if no handler "+
			"has changed without a new version, delete %s", r.storedBuild, r.buildPath)
	}
	return r.storeBuild(r.build)
}

// Close lets any build follow, even after a reboot. It must follow the last block.
func (r *lastResult) Close() error {
	if !r.isComplete() {
		return nil
	}
	return r.storeBuild("")
}

// storeBuild first makes the results of storedBuild durable.
func (r *lastResult) storeBuild(build string) error {
	if build == r.storedBuild {
		return nil
	}
	if err := unix.Msync(r.memory, unix.MS_SYNC); err != nil {
		return fmt.Errorf("sync the last result: %w", err)
	}
	if r.storedBuild = build; build == "" {
		return os.RemoveAll(r.buildPath) // The operator may have deleted it.
	}
	return atomicfile.Write(r.buildPath, []byte(build), 0o600)
}
