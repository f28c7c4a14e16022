package archive

import "github.com/fallowmere/hopgate/internal/atomicfile"

// startSuffix ends the name of an empty file in an incarnation's directory. The name starts with the index of the first
// record that the directory of an earlier incarnation does not cover.
const startSuffix = ".start"

func saveStartIndex(directory string, index uint64) error {
	return atomicfile.Write(segment{directory: directory, firstIndex: index}.getPath(startSuffix), nil, fileMode)
}

// loadStartIndex returns 1 if directory has no saved index.
func loadStartIndex(directory string) (uint64, error) {
	markers, err := listNumberedFiles(directory, startSuffix)
	if len(markers) == 0 {
		return 1, err
	}
	return markers[len(markers)-1].firstIndex, err
}
