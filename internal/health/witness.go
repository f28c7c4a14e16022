package health

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// listBlockers returns the ledgers for which the restarted leader of record waits.
func (d *diagnosis) listBlockers(record *registry.Ledger) (blockers []witness.Blocker) {
	for _, name := range d.listMembers(record) {
		blockers = append(blockers, d.Processes[name].Replica.Blockers...)
	}
	return blockers
}

// diagnoseWitnessWait returns the problem of a restarted ledger that waits for its witnesses, or nil. If those wait
// too, it is the problem of the first one that waits for another reason.
func (d *diagnosis) diagnoseWitnessWait(record *registry.Ledger) *Problem {
	var fallback *Problem
	for index, queue := 0, []*registry.Ledger{record}; index < len(queue); index++ {
		waiting := queue[index]
		if d.awaitsRestore(waiting) {
			return d.explainCopiedDisks(waiting)
		}
		blockers := d.listBlockers(waiting)
		if problem := d.diagnoseRolledBackWitness(waiting.Name, blockers); problem != nil {
			return problem
		}
		var unexplained []witness.Blocker
		for _, blocker := range blockers {
			other := d.Registry.GetLedger(blocker.Ledger)
			switch {
			case blocker.Reason != witness.BlockWaiting || other == nil || len(d.listBlockers(other)) == 0:
				unexplained = append(unexplained, blocker)
			case !slices.Contains(queue, other):
				queue = append(queue, other)
			}
		}
		if len(unexplained) > 0 {
			return d.describeBlockers(waiting.Name, unexplained)
		}
		if len(blockers) > 0 {
			fallback = cmp.Or(fallback, d.describeBlockers(waiting.Name, blockers))
		}
	}
	return fallback
}

// diagnoseRolledBackWitness returns the problem of the ledger called name if it or one of its blockers is known to
// have lost blocks, or nil. That precedes every other cause, whose remedy would skip the check that has found the loss.
func (d *diagnosis) diagnoseRolledBackWitness(name string, blockers []witness.Blocker) *Problem {
	if index := slices.IndexFunc(blockers, witness.Blocker.IsContradiction); index >= 0 {
		return d.describeBlockers(name, blockers[index:])
	}
	var stopped []witness.Blocker
	for _, blocker := range blockers {
		blocking := d.Registry.GetLedger(blocker.Ledger)
		if blocking == nil {
			continue
		}
		if d.awaitsRestore(blocking) {
			return d.explainCopiedDisks(blocking)
		}
		if others := d.listBlockers(blocking); slices.ContainsFunc(others, witness.Blocker.IsContradiction) {
			return d.diagnoseRolledBackWitness(blocking.Name, others)
		}
		overview := d.Ledgers[blocking.Name].Overview
		if overview.GetRollback() != nil && ir.Incarnation(overview.Restore.GetIncarnation()) < blocking.Incarnation {
			return d.diagnoseRollback(blocking, overview) // Its restore is signed already.
		}
		if blocker.Reason == witness.BlockStopped && slices.Contains(d.PermittedLedgers, blocking.Name) {
			return newUnusedPermitProblem(blocking.Name, []string{blocking.Name})
		}
		if blocker.Reason == witness.BlockStopped || overview.GetRollback() != nil {
			stopped = append(stopped, witness.Blocker{Ledger: blocking.ID, Reason: witness.BlockStopped})
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	return d.describeBlockers(name, stopped)
}

// describeBlockers describes those of blockers that have the reason of the first.
func (d *diagnosis) describeBlockers(name string, blockers []witness.Blocker) *Problem {
	first := blockers[0]
	var names []string
	for _, blocker := range blockers {
		if blocker.Reason == first.Reason {
			names = append(names, d.Registry.GetLedgerName(blocker.Ledger))
		}
	}
	listed, skipForAll := formatNames(names), "ledger skip-witness "+strings.Join(names, " ")
	skip := skipForAll + " --ledger " + name
	switch {
	case first.AwaitsClockSync():
		return newProblem(CauseClockOffset, "%s has restarted after a reboot, and most of its machines' clocks are not "+
			"synchronized yet", name).setRemedy("start their time service or, only if the clocks are right, run %s",
			"ledger skip-witness "+name+" --ledger "+name+" --clock-only")
	case first.Reason == witness.BlockClock:
		return newProblem(CauseClockOffset, "%s is new or has restarted after a reboot, and its clocks are %s the time of %s",
			name, formatOffset(first.TimeLead), listed).
			setRemedy("correct the clocks or, only if those of the waiting ledger are right, run %s", skip+" --clock-only")
	case first.Reason == witness.BlockStopped:
		return newProblem(CauseWitnessMissing, "%s has restarted, and its witness %s has lost blocks", name, listed).
			setRemedy("run %s, with the name of every other ledger that started from old disks",
				"ledger restore "+strings.Join(names, " "))
	case first.IsContradiction():
		return newProblem(CauseWitnessMissing, "%s has restarted, and %s contradicts it: %s",
			name, listed, first.Refusal.Detail).
			setContradictionRemedy(name, names...)
	case first.Refusal != nil && first.Refusal.Code != ir.CodeUnavailable:
		return newProblem(CauseWitnessMissing, "%s has restarted, and its check with %s fails: %v",
			name, listed, first.Refusal).setRemedy("remove that cause or, only if no block was lost and the clocks are right, run %s",
			skip)
	case slices.ContainsFunc(blockers, func(b witness.Blocker) bool { return d.isWaitingForHost(d.Registry.GetLedger(b.Ledger)) }):
		return d.hostOutage.addPrefix("%s has restarted, and waits for the rollback check of %s: ", name, listed)
	case first.Reason == witness.BlockAnswer:
		return newProblem(CauseWitnessMissing, "%s has restarted, and applies the answer of %s", name, listed).
			setRemedy("wait for the ledger's finality delay")
	}
	return newProblem(CauseWitnessMissing, "%s has restarted, and waits for the rollback check of %s", name, listed).
		setRemedy("make that witness serve or, only if the restarted ledgers have their current disks and right "+
			"clocks, run %s", skipForAll)
}
