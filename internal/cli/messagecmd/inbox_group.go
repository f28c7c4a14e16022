package messagecmd

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/ir"
)

type groupOutput struct {
	Group     string  `json:"group"`
	Committed *uint64 `json:"committed,omitempty"`
	IsDeleted bool    `json:"deleted,omitempty"`
}

// groupFlags are the flags of `inbox` about consumer groups.
type groupFlags struct {
	name                                               string
	shouldList, shouldCreate, shouldDelete, shouldPeek bool
	workerTimeout                                      time.Duration
}

func addGroupFlags(flags *pflag.FlagSet) *groupFlags {
	g := &groupFlags{}
	flags.StringVar(&g.name, "group", "", "be a worker of this consumer group: print its next entries, and commit those that are on disk or that the reader has read")
	flags.DurationVar(&g.workerTimeout, "worker-timeout", client.DefaultWorkerTimeout, "with --group: the silence after which other workers take over")
	flags.BoolVar(&g.shouldPeek, "peek", false, "with --group: print the entries behind its cursor, and commit none")
	flags.BoolVar(&g.shouldCreate, "create", false, "with --group: create it, starting at the oldest retained entry")
	flags.BoolVar(&g.shouldDelete, "delete", false, "with --group: delete it, and release what the other groups have committed")
	flags.BoolVar(&g.shouldList, "groups", false, "list the consumer groups")
	return g
}

// checkGroupFlags refuses the flags that would be ignored.
func checkGroupFlags(flags *pflag.FlagSet) error {
	for _, name := range []string{"worker-timeout", "peek", "create", "delete"} {
		if flags.Changed(name) && !flags.Changed("group") {
			return command.UsageErrorf("--%s needs --group", name)
		}
	}
	conflicts := [][]string{{"groups", "group", "after"}, {"groups", "commit"}, {"groups", "follow"}}
	if flags.Changed("group") {
		conflicts = append(conflicts, []string{"create", "delete", "commit", "peek", "worker-timeout"}, []string{"create", "delete", "commit", "follow"})
	}
	for _, names := range conflicts {
		if given := slices.DeleteFunc(names, func(name string) bool { return !flags.Changed(name) }); len(given) > 1 {
			return command.UsageErrorf("--%s and --%s exclude each other", given[0], given[1])
		}
	}
	return nil
}

func printGroups(ctx context.Context, c *command.Context, network *client.Client, ledger string) error {
	groups, err := network.ListInboxGroups(ctx, ledger)
	if err != nil {
		return err
	}
	return command.PrintList(c, groups, []string{"GROUP", "COMMITTED", "LAG", "WORKERS", "PROGRESS"}, func(group client.InboxGroup) []any {
		return []any{group.Name, group.Committed, group.Lag, group.WorkerCount, group.ProgressAt.Format(time.RFC3339)}
	})
}

func getGroupCursor(ctx context.Context, network *client.Client, ledger, name string) (uint64, error) {
	groups, err := network.ListInboxGroups(ctx, ledger)
	if err != nil {
		return 0, err
	}
	for _, group := range groups {
		if group.Name == name {
			return group.Committed, nil
		}
	}
	return 0, ir.Errorf(ir.CodeInvalidArgument, "the inbox of %s has no group %q; add it with --create", ledger, name)
}

func printGroupCursor(c *command.Context, name string, committed uint64, err error) error {
	if err != nil {
		return err
	}
	err = c.Print(groupOutput{Group: name, Committed: &committed}, "group %s continues after cursor %d", name, committed)
	return explainOutputError(err, "the change is final")
}

func deleteGroup(ctx context.Context, c *command.Context, network *client.Client, ledger, name string) error {
	if err := network.DeleteInboxGroup(ctx, ledger, name); err != nil {
		return err
	}
	return explainOutputError(c.Print(groupOutput{Group: name, IsDeleted: true}, "deleted group %s", name), "the change is final")
}

func (g *groupFlags) consumeEntries(ctx context.Context, c *command.Context, network *client.Client, ledger string, shouldFollow bool) error {
	if g.workerTimeout == 0 {
		return command.UsageErrorf("--worker-timeout is 0, expected a positive duration")
	}
	defer catchBrokenPipe()()
	output, err := openCursorOutput(c.Stdout)
	if err != nil {
		return err
	}
	options := client.ConsumeOptions{WorkerTimeout: g.workerTimeout, StopAtEnd: !shouldFollow}
	if output.fileType.IsRegular() {
		options.Sync = output.sync
	}
	var line bytes.Buffer
	printer := &command.Context{Stdout: &line, JSON: c.JSON}
	err = network.Consume(ctx, ledger, g.name, options, func(entry client.GroupEntry) error {
		line.Reset()
		if err := printEntry(printer, entry, entry.InboxEntry); err != nil {
			return err
		}
		return output.writeLines(ctx, line.Bytes())
	})
	if shouldFollow && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
