package health

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/registry"
)

// missingRulesSymptom is that of a process that runs ea271bc under rules version 3.
var missingRulesSymptom = processSymptom{
	cause: CauseMixedReleases, detail: "runs an earlier release, which lacks the registry's rules version",
}

// isOutdated reports whether the process called name runs ea271bc, whose report has no list of signing keys.
func (d *diagnosis) isOutdated(name string) bool {
	return d.Processes[name].Version == probe.Version && d.Processes[name].SigningKeys == nil
}

// correctReportRefusal returns symptom, unless that blames a client which other processes accept during an upgrade.
// 2c549c8 gives no client a report.
func (d *diagnosis) correctReportRefusal(symptom processSymptom) processSymptom {
	if symptom.cause != CauseUnauthorized ||
		slices.ContainsFunc(d.Registry.Records().Ledgers, func(l registry.Ledger) bool { return l.RulesVersion > 0 }) {
		return symptom
	}
	for _, observed := range d.Processes {
		if observed.Err == nil {
			detail := "runs, but gives no report: it runs an earlier release, or lacks this client's revision"
			return processSymptom{cause: CauseMixedReleases, detail: detail}
		}
	}
	return symptom
}

// listReleaseSymptoms reports an agent that lacks the registry's rules. diagnoseMixedReleases covers the replicas.
func (d *diagnosis) listReleaseSymptoms(name string) []processSymptom {
	if d.ledgersByReplica[name] == nil && d.isOutdated(name) &&
		slices.ContainsFunc(d.Registry.Records().Ledgers, func(l registry.Ledger) bool { return l.HasRulesV3() }) {
		return []processSymptom{missingRulesSymptom}
	}
	return nil
}

// diagnoseMixedReleases returns the problem of a ledger whose replicas on ea271bc lack its rules, recover after a
// restore, or keep the others waiting for a comparison or a truncation of their logs. It returns nil for any other.
func (d *diagnosis) diagnoseMixedReleases(record *registry.Ledger) *Problem {
	var outdated []string
	isAwaited := false
	for _, name := range d.listMembers(record) {
		if d.isOutdated(name) {
			outdated = append(outdated, name)
		}
		wait := ledger.RecoveryWait(d.Processes[name].Replica.RecoveryWait)
		isAwaited = isAwaited || wait == ledger.WaitComparison || wait == ledger.WaitTruncation
	}
	if record.Incarnation > 0 && len(outdated) < len(d.listMembers(record)) {
		isAwaited = isAwaited || slices.ContainsFunc(outdated, func(name string) bool {
			return d.Processes[name].Replica.RecoveryWait != ""
		})
	}
	if len(outdated) == 0 || !isAwaited && !record.HasRulesV3() {
		return nil
	}
	symptom := missingRulesSymptom
	if isAwaited {
		symptom.detail = "runs an earlier release, which upgraded replicas cannot join after a restore or a " +
			"forced recovery"
	}
	problem := symptom.describe(outdated)
	d.addHostsToRemedy(problem, symptom, outdated)
	return problem
}

// correctRecoveryRemedy gives problem, which is that of recovering replicas of record, the cause and the remedy of
// mixed releases if those keep the recovery from ending.
func (d *diagnosis) correctRecoveryRemedy(problem *Problem, record *registry.Ledger) {
	if mixed := d.diagnoseMixedReleases(record); mixed != nil {
		problem.Cause, problem.Remedy, problem.Commands = mixed.Cause, mixed.Remedy, mixed.Commands
	}
}
