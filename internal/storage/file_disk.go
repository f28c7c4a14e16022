package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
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
	hasLostData    bool
	resetTerm      uint64
	// replacedSuffix, unless empty, makes the next switch set the current generation aside.
	replacedSuffix string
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

// Erase sets the log and the state in directory aside, even if they are corrupt, so that it opens as
// empty and not as a genesis. Disk.RemoveDiscarded deletes them.
func Erase(directory string, identity Identity) error {
	return eraseDirectory(directory, Options{Identity: identity})
}

func eraseDirectory(directory string, options Options) error {
	disk, err := lockDirectory(directory, options)
	if err != nil {
		return err
	}
	defer disk.Close()
	// After a crash in between, the manifest names a missing generation, so Open fails as before.
	if _, err := disk.loadManifest(); err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	numbers, err := disk.generations.listNumbers()
	for _, number := range numbers {
		suffix := discardedSuffix
		if number != disk.manifest.generation && len(numbers) > 1 {
			suffix = abandonedSuffix
		}
		err = errors.Join(err, disk.setAside(number, suffix))
	}
	if err != nil {
		return err
	}
	return disk.storeManifest(manifest{})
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
	_, manifestErr := d.loadManifest()
	if manifestErr != nil && !errors.Is(manifestErr, ErrCorrupt) {
		return manifestErr
	}
	if d.manifest.generation == 0 {
		if err := d.findGeneration(); err != nil {
			return err
		}
		if d.manifest.generation > 0 {
			d.options.Logger.Warn("the manifest is initial, missing or damaged; opening the newest generation",
				"path", d.generations.getPath(d.manifest.generation))
		} else if manifestErr != nil {
			return manifestErr
		}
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
		if err := d.removeUnusedGenerations(); err != nil {
			return err
		}
		if !d.manifest.isGenesis {
			// A backup may be copied into this directory later. Its files must not merge with this generation's.
			d.lastGeneration = max(d.lastGeneration, uint64(time.Now().UnixMilli()))
		}
		return d.switchToEmpty(d.manifest.isGenesis, HardState{})
	}
	d.lastGeneration = d.manifest.generation
	path := d.generations.getPath(d.manifest.generation)
	err := d.syncContents()
	if err != nil {
		return classifyReadError(path, err)
	}
	if d.log, err = openLog(path, d.options); err != nil {
		return err
	}
	if err := d.checkState(path); err != nil {
		return err
	}
	if d.state, err = openState(path, d.options); err != nil {
		return err
	}
	if err := d.readLostDataMark(path); err != nil {
		return err
	}
	return d.removeUnusedGenerations()
}

// checkState verifies, without a write, that the log continues the state. Pebble takes a damaged record of its own
// manifest for a torn write, and opening the state for writing would then delete the files of all later commits.
func (d *fileDisk) checkState(path string) error {
	options := d.options
	options.isReadOnly = true
	state, err := openState(path, options)
	if err != nil {
		return err
	}
	if base, _ := d.log.GetBase(); state.GetPosition().Index < base {
		err = newCorruptionError("the state is at index %d, before the log's base %d", state.GetPosition().Index, base)
	}
	return errors.Join(err, state.close())
}

// syncContents makes the manifest and the current generation durable. They may be a copy that cp or tar has
// just written, and the blocks that the replica acknowledges from now on are lost without them.
func (d *fileDisk) syncContents() error {
	fs, directory := d.options.fs, d.generations.directory
	err := syncTree(fs, d.generations.getPath(d.manifest.generation))
	if d.manifest.identity != nil { // adoptUnnamed writes a new manifest.
		err = errors.Join(err, syncTree(fs, filepath.Join(directory, manifestName)))
	}
	return errors.Join(err, syncDirectory(fs, filepath.Dir(filepath.Clean(directory))))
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

func (d *fileDisk) switchToEmpty(isGenesis bool, hardState HardState) error {
	d.lastGeneration++
	state, err := createState(d.generations.getPath(d.lastGeneration), d.options)
	if err != nil {
		return err
	}
	if d.log != nil {
		d.replacedSuffix = cmp.Or(d.replacedSuffix, discardedSuffix)
	}
	d.hasLostData = !isGenesis && hardState.Term == 0
	return d.switchGeneration(manifest{isGenesis: isGenesis, generation: d.lastGeneration}, state, hardState)
}

// switchGeneration takes ownership of state, adds an empty log, and makes both current.
func (d *fileDisk) switchGeneration(next manifest, state *fileState, hardState HardState) error {
	previous, suffix := d.manifest.generation, d.replacedSuffix
	if d.hasLostData {
		if err := d.writeLostDataMark(d.generations.getPath(next.generation)); err != nil {
			return errors.Join(err, state.close())
		}
	}
	log, err := createLog(d.generations.getPath(next.generation), d.options, state.GetPosition(), hardState)
	if err != nil {
		return errors.Join(err, state.close())
	}
	if err := d.storeManifest(next); err != nil {
		return errors.Join(err, log.close(), state.close())
	}
	_ = d.closeGeneration() // Its data is obsolete.
	d.log, d.state, d.replacedSuffix = log, state, ""
	if suffix != "" {
		return d.setAside(previous, suffix)
	}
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

func (d *fileDisk) ReloadState() error {
	err := d.state.close()
	if d.state = nil; err == nil {
		d.state, err = openState(d.generations.getPath(d.manifest.generation), d.options)
	}
	return err
}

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

func (d *fileDisk) Reset() error { return d.ResetForTerm(0) }

func (d *fileDisk) ResetForTerm(term uint64) error {
	d.discardStaged()
	d.resetTerm = term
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
