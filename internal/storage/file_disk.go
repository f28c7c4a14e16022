package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// fileDisk is a Disk in a directory. Each generation is a subdirectory with a log and a state.
type fileDisk struct {
	options     Options
	generations numberedFiles
	lock        io.Closer
	manifest    manifest
	// lastGeneration is the highest generation number in use, staged ones included.
	lastGeneration uint64
	log            *fileLog
	state          *fileState
	staged         *fileSnapshotWriter
}

// lockDirectory creates directory if necessary and returns it locked, without a log or a state.
func lockDirectory(directory string, options Options) (*fileDisk, error) {
	options = options.applyDefaults()
	// Locking writes to the directory, so its owner is checked first. loadManifest reports any other error.
	if stored, err := readManifest(options.fs, directory); err == nil {
		if err := stored.checkOwner(options.Identity); err != nil {
			return nil, fmt.Errorf("open %s: %w", directory, err)
		}
	}
	if err := createDirectory(options.fs, directory); err != nil {
		return nil, fmt.Errorf("storage: create %s: %w", directory, err)
	}
	lock, err := options.fs.Lock(filepath.Join(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("storage: cannot lock %s; stop any other process that uses it: %w", directory, err)
	}
	return &fileDisk{
		options:     options,
		lock:        lock,
		generations: numberedFiles{fs: options.fs, directory: directory, suffix: ".generation"},
	}, nil
}

// Format creates the data directory of a new ledger's replica. It refuses a directory in which
// Format or Open has run before.
func Format(directory string, identity Identity) error {
	return formatDirectory(directory, Options{Identity: identity})
}

func formatDirectory(directory string, options Options) error {
	disk, err := lockDirectory(directory, options)
	if err != nil {
		return err
	}
	defer disk.Close()
	switch exists, err := disk.loadManifest(); {
	case err != nil:
		return err
	case exists:
		return fmt.Errorf("storage: %s already holds a replica's data: choose an empty directory", directory)
	}
	return disk.storeManifest(manifest{isGenesis: true})
}

// Erase discards the log and the state in directory, even if they are corrupt, so that it opens as
// empty and not as a genesis. It leaves files that this package did not create.
func Erase(directory string, identity Identity) error {
	return eraseDirectory(directory, Options{Identity: identity})
}

func eraseDirectory(directory string, options Options) error {
	disk, err := lockDirectory(directory, options)
	if err != nil {
		return err
	}
	defer disk.Close()
	if err := disk.storeManifest(manifest{}); err != nil {
		return err
	}
	return disk.removeUnusedGenerations()
}

// Open locks and opens a data directory. A missing or empty one opens as empty and not as a
// genesis. For damaged data the error wraps ErrCorrupt, and the caller may Erase the directory.
func Open(directory string, options Options) (Disk, error) {
	disk, err := lockDirectory(directory, options)
	if err != nil {
		return nil, err
	}
	if err := disk.load(); err != nil {
		_ = disk.Close() // The first error names the cause.
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	return disk, nil
}

func (d *fileDisk) load() error {
	if _, err := d.loadManifest(); err != nil {
		return err
	}
	if d.manifest.identity != nil || d.manifest.generation == 0 {
		return d.openGeneration()
	}
	return d.adoptUnnamed()
}

func (d *fileDisk) openGeneration() error {
	// A process that was killed may have left the manifest's rename unsynced.
	if err := syncDirectory(d.options.fs, d.generations.directory); err != nil {
		return err
	}
	if d.manifest.generation == 0 {
		if err := d.storeManifest(d.manifest); err != nil {
			return err
		}
	}
	if err := d.removeUnusedGenerations(); err != nil {
		return err
	}
	d.lastGeneration = d.manifest.generation
	if d.lastGeneration == 0 {
		return d.switchToEmpty(d.manifest.isGenesis, HardState{})
	}
	path := d.generations.getPath(d.manifest.generation)
	err := d.syncContents()
	if err != nil {
		return classifyReadError(path, err)
	}
	if d.log, err = openLog(path, d.options); err != nil {
		return err
	}
	if d.state, err = openState(path, d.options); err != nil {
		return err
	}
	if base, _ := d.log.GetBase(); d.state.GetPosition().Index < base {
		return newCorruptionError("the state is at index %d, before the log's base %d", d.state.GetPosition().Index, base)
	}
	return nil
}

// syncContents makes the manifest and the current generation durable. They may be a copy that cp or tar has
// just written, and the blocks that the replica acknowledges from now on are lost without them.
func (d *fileDisk) syncContents() error {
	fs, directory := d.options.fs, d.generations.directory
	return errors.Join(
		syncTree(fs, d.generations.getPath(d.manifest.generation)),
		syncTree(fs, filepath.Join(directory, manifestName)),
		syncDirectory(fs, filepath.Dir(filepath.Clean(directory))),
	)
}

func (d *fileDisk) loadManifest() (exists bool, err error) {
	d.manifest, err = readManifest(d.options.fs, d.generations.directory)
	if !errors.Is(err, os.ErrNotExist) {
		return true, cmp.Or(err, d.manifest.checkOwner(d.options.Identity))
	}
	numbers, err := d.generations.listNumbers()
	if len(numbers) > 0 {
		return false, newCorruptionError("%s has data but no %s", d.generations.directory, manifestName)
	}
	return false, err
}

func (d *fileDisk) storeManifest(value manifest) error {
	value.identity = &d.options.Identity
	if err := writeManifest(d.options.fs, d.generations.directory, value); err != nil {
		return fmt.Errorf("storage: write the manifest of %s: %w", d.generations.directory, err)
	}
	d.manifest = value
	return nil
}

func (d *fileDisk) removeUnusedGenerations() error {
	numbers, err := d.generations.listNumbers()
	for _, number := range numbers {
		if number != d.manifest.generation {
			err = errors.Join(err, d.options.fs.RemoveAll(d.generations.getPath(number)))
		}
	}
	return err
}

func (d *fileDisk) switchToEmpty(isGenesis bool, hardState HardState) error {
	d.lastGeneration++
	state, err := createState(d.generations.getPath(d.lastGeneration), d.options)
	if err != nil {
		return err
	}
	return d.switchGeneration(manifest{isGenesis: isGenesis, generation: d.lastGeneration}, state, hardState)
}

// switchGeneration takes ownership of state, adds an empty log, and makes both current.
func (d *fileDisk) switchGeneration(next manifest, state *fileState, hardState HardState) error {
	previous := d.manifest.generation
	log, err := createLog(d.generations.getPath(next.generation), d.options, state.GetPosition(), hardState)
	if err != nil {
		return errors.Join(err, state.close())
	}
	if err := d.storeManifest(next); err != nil {
		return errors.Join(err, log.close(), state.close())
	}
	_ = d.closeGeneration() // Its data is obsolete.
	d.log, d.state = log, state
	d.generations.removeObsolete(previous)
	return nil
}

func (d *fileDisk) closeGeneration() (err error) {
	if d.log != nil {
		err = d.log.close()
	}
	if d.state != nil {
		err = errors.Join(err, d.state.close())
	}
	d.log, d.state = nil, nil
	return err
}

func (d *fileDisk) Log() Log        { return d.log }
func (d *fileDisk) State() State    { return d.state }
func (d *fileDisk) IsGenesis() bool { return d.manifest.isGenesis }

func (d *fileDisk) ClearGenesis() error {
	if !d.manifest.isGenesis {
		return nil
	}
	return d.storeManifest(manifest{generation: d.manifest.generation})
}

func (d *fileDisk) OpenSnapshot() (Position, io.ReadCloser, error) {
	return d.state.openSnapshot(d.options.Identity)
}

func (d *fileDisk) ReceiveSnapshot() (SnapshotWriter, error) {
	d.discardStaged()
	d.lastGeneration++
	d.staged = &fileSnapshotWriter{disk: d, generation: d.lastGeneration}
	return d.staged, nil
}

func (d *fileDisk) discardStaged() {
	if d.staged != nil {
		d.staged.Abort()
		d.staged = nil
	}
}

func (d *fileDisk) Reset() error {
	d.discardStaged()
	return d.switchToEmpty(false, HardState{})
}

func (d *fileDisk) Close() error {
	if d.lock == nil {
		return nil
	}
	d.discardStaged()
	err := errors.Join(d.closeGeneration(), d.lock.Close())
	d.lock = nil
	return err
}
