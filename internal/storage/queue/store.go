// Package queue keeps a state's FIFO queues. Records are in chunks in append-only data files, and the index
// of the chunks is in the state's database, whose atomic batch commits both.
package queue

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/delta"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/storage/keyvalue"
	"github.com/fallowmere/hopgate/internal/wire"
)

// residentLimit holds the unsettled messages of a source that sends 4 MB/s with a round trip of 16 s.
const residentLimit = 64 << 20

// Options configures a Store.
type Options struct {
	FS vfs.FS
	// Directory holds the data files. It must exist.
	Directory string
	// CacheBytes bounds each of the caches of records and of index entries.
	CacheBytes int
	// ChunkBytes is the size up to which a queue's records share a checksum and an index entry.
	ChunkBytes int
	// FileBytes is the size at which a data file is closed.
	FileBytes int64
}

// Store holds the queues of one state. Unless documented otherwise, its methods belong to one goroutine.
type Store struct {
	db         *keyvalue.Database
	files      diskfile.Numbered
	log        Log
	chunkBytes int
	// prefetchedBytes is the memory of all queues' prefetched chunks, those of running jobs included.
	prefetchedBytes    atomic.Int64
	maxPrefetchedBytes int64
	background         sync.WaitGroup

	queues                map[string]*fileQueue
	dirtyQueues           []*fileQueue
	dirtyBytes            int
	commitCount           uint64
	reader                chunkReader
	dataCache, indexCache chunkCache
	window                delta.Window
	copies                []delta.Copy
	// residentBytes is the memory of all queues' resident chunks.
	residentBytes, maxResidentBytes int
	deltaBuffer                     []byte
	// entryIndex is that of the last BeginEntry, and frozenEntryIndex was that at the last BeginCommit.
	entryIndex, frozenEntryIndex uint64
	// uncommittedFirstEntry is the lowest log index to which a record after the last BeginCommit may refer.
	uncommittedFirstEntry uint64

	// table, deltaRanges and samplers, which has one per getKind, belong to the commit in progress.
	table       *dataFileTable
	deltaRanges deltaRanges
	samplers    map[string]*diskfile.CompressionSampler

	pins pinSet
}

// NewStore returns the Store whose index is in db. If db has a commit, call Load first.
func NewStore(db *keyvalue.Database, options Options) *Store {
	files := diskfile.Numbered{FS: options.FS, Directory: options.Directory, Suffix: ".data"}
	return &Store{
		db: db, files: files, chunkBytes: options.ChunkBytes, maxPrefetchedBytes: 2 * int64(options.CacheBytes),
		queues: map[string]*fileQueue{}, reader: chunkReader{db: db, files: files},
		samplers:    map[string]*diskfile.CompressionSampler{},
		deltaRanges: deltaRanges{}, pins: pinSet{durable: pin{firstEntry: math.MaxUint64}},
		window: delta.Window{MaxBytes: options.CacheBytes / 4}, maxResidentBytes: min(8*options.CacheBytes, residentLimit),
		dataCache: chunkCache{capacity: options.CacheBytes}, indexCache: chunkCache{capacity: options.CacheBytes},
		table: &dataFileTable{
			files: files, maxFileBytes: options.FileBytes, output: diskfile.NewAppender(dataBufferSize),
			usage: map[uint64]*dataFileUsage{}, groupFiles: map[string]uint64{},
		},
	}
}

// Load reads what Commit.Write appended to the last commit record.
func (s *Store) Load(reader *wire.Reader) {
	s.table.readEncoding(reader)
	s.deltaRanges.readEncoding(reader)
	s.pins.durable = pin{lastDataFile: s.table.getLastNumber(), firstEntry: s.deltaRanges.getFirstEntry()}
}

// CheckFiles verifies that the data files of the loaded commit exist.
func (s *Store) CheckFiles() error { return s.table.checkFiles() }

// RemoveUnusedFiles deletes the data files that the loaded commit does not name.
func (s *Store) RemoveUnusedFiles() error { return s.table.removeUnusedFiles() }

// WaitForJobs returns once no prefetch or deletion is in progress.
func (s *Store) WaitForJobs() { s.background.Wait() }

// Close waits for the background jobs and releases the database. No commit may be pinned.
func (s *Store) Close() {
	s.WaitForJobs()
	s.reader.reset()
}

// GetDirtyBytes returns the memory held by the changes since the last BeginCommit.
func (s *Store) GetDirtyBytes() int { return s.dirtyBytes }

// Queue implements statemachine.Store.
func (s *Store) Queue(name string) statemachine.Queue { return s.getQueue(name) }

func (s *Store) getQueue(name string) *fileQueue {
	if queue := s.queues[name]; queue != nil {
		return queue
	}
	value, err := s.db.GetValue(append([]byte{keyvalue.PrefixQueue}, name...))
	storage.RaiseFault(err)
	bounds := queueBounds{first: 1, next: 1}
	if value != nil {
		bounds, err = decodeQueueBounds(value)
		storage.RaiseFault(err)
	}
	queue := &fileQueue{store: s, name: name, isCold: isCold(name), queueBounds: bounds, frozen: bounds, recentFirst: bounds.next}
	s.queues[name] = queue
	return queue
}

// RestoreQueue implements snapshot.Target.
func (s *Store) RestoreQueue(name string, first uint64) statemachine.Queue {
	queue := s.getQueue(name)
	queue.first, queue.next = first, first
	queue.markDirty()
	return queue
}
