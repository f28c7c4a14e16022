package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	segmentSuffix, indexSuffix = ".history", ".index"
	// fileMode keeps the payloads private.
	fileMode = 0o600
)

// segment is a file of one ledger's consecutive records. All but the last and damaged ones have an index file.
type segment struct {
	directory  string
	firstIndex uint64
}

func (s segment) getPath(suffix string) string {
	return filepath.Join(s.directory, fmt.Sprintf("%020d%s", s.firstIndex, suffix))
}

// listSegments returns the segments in directory, oldest first.
func listSegments(directory string) ([]segment, error) {
	return listNumberedFiles(directory, segmentSuffix)
}

// listNumberedFiles returns the files in directory whose names are a record index and suffix, in ascending order.
func listNumberedFiles(directory, suffix string) (segments []segment, err error) {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		name, isSegment := strings.CutSuffix(file.Name(), suffix)
		if firstIndex, err := strconv.ParseUint(name, 10, 64); isSegment && err == nil {
			segments = append(segments, segment{directory: directory, firstIndex: firstIndex})
		}
	}
	return segments, err
}

// entry locates a record in its segment.
type entry struct {
	contents
	offset int64
}

// segmentScan is the result of reading a whole segment.
type segmentScan struct {
	// entries has every intact record that could be reached.
	entries []entry
	// intactCount and intactSize are the records and the bytes before the first damage, if any.
	intactCount int
	intactSize  int64
	isDamaged   bool
	// isInterrupted replaces isDamaged if the damage follows the synced records. entries then ends before it.
	isInterrupted bool
	// hasDataAfterDamage is set if bytes follow the first damaged frame or frame header.
	hasDataAfterDamage bool
}

func (s segment) scanRecords() (segmentScan, error) {
	syncedIndex := loadSyncedIndex(s.directory) // A running archiver writes it after the records.
	scan, err := s.scanFrames()
	if intact := scan.entries[:scan.intactCount]; scan.isDamaged && syncedIndex > 0 && s.getNextIndex(intact) >= syncedIndex {
		scan.entries, scan.isDamaged, scan.isInterrupted = intact, false, true
	}
	return scan, err
}

func (s segment) scanFrames() (scan segmentScan, err error) {
	file, err := os.Open(s.getPath(segmentSuffix))
	if err != nil {
		return scan, err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, 64<<10)
	if header, err := reader.Peek(len(segmentHeader)); errors.Is(err, io.EOF) && isHeaderPrefix(header) {
		return segmentScan{isDamaged: true}, nil
	}
	if err := readHeader(reader, file.Name(), segmentHeader); err != nil {
		return scan, err
	}
	for offset := int64(len(segmentHeader)); ; {
		if !scan.isDamaged {
			scan.intactCount = len(scan.entries)
			scan.intactSize = offset
		}
		body, err := readFrame(reader)
		switch {
		case errors.Is(err, io.EOF):
			return scan, nil
		case errors.Is(err, errDamaged):
			scan.isDamaged = true
			if _, err := reader.Peek(1); !errors.Is(err, io.EOF) {
				scan.hasDataAfterDamage = true
			}
			if body == nil {
				return scan, nil
			}
		case err != nil:
			return scan, err
		default:
			scan.entries = append(scan.entries, entry{contents: readContents(wire.NewReader(body)), offset: offset})
		}
		offset += frameHeaderSize + int64(len(body))
	}
}

// getNextIndex returns the index of the record that follows entries.
func (s segment) getNextIndex(entries []entry) uint64 {
	if len(entries) == 0 {
		return s.firstIndex
	}
	return entries[len(entries)-1].index + 1
}

// countLostRecords returns how many records before the last of entries are not among them.
func (s segment) countLostRecords(entries []entry) uint64 {
	return s.getNextIndex(entries) - s.firstIndex - uint64(len(entries))
}

// writeIndex writes two frames: the segment's contents, and then entries.
func (s segment) writeIndex(entries []entry) error {
	var ranges []idRange
	var body []byte
	for _, located := range entries {
		ranges, body = append(ranges, located.ranges...), wire.AppendUint(located.appendTo(body), located.offset)
	}
	summary := contents{index: s.getNextIndex(entries) - 1, ranges: mergeRanges(ranges, math.MaxUint64)}
	return atomicfile.Write(s.getPath(indexSuffix), appendFrame(appendFrame([]byte(indexHeader), summary.appendTo(nil)), body), fileMode)
}

// readIndex returns the index of the record after the segment. It reads the entries only if the
// segment may hold id.
func (s segment) readIndex(id ir.MessageID) (nextIndex uint64, entries []entry, err error) {
	file, err := os.Open(s.getPath(indexSuffix))
	if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	if err := readHeader(file, file.Name(), indexHeader); err != nil {
		return 0, nil, err
	}
	body, err := readFrame(file)
	if err != nil {
		return 0, nil, err
	}
	summary := readContents(wire.NewReader(body))
	if !summary.hasMessage(id) {
		return summary.index + 1, nil, nil
	}
	body, err = readFrame(file)
	for reader := wire.NewReader(body); err == nil && reader.Remaining() > 0; err = reader.Err() {
		entries = append(entries, entry{contents: readContents(reader), offset: int64(reader.Bounded(math.MaxInt64))})
	}
	return summary.index + 1, entries, err
}

func (s segment) readRecord(offset int64) (*record, error) {
	file, err := os.Open(s.getPath(segmentSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	body, err := readFrame(io.NewSectionReader(file, offset, frameHeaderSize+maxFrameSize))
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "%s, offset %d: %v; restore the file from a backup", file.Name(), offset, err)
	}
	return decodeRecord(body)
}
