package storage

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

// overlayOverhead approximates the memory of an overlay entry apart from its key and value.
const overlayOverhead = 64

const databaseDirectoryName = "keys"

// overlay holds uncommitted pairs. A nil value marks a deletion.
type overlay = btree.Map[string, []byte]

// fileState is a State with its pairs and its chunk index in a database and its queue records in
// data files. Writes stay in memory until a commit.
type fileState struct {
	db         *database
	files      numberedFiles
	chunkBytes int
	// prefetchedBytes is the memory of all queues' prefetched chunks, those of running jobs included.
	prefetchedBytes    atomic.Int64
	maxPrefetchedBytes int64

	// These fields belong to the Store's goroutine.
	dirtyPairs, frozenPairs *overlay
	queues                  map[string]*fileQueue
	dirtyQueues             []*fileQueue
	dirtyBytes              int
	commitCount             uint64
	isCommitting            bool
	reader                  chunkReader
	dataCache, indexCache   chunkCache
	pairCache               pairCache
	// pairJobs holds the prefetches that started after the last commit finished.
	pairJobs []*prefetchJob[[]storedPair]
	key      []byte

	// table belongs to the commit in progress.
	table *dataFileTable

	// mutex guards the fields below it.
	mutex    sync.Mutex
	position Position
	// lastDataFile is the highest number of a data file that the commit at position may refer to.
	lastDataFile uint64
	// durableView shows the commit at position while the database holds a newer, unflushed one.
	durableView *pebble.Iterator
	// snapshots maps each stream in progress to the lastDataFile of its commit.
	snapshots     map[*io.PipeWriter]uint64
	obsoleteFiles []uint64
	background    sync.WaitGroup
}

func newFileState(generationDirectory string, options Options, mustExist bool) (*fileState, error) {
	db, err := openDatabase(filepath.Join(generationDirectory, databaseDirectoryName), options, mustExist)
	if err != nil {
		return nil, err
	}
	files := numberedFiles{fs: options.fs, directory: filepath.Join(generationDirectory, "queues"), suffix: ".data"}
	return &fileState{
		db: db, files: files, chunkBytes: options.chunkBytes,
		dirtyPairs: new(overlay), frozenPairs: new(overlay), queues: map[string]*fileQueue{},
		reader:    chunkReader{db: db, files: files},
		dataCache: chunkCache{capacity: options.CacheBytes}, indexCache: chunkCache{capacity: options.CacheBytes},
		pairCache: pairCache{capacity: options.CacheBytes / 4}, maxPrefetchedBytes: 2 * int64(options.CacheBytes),
		table: &dataFileTable{
			files: files, maxFileBytes: options.dataFileBytes,
			usage: map[uint64]*dataFileUsage{}, groupFiles: map[string]uint64{},
		},
		snapshots: map[*io.PipeWriter]uint64{},
	}, nil
}

// createState durably creates a generation's directory with an empty state.
func createState(generationDirectory string, options Options) (*fileState, error) {
	if err := createDirectory(options.fs, filepath.Join(generationDirectory, "queues")); err != nil {
		return nil, err
	}
	return newFileState(generationDirectory, options, false)
}

func openState(generationDirectory string, options Options) (*fileState, error) {
	state, err := newFileState(generationDirectory, options, true)
	if err != nil {
		return nil, err
	}
	if err = state.loadCommit(); err == nil {
		err = state.table.checkFiles()
	}
	if err == nil && !options.isReadOnly {
		err = state.table.removeUnusedFiles()
	}
	if err != nil {
		_ = state.close() // The first error names the cause.
		return nil, err
	}
	return state, nil
}

// listTables returns the numbers of the database's table files.
func listTables(generationDirectory string, options Options) ([]uint64, error) {
	directory := filepath.Join(generationDirectory, databaseDirectoryName)
	return numberedFiles{fs: options.fs, directory: directory, suffix: ".sst"}.listNumbers()
}

func (s *fileState) close() error {
	s.mutex.Lock()
	for stream := range s.snapshots {
		stream.CloseWithError(errors.New("storage: the snapshot's state was closed or replaced"))
	}
	s.mutex.Unlock()
	s.background.Wait()
	s.reader.reset()
	s.releaseDurableView()
	return s.db.close()
}

func (s *fileState) GetDirtyBytes() uint64 { return uint64(s.dirtyBytes) }

func (s *fileState) GetPosition() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.position
}

func (s *fileState) Get(key []byte) []byte {
	if value, isFound := s.dirtyPairs.Get(string(key)); isFound {
		return value
	}
	if value, isFound := s.frozenPairs.Get(string(key)); isFound {
		return value
	}
	s.collectPairs()
	if value := s.pairCache.values[string(key)]; value != nil {
		return value
	}
	s.key = append(append(s.key[:0], prefixPair), key...)
	value, err := s.db.getValue(s.key)
	raiseFault(err)
	if value != nil {
		s.pairCache.addPair(string(key), value)
	}
	return value
}

func (s *fileState) Set(key, value []byte) {
	requireNonEmpty("value", value)
	s.setDirty(key, bytes.Clone(value)[:len(value):len(value)])
}

func (s *fileState) Delete(key []byte) { s.setDirty(key, nil) }

func (s *fileState) setDirty(key, value []byte) {
	previous, isReplaced := s.dirtyPairs.Set(string(key), value)
	s.dirtyBytes += len(value) - len(previous)
	if !isReplaced {
		s.dirtyBytes += overlayOverhead + len(key)
	}
}

func getPairBounds(start, end []byte) *pebble.IterOptions {
	bounds := pebble.IterOptions{LowerBound: append([]byte{prefixPair}, start...), UpperBound: []byte{prefixPair + 1}}
	if end != nil {
		bounds.UpperBound = append([]byte{prefixPair}, end...)
	}
	return &bounds
}

func (s *fileState) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if !isBefore(string(start), end) {
		return
	}
	stored, err := s.db.NewIter(getPairBounds(start, end))
	raiseFault(s.db.wrapError(err))
	defer stored.Close()
	merged := mergedIterator{stored: stored, overlays: [...]btree.MapIter[string, []byte]{s.dirtyPairs.Iter(), s.frozenPairs.Iter()}}
	for merged.seek(start); merged.advance() && isBefore(string(merged.key), end); {
		if merged.value != nil && !visit(merged.key, merged.value) {
			return
		}
	}
	raiseFault(s.db.wrapError(stored.Error()))
}

func (s *fileState) Queue(name string) statemachine.Queue { return s.getQueue(name) }

func (s *fileState) getQueue(name string) *fileQueue {
	if queue := s.queues[name]; queue != nil {
		return queue
	}
	value, err := s.db.getValue(append([]byte{prefixQueue}, name...))
	raiseFault(err)
	bounds := queueBounds{first: 1, next: 1}
	if value != nil {
		bounds, err = decodeQueueBounds(value)
		raiseFault(err)
	}
	queue := &fileQueue{state: s, name: name, queueBounds: bounds, frozen: bounds, recentFirst: bounds.next}
	s.queues[name] = queue
	return queue
}

func (s *fileState) restoreQueue(name string, first uint64) statemachine.Queue {
	queue := s.getQueue(name)
	queue.first, queue.next = first, first
	queue.markDirty()
	return queue
}
