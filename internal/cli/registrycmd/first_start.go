package registrycmd

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
)

const firstStartTimeout = 2 * time.Minute

func newFirstStartCommand(c *command.Context) *cobra.Command {
	start := &cobra.Command{
		Use: "first-start [LEDGER...]", Short: "Let new ledgers start on the empty disks of their running replicas, once",
	}
	timeout := start.Flags().Duration("timeout", firstStartTimeout, "time to wait for the ledgers' replicas and leaders")
	isForced := start.Flags().Bool("force", false,
		"start without a permit, as from a copy of the operator's directory; a ledger that has run would reuse its IDs")
	start.RunE = func(running *cobra.Command, names []string) error {
		if err := checkTimeout(*timeout); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(running.Context(), *timeout)
		defer cancel()
		started, err := deploy.StartNewLedgers(ctx, c.Directory, names, *isForced)
		switch {
		case err != nil:
			return err
		case len(started) == 0:
			return c.Print(map[string]any{"started": started}, "No ledger was waiting for its first start.")
		}
		return c.Print(map[string]any{"started": started}, "Started %s.", strings.Join(started, ", "))
	}
	return start
}
