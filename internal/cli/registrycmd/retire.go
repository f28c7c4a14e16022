package registrycmd

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
)

func newLedgerRetireCommand(c *command.Context) *cobra.Command {
	var options rollout.Retirement
	retire := newChangeCommand(c, "retire LEDGER", "Drain a ledger's messages, remove its links, and keep its proofs valid", cobra.ExactArgs(1),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			return operator.RetireLedger(ctx, arguments[0], options)
		})
	retire.Aliases = []string{"remove"}
	flags := retire.Flags()
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", time.Minute, "time to wait for the ledger's messages to settle")
	flags.BoolVar(&options.CancelsPending, "cancel-pending", false, "then cancel the messages that are still undecided")
	flags.BoolVar(&options.IsForced, "force", false,
		"then retire the ledger even if it does not answer; its unsettled messages get an unknown outcome")
	flags.BoolVar(&options.AllowsPartition, "allow-partition", false, "accept that other ledgers lose their only paths")
	addDryRunFlag(retire)
	return retire
}
