package deploy

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// saveRestorePermits writes the permits of RestoredIncarnations for the replicas among stopped.
func (l *launcher) saveRestorePermits(stopped []registry.Process) error {
	for name, incarnation := range l.RestoredIncarnations {
		id, err := l.current.ResolveLedger(name)
		if err != nil {
			return err
		}
		if known := l.current.GetLedger(id).Incarnation; known == 0 || int(known) != incarnation {
			return ir.Errorf(ir.CodeInvalidArgument, "--restored names incarnation %d of %s, and this directory has "+
				"incarnation %d; copy revisions/ from the directory of the last `hopgate ledger restore`, and use the "+
				"value that it printed", incarnation, name, known)
		}
	}
	for name, record := range netdir.MapReplicasToLedgers(l.current) {
		_, isRestored := l.RestoredIncarnations[record.Name]
		if isRestored && slices.ContainsFunc(stopped, func(process registry.Process) bool { return process.Name == name }) {
			if err := l.directory.SaveRestorePermit(name, record.Incarnation); err != nil {
				return err
			}
		}
	}
	return nil
}
