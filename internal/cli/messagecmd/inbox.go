package messagecmd

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

// maxPreviewSize bounds a payload in human-readable output.
const maxPreviewSize = 200

type commitOutput struct {
	Committed uint64 `json:"committed"`
}

func previewPayload(payload []byte) string {
	if len(payload) > maxPreviewSize {
		return string(payload[:maxPreviewSize]) + "..."
	}
	return string(payload)
}

func newInboxCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "inbox --ledger B",
		Short: "List the inbox application's messages in execution order, or release them",
		Args:  cobra.NoArgs,
	}
	ledger := addRequiredFlag(target, "ledger", "destination ledger")
	follow := target.Flags().Bool("follow", false, "keep printing new messages until interrupted")
	after := target.Flags().Uint64("after", 0, "start after this cursor")
	commit := target.Flags().Uint64("commit", 0, "release the entries up to this cursor, and print none unless --follow or --after is given")
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		if target.Flags().Changed("commit") {
			if err := network.CommitInbox(ctx, *ledger, *commit); err != nil {
				return err
			}
			if !*follow && !target.Flags().Changed("after") {
				err := c.Print(commitOutput{*commit}, "released the entries up to cursor %d", *commit)
				return explainOutputError(err, "the commit is final")
			}
		}
		if *follow {
			err := network.FollowInbox(ctx, *ledger, *after, func(entry client.InboxEntry) error {
				return c.Print(entry, "%d  %s  %s  %s", entry.Cursor, entry.ID, command.EscapeText(cmp.Or(entry.Channel, "-")), command.EscapeText(previewPayload(entry.Payload)))
			})
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		}
		list := newListPrinter(c, []string{"CURSOR", "ID", "CHANNEL", "PAYLOAD"}, func(entry client.InboxEntry) []any {
			return []any{entry.Cursor, entry.ID, cmp.Or(entry.Channel, "-"), previewPayload(entry.Payload)}
		})
		return list.finish(network.ReadInbox(ctx, *ledger, *after, list.add))
	})
}
