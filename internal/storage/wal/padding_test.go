package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

// interceptingFS calls beforeWrite with the range of each WriteAt.
type interceptingFS struct {
	vfs.FS
	beforeWrite func(path string, offset int64, size int)
}

type interceptingFile struct {
	vfs.File
	fs   interceptingFS
	path string
}

func (fs interceptingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	return interceptingFile{file, fs, path}, err
}

func (f interceptingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.beforeWrite(f.path, offset, len(data))
	return f.File.WriteAt(data, offset)
}

func TestWriteThatDestroysItsPagesLosesNoSyncedRecord(t *testing.T) {
	t.Parallel()
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	options := Options{FS: fs, Directory: tornDirectory, MinSegmentBytes: 32 << 10}
	var syncedIndex uint64
	var isCreated bool
	options.FS = interceptingFS{fs, func(path string, offset int64, size int) {
		if !isCreated {
			return
		}
		torn := fs.CrashClone(vfs.CrashCloneCfg{})
		file, err := torn.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(make([]byte, diskfile.RoundUpToPage(size)), offset)
		requireNoError(t, err)
		requireNoError(t, file.Close())
		log, err := Open(Options{FS: torn, Directory: tornDirectory, IsReadOnly: true})
		requireNoError(t, err)
		defer log.Close()
		if log.GetLastIndex() < syncedIndex {
			t.Errorf("after a torn write at offset %d the last index is %d, expected %d", offset, log.GetLastIndex(), syncedIndex)
		}
	}}
	log, err := Create(options, storage.Position{}, storage.HardState{})
	requireNoError(t, err)
	isCreated = true
	for index := uint64(1); index <= 100 && !t.Failed(); index++ {
		entry, isSynced := storage.Entry{Index: index, Term: 1, Data: make([]byte, random.IntN(5000))}, random.IntN(4) > 0
		if requireNoError(t, log.Append(storage.HardState{Term: 1}, []storage.Entry{entry}, isSynced)); isSynced {
			syncedIndex = index
		}
	}
	requireNoError(t, log.Close())
}

func TestSyncedRecordOfEverySizeEndsAtAPageBoundary(t *testing.T) {
	t.Parallel()
	for size := range diskfile.PageSize + 1 {
		written := &segment{length: segmentHeaderSize}
		parts, _ := encodeRecord(written, logSummary{}, []storage.Entry{{Index: 1, Data: make([]byte, size)}}, new(entryCompressor), true)
		read, data := new(segment), append(make([]byte, segmentHeaderSize), bytes.Join(parts, nil)...)
		if _, locations, err := decodeRecords(data, read); err != nil || len(locations) != 1 || read.length%diskfile.PageSize != 0 {
			t.Fatalf("an entry of %d bytes gives %d entries in %d bytes and %v, expected 1 in whole pages", size, len(locations), read.length, err)
		}
	}
}

func TestFootprintCountsThePaddingAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.NewMem(), Directory: tornDirectory, MinSegmentBytes: 16 << 10}
	log, err := Create(options, storage.Position{}, storage.HardState{})
	requireNoError(t, err)
	for index := uint64(1); index <= 100; index++ {
		requireNoError(t, log.Append(storage.HardState{}, []storage.Entry{{Index: index, Data: []byte{1}}}, true))
	}
	for range 2 {
		if pageCount := diskfile.RoundUpToPage(int(log.GetFootprint(50))) / diskfile.PageSize; pageCount < 49 || pageCount > 50 {
			t.Errorf("the footprint of 50 synced entries is %d pages, expected 49 or 50", pageCount)
		}
		requireNoError(t, log.Close())
		log, err = Open(options)
		requireNoError(t, err)
	}
	requireNoError(t, log.Close())
}

func TestOpenDoesNotRewriteARecordThatTheDeviceHas(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.Default, Directory: t.TempDir(), MinSegmentBytes: 16 << 10}
	probePath := filepath.Join(options.Directory, "probe")
	requireNoError(t, os.WriteFile(probePath, []byte{1}, 0o600))
	if !diskfile.IsOnDevice(vfs.Default, probePath, []byte{1}, 0) {
		t.Skip("the file system has no direct reads")
	}
	if diskfile.IsOnDevice(vfs.Default, probePath, []byte{2}, 0) {
		t.Error("IsOnDevice finds a byte that the file lacks")
	}
	log, err := Create(options, storage.Position{}, storage.HardState{Term: 1})
	requireNoError(t, err)
	defer log.Close()
	syncedLength := log.getActive().length
	options.FS = interceptingFS{vfs.Default, func(_ string, offset int64, _ int) {
		if offset < syncedLength {
			t.Errorf("a write starts at offset %d, expected at least %d", offset, syncedLength)
		}
	}}
	reopened, err := Open(options)
	requireNoError(t, err)
	requireNoError(t, reopened.Close())
}
