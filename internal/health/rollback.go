package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// diagnoseRollback returns the problem of a ledger that has stopped because it lost final blocks, or nil.
func (d *diagnosis) diagnoseRollback(record *registry.Ledger, overview *client.Overview) *Problem {
	if overview.GetRollback() == nil {
		return nil
	}
	if strings.Contains(overview.Rollback.Detail, "the sequencer moved") {
		return newProblem(CauseRegistryForked, "ledger %s has stopped, because it has a revision that a move of the "+
			"sequencer omitted", overview.Ledger).setRemedy("run %s; replace its data with a backup from before that "+
			"revision; run %s and %s", "down "+overview.Ledger, "ledger restore "+overview.Ledger, "up "+overview.Ledger)
	}
	if ir.Incarnation(overview.Restore.GetIncarnation()) < record.Incarnation {
		awaitsPermit := func(name string) bool { return d.Processes[name].Replica.AwaitsPermit }
		switch {
		case slices.Contains(d.PermittedLedgers, record.Name):
			return newUnusedPermitProblem(record.Name, []string{record.Name})
		case slices.ContainsFunc(d.listMembers(record), awaitsPermit):
			return newProblem(CauseRolledBack, "ledger %s has stopped, and has no permit for its last restore", record.Name).
				setRemedy("if you have just restored it from another directory, repeat this command there. Otherwise run %s",
					"ledger restore "+record.Name)
		}
		return newProblem(CauseRestorePending, "ledger %s was restored, and stays stopped until it has installed that "+
			"revision", overview.Ledger).setRemedy("run %s", "registry resume")
	}
	// Only the ledger's error names the witness of uncertified evidence.
	if _, arguments, ok := strings.Cut(overview.Rollback.Detail, "ledger skip-witness "); ok {
		witness, _, _ := strings.Cut(arguments, " ")
		return newProblem(CauseRolledBack, "ledger %s has stopped, because it lacks a block whose batch %s accepted",
			overview.Ledger, witness).setContradictionRemedy(overview.Ledger, witness)
	}
	return newProblem(CauseRolledBack, "ledger %s has stopped, because it lacks a block that its validators certified",
		overview.Ledger).setRemedy("if its disks were restored or its recovery was forced, run %s; otherwise its "+
		"validator keys are stolen, and revoking them with --no-rollback ends the stop",
		"ledger restore "+overview.Ledger)
}

// setContradictionRemedy is for uncertified evidence that witnesses have against the ledger called name.
func (p *Problem) setContradictionRemedy(name string, witnesses ...string) *Problem {
	return p.setRemedy("run %s or, only if it has its current disks and right clocks, %s",
		"ledger restore "+name, "ledger skip-witness "+strings.Join(witnesses, " ")+" --ledger "+name)
}

// diagnoseRestore returns the problem of a restored ledger that still refuses some sources' messages, or nil.
func diagnoseRestore(overview *client.Overview) *Problem {
	pending := overview.GetRestore().GetPendingSources()
	if len(pending) == 0 {
		return nil
	}
	return newProblem(CauseRestorePending, "the ledger was restored, and refuses the messages of %s until it has "+
		"their next sequences", formatNames(pending)).setRemedy(
		"make those ledgers and this ledger's relayers serve, then run %s", "registry resume")
}

// setClockRemedy is for wall clocks that are offset ahead of the block time of the ledger called name.
func (p *Problem) setClockRemedy(name string, offset time.Duration) *Problem {
	return p.setRemedy("correct the clocks or, only if they are right, run %s",
		fmt.Sprintf("ledger accept-clock %s --offset=%s", name, offset))
}
