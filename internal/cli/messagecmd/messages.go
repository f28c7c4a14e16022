package messagecmd

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func newMessagesCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "messages",
		Short: "List unsettled messages with what they wait for, all messages, or failed ones for sending again",
		Args:  cobra.NoArgs,
	}
	var query health.MessageQuery
	flags := target.Flags()
	flags.StringVar(&query.Source, "ledger", "", "source ledger (default: every ledger)")
	flags.StringVar(&query.Destination, "to", "", "list only the messages to this ledger")
	flags.StringVar(&query.Application, "app", "", "list only this application's messages")
	flags.StringVar(&query.Sender, "sender", "", "list only this client's messages, and those that its calls caused")
	flags.StringVar(&query.Channel, "channel", "", "list only this channel's messages")
	via := flags.String("via", "", "list only the messages whose path has this ledger X, or this link A,B")
	flags.BoolVar(&query.OverdueOnly, "overdue", false, "list only the messages whose outcome is overdue")
	flags.BoolVar(&query.UnknownOnly, "unknown", false, "list only the messages that wait for hopgate resolve")
	flags.Uint64Var(&query.MinSequence, "min-sequence", 0, "with --failed or --all: list only the messages from this sequence on")
	flags.BoolVar(&query.Failed, "failed", false, "list the messages that will never execute instead; needs --ledger and --to")
	printsBatch := flags.Bool("batch", false, "print the failed messages as input for send --batch")
	newChannel := flags.String("new-channel", "", "the channel in the lines of --batch (default: the original one)")
	search := addSearchFlags(target)
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		query.Via = splitList(*via)
		switch {
		case *printsBatch && !query.Failed, *newChannel != "" && !*printsBatch:
			return command.UsageErrorf("--batch needs --failed, and --new-channel needs --batch")
		case search.isEnabled && (query.Failed || query.OverdueOnly || query.UnknownOnly || len(query.Via) > 0):
			return command.UsageErrorf("--all takes none of --failed, --overdue, --unknown and --via; use --verdict")
		case search.isEnabled:
			return search.printMessages(ctx, c, network, query.MessageFilter)
		case slices.ContainsFunc([]string{"verdict", "since", "until", "limit", "archive"}, flags.Changed):
			return command.UsageErrorf("--verdict, --since, --until, --limit and --archive need --all")
		case query.MinSequence > 0 && !query.Failed:
			return command.UsageErrorf("--min-sequence needs --failed or --all")
		case query.Failed && (query.Source == "" || query.Destination == "" || query.OverdueOnly || len(query.Via) > 0):
			return command.UsageErrorf("--failed needs --ledger and --to, and takes neither --overdue nor --via")
		case query.Failed && query.UnknownOnly:
			return command.UsageErrorf("--failed and --unknown exclude each other: an unknown outcome is no failure")
		case query.Failed:
			return printFailed(ctx, c, network, query.MessageFilter, *printsBatch, *newChannel)
		}
		return printUnsettled(ctx, c, network, query.MessageFilter)
	})
}

func printUnsettled(
	ctx context.Context, c *command.Context, network *client.Client, filter client.MessageFilter,
) error {
	header := []string{"ID", "CHANNEL", "SENT", "LATEST ATTEMPT", "STATUS", "EXPECTED BY", "DEADLINE", "REASON"}
	list := newListPrinter(c, header, func(status *client.Status) []any {
		latestTime := "-"
		if count := len(status.Attempts); count > 0 {
			latestTime = formatTime(status.Attempts[count-1].Time)
		}
		return []any{
			status.ID, cmp.Or(status.Channel, "-"), formatTime(status.SavedAt), latestTime, formatState(status),
			formatTime(status.ExpectedBy), formatTime(status.Deadline), status.Reason,
		}
	})
	if filter.Source != "" {
		return list.finish(network.FilterUnsettled(ctx, filter, list.add))
	}
	if err := network.CheckFilter(ctx, filter); err != nil {
		return err
	}
	var unreachable []string
	ledgers := network.RefreshRegistry(ctx).GetAllRecords().Ledgers
	// The sources are probed concurrently, so that any number of outages costs one request timeout.
	probeErrors := make([]error, len(ledgers))
	var probes sync.WaitGroup
	for index, ledger := range ledgers {
		probes.Go(func() { _, probeErrors[index] = network.GetOverview(ctx, ledger.Name) })
	}
	c.ShowProgress("waiting for the sources; --ledger selects one")
	probes.Wait()
	c.ShowProgress("")
	for index, ledger := range ledgers {
		filter.Source = ledger.Name
		err := probeErrors[index]
		if err == nil {
			err = network.FilterUnsettled(ctx, filter, list.add)
		}
		switch {
		case health.IsOutage(err) && ledger.Phase == registry.PhaseRetired:
			c.Logf("warning: the retired ledger %s does not answer, so the list lacks any message that it left unsettled", ledger.Name)
		case health.IsOutage(err):
			unreachable = append(unreachable, ledger.Name)
		case err != nil:
			return list.finish(err)
		}
	}
	if err := list.finish(nil); err != nil || len(unreachable) == 0 {
		return err
	}
	return ir.Errorf(ir.CodeUnavailable, "the list lacks the messages of the sources that do not answer: %s",
		strings.Join(unreachable, ", "))
}

func printFailed(
	ctx context.Context, c *command.Context, network *client.Client,
	filter client.MessageFilter, printsBatch bool, newChannel string,
) error {
	failures, isComplete, err := network.ListFailed(ctx, filter, printsBatch)
	if err != nil {
		return err
	}
	if !isComplete {
		c.Logf(
			"warning: %s has pruned its older history, or %s its events, so the list may lack earlier failures",
			filter.Destination, filter.Source,
		)
	}
	if printsBatch {
		for _, failure := range failures {
			if failure.Message == nil {
				c.Logf("warning: no ledger keeps the payload of %s, which failed with %s", failure.ID, failure.Verdict)
				continue
			}
			failure.Message.Channel = cmp.Or(newChannel, failure.Message.Channel)
			if failure.Message.Timeout == 0 {
				c.Logf("warning: %s has pruned the send of %s; set its timeout_ms and path, or the defaults apply",
					filter.Source, failure.ID)
			}
			line := newBatchLine(filter.Source, *failure.Message)
			line.Sender = failure.Sender
			if err := c.PrintJSON(line); err != nil {
				return err
			}
		}
		if len(failures) > 0 {
			c.Logf(`The source routes each line without "path" anew, within its policy.`)
		}
		return checkResendOrder(failures, isComplete)
	}
	if warning := health.DescribeUnknownSenders(filter, failures); warning != "" {
		c.Logf("warning: %s", warning)
	}
	header := []string{"ID", "CHANNEL", "FAILED AT", "REASON"}
	return command.PrintList(c, failures, header, func(status client.FailedMessage) []any {
		return []any{status.ID, cmp.Or(status.Channel, "-"), formatTime(status.DecidedAt), status.Reason}
	})
}

// checkResendOrder fails if a resend of the failures that have a payload could skip a message of an ordered channel.
func checkResendOrder(failures []client.FailedMessage, isComplete bool) error {
	const remedy = "add it from your own records, or the resend skips it; --min-sequence leaves old failures out"
	hasLine := map[[3]string]bool{}
	for _, failure := range failures {
		switch {
		case failure.IsOrderUnknown:
			return fmt.Errorf("the lines lack the message %s, which may be ordered; %s", failure.ID, remedy)
		case !failure.Ordered:
			continue
		case failure.Message == nil:
			return fmt.Errorf("the lines lack the ordered message %s; %s", failure.ID, remedy)
		}
		channel := [3]string{failure.Message.Application, failure.Sender, failure.Channel}
		if !isComplete && !hasLine[channel] && failure.Verdict == ir.VerdictChannelClosed.String() {
			return fmt.Errorf("the lines lack the ordered message that failed before %s; %s", failure.ID, remedy)
		}
		hasLine[channel] = true
	}
	return nil
}

var plainArgument = regexp.MustCompile(`^[\w.,/:@+-]+$`)

// quoteArgument returns value as one argument for a POSIX shell.
func quoteArgument(value string) string {
	if plainArgument.MatchString(value) {
		return value
	}
	return "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
}

// formatMessagesCommand returns the command line, for a POSIX shell, that lists the messages of query.
func formatMessagesCommand(query *health.MessageQuery) string {
	line := "hopgate messages"
	for _, flag := range [][2]string{
		{"ledger", query.Source}, {"to", query.Destination}, {"app", query.Application},
		{"sender", query.Sender}, {"channel", query.Channel}, {"via", strings.Join(query.Via, ",")},
	} {
		if name, value := flag[0], flag[1]; value != "" {
			line += " --" + name + " " + quoteArgument(value)
		}
	}
	if query.MinSequence > 0 {
		line += fmt.Sprint(" --min-sequence ", query.MinSequence)
	}
	if query.UnknownOnly {
		line += " --unknown"
	}
	if query.Failed {
		line += " --failed"
	}
	return line
}
