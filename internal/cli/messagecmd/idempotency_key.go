package messagecmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

func newIdempotencyKeyCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "idempotency-key --ledger A",
		Short: "Print a generated idempotency key for one write, which no repeat runs again",
		Args:  cobra.NoArgs,
	}
	ledger := addRequiredFlag(target, "ledger", "the ledger that gets the write: the source of a send, or the ledger of a call")
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		key, err := network.NewIdempotencyKey(ctx, *ledger)
		if err != nil {
			return err
		}
		return c.Print(map[string]string{"idempotency_key": key}, "%s", key)
	})
}
