package registrycmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func newApplicationCommand(c *command.Context) *cobra.Command {
	upgrade := newChangeCommand(c, "upgrade APPLICATION", "Activate this binary's newest version of an application",
		cobra.ExactArgs(1), func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			linked := app.GetVersionRanges(c.Applications)
			versions, ok := linked[arguments[0]]
			if !ok {
				return ir.Errorf(ir.CodeUnknownApplication, "this binary has no application %q, only %v",
					arguments[0], slices.Sorted(maps.Keys(linked)))
			}
			return operator.UpgradeApplication(ctx, arguments[0], versions.Last)
		})
	list := &cobra.Command{
		Use: "list", Short: "List each ledger's application versions and migrations", Args: cobra.NoArgs,
	}
	timeout := addTimeoutFlag(list)
	list.RunE = func(running *cobra.Command, _ []string) error {
		if err := checkTimeout(*timeout); err != nil {
			return err
		}
		network, err := client.Open(string(c.Directory), client.Options{Name: c.Client, RequestTimeout: *timeout})
		if err != nil {
			return err
		}
		defer network.Close()
		rows, listErr := listApplications(running.Context(), network, c.Logf)
		header := []string{"LEDGER", "APPLICATION", "VERSION", "MIGRATION"}
		return errors.Join(command.PrintList(c, rows, header, applicationRow.getCells), listErr)
	}
	return newGroup("application", "List and upgrade the applications' versions", list, upgrade)
}

type applicationRow struct {
	Ledger         string `json:"ledger"`
	Application    string `json:"application"`
	Version        uint32 `json:"version"`
	TargetVersion  uint32 `json:"target_version"`
	MigratedKeys   uint64 `json:"migrated_keys,omitempty"`
	MigrationError string `json:"migration_error,omitempty"`
}

func (r applicationRow) getCells() []any {
	migration := cmp.Or(r.MigrationError, "-")
	if r.Version < r.TargetVersion && r.MigrationError == "" {
		migration = fmt.Sprintf("to version %d, %d keys done", r.TargetVersion, r.MigratedKeys)
	}
	return []any{r.Ledger, r.Application, r.Version, migration}
}

// listApplications returns the rows of the ledgers that answer, and the errors of the others. That of a retired
// ledger is only a warning for logf.
func listApplications(ctx context.Context, network *client.Client, logf func(string, ...any)) ([]applicationRow, error) {
	ledgers := network.RefreshRegistry(ctx).GetAllRecords().Ledgers
	rows := make([][]applicationRow, len(ledgers))
	errs := make([]error, len(ledgers))
	var group sync.WaitGroup
	for index, ledger := range ledgers {
		group.Go(func() {
			overview, err := network.GetOverview(ctx, ledger.Name)
			for _, state := range overview.GetApplications() {
				rows[index] = append(rows[index], applicationRow{
					Ledger: ledger.Name, Application: state.Name,
					Version: state.Version, TargetVersion: state.TargetVersion,
					MigratedKeys: state.MigratedKeys, MigrationError: state.MigrationError,
				})
			}
			errs[index] = err
		})
	}
	group.Wait()
	for index, ledger := range ledgers {
		if errs[index] != nil && ledger.Phase == registry.PhaseRetired {
			logf("warning: the list omits the retired ledger %s: %v", ledger.Name, errs[index])
			errs[index] = nil
		}
	}
	return slices.Concat(rows...), errors.Join(errs...)
}
