package health

import (
	"bytes"
	"context"
	"strings"

	"github.com/fallowmere/hopgate/registry"
)

// fetchForkedRegistry returns the registry of the ledger called name if it conflicts with the observer's, and otherwise
// nil. installedNumber is the number of the ledger's last revision. It has its own timeout, because a forked ledger
// can use up installationTimeout.
func (o *Observer) fetchForkedRegistry(ctx context.Context, name string, installedNumber uint64) (*registry.Registry, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	known := o.Client.Registry()
	number := min(installedNumber, known.Revision()) // That revision binds the earlier ones by hash.
	if number == 0 {
		return nil, nil
	}
	_, page, err := o.Client.ListRevisions(ctx, name, number-1)
	if err != nil || len(page) == 0 || bytes.Equal(page[0], known.Revisions()[number-1]) {
		return nil, err
	}
	installed := known.Genesis()
	for installed.Revision() < installedNumber {
		if _, page, err = o.Client.ListRevisions(ctx, name, installed.Revision()); err != nil || len(page) == 0 {
			return nil, err
		}
		if installed, err = installed.ApplyAll(page); err != nil {
			return nil, err
		}
	}
	return installed, nil
}

// diagnoseFork returns the problem of the ledger called name, whose registry installed conflicts with the observer's.
func (d *diagnosis) diagnoseFork(name string, installed *registry.Registry) *Problem {
	problem := newProblem(CauseRegistryForked,
		"the registry has forked: a revision of the ledger differs from this directory's or another ledger's")
	switch {
	case d.Registry.Supersedes(installed) || installed.Supersedes(d.Registry):
		return problem.setRemedy("run %s, which drops what a move of the sequencer has omitted", "registry resume")
	case installed.GetTerm() < d.Registry.GetTerm():
		// The ledger cannot tell the move from a forgery by a replaced key, so only the operator can stop it.
		problem.Reason += ", and it keeps serving because it cannot verify the move of the sequencer"
		return problem.setRemedy("if the move is yours, run %s; replace its data with a backup from before the fork; "+
			"run %s; replace revisions/ on its hosts with this directory's; run %s and %s. Otherwise "+stolenKeyRemedy,
			"down "+name, "ledger restore "+name, "up "+name, "registry rotate-operator")
	case installed.GetTerm() > d.Registry.GetTerm():
		problem.Reason += ", and this directory cannot verify its move of the sequencer"
		return problem.setRemedy("repeat this command in the directory that moved the sequencer. If none did, " + stolenKeyRemedy)
	}
	return problem.setRemedy(`no move of the sequencer decides between them; see docs/operate/rollouts.md`)
}

const stolenKeyRemedy = "a replaced operator key is stolen, and the ledgers that have the move need the restore"

// diagnoseUnconfirmedFork returns the problem of a ledger whose answers the client discards with err because of
// conflicting revisions, or nil. The client reads that ledger once another has confirmed its registry.
func diagnoseUnconfirmedFork(err error) *Problem {
	if !strings.Contains(err.Error(), "the registry has forked") {
		return nil
	}
	return newProblem(CauseRegistryForked, "the registry has forked, and no ledger that answers has this directory's revisions").
		setRemedy("make another ledger answer, and repeat this command")
}
