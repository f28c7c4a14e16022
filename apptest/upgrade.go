package apptest

import (
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/registry"
)

// StartUpgrade installs the revision that activates the newest version of an application, which
// Options.Versions has held back. Each ledger then migrates as the network runs; a stopped one, after Start.
func (n *Network) StartUpgrade(application string) {
	n.t.Helper()
	record := *n.getRecord(application)
	record.Version = n.versions[application].Last
	n.harness.Revise(registry.Records{Applications: []registry.Application{record}})
}

// WaitForUpgrade runs the network until every running ledger has the registry's version of an application.
// It returns the error of a migration that has failed instead.
func (n *Network) WaitForUpgrade(application string) error {
	n.t.Helper()
	for _, name := range n.ListLedgers() {
		ledger := n.GetLedger(name)
		var state inspect.Application
		n.AdvanceUntil(fmt.Sprintf("%s has migrated %s", name, application), func() bool {
			state = ledger.getApplicationState(application)
			return ledger.IsStopped() || state.Version == state.TargetVersion || state.MigrationError != ""
		})
		if state.MigrationError != "" {
			return fmt.Errorf("%s on %s: %s", application, name, state.MigrationError)
		}
	}
	return nil
}

// GetVersion returns the version of an application whose handlers the ledger runs.
func (l Ledger) GetVersion(application string) uint32 {
	l.network.t.Helper()
	return l.getApplicationState(application).Version
}

func (n *Network) getRecord(application string) *registry.Application {
	n.t.Helper()
	record := n.harness.Registry.GetApplication(application)
	if record == nil {
		n.t.Fatalf("apptest: application %q is unknown; pass it to New", application)
	}
	return record
}

func (l Ledger) getApplicationState(application string) inspect.Application {
	l.network.t.Helper()
	name, states := l.network.getRecord(application).Name, l.ledger.GetOverview(l.network.harness.Now).Applications
	return states[slices.IndexFunc(states, func(state inspect.Application) bool { return state.Name == name })]
}
