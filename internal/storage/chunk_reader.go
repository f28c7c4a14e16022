package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenDataFiles bounds the file descriptors of one chunkReader.
const maxOpenDataFiles = 64

// chunkReader reads committed chunks for one goroutine. From its first use until reset, it sees
// one version of the database.
type chunkReader struct {
	db        *database
	files     numberedFiles
	iterator  *pebble.Iterator
	openFiles map[uint64]vfs.File
	key       []byte
}

// seekChunk positions the iterator at the first chunk of a queue that ends at or after index, and
// reports whether there is one.
func (r *chunkReader) seekChunk(queueName string, index uint64) (bool, error) {
	if r.iterator == nil {
		var err error
		if r.iterator, err = r.db.NewIter(nil); err != nil {
			return false, r.db.wrapError(err)
		}
	}
	r.key = appendChunkKey(r.key[:0], queueName, index)
	if !r.iterator.SeekGE(r.key) {
		return false, r.db.wrapError(r.iterator.Error())
	}
	queuePrefix, _ := splitChunkKey(r.key)
	return bytes.HasPrefix(r.iterator.Key(), queuePrefix), nil
}

// findChunk returns the chunk that holds the record at index, without its data.
func (r *chunkReader) findChunk(queueName string, index uint64) (*chunk, error) {
	isFound, err := r.seekChunk(queueName, index)
	if err != nil {
		return nil, err
	}
	if isFound {
		if found, err := decodeChunk(r.iterator.Value()); err != nil || found.first <= index && index < found.getNext() {
			return found, err
		}
	}
	return nil, newCorruptionError("queue %q has no chunk for index %d", queueName, index)
}

func (r *chunkReader) readAt(number uint64, data []byte, offset int64) error {
	file := r.openFiles[number]
	if file == nil {
		if r.openFiles == nil || len(r.openFiles) == maxOpenDataFiles {
			r.closeFiles()
		}
		var err error
		if file, err = r.files.fs.Open(r.files.getPath(number)); err != nil {
			return classifyReadError(r.files.getPath(number), err)
		}
		r.openFiles[number] = file
	}
	if _, err := file.ReadAt(data, offset); err != nil {
		return classifyReadError(r.files.getPath(number), err)
	}
	return nil
}

// readData returns the verified records of c.
func (r *chunkReader) readData(c *chunk) ([]byte, error) {
	data := make([]byte, c.getStart(c.getNext()))
	if err := r.readAt(c.extent.file, data, c.extent.offset+c.extent.length-int64(len(data))); err != nil {
		return nil, err
	}
	if computeChecksum(data) != c.checksum {
		return nil, newCorruptionError("%s: the chunk at offset %d fails its checksum", r.files.getPath(c.extent.file), c.extent.offset)
	}
	return data, nil
}

// readRecords returns the records of c from the index first on. It shares no state with other readers.
func readRecords(files numberedFiles, c chunk, first uint64) (records [][]byte, err error) {
	reader := chunkReader{files: files}
	defer reader.closeFiles()
	if c.data, err = reader.readData(&c); err != nil {
		return nil, err
	}
	for index := first; index < c.getNext(); index++ {
		records = append(records, c.getRecord(index))
	}
	return records, nil
}

func (r *chunkReader) closeFiles() {
	for _, file := range r.openFiles {
		_ = file.Close() // The file is read-only.
	}
	r.openFiles = map[uint64]vfs.File{}
}

// reset releases the files and the version of the database.
func (r *chunkReader) reset() {
	r.closeFiles()
	if r.iterator != nil {
		_ = r.iterator.Close() // Its error was returned by the read that met it.
		r.iterator = nil
	}
}
