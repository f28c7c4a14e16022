package messagecmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

type deletedOutput struct {
	Deleted string `json:"deleted"`
}

func newChannelCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "delete --from A --to B --channel NAME",
		Short: "Delete a closed ordered channel, so that its name can be used again",
		Args:  cobra.NoArgs,
	}
	from, to := addRequiredFlag(target, "from", "source ledger"), addRequiredFlag(target, "to", "destination ledger")
	name := addRequiredFlag(target, "channel", "channel name")
	application := target.Flags().String("app", client.DefaultApplication, "application")
	sender := target.Flags().String("sender", "", "owning client (default this one); an empty value is the application")
	group := &cobra.Command{Use: "channel", Short: "Manage ordered channels"}
	group.AddCommand(runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		channel := client.Channel{Destination: *to, Application: *application, Sender: *sender, Name: *name}
		if !target.Flags().Changed("sender") {
			channel.Sender = network.Name()
		}
		if err := network.DeleteChannel(ctx, *from, channel); err != nil {
			return err
		}
		return explainOutputError(c.Print(deletedOutput{*name}, "Deleted channel %q.", *name), "the channel is deleted")
	}))
	return group
}
