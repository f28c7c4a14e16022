package registrycmd

import (
	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

type reconciledOutput struct {
	Reconciled string `json:"reconciled"`
}

func newLedgerReconcileCommand(c *command.Context) *cobra.Command {
	var scope client.Reconciliation
	reconcileLedger := func(running *cobra.Command, arguments []string) error {
		connection, err := client.Open(string(c.Directory), client.Options{Name: c.Client})
		if err != nil {
			return err
		}
		defer connection.Close()
		if err := connection.ReconcileRestore(running.Context(), arguments[0], scope); err != nil {
			return err
		}
		return c.Print(reconciledOutput{arguments[0]}, "Ledger %s has recorded the reconciliation.", arguments[0])
	}
	target := &cobra.Command{
		Use:   "reconcile LEDGER [--channels] [--keys] (--sender NAME | --app NAME | --all)",
		Short: "Let a restored ledger accept ordered sends or unknown idempotency keys again",
		Args:  cobra.ExactArgs(1), RunE: reconcileLedger,
	}
	flags := target.Flags()
	flags.BoolVar(&scope.Channels, "channels", false, "accept ordered sends; send the lost messages first")
	flags.BoolVar(&scope.Keys, "keys", false, "treat unknown free-text idempotency keys and earlier SDKs' writes as new, those of lost blocks too")
	flags.StringVar(&scope.Sender, "sender", "", "for this client")
	flags.StringVar(&scope.Application, "app", "", "for this application's own channels")
	flags.BoolVar(&scope.AllOwners, "all", false, "for every client and application")
	target.MarkFlagsOneRequired("channels", "keys")
	target.MarkFlagsOneRequired("sender", "app", "all")
	target.MarkFlagsMutuallyExclusive("sender", "app", "all")
	return target
}
