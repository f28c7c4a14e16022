package registrycmd

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/ir"
)

func newLedgerRetireCommand(c *command.Context) *cobra.Command {
	var options rollout.Retirement
	var abandonsLoans bool
	retire := newChangeCommand(c, "retire LEDGER", "Drain a ledger's messages, remove its links, and keep its proofs valid", cobra.ExactArgs(1),
		func(ctx context.Context, operator *rollout.Operator, arguments []string) error {
			if !abandonsLoans {
				options.CheckApplications = func(ctx context.Context, name string) error { return checkLoans(ctx, c, name) }
			}
			return operator.RetireLedger(ctx, arguments[0], options)
		})
	retire.Aliases = []string{"remove"}
	flags := retire.Flags()
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", time.Minute, "time to wait for the ledger's messages to settle")
	flags.BoolVar(&options.CancelsPending, "cancel-pending", false, "then cancel the messages that are still undecided")
	flags.BoolVar(&options.IsForced, "force", false,
		"then retire the ledger even if it does not answer; its unsettled messages get an unknown outcome")
	flags.BoolVar(&options.AllowsPartition, "allow-partition", false, "accept that other ledgers lose their only paths")
	flags.BoolVar(&abandonsLoans, "abandon-loans", false, "accept that the collateral of its open lending loans stays locked")
	addDryRunFlag(retire)
	return retire
}

// checkLoans fails if the ledger called name holds the collateral of a loan, or has an active loan. Only a message
// between both of a loan's ledgers releases its collateral.
func checkLoans(ctx context.Context, c *command.Context, name string) error {
	network, err := client.Open(string(c.Directory), client.Options{Name: c.Client})
	if err != nil {
		return err
	}
	defer network.Close()
	if network.Registry().GetApplication(lending.Name) == nil {
		return nil
	}
	var totals lending.Totals
	encoded, err := network.Query(ctx, name, lending.Name, app.EncodeJSON(lending.Request{Method: "totals"}))
	if err == nil {
		err = json.Unmarshal(encoded, &totals)
	}
	if err != nil {
		return fmt.Errorf("cannot read the loans of %s: %w; --abandon-loans skips this check", name, err)
	}
	if totals.Locked == 0 && totals.Lent == 0 {
		return nil
	}
	return ir.Errorf(ir.CodeInvalidArgument, "ledger %s has open loans, with %d locked as collateral and %d lent. Repay or "+
		"liquidate them, after `hopgate ledger resume %[1]s` if it is draining, or pass --abandon-loans to leave their "+
		"collateral locked", name, totals.Locked, totals.Lent)
}
