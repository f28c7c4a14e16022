package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	manifestName    = "MANIFEST"
	manifestMagic   = "hopgate disk"
	maxManifestSize = 4096
	// diskVersion covers every file in a data directory.
	diskVersion = 2
	// unnamedDiskVersion differs only in that its manifest has no Identity.
	unnamedDiskVersion = 1
)

// manifest is the root of a data directory. Replacing it switches the log and the state at once.
type manifest struct {
	isGenesis bool
	// generation numbers the subdirectory that is in use. It is 0 before the first Open.
	generation uint64
	// identity is nil in unnamedDiskVersion.
	identity *Identity
}

func readManifest(fs vfs.FS, directory string) (manifest, error) {
	path := filepath.Join(directory, manifestName)
	file, err := fs.Open(path)
	if err != nil {
		return manifest{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxManifestSize))
	if err != nil {
		return manifest{}, err
	}
	if !hasValidChecksum(data) || !bytes.HasPrefix(data[:len(data)-checksumSize], []byte(manifestMagic)) {
		return manifest{}, newCorruptionError("%s fails its checksum", path)
	}
	reader := wire.NewReader(data[len(manifestMagic) : len(data)-checksumSize])
	version := reader.Uint()
	if version != diskVersion && version != unnamedDiskVersion {
		return manifest{}, fmt.Errorf("storage: %s has format version %d, but this program reads version %d: run the release that wrote it",
			directory, version, diskVersion)
	}
	result := manifest{isGenesis: reader.Bool(), generation: reader.Uint()}
	if version == diskVersion {
		result.identity = new(readIdentity(reader))
	}
	if err := reader.Finish(); err != nil {
		return manifest{}, newCorruptionError("%s: %v", path, err)
	}
	return result, nil
}

// writeManifest replaces the manifest atomically. After an error, either one may be durable.
func writeManifest(fs vfs.FS, directory string, value manifest) error {
	data := wire.AppendUint([]byte(manifestMagic), diskVersion)
	data = value.identity.append(wire.AppendUint(wire.AppendBool(data, value.isGenesis), value.generation))
	path := filepath.Join(directory, manifestName)
	file, err := fs.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(appendChecksum(data, 0))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".tmp", path); err != nil {
		return err
	}
	return syncDirectory(fs, directory)
}
