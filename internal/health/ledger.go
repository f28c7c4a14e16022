package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/registry"
)

// diagnoseLedger fills ledgerFaults. processFindings are those of all processes.
func (d *diagnosis) diagnoseLedger(record *registry.Ledger, processFindings []Finding) Finding {
	observed := d.Ledgers[record.Name]
	finding := Finding{Kind: KindLedger, Name: record.Name, Condition: OK, Ledgers: []string{record.Name}}
	if problem := d.diagnoseAccess(record.Name); problem != nil {
		finding.Condition, finding.Problem = Unknown, *problem
		return finding
	}
	leader, answerCount := "unknown", 0
	for _, replica := range observed.Replicas {
		if replica.Err == nil || isClientRefusal(replica.Err) {
			answerCount++
		}
		if replica.IsLeader {
			leader = replica.Name
		}
	}
	finding.SilentReplicaCount = len(observed.Replicas) - answerCount
	affected := &MessageQuery{MessageFilter: client.MessageFilter{Via: finding.Ledgers}}
	if observed.Err != nil {
		problem := d.explainUnavailability(record)
		d.ledgerFaults[record.Name] = problem.addPrefix("ledger %s is unavailable: ", record.Name)
		finding.Condition, finding.Messages = Stuck, affected
		finding.Problem = *problem.addPrefix("no quorum serves reads: ")
		if answerCount == 0 {
			finding.Problem = *problem.addPrefix("no replica answers: ")
		}
		return finding
	}
	if problem := cmp.Or(d.diagnoseRollback(record, observed.Overview), d.diagnoseWrites(record, leader)); problem != nil {
		d.ledgerFaults[record.Name] = problem
		finding.Condition, finding.Messages, finding.Problem = Stuck, affected, *problem
		return finding
	}
	var problems []*Problem
	if observed.ForkedRegistry != nil {
		problems = append(problems, d.diagnoseFork(record.Name, observed.ForkedRegistry))
	}
	if problem := diagnoseRestore(observed.Overview); problem != nil {
		problems = append(problems, problem)
	}
	if record.Phase != registry.PhaseActive {
		problems = append(problems, newProblem(CauseRetiring, "ledger %s is %s, and takes no new messages", record.Name, record.Phase).
			setRemedy("run %s to finish its retirement", "ledger retire "+record.Name))
	}
	if record.Paused {
		paused := newProblem(CausePaused, "ledger %s is paused", record.Name).
			setRemedy("run %s", "ledger resume "+record.Name)
		d.ledgerFaults[record.Name], finding.Messages, problems = paused, affected, append(problems, paused)
	}
	if offset := d.Processes[leader].Replica.ClockOffset; offset != 0 {
		problems = append(problems, newProblem(CauseClockOffset,
			"most replicas' wall clocks are %s the ledger's time, which does not follow them", formatOffset(offset),
		).setClockRemedy(record.Name, offset))
	}
	if revision := observed.Overview.GetRevision(); revision < d.Registry.Revision() {
		problems = append(problems, newProblem(CauseRevisionMissing, "the ledger has registry revision %d of %d",
			revision, d.Registry.Revision()).setRemedy("run %s", "registry resume"))
	}
	if problem := d.diagnoseCongestion(record.Name, 0); problem != nil {
		problems = append(problems, problem)
	}
	for _, process := range processFindings {
		if process.Condition != OK && slices.Contains(process.Ledgers, record.Name) {
			problems = append(problems, &process.Problem)
		}
	}
	var reasons []string
	for _, problem := range problems {
		reasons = append(reasons, problem.Reason)
	}
	if len(problems) > 0 {
		finding.Condition, finding.Problem = Degraded, *problems[0]
	}
	finding.Reason = strings.Join(append(reasons, fmt.Sprintf("%d of %d replicas answer, leader %s, height %d",
		answerCount, len(observed.Replicas), leader, observed.Overview.GetHeight())), "; ")
	return finding
}

// diagnoseWrites returns the problem of a ledger that serves reads and saves late or not at all, or nil.
func (d *diagnosis) diagnoseWrites(record *registry.Ledger, leader string) (problem *Problem) {
	members, workingCount := d.listMembers(record), 0
	for _, name := range members {
		if outage := d.outages[name]; outage == nil {
			workingCount++
		} else if outage.Cause == CauseDiskStalled {
			problem = outage
		}
	}
	if problem != nil && workingCount <= len(members)/2 {
		return problem.addPrefix("ledger %s saves nothing: ", record.Name)
	}
	if replica := d.findReplica(leader); replica != nil && replica.ApplyLag > maxApplyLag {
		problem = cmp.Or(problem, d.diagnoseSlowDisks(record), newLagSymptom(replica).describe([]string{leader}))
		return problem.addPrefix("ledger %s delays or refuses writes: ", record.Name)
	}
	return nil
}

// explainUnavailability returns the cause for which a ledger serves no read. A recovery is the cause only if
// nothing else keeps it from ending.
func (d *diagnosis) explainUnavailability(record *registry.Ledger) *Problem {
	err, members := d.Ledgers[record.Name].Err, d.listMembers(record)
	if problem := cmp.Or(d.diagnoseDivergence(record), d.diagnoseWitnessWait(record)); problem != nil {
		return problem
	}
	if d.hasEmptyMajority(record) {
		return d.explainEmptyDisks(record)
	}
	var outage, recovery *Problem
	for _, name := range members {
		if replica := d.findReplica(name); replica != nil && replica.Recovering {
			recovery = cmp.Or(recovery, d.outages[name])
		} else {
			outage = cmp.Or(outage, d.outages[name])
		}
	}
	partition := d.findPartition(slices.MaxFunc(members, func(a, b string) int {
		return cmp.Compare(len(d.listCutPeers(a, members)), len(d.listCutPeers(b, members)))
	}), members)
	return cmp.Or(
		outage,
		partition,
		recovery,
		diagnoseUnconfirmedFork(err),
		newProblem(CauseNoLeader, "its replicas run and reach each other (%v)", err).
			setRemedy("wait for the election; if it does not end, check the replicas' disks, CPU and logs"),
	)
}

// hasEmptyMajority reports whether a replica of the ledger has found a majority of empty disks.
func (d *diagnosis) hasEmptyMajority(record *registry.Ledger) bool {
	return slices.ContainsFunc(d.listMembers(record), func(name string) bool {
		return d.Processes[name].Replica.RecoveryWait == string(recovery.WaitOperator)
	})
}

// hasLog is false for a replica that started without an entry and still polls the other members.
func (d *diagnosis) hasLog(name string) bool {
	replica := d.Processes[name].Replica
	wait := recovery.Wait(replica.RecoveryWait)
	return replica.StartIndex > 0 || wait != recovery.WaitOperator && wait != recovery.WaitMembers
}

// explainFirstStart returns the problem of a new ledger. A binary without rules version 4 accepts no first start.
func (d *diagnosis) explainFirstStart(record *registry.Ledger) *Problem {
	problem := newProblem(CauseDiskEmpty, "it is new, and waits for its first start").
		setRemedy("start all its hosts, and run %s", "ledger first-start "+record.Name)
	var outdated []string
	for _, name := range d.listMembers(record) {
		if observed := d.Processes[name]; observed.Version != 0 && observed.RulesVersion == 0 {
			outdated = append(outdated, name+" on host "+d.Registry.GetProcess(name).Host)
		}
	}
	if len(outdated) > 0 {
		problem.Remedy = "restart " + strings.Join(outdated, ", ") + " with this release; then " + problem.Remedy
	}
	return problem
}

// explainEmptyDisks returns the problem of a ledger with a majority of empty disks. All such ledgers need one restore,
// because they cannot detect each other's lost blocks. A forced recovery needs a log.
func (d *diagnosis) explainEmptyDisks(record *registry.Ledger) *Problem {
	if slices.Contains(d.UnstartedLedgers, record.Name) {
		return d.explainFirstStart(record)
	}
	if problem := d.explainUnknownDisks(record); problem != nil {
		return problem
	}
	var restored, forced, empty []string
	for _, other := range d.Registry.Records().Ledgers {
		if !d.hasEmptyMajority(&other) || d.explainUnknownDisks(&other) != nil || slices.Contains(d.UnstartedLedgers, other.Name) {
			continue
		}
		restored = append(restored, other.Name)
		if slices.ContainsFunc(d.listMembers(&other), d.hasLog) {
			forced = append(forced, other.Name)
		} else {
			empty = append(empty, other.Name)
		}
	}
	remedy, starts := "put the disks back, or any *.discarded data in data/ (docs/internals/storage.md); "+
		"if those are gone, accept the loss: run %s; in data/, replace the "+
		"empty replicas' directories with their backups, if any, and keep the others", ""
	commands := []string{"down " + strings.Join(restored, " "), "ledger restore " + strings.Join(restored, " ")}
	if len(empty) > 0 {
		remedy += " (a ledger without a disk is lost unless it has a backup: " + strings.Join(empty, ", ") + ")"
		starts, commands = "; run %s", append(commands, "up "+strings.Join(empty, " "))
	}
	if len(forced) > 0 {
		starts, commands = starts+"; run %s", append(commands, "up --force-recovery "+strings.Join(forced, " "))
	}
	reason := "most replicas started on empty data directories, so final blocks may be lost"
	if slices.Contains(empty, record.Name) {
		reason = "no replica has data, and a ledger never starts anew (a new one needs `hopgate ledger first-start` in the operator's directory)"
	}
	if problem := d.diagnoseBlockedRestore(restored); problem != nil {
		return problem.addPrefix("%s; ", reason)
	}
	return newProblem(CauseDiskEmpty, "%s", reason).
		setRemedy(remedy+"; run %s, and omit a ledger only if one of its disks has every block; on several hosts, "+
			"then copy revisions/ to the restored replicas' hosts"+starts, commands...)
}

// diagnoseBlockedRestore returns a problem if silent replicas of another ledger would fail the restore of restored,
// and otherwise nil. A restore needs the sequencer, and that of the sequencer needs every other ledger.
func (d *diagnosis) diagnoseBlockedRestore(restored []string) *Problem {
	sequencer := d.Registry.GetSequencer().Name
	for _, other := range d.Registry.Records().Ledgers {
		isRequired := other.Name == sequencer || slices.Contains(restored, sequencer)
		// A leader that waits for its witnesses still lists its revisions.
		isReachable := d.Ledgers[other.Name].Err == nil || len(d.listBlockers(&other)) > 0
		if !isRequired || isReachable || slices.Contains(restored, other.Name) {
			continue
		}
		reason := "a restore needs ledger " + other.Name + ", which is unavailable without"
		if problem := d.explainSilentReplicas(&other, reason); problem != nil {
			return problem
		}
	}
	return nil
}

// explainUnknownDisks returns the problem of a ledger with a majority of empty disks if a replica gives no report, and
// otherwise nil. That replica may have the only copy of final blocks, so no listed command continues without it.
func (d *diagnosis) explainUnknownDisks(record *registry.Ledger) *Problem {
	return d.explainSilentReplicas(record,
		"most replicas started on empty data directories, and the only copy of final blocks may be on")
}

// explainSilentReplicas returns a problem whose commands start the replicas of record that give no report, or nil if
// there is none. It appends their names to reason.
func (d *diagnosis) explainSilentReplicas(record *registry.Ledger, reason string) *Problem {
	var silent, steps []string
	var commands [][]string
	for _, name := range d.listMembers(record) {
		if d.Processes[name].Version > 0 {
			continue
		}
		silent = append(silent, name)
		if outage := d.outages[name]; outage != nil && !slices.Contains(steps, outage.Remedy) {
			steps, commands = append(steps, outage.Remedy), append(commands, outage.Commands...)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	problem := newProblem(CauseDiskEmpty, "%s %s", reason, formatNames(silent))
	steps = slices.Insert(steps, 0, "first make "+formatNames(silent)+" answer, and keep the data")
	steps = append(steps, "then repeat this command. Only if that data is permanently lost, see docs/internals/ledger.md for "+
		"--lost-replicas or, if no replica has data, docs/operate/restore.md for a restore")
	problem.Remedy, problem.Commands = strings.Join(steps, "; "), commands
	return problem
}
