package health

import (
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/registry"
)

func (d *diagnosis) awaitsRestore(record *registry.Ledger) bool {
	return slices.ContainsFunc(d.listBlockers(record), func(b ledger.Blocker) bool { return b.Reason == ledger.BlockCopy })
}

// explainCopiedDisks returns the problem of a ledger with too few original disks. All such ledgers need one restore,
// because none of them takes the revision of another's.
func (d *diagnosis) explainCopiedDisks(record *registry.Ledger) *Problem {
	var copied []string
	for _, other := range d.Registry.Records().Ledgers {
		if d.awaitsRestore(&other) {
			copied = append(copied, other.Name)
		}
	}
	reason := "most replicas of " + record.Name + " started on copies of their disks, so final blocks may be lost"
	if problem := d.diagnoseBlockedRestore(copied); problem != nil {
		problem.Cause = CauseDiskCopied
		return problem.addPrefix("%s; ", reason)
	}
	names := strings.Join(copied, " ")
	return newProblem(CauseDiskCopied, "%s", reason).setRemedy("run %s; run %s; on several hosts, then copy revisions/ "+
		"to the restored replicas' hosts; run %s. Only if a ledger has not run since its disks were copied, as after a "+
		"move, omit its restore and start it with --force-recovery", "down "+names, "ledger restore "+names, "up "+names)
}
