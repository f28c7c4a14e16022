package netdir

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// The file is outside the data directory, so that it outlasts the restore of a backup.
func (d Directory) getIncarnationPath(name string) string { return d.join("run", name+".incarnation") }

// LoadAppliedIncarnation returns the highest incarnation of its ledger that the replica called name has applied, or 0.
func (d Directory) LoadAppliedIncarnation(name string) (ir.Incarnation, error) {
	number, _, err := loadNumber(d.getIncarnationPath(name))
	return ir.Incarnation(number), err
}

// SaveAppliedIncarnation sets what LoadAppliedIncarnation returns.
func (d Directory) SaveAppliedIncarnation(name string, incarnation ir.Incarnation) error {
	return atomicfile.Write(d.getIncarnationPath(name), fmt.Appendf(nil, "%d\n", incarnation), 0o600)
}
