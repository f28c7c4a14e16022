package health

import (
	"cmp"
	"slices"
	"time"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// maxGroupStall is how long a consumer group with uncommitted entries may make no progress.
const maxGroupStall = time.Minute

func (d *diagnosis) diagnoseInboxGroups(ledger *registry.Ledger) (findings []Finding) {
	for _, group := range d.Ledgers[ledger.Name].Overview.GetInboxGroups() {
		if progressAt := group.ProgressTime.AsTime(); group.Lag > 0 && d.Time.Sub(progressAt) > maxGroupStall {
			finding := Finding{
				Kind: KindApplication, Name: ledger.Name + "/inbox " + group.Name, Condition: Degraded,
				Ledgers: []string{ledger.Name}, Since: progressAt,
				Problem: *newProblem(CauseGroupStalled, "%s", describeGroupLag(group)),
			}
			finding.Remedy = formatGroupRemedy(ledger.Name, group)
			findings = append(findings, finding)
		}
	}
	return findings
}

// findSlowestGroup returns the group with the most uncommitted entries, or nil without groups.
func findSlowestGroup(overview *hopgatev1.GetOverviewResponse) *hopgatev1.InboxGroup {
	if len(overview.InboxGroups) == 0 {
		return nil
	}
	return slices.MaxFunc(overview.InboxGroups, func(a, b *hopgatev1.InboxGroup) int { return cmp.Compare(a.Lag, b.Lag) })
}

func describeGroupLag(group *hopgatev1.InboxGroup) string {
	return "group " + group.Name + " holds back " + formatCount(group.Lag, "entry", "entries") + " of the inbox, and has " +
		formatCount(uint64(group.WorkerCount), "worker", "workers")
}

func formatGroupRemedy(ledgerName string, group *hopgatev1.InboxGroup) string {
	return "start or repair the workers of group " + group.Name + "; if it is no longer needed, run " +
		"`hopgate inbox --ledger " + ledgerName + " --group " + group.Name + " --delete`"
}
