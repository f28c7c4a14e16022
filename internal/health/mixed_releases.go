package health

import (
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/probe"
)

// diagnoseMixedReleases returns the problem of members that wait for ea271bc to compare or truncate logs, or nil.
func (d *diagnosis) diagnoseMixedReleases(members []string) *Problem {
	var outdated []string
	for _, name := range members {
		// That release reports no rules version.
		if process := d.Processes[name]; process.Version == probe.Version && process.Replica.RulesVersion == 0 {
			outdated = append(outdated, name)
		}
	}
	if len(outdated) == 0 || !slices.ContainsFunc(members, func(name string) bool {
		wait := ledger.RecoveryWait(d.Processes[name].Replica.RecoveryWait)
		return wait == ledger.WaitComparison || wait == ledger.WaitTruncation
	}) {
		return nil
	}
	names := strings.Join(outdated, " ")
	return newProblem(CauseMixedReleases, "the earlier release on %s cannot join the other replicas after a restore "+
		"or a forced recovery", formatNames(outdated)).
		setRemedy("install this release on their hosts, and run %s and %s there", "down "+names, "up "+names)
}
