package registrycmd

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/ir"
)

func newSkipWitnessCommand(c *command.Context) *cobra.Command {
	skip := &cobra.Command{
		Use:   "skip-witness WITNESS...",
		Short: "Let restarted ledgers serve without the rollback check of the named ledgers",
		Long: `Let restarted ledgers serve without the rollback check of the named ledgers.
It applies to this start only. But a batch or claim with which they contradict a ledger of --ledger is dismissed as
forged for good, also if it has stopped that ledger.

Do it only if the waiting ledgers have their own, current disks and right clocks. A ledger on old disks
reuses IDs and executes messages again until a witness exposes it; it needs "ledger restore" first.`,
		Args: cobra.MinimumNArgs(1),
	}
	ledgers := skip.Flags().StringSlice("ledger", nil, "the waiting ledgers to which it applies (default all others)")
	skip.RunE = func(running *cobra.Command, witnesses []string) error {
		if running.Flags().Changed("ledger") && len(*ledgers) == 0 {
			return command.UsageErrorf("--ledger is empty, expected the name of a ledger")
		}
		released, err := deploy.SkipWitnesses(running.Context(), c.Directory, witnesses, *ledgers, false)
		if err != nil {
			return err
		}
		if len(released) == 0 {
			return ir.Errorf(ir.CodeUnavailable, "no leader that answers waits for %s; check `hopgate health`",
				strings.Join(witnesses, ", "))
		}
		return c.Print(map[string]any{"ledgers": released, "skipped": witnesses}, "No longer waiting for %s: %s.",
			strings.Join(witnesses, ", "), strings.Join(released, ", "))
	}
	return skip
}
