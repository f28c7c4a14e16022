package netdir

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// incarnationInfix joins a replica's name and an incarnation that it has applied to the name of an empty file. The file
// is outside the data directory, so that it outlasts the restore of a backup. Like a revision, each incarnation has its
// own file, which an older copy of the whole directory does not overwrite.
const incarnationInfix = ".incarnation."

// LoadAppliedIncarnation returns the highest incarnation of its ledger that the replica called name has applied, or 0.
func (d Directory) LoadAppliedIncarnation(name string) (highest ir.Incarnation, err error) {
	entries, err := os.ReadDir(d.join("run"))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), name+incarnationInfix)
		if number, err := strconv.ParseUint(suffix, 10, 32); hasPrefix && err == nil {
			highest = max(highest, ir.Incarnation(number))
		}
	}
	return highest, err
}

// SaveAppliedIncarnation raises what LoadAppliedIncarnation returns to incarnation.
func (d Directory) SaveAppliedIncarnation(name string, incarnation ir.Incarnation) error {
	return atomicfile.Write(d.join("run", name+incarnationInfix+strconv.Itoa(int(incarnation))), nil, 0o600)
}
