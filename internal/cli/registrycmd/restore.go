package registrycmd

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/registry"
)

func newLedgerRestoreCommand(c *command.Context) *cobra.Command {
	restore := func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
		var changes registry.Records
		names := slices.Compact(slices.Sorted(slices.Values(arguments)))
		for _, name := range names {
			id, err := operator.Registry().ResolveLedger(name)
			if err != nil {
				return err
			}
			restored := *operator.Registry().GetLedger(id)
			restored.Incarnation++
			changes.Ledgers = append(changes.Ledgers, restored)
		}
		if err := operator.Revise(ctx, "restore ledger "+strings.Join(names, ", "), changes); err != nil {
			return err
		}
		for _, restored := range changes.Ledgers {
			c.Logf("Ledger %[1]s continues as incarnation %[2]d, with sequences above %[3]d. "+
				"`hopgate ledger losses %[1]s` lists the messages to reconcile.",
				restored.Name, restored.Incarnation, restored.Incarnation.GetOffset())
		}
		return nil
	}
	return newChangeCommand(c, "restore LEDGER...", "Start a new incarnation of ledgers that lost final blocks",
		cobra.MinimumNArgs(1), restore)
}
