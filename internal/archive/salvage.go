package archive

import (
	"bytes"
	"iter"
	"os"

	"github.com/fallowmere/hopgate/ir"
)

// salvageRecords returns the frames that list id in those segments of directory, and of its saved tails, that an
// index may not cover. Unlike a scan, it continues after a damaged header. It can thus take a part of a payload for a
// record, so the caller must verify each result.
func salvageRecords(directory string, id ir.MessageID) (candidates []*record) {
	segments, _ := listSegments(directory) // searchDirectory reports the files that cannot be read.
	for position, current := range segments {
		if _, _, err := current.readIndex(id); err == nil && position < len(segments)-1 {
			continue
		}
		for candidate := range current.listIntactRecords() {
			if candidate.hasMessage(id) {
				candidates = append(candidates, candidate)
			}
		}
	}
	for _, tail := range listTailDirectories(directory) {
		candidates = append(candidates, salvageRecords(tail, id)...)
	}
	return candidates
}

// listIntactRecords yields the frames at any offset of the segment that decode as a record.
func (s segment) listIntactRecords() iter.Seq[*record] {
	return func(yield func(*record) bool) {
		encoded, _ := os.ReadFile(s.getPath(segmentSuffix)) // searchDirectory reports a file that cannot be read.
		for body, rest := findIntactFrame(encoded); body != nil; body, rest = findIntactFrame(rest) {
			if candidate, err := decodeRecord(body); err == nil && !yield(candidate) {
				return
			}
		}
	}
}

// findIntactFrame returns the body of the first intact frame at any offset of encoded, or nil, and the bytes after it.
func findIntactFrame(encoded []byte) (body, rest []byte) {
	for ; len(encoded) > frameHeaderSize; encoded = encoded[1:] {
		if size, isIntact := decodeFrameHeader(encoded); !isIntact || int(size) > len(encoded)-frameHeaderSize {
			continue
		}
		if body, err := readFrame(bytes.NewReader(encoded)); err == nil {
			return body, encoded[frameHeaderSize+len(body):]
		}
	}
	return nil, nil
}
