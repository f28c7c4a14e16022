package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// The first bytes of the two kinds of file. The digit is the format's version.
	segmentHeader = "hopgate-history-1\n"
	indexHeader   = "hopgate-index-1\n"
	// frameHeaderSize covers the body's length, the body's checksum and a checksum of those two.
	frameHeaderSize = 12
	// maxFrameSize bounds the allocation for one frame. It is far above any block's history.
	maxFrameSize = 1 << 30
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("incomplete data or a wrong checksum")
)

func appendFrame(buffer, body []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(body)))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(body, castagnoli))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
	return append(buffer, body...)
}

// decodeFrameHeader returns the size of the body, and whether header has a valid checksum and size.
func decodeFrameHeader(header []byte) (size uint32, isIntact bool) {
	size = binary.LittleEndian.Uint32(header)
	isIntact = crc32.Checksum(header[:8], castagnoli) == binary.LittleEndian.Uint32(header[8:])
	return size, isIntact && size <= maxFrameSize
}

// readFrame returns the next frame's body, or io.EOF, errDamaged or an error of reader. With
// errDamaged, body is not nil if the frame's length is intact, so that the next frame can be read.
func readFrame(reader io.Reader) (body []byte, err error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errDamaged
	} else if err != nil {
		return nil, err
	}
	size, isIntact := decodeFrameHeader(header[:])
	if !isIntact {
		return nil, errDamaged
	}
	body = make([]byte, size)
	if _, err := io.ReadFull(reader, body); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return nil, errDamaged
	} else if err != nil {
		return nil, err
	}
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return body, errDamaged
	}
	return body, nil
}

// writeFrameFile replaces the file at path with one frame, durably.
func writeFrameFile(path string, body []byte) error {
	return atomicfile.Write(path, appendFrame(nil, body), fileMode)
}

func readFrameFile(path string) (body []byte, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return readFrame(bytes.NewReader(encoded))
}

// readHeader consumes the first bytes of the file at path, which must be expected.
func readHeader(reader io.Reader, path, expected string) error {
	header, err := io.ReadAll(io.LimitReader(reader, int64(len(expected))))
	if err == nil && !bytes.Equal(header, []byte(expected)) {
		return ir.Errorf(ir.CodeMalformed, "%s starts with %q, expected %q: it is damaged, or needs a newer hopgate",
			path, header, expected)
	}
	return err
}

// idRange is the messages of one stream from first.Sequence to lastSequence.
type idRange struct {
	first        ir.MessageID
	lastSequence uint64
}

// mergeRanges sorts ranges and joins those of one stream that are at most maxDistance apart.
func mergeRanges(ranges []idRange, maxDistance uint64) (merged []idRange) {
	slices.SortFunc(ranges, func(a, b idRange) int {
		return cmp.Or(a.first.Compare(b.first.Stream), cmp.Compare(a.first.Sequence, b.first.Sequence))
	})
	for _, next := range ranges {
		if count := len(merged); count > 0 {
			if last := &merged[count-1]; last.first.Stream == next.first.Stream && next.first.Sequence-min(last.lastSequence, next.first.Sequence) <= maxDistance {
				last.lastSequence = max(last.lastSequence, next.lastSequence)
				continue
			}
		}
		merged = append(merged, next)
	}
	return merged
}

// contents says which messages a record or a segment holds.
type contents struct {
	// index is the record's index in the ledger's history, or that of the segment's last record.
	index uint64
	// ranges is exact for a record. For a segment it has one enclosing range per stream.
	ranges []idRange
}

func (c *contents) hasMessage(id ir.MessageID) bool {
	return slices.ContainsFunc(c.ranges, func(r idRange) bool {
		return r.first.Stream == id.Stream && r.first.Sequence <= id.Sequence && id.Sequence <= r.lastSequence
	})
}

func (c *contents) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, c.index), len(c.ranges))
	for _, r := range c.ranges {
		buffer = wire.AppendUint(r.first.Append(buffer), r.lastSequence-r.first.Sequence)
	}
	return buffer
}

func readContents(reader *wire.Reader) contents {
	read := contents{index: reader.Uint(), ranges: make([]idRange, reader.Count(5))}
	for index := range read.ranges {
		first := ir.ReadMessageID(reader)
		read.ranges[index] = idRange{first: first, lastSequence: first.Sequence + reader.Uint()}
	}
	return read
}

// record is one block's history with all that its proofs need besides the registry.
type record struct {
	contents
	// revisionCount is how many signed revisions those proofs depend on.
	revisionCount uint64
	certificate   ir.Quorum
	// history is an encoded ir.History.
	history []byte
}

func (r *record) encode() []byte {
	buffer := r.appendTo(make([]byte, 0, len(r.history)+1024))
	return append(r.certificate.Append(wire.AppendUint(buffer, r.revisionCount)), r.history...)
}

func decodeRecord(body []byte) (*record, error) {
	reader := wire.NewReader(body)
	return &record{
		contents:      readContents(reader),
		revisionCount: reader.Uint(),
		certificate:   ir.ReadQuorum(reader),
		history:       reader.Rest(),
	}, reader.Err()
}
