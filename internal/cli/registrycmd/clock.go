package registrycmd

import (
	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/deploy"
)

func newAcceptClockCommand(c *command.Context) *cobra.Command {
	accept := &cobra.Command{
		Use:   "accept-clock LEDGER",
		Short: "Step a ledger's time to its replicas' clocks, after a correction of those clocks",
		Long: `Step a ledger's time to its replicas' clocks. Do it only if the clocks are right: it cannot be undone.

A forward step shortens no challenge window, but messages whose deadlines it passes expire.
A backward step stops the ledger for its size.`,
		Args: cobra.ExactArgs(1),
	}
	offset := accept.Flags().Duration("offset", 0,
		"the clocks minus the ledger's time, as health reports it, within 1s")
	_ = accept.MarkFlagRequired("offset") // It fails only for an unknown flag.
	accept.RunE = func(running *cobra.Command, arguments []string) error {
		if err := deploy.AcceptClockOffset(running.Context(), c.Directory, arguments[0], *offset); err != nil {
			return err
		}
		return c.Print(map[string]any{"ledger": arguments[0], "offset_ms": offset.Milliseconds()},
			"The time of ledger %s follows its clocks again.", arguments[0])
	}
	return accept
}
