package health

import (
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// discardUnusedPermit consumes the restore permit of a ledger that serves in its new incarnation, as one on original
// disks does without it. After a later rollback that permit would release the copies, and a remedy would name it.
func (o *Observer) discardUnusedPermit(record *registry.Ledger, overview *client.Overview) {
	incarnation := ir.Incarnation(overview.GetRestore().GetIncarnation())
	if incarnation > 0 && overview.GetRollback() == nil {
		_, _ = o.directory.ConsumeRestorePermit(record.Name, incarnation) // A permit in a read-only directory expires.
	}
}

func (d *diagnosis) awaitsRestore(record *registry.Ledger) bool {
	return slices.ContainsFunc(d.listBlockers(record), func(b ledger.Blocker) bool { return b.Reason == ledger.BlockCopy })
}

// explainCopiedDisks returns the problem of a ledger with too few original disks. All such ledgers need one restore,
// because none of them takes the revision of another's.
func (d *diagnosis) explainCopiedDisks(record *registry.Ledger) *Problem {
	var copied, restored []string
	for _, other := range d.Registry.Records().Ledgers {
		switch {
		case !d.awaitsRestore(&other):
		case slices.Contains(d.PermittedLedgers, other.Name):
			restored = append(restored, other.Name)
		default:
			copied = append(copied, other.Name)
		}
	}
	if slices.Contains(restored, record.Name) {
		return newProblem(CauseRestorePending, "%s was restored on other hosts, and waits for this directory's permit",
			record.Name).setRemedy("run %s", "ledger finish-restore "+strings.Join(restored, " "))
	}
	reason := "most replicas of " + record.Name + " started on copies of their disks, so final blocks may be lost"
	if problem := d.diagnoseBlockedRestore(copied); problem != nil {
		problem.Cause = CauseDiskCopied
		return problem.addPrefix("%s; ", reason)
	}
	names := strings.Join(copied, " ")
	return newProblem(CauseDiskCopied, "%s", reason).setRemedy("if you have just restored it from another directory, "+
		"repeat this command there. Otherwise run %s; run %s, and follow what it prints for other hosts; run %s. Only if a "+
		"ledger has not run since its disks were copied, as after a move, omit its restore and start it with --force-recovery",
		"down "+names, "ledger restore "+names, "up "+names)
}
