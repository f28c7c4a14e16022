package health

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/registry"
)

var divergenceSymptom = processSymptom{
	cause: CauseStateDiverged, detail: "has stopped serving, because no majority has its state", isOutage: true,
}

// isDiverged reports whether the process called name is a replica that waits for a majority with its state, or that
// has exited after a serving peer found its state different.
func (d *diagnosis) isDiverged(name string) bool {
	record, observed := d.ledgersByReplica[name], d.Processes[name]
	if record == nil || observed.Err == nil {
		return observed.Replica.Digests.DisputedHeight > 0
	}
	local := observed.Local
	return local.PID == 0 && !local.IsDataMissing && slices.ContainsFunc(d.listMembers(record), func(peer string) bool {
		digests := d.Processes[peer].Replica.Digests
		return digests.DisputedHeight == 0 && slices.Contains(digests.DifferingPeers, name)
	})
}

// listStateGroups returns the disputed replicas of record by their states. The group with the longest-running replica
// is first, because a replica that has restarted may have replayed blocks whose first result a majority had confirmed.
func (d *diagnosis) listStateGroups(record *registry.Ledger) (groups [][]string) {
	for _, name := range d.listMembers(record) {
		digests := d.Processes[name].Replica.Digests
		if digests.DisputedHeight > 0 && !slices.Contains(slices.Concat(groups...), name) {
			groups = append(groups, slices.Sorted(slices.Values(append([]string{name}, digests.AgreeingPeers...))))
		}
	}
	getMaxUptime := func(group []string) (uptime time.Duration) {
		for _, name := range group {
			uptime = max(uptime, d.Processes[name].Uptime)
		}
		return uptime
	}
	slices.SortStableFunc(groups, func(a, b []string) int {
		return cmp.Or(cmp.Compare(getMaxUptime(b), getMaxUptime(a)), cmp.Compare(len(b), len(a)))
	})
	return groups
}

// diagnoseDivergence returns the problem of a ledger in which no state has a majority, or nil.
func (d *diagnosis) diagnoseDivergence(record *registry.Ledger) *Problem {
	groups := d.listStateGroups(record)
	if len(groups) == 0 || d.Ledgers[record.Name].Err == nil {
		return nil
	}
	var described []string
	for _, group := range groups {
		described = append(described, "("+formatNames(group)+")")
	}
	problem := newProblem(CauseStateDiverged, "the replicas computed different states from the same blocks, as after "+
		"a handler's change without a new version, and no state has a majority: %s", strings.Join(described, " "))
	// Only a replica with a dispute sends a snapshot to an empty one. One of an earlier release would cause a replay.
	kept := slices.DeleteFunc(groups[0], func(name string) bool { return d.Processes[name].Replica.Digests.DisputedHeight == 0 })
	var replaced, silent []string
	for _, name := range d.listMembers(record) {
		isDiffering := slices.Contains(d.Processes[kept[0]].Replica.Digests.DifferingPeers, name)
		if d.Processes[name].Version == 0 && !isDiffering {
			silent = append(silent, name)
		} else if !slices.Contains(kept, name) {
			replaced = append(replaced, name)
		}
	}
	if len(silent) > 0 || len(replaced) == 0 {
		return problem.setRemedy("first run %s, which may complete a majority, on an empty data directory if the data "+
			"is lost; then repeat this command", strings.Join(append([]string{"up"}, silent...), " "))
	}
	d.setReplacementRemedy(problem, record, replaced)
	problem.Remedy = "decide which state is right; a replica that has restarted may have changed confirmed results. To " +
		"keep that of " + formatNames(kept) + ", with the longest uptime, " + problem.Remedy
	return problem
}

// setDivergenceRemedy completes problem, which is that of the diverged replicas of record called names.
func (d *diagnosis) setDivergenceRemedy(problem *Problem, record *registry.Ledger, names []string) {
	if ledgerProblem := d.diagnoseDivergence(record); ledgerProblem != nil {
		problem.Remedy, problem.Commands = ledgerProblem.Remedy, ledgerProblem.Commands
	} else {
		d.setReplacementRemedy(problem, record, names)
	}
}

// setReplacementRemedy gives problem the commands that make the replicas called names copy the others' state.
func (d *diagnosis) setReplacementRemedy(problem *Problem, record *registry.Ledger, names []string) {
	arguments, start := strings.Join(names, " "), "up "
	if len(names) > len(d.listMembers(record))/2 {
		start = "up --force-recovery "
	}
	problem.setRemedy("run %s; move the directories of those replicas out of data/; run %s. Then make all replicas "+
		"run one build, whose handlers are deterministic", "down "+arguments, start+arguments)
	if hosts := d.listRemoteHosts(names); len(hosts) > 0 {
		problem.Remedy += " (host " + formatNames(hosts) + ")"
	}
}
