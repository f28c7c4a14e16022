package archive

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// tailPrefix starts the name of a subdirectory whose only segment is a copy of another segment's damaged tail.
const tailPrefix = "damaged-"

// saveTail copies the segment from its first damaged frame on, and returns the copy's directory. The archive cursor
// has passed those records, so the ledger may prune them before they are fetched again.
func (s segment) saveTail(scan segmentScan) (directory string, err error) {
	encoded, err := os.ReadFile(s.getPath(segmentSuffix))
	if err != nil {
		return "", err
	}
	encoded = append(encoded[:len(segmentHeader)], encoded[scan.intactSize:]...)
	tail := segment{
		directory:  filepath.Join(s.directory, fmt.Sprintf("%s%.8x", tailPrefix, sha256.Sum256(encoded))),
		firstIndex: s.getNextIndex(scan.entries[:scan.intactCount]),
	}
	if err := atomicfile.CreateDirectory(tail.directory); err != nil {
		return "", err
	}
	return tail.directory, atomicfile.Write(tail.getPath(segmentSuffix), encoded, fileMode)
}

func listTailDirectories(directory string) []string {
	paths, _ := fs.Glob(os.DirFS(directory), tailPrefix+"*") // The pattern is valid.
	for index, name := range paths {
		paths[index] = filepath.Join(directory, name)
	}
	return paths
}

// findTailRecord returns the record that holds id in a saved tail of directory, or nil.
func findTailRecord(directory string, id ir.MessageID) *record {
	for _, tail := range listTailDirectories(directory) {
		// Every tail has defects. The caller reports what the segments lack.
		if search, err := searchDirectory(tail, id); search.found != nil && err == nil {
			return search.found
		}
	}
	return nil
}
