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
	isClockOnly := skip.Flags().Bool("clock-only", false,
		"skip only the comparison with a witness's time, or a ledger's wait for its own clocks, and keep the rollback check")
	skip.RunE = func(running *cobra.Command, witnesses []string) error {
		if running.Flags().Changed("ledger") && len(*ledgers) == 0 {
			return command.UsageErrorf("--ledger is empty, expected the name of a ledger")
		}
		scope := deploy.SkipAnyCheck
		if *isClockOnly {
			scope = deploy.SkipClockCheck
		}
		released, err := deploy.SkipWitnesses(running.Context(), c.Directory, witnesses, *ledgers, scope)
		if err != nil {
			return err
		}
		awaited := strings.Join(witnesses, ", ")
		if *isClockOnly {
			awaited = "the time of " + awaited
		}
		if len(released) == 0 {
			return ir.Errorf(ir.CodeUnavailable, "no leader that answers waits for %s; check `hopgate health`", awaited)
		}
		return c.Print(map[string]any{"ledgers": released, "skipped": witnesses}, "No longer waiting for %s: %s.",
			awaited, strings.Join(released, ", "))
	}
	return skip
}
