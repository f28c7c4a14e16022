package storage

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

func (s *fileState) openSnapshot(identity Identity) (Position, io.ReadCloser, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var view *pebble.Iterator
	var err error
	if s.durableView != nil {
		view, err = s.durableView.Clone(pebble.CloneOptions{})
	} else {
		view, err = s.db.NewIter(nil)
	}
	if err != nil {
		return Position{}, nil, s.db.wrapError(err)
	}
	output, input := io.Pipe()
	encoder := newSnapshotEncoder(input, identity, s.position)
	s.snapshots[input] = s.lastDataFile
	s.background.Go(func() {
		reader := &chunkReader{db: s.db, files: s.files, iterator: view}
		err := encodeSnapshot(reader, encoder)
		reader.reset()
		input.CloseWithError(err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.snapshots, input)
		s.removeObsoleteFiles()
	})
	return s.position, output, nil
}

func encodeSnapshot(reader *chunkReader, encoder *snapshotEncoder) error {
	iterator, err := reader.iterator.Clone(pebble.CloneOptions{})
	if err != nil {
		return reader.db.wrapError(err)
	}
	defer iterator.Close()
	for iterator.SeekGE([]byte{prefixPair}); iterator.Valid() && encoder.err == nil; iterator.Next() {
		if key := iterator.Key(); key[0] == prefixPair {
			encoder.addPair(key[1:], iterator.Value())
		} else if err := encodeQueue(reader, encoder, string(key[1:]), iterator.Value()); err != nil {
			return err
		}
	}
	if err := iterator.Error(); err != nil {
		return reader.db.wrapError(err)
	}
	return encoder.finish()
}

func encodeQueue(reader *chunkReader, encoder *snapshotEncoder, name string, encodedBounds []byte) error {
	bounds, err := decodeQueueBounds(encodedBounds)
	if err != nil {
		return err
	}
	encoder.addQueue(name, bounds.first)
	for index := bounds.first; index < bounds.next && encoder.err == nil; {
		found, err := reader.findChunk(name, index)
		if err != nil {
			return err
		}
		if found.data, err = reader.readData(found); err != nil {
			return err
		}
		for ; index < found.getNext(); index++ {
			encoder.addRecord(found.getRecord(index))
		}
	}
	return nil
}

// fileSnapshotWriter builds a snapshot's state in a generation that the manifest does not name yet.
type fileSnapshotWriter struct {
	disk       *fileDisk
	generation uint64

	mutex sync.Mutex
	// state is created by the first Write, which keeps that work off the disk's goroutine.
	state    *fileState
	decoder  snapshotDecoder
	isSealed bool
	// err ends the writer: a failure, or errSnapshotNotStaged after Install or Abort.
	err error
}

// runStep calls step under the mutex unless the writer has ended, and turns a Fault into an error.
func (w *fileSnapshotWriter) runStep(step func() error) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return w.err
	}
	if err = catchFault(step); err != nil {
		w.err = err
	}
	return err
}

func (w *fileSnapshotWriter) Write(data []byte) (written int, err error) {
	err = w.runStep(func() (err error) {
		if w.state == nil {
			if w.state, err = createState(w.disk.generations.getPath(w.generation), w.disk.options); err != nil {
				return err
			}
			w.decoder.target, w.decoder.identity = w.state, w.disk.options.Identity
		}
		written, err = w.decoder.Write(data)
		if err != nil || int64(w.state.dirtyBytes) < w.disk.options.dataFileBytes/2 {
			return err
		}
		return w.state.commitNow(Position{})
	})
	return written, err
}

func (w *fileSnapshotWriter) Seal() (position Position, err error) {
	err = w.runStep(func() (err error) {
		if position, err = w.decoder.finish(); err != nil {
			return err
		}
		w.isSealed = true
		return w.state.commitNow(position)
	})
	return position, err
}

func (w *fileSnapshotWriter) GetValue(key []byte) (value []byte, err error) {
	err = w.runStep(func() error {
		if !w.isSealed {
			return errSnapshotNotStaged
		}
		value = w.state.Get(key)
		return nil
	})
	return value, err
}

func (w *fileSnapshotWriter) Install(hardState HardState) error {
	return w.runStep(func() error {
		if !w.isSealed {
			return errSnapshotNotStaged
		}
		// Even after an error the manifest may name this generation, so Abort must not delete it.
		state := w.state
		w.state, w.err = nil, errSnapshotNotStaged
		return w.disk.switchGeneration(manifest{generation: w.generation}, state, hardState)
	})
}

func (w *fileSnapshotWriter) Abort() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.state != nil {
		_ = w.state.close() // Its data is obsolete.
		w.disk.generations.removeObsolete(w.generation)
	}
	w.state = nil
	w.decoder = snapshotDecoder{}
	w.err = errSnapshotNotStaged
}
