package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/ledger"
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
	rollback, mixedReleases := diagnoseRollback(observed.Overview), d.diagnoseMixedReleases(record)
	if rollback != nil && mixedReleases != nil {
		rollback = mixedReleases.addPrefix("%s; ", rollback.Reason) // That release cannot install a restore.
	}
	if problem := cmp.Or(rollback, d.diagnoseWrites(record, leader)); problem != nil {
		d.ledgerFaults[record.Name] = problem
		finding.Condition, finding.Messages, finding.Problem = Stuck, affected, *problem
		return finding
	}
	var problems []*Problem
	if observed.ForkedRevision > 0 {
		problems = append(problems, newProblem(CauseRegistryForked,
			"the registry has forked: the ledger's revision %d differs from this directory's or another ledger's",
			observed.ForkedRevision).setRemedy("compare %s in each copy of the operator's directory", "registry show"))
	}
	if mixedReleases != nil {
		problems = append(problems, mixedReleases)
	}
	if problem := diagnoseRestore(observed.Overview); problem != nil {
		problems = append(problems, problem)
	}
	if record.Paused {
		paused := newProblem(CausePaused, "ledger %s is paused", record.Name).
			setRemedy("run %s", "ledger resume "+record.Name)
		d.ledgerFaults[record.Name], finding.Messages, problems = paused, affected, append(problems, paused)
	}
	if offset := d.Processes[leader].Replica.ClockOffset; offset != 0 {
		problems = append(problems, newProblem(CauseClockOffset,
			"most replicas' wall clocks are %s the ledger's time, which does not follow them", formatOffset(offset),
		).setRemedy("correct the clocks or, only if they are right, run %s",
			fmt.Sprintf("ledger accept-clock %s --offset=%s", record.Name, offset)))
	}
	if revision := observed.Overview.GetRevision(); revision < d.Registry.Revision() {
		problems = append(problems, newProblem(CauseRevisionMissing, "the ledger has registry revision %d of %d",
			revision, d.Registry.Revision()).setRemedy("run %s", "registry resume"))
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
		problem = cmp.Or(problem, newLagSymptom(replica).describe([]string{leader}))
		return problem.addPrefix("ledger %s delays or refuses writes: ", record.Name)
	}
	return nil
}

// explainUnavailability returns the cause for which a ledger serves no read. A recovery is the cause only if
// nothing else keeps it from ending.
func (d *diagnosis) explainUnavailability(record *registry.Ledger) *Problem {
	err, members := d.Ledgers[record.Name].Err, d.listMembers(record)
	if problem := d.diagnoseWitnessWait(record); problem != nil {
		return problem
	}
	var outage, recovery *Problem
	for _, name := range members {
		if d.Processes[name].Replica.RecoveryWait == string(ledger.WaitOperator) {
			return d.explainEmptyDisks(record)
		}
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
		d.diagnoseMixedReleases(record),
		outage,
		partition,
		recovery,
		newProblem(CauseNoLeader, "its replicas run and reach each other (%v)", err).
			setRemedy("wait for the election; if it does not end, check the replicas' disks, CPU and logs"),
	)
}

// hasOnlyEmptyDisks reports whether the ledger waits for the operator, and each listening replica reports no log.
func (d *diagnosis) hasOnlyEmptyDisks(record *registry.Ledger) (isWaiting bool) {
	for _, name := range d.listMembers(record) {
		process := d.Processes[name]
		wait := ledger.RecoveryWait(process.Replica.RecoveryWait)
		isPolling := wait == ledger.WaitOperator || wait == ledger.WaitMembers
		if process.IsConnected && (process.Replica.StartIndex > 0 || !isPolling) {
			return false
		}
		isWaiting = isWaiting || wait == ledger.WaitOperator
	}
	return isWaiting
}

// explainEmptyDisks returns the problem of a ledger with a majority of empty disks. A forced recovery needs a log.
func (d *diagnosis) explainEmptyDisks(record *registry.Ledger) *Problem {
	if !d.hasOnlyEmptyDisks(record) {
		return newProblem(CauseDiskEmpty,
			"most replicas started on empty data directories, so final blocks may be lost").
			setRemedy("put their disks back; if those are gone, accept the loss with %s and %s, "+
				"and name the replicas that cannot start with --lost-replicas",
				"down "+record.Name, "up --force-recovery "+record.Name)
	}
	var empty []string
	for _, other := range d.Registry.Records().Ledgers {
		if d.hasOnlyEmptyDisks(&other) {
			empty = append(empty, other.Name)
		}
	}
	names, firstStep := strings.Join(empty, " "), "start a replica with its disk"
	if silent := slices.DeleteFunc(slices.Clone(d.listMembers(record)), func(name string) bool {
		return d.Processes[name].Version > 0
	}); len(silent) > 0 {
		firstStep = "check the disk of " + formatNames(silent) + ", which may have every block, and " + firstStep
	}
	return newProblem(CauseDiskEmpty, "no replica that answers has data, and a ledger never starts anew").
		setRemedy(firstStep+"; if all disks are gone, run %s, copy the replicas' backups to "+
			"data/, and run %s and %s; without a disk or a backup, the ledger is lost",
			"down "+names, "ledger restore "+names, "up "+names)
}
