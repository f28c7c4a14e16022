package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/netdir"
)

const (
	segmentSuffix = ".history"
	// DefaultLimit bounds the bytes of all histories in a network directory: about 6 million messages.
	DefaultLimit = 256 << 20
	// segmentsPerLimit sets how much of the limit is freed at once.
	segmentsPerLimit = 16
	queuedFrames     = 256
)

// Writer appends to a new history. It writes in the background, and is not safe for concurrent use.
type Writer struct {
	header    Header
	directory string
	limit     int64
	frame     []byte
	frames    chan []byte
	result    chan error

	// The fields below belong to the writing goroutine.
	file         *os.File
	fileSize     int64
	segmentCount int
}

// Create starts a history in the network directory. Whenever it starts a segment, it deletes the
// oldest segments of any history so that all together stay within limit bytes.
func Create(directory netdir.Directory, header Header, limit int64) (*Writer, error) {
	w := &Writer{
		header: header, directory: getDirectory(directory), limit: limit,
		frame: newFrame(), frames: make(chan []byte, queuedFrames), result: make(chan error, 1),
	}
	if err := os.MkdirAll(w.directory, 0o700); err != nil {
		return nil, err
	}
	if err := w.startSegment(); err != nil {
		return nil, err
	}
	go func() {
		var err error
		for frame := range w.frames {
			if err == nil {
				err = w.writeFrame(frame)
			}
		}
		if err == nil && w.fileSize == 0 {
			err = os.Remove(w.file.Name())
		}
		w.result <- errors.Join(err, w.file.Close())
	}()
	return w, nil
}

func newFrame() []byte { return make([]byte, frameHeaderSize, frameSize+512) }

func sealFrame(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHeaderSize:], checksumTable))
	return frame
}

// RecordSend appends a send whose Sender and Producer are the header's.
func (w *Writer) RecordSend(send *audit.Send) {
	w.frame = w.header.appendSend(w.frame, send)
	w.flushFrame(frameSize)
}

// RecordObservation appends an observation.
func (w *Writer) RecordObservation(observation audit.Observation) {
	w.frame = w.header.appendObservation(w.frame, observation)
	w.flushFrame(frameSize)
}

func (w *Writer) flushFrame(minSize int) {
	if len(w.frame) >= minSize {
		w.frames <- w.frame
		w.frame = newFrame()
	}
}

// Close writes the remaining records and returns the first error of any write.
func (w *Writer) Close() error {
	w.flushFrame(frameHeaderSize + 1)
	close(w.frames)
	return <-w.result
}

func (w *Writer) writeFrame(frame []byte) error {
	if w.fileSize+int64(len(frame)) > w.limit/segmentsPerLimit && w.fileSize > 0 {
		if err := errors.Join(w.file.Close(), w.startSegment()); err != nil {
			return err
		}
	}
	written, err := w.file.Write(sealFrame(frame))
	w.fileSize += int64(written)
	return err
}

func (w *Writer) startSegment() error {
	if err := deleteOldest(w.directory, w.limit-w.limit/segmentsPerLimit); err != nil {
		return err
	}
	w.segmentCount++
	name := fmt.Sprintf("%016d-%016x-%08d%s", w.header.Start, w.header.Producer, w.segmentCount, segmentSuffix)
	file, err := os.OpenFile(filepath.Join(w.directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	w.file, w.fileSize = file, 0
	_, err = file.Write(sealFrame(w.header.append(make([]byte, frameHeaderSize))))
	return err
}

// listSegments returns the segments in directory, oldest history first.
func listSegments(directory string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasSuffix(entry.Name(), segmentSuffix) }), err
}

func deleteOldest(directory string, keepBytes int64) error {
	segments, err := listSegments(directory)
	for _, segment := range slices.Backward(segments) {
		info, segmentErr := segment.Info()
		if segmentErr == nil {
			keepBytes -= info.Size()
			if keepBytes < 0 {
				segmentErr = os.Remove(filepath.Join(directory, segment.Name()))
			}
		}
		// Another writer may have deleted the segment.
		if !errors.Is(segmentErr, fs.ErrNotExist) {
			err = errors.Join(err, segmentErr)
		}
	}
	return err
}
