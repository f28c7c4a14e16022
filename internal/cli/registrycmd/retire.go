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
				options.CheckApplications = func(ctx context.Context, name string, reachableLedgers []string) error {
					return checkLoans(ctx, c, name, reachableLedgers)
				}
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

// checkLoans fails if the ledger called name holds the collateral of a loan or has an active loan, or if another one
// holds collateral for it. Only a message between both of a loan's ledgers releases its collateral.
func checkLoans(ctx context.Context, c *command.Context, name string, reachableLedgers []string) error {
	network, err := client.Open(string(c.Directory), client.Options{Name: c.Client})
	if err != nil {
		return err
	}
	defer network.Close()
	if network.Registry().GetApplication(lending.Name) == nil {
		return nil
	}
	for _, ledgerName := range reachableLedgers {
		description, err := describeOpenLoans(ctx, network, ledgerName, name)
		if err != nil {
			return fmt.Errorf("cannot read the loans of %s: %w; --abandon-loans skips this check", ledgerName, err)
		}
		if description != "" {
			return ir.Errorf(ir.CodeInvalidArgument, "ledger %s has open loans, with %s. Repay or liquidate them, after `hopgate "+
				"ledger resume %[1]s` if it is draining, and wait for their releases, or pass --abandon-loans to leave their "+
				"collateral locked", name, description)
		}
	}
	return nil
}

// describeOpenLoans returns what the ledger called ledgerName has of the loans that need retiring, or "".
func describeOpenLoans(ctx context.Context, network *client.Client, ledgerName, retiring string) (string, error) {
	query := func(request lending.Request, response any) error {
		encoded, err := network.Query(ctx, ledgerName, lending.Name, app.EncodeJSON(request))
		if err != nil {
			return err
		}
		return json.Unmarshal(encoded, response)
	}
	var totals lending.Totals
	switch err := query(lending.Request{Method: "totals"}, &totals); {
	case ledgerName == retiring && (totals.Locked > 0 || totals.Lent > 0):
		return fmt.Sprintf("%d locked as collateral and %d lent", totals.Locked, totals.Lent), err
	case totals.Locked == 0:
		return "", err
	}
	var position *lending.Position
	if err := query(lending.Request{Method: "first_open_position", Ledger: retiring}, &position); position == nil {
		return "", err
	}
	return fmt.Sprintf("the collateral of %s still locked on %s", position.Loan, ledgerName), nil
}
