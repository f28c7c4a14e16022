package archive

import (
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
)

// laterSegmentHeader matches the first len(segmentHeader) bytes of a segment with a later format version.
var laterSegmentHeader = regexp.MustCompile(`^hopgate-history-([2-9]\n|[1-9][0-9])`)

// isHeaderPrefix reports whether header is segmentHeader or a truncation of it.
func isHeaderPrefix(header []byte) bool {
	return strings.HasPrefix(segmentHeader, string(header))
}

// repairHeader overwrites a damaged segmentHeader, which is a constant. The frames after it have their own checksums.
// A file that is truncated within the header stays unchanged, so that a scan reports its lost frames as damage.
func (s segment) repairHeader(warn func(format string, arguments ...any)) error {
	path := s.getPath(segmentSuffix)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	header, err := io.ReadAll(io.LimitReader(file, int64(len(segmentHeader))))
	if err = errors.Join(err, file.Close()); err != nil || isHeaderPrefix(header) || laterSegmentHeader.Match(header) {
		return err
	}
	warn("%s starts with %q, expected %q; writing that line again", path, header, segmentHeader)
	if file, err = os.OpenFile(path, os.O_WRONLY, fileMode); err != nil {
		return err
	}
	_, err = file.WriteString(segmentHeader)
	return errors.Join(err, file.Sync(), file.Close())
}
