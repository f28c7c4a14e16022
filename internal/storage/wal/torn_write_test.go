package wal

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

// sectorSize is the largest unit that every disk writes atomically. vfs.MemFS tears only at 4 KiB, so it never
// splits the page that an append writes again.
const sectorSize = 512

// tearingFS records, for each file, its content at the last sync and after each later write.
type tearingFS struct {
	*vfs.MemFS
	mutex    sync.Mutex
	versions map[string][][]byte
}

func newTearingFS() *tearingFS {
	return &tearingFS{MemFS: vfs.NewCrashableMem(), versions: map[string][][]byte{}}
}

type tearingFile struct {
	vfs.File
	fs   *tearingFS
	path string
}

func (fs *tearingFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if _, err := fs.Stat(path); err != nil {
		fs.versions[path] = [][]byte{nil}
	}
	file, err := fs.MemFS.OpenReadWrite(path, category, options...)
	return tearingFile{File: file, fs: fs, path: path}, err
}

func (f tearingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	count, err := f.File.WriteAt(data, offset)
	if err != nil {
		return count, err
	}
	content, err := io.ReadAll(io.NewSectionReader(f.File, 0, math.MaxInt32))
	f.fs.versions[f.path] = append(f.fs.versions[f.path], content)
	return count, err
}

func (f tearingFile) SyncData() error { return f.Sync() }

func (f tearingFile) Sync() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	versions := f.fs.versions[f.path]
	f.fs.versions[f.path] = versions[len(versions)-1:]
	return f.File.Sync()
}

// cloneAfterPowerLoss returns a disk on which each sector, and the size, of each file has any of its versions.
func (fs *tearingFS) cloneAfterPowerLoss(t *testing.T, random *rand.Rand) *tearingFS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	clone := newTearingFS()
	requireNoError(t, diskfile.CreateDirectory(clone, tornDirectory))
	names, err := fs.CrashClone(vfs.CrashCloneCfg{}).List(tornDirectory)
	requireNoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(tornDirectory, name)
		versions := fs.versions[path]
		// Most sectors have the newest version, so that complete records follow incomplete ones.
		chooseVersion := func() []byte {
			if random.IntN(4) > 0 {
				return versions[len(versions)-1]
			}
			return versions[random.IntN(len(versions))]
		}
		content := make([]byte, len(chooseVersion()))
		for offset := 0; offset < len(content); offset += sectorSize {
			version := chooseVersion()
			copy(content[offset:min(offset+sectorSize, len(content))], version[min(offset, len(version)):])
		}
		file, err := clone.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(content, 0)
		requireNoError(t, err)
		requireNoError(t, file.Sync())
	}
	requireNoError(t, diskfile.SyncDirectory(clone, tornDirectory))
	return clone
}

const tornDirectory = "/log"

// logContent is a model of a log. It keeps the compacted entries too.
type logContent struct {
	state   storage.HardState
	entries []storage.Entry
}

func (c logContent) matchesLog(t *testing.T, log *Log) bool {
	base, _ := log.GetBase()
	if log.GetHardState() != c.state || log.GetLastIndex() != uint64(len(c.entries)) {
		return false
	}
	if base == log.GetLastIndex() {
		return true
	}
	entries, err := log.Read(base+1, log.GetLastIndex()+1, math.MaxUint64)
	requireNoError(t, err)
	return slices.EqualFunc(entries, c.entries[base:], func(a, b storage.Entry) bool {
		return a.Index == b.Index && a.Term == b.Term && bytes.Equal(a.Data, b.Data)
	})
}

// makeAppend returns the content after an append of one entry, which may replace the last one. Its few sizes make
// the records of a later session end where those of a torn one did.
func (c logContent) makeAppend(random *rand.Rand, term uint64) (logContent, storage.Entry) {
	keptCount := max(len(c.entries)-random.IntN(4)/3, int(c.state.Commit))
	data := make([]byte, []int{100, 700, 700, 700, 5000}[random.IntN(5)])
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	if random.IntN(10) == 0 {
		data = bytes.Repeat(data, minCompressedSize/len(data)+1)
	}
	entry := storage.Entry{Index: uint64(keptCount) + 1, Term: term, Data: data}
	state := storage.HardState{Term: term, Commit: uint64(max(keptCount-2, int(c.state.Commit)))}
	return logContent{state, append(slices.Clone(c.entries[:keptCount]), entry)}, entry
}

// Each session continues on a disk that the previous one has torn, before a random write or sync.
func TestRepeatedPowerLossesThatTearSectors(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, fs := rand.New(rand.NewPCG(seed, 0)), newTearingFS()
			options := Options{FS: fs, Directory: tornDirectory, MinSegmentBytes: 16 << 10}
			log, err := Create(options, storage.Position{}, storage.HardState{})
			requireNoError(t, err)
			requireNoError(t, log.Close())
			// allowed has the last synced content and all later ones.
			allowed := []logContent{{}}
			for session := range 50 {
				fs, allowed = runTornSession(t, fs, options, allowed, random)
				if t.Failed() {
					t.Fatalf("in session %d", session)
				}
			}
		})
	}
}

// runTornSession requires that the log on fs has one of the allowed contents, and writes to it until the power fails.
func runTornSession(
	t *testing.T, fs *tearingFS, options Options, allowed []logContent, random *rand.Rand,
) (*tearingFS, []logContent) {
	var torn *tearingFS
	remainingOperations := 1 + random.IntN(20)
	// Only the calling goroutine does these operations.
	options.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileSyncData {
			if remainingOperations--; remainingOperations == 0 {
				torn = fs.cloneAfterPowerLoss(t, random)
			}
		}
		return nil
	}))
	log, err := Open(options)
	requireNoError(t, err)
	defer log.Close()
	position := slices.IndexFunc(allowed, func(content logContent) bool { return content.matchesLog(t, log) })
	if position < 0 {
		t.Fatalf("the log has %+v and the last index %d, expected the synced %+v or one of %d later appends",
			log.GetHardState(), log.GetLastIndex(), allowed[0].state, len(allowed)-1)
	}
	term := allowed[len(allowed)-1].state.Term
	for allowed = allowed[position : position+1]; torn == nil; {
		term++
		next, entry := allowed[len(allowed)-1].makeAppend(random, term)
		isSynced := random.IntN(3) == 0
		requireNoError(t, log.Append(next.state, []storage.Entry{entry}, isSynced))
		if allowed = append(allowed, next); isSynced && torn == nil {
			allowed = allowed[len(allowed)-1:]
			requireNoError(t, log.Compact(next.state.Commit))
		}
	}
	return torn, allowed
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// No padding follows a record that ends at a page boundary, so its write does not erase the record after it.
func TestRecordAfterATornOneNeverReturns(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := Options{FS: fs, Directory: tornDirectory, MinSegmentBytes: 32 << 10}
	log, err := Create(options, storage.Position{}, storage.HardState{})
	requireNoError(t, err)
	appendEntry := func(index, term uint64, size int, sync bool) {
		entries := []storage.Entry{{Index: index, Term: term, Data: bytes.Repeat([]byte{1}, size)}}
		requireNoError(t, log.Append(storage.HardState{Term: term}, entries, sync))
	}
	reopenAfterKill := func() {
		options.FS = options.FS.(*vfs.MemFS).CrashClone(
			vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))})
		requireNoError(t, log.Close())
		log, err = Open(options)
		requireNoError(t, err)
	}
	active := log.getActive()
	start := active.length
	appendEntry(1, 1, 1000, false)
	size := diskfile.PageSize - int(active.length-start-1000)
	requireNoError(t, log.Append(storage.HardState{Term: 1}, nil, true))
	appendEntry(2, 1, size, false)
	if active.length != 3*diskfile.PageSize {
		t.Fatalf("entry 2 ends at offset %d, expected %d", active.length, 3*diskfile.PageSize)
	}
	appendEntry(3, 1, 100, false)
	_, err = active.file.WriteAt(make([]byte, sectorSize), 3*diskfile.PageSize-sectorSize)
	requireNoError(t, err)
	reopenAfterKill()
	appendEntry(2, 2, size, true)
	reopenAfterKill()
	defer log.Close()
	if last, term := log.GetLastIndex(), log.GetHardState().Term; last != 2 || term != 2 {
		t.Fatalf("the log has the last index %d and the term %d, expected 2 and 2", last, term)
	}
}
