package health

import (
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/registry"
)

func (d *diagnosis) awaitsRestore(record *registry.Ledger) bool {
	return slices.ContainsFunc(d.listBlockers(record), witness.Blocker.AwaitsRestore)
}

func newUnusedPermitProblem(name string, restored []string) *Problem {
	return newProblem(CauseRestorePending, "%s was restored on other hosts, and waits for this directory's permit", name).
		setRemedy("run %s", "ledger finish-restore "+strings.Join(restored, " "))
}

// explainCopiedDisks returns the problem of a ledger that awaits a restore or its permit. All such ledgers need one restore,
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
		return newUnusedPermitProblem(record.Name, restored)
	}
	if d.listBlockers(record)[0].Reason == witness.BlockPermit {
		return newProblem(CauseRestorePending, "%s was restored, and waits for the permit of that restore", record.Name).
			setRemedy("in the directory of the restore, run %s; if that directory is lost, restore the ledger again",
				"ledger finish-restore "+record.Name)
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
