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

// printEntry prints value in JSON, or else a line for entry.
func printEntry(c *command.Context, value any, entry client.InboxEntry) error {
	return c.Print(value, "%d  %s  %s  %s", entry.Cursor, entry.ID,
		command.EscapeText(cmp.Or(entry.Channel, "-")), command.EscapeText(previewPayload(entry.Payload)))
}

func newInboxCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "inbox --ledger B",
		Short: "List the inbox application's messages in execution order, consume them as a group, or release them",
		Args:  cobra.NoArgs,
	}
	ledger := addRequiredFlag(target, "ledger", "destination ledger")
	follow := target.Flags().Bool("follow", false, "keep printing new messages until interrupted")
	after := target.Flags().Uint64("after", 0, "start after this cursor")
	commit := target.Flags().Uint64("commit", 0, "release the entries up to this cursor, and print none unless --follow or --after is given; with --group, commit them for it")
	group := addGroupFlags(target.Flags())
	target.PreRunE = func(*cobra.Command, []string) error { return checkGroupFlags(target.Flags()) }
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) (err error) {
		switch hasGroup := target.Flags().Changed("group"); {
		case group.shouldList:
			return printGroups(ctx, c, network, *ledger)
		case group.shouldDelete:
			return deleteGroup(ctx, c, network, *ledger, group.name)
		case group.shouldCreate:
			committed, err := network.CreateInboxGroup(ctx, *ledger, group.name)
			return printGroupCursor(c, group.name, committed, err)
		case group.shouldPeek:
			if *after, err = getGroupCursor(ctx, network, *ledger, group.name); err != nil {
				return err
			}
		case hasGroup && target.Flags().Changed("commit"):
			committed, err := network.CommitInboxGroup(ctx, *ledger, group.name, *commit)
			return printGroupCursor(c, group.name, committed, err)
		case hasGroup:
			return group.consumeEntries(ctx, c, network, *ledger, *follow)
		case target.Flags().Changed("commit"):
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
				return printEntry(c, entry, entry)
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
