package messagecmd

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/ir"
)

func newStatusCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use: "status {ID | --from A --key K}", Short: "Show a message's outcome, or where it is and what it waits for",
		Args: cobra.MaximumNArgs(1),
	}
	wait := target.Flags().Bool("wait", false, "wait for the outcome; exit 1 unless it executed without an error")
	digest := addDigestFlag(target.Flags())
	source := target.Flags().String("from", "", "with --key: the source `ledger`")
	key := target.Flags().String("key", "", "find the message by the idempotency `key` of its send or call; this never sends")
	sender := target.Flags().String("sender", "", "with --key: the `client` that used it (default: this client)")
	target.MarkFlagsRequiredTogether("from", "key")
	target.MarkFlagsMutuallyExclusive("key", "digest")
	target.PreRunE = func(_ *cobra.Command, arguments []string) error {
		if hasID := len(arguments) > 0; hasID == (*key != "") || hasID && *sender != "" {
			return command.UsageErrorf("expected either a message ID, or --from and --key with an optional --sender")
		}
		return nil
	}
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, arguments []string) (err error) {
		var id ir.MessageID
		if *key == "" {
			id, err = network.ParseMessageID(ctx, strings.TrimSpace(arguments[0]))
		} else {
			id, err = findMessageByKey(ctx, network, *source, *sender, *key)
		}
		if err != nil {
			return err
		}
		var status *client.Status
		if *wait {
			status, err = waitForDigest(ctx, c, network, id, *digest)
		} else {
			status, err = network.GetStatusByDigest(ctx, id, *digest)
		}
		if err != nil {
			return err
		}
		if status.State == client.StatePending {
			status.CongestedQueues = network.FindCongestedQueues(ctx, status)
		}
		if err := printStatus(c, status); err != nil || !*wait {
			return err
		}
		return checkOutcome(status)
	})
}

// findMessageByKey returns the only message of the write with key.
func findMessageByKey(ctx context.Context, network *client.Client, source, sender, key string) (ir.MessageID, error) {
	ids, err := network.FindMessagesByKey(ctx, source, sender, key)
	switch {
	case err != nil:
		return ir.MessageID{}, err
	case len(ids) == 0:
		return ir.MessageID{}, ir.Errorf(ir.CodeUnknownMessage, "the write with the key %.80q is final, and sent no message", key)
	case len(ids) > 1:
		return ir.MessageID{}, ir.Errorf(ir.CodeInvalidArgument, "the write with the key %.80q sent %d messages, the first as %s "+
			"and the last as %s; ask for one by its ID", key, len(ids), network.FormatMessageID(ids[0]), network.FormatMessageID(ids[len(ids)-1]))
	}
	return ids[0], nil
}

// waitForOutcome shows the message's progress meanwhile.
func waitForOutcome(ctx context.Context, c *command.Context, network *client.Client, id ir.MessageID) (*client.Status, error) {
	return waitForDigest(ctx, c, network, id, ir.Hash{})
}

// waitForDigest is waitForOutcome for the message with digest, unless that is zero.
func waitForDigest(
	ctx context.Context, c *command.Context, network *client.Client, id ir.MessageID, digest ir.Hash,
) (*client.Status, error) {
	defer c.ShowProgress("")
	status, err := network.WaitForOutcomeByDigest(ctx, id, digest, func(pending *client.Status) {
		var expectation string
		if !pending.ExpectedBy.IsZero() {
			expectation = ", expected by " + formatTime(pending.ExpectedBy)
		}
		c.ShowProgress("at %s, blocked by %s%s", pending.At, pending.BlockedBy, expectation)
	})
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("stopped waiting; `hopgate status %s` shows the message: %w", network.FormatMessageID(id), err)
	}
	return status, err
}

func printStatus(c *command.Context, status *client.Status) error {
	if c.JSON {
		return c.PrintJSON(status)
	}
	table := tabwriter.NewWriter(c.Stdout, 0, 0, 2, ' ', 0)
	addRow := func(name, value string) {
		if value != "" && value != "-" {
			fmt.Fprintf(table, "%s:\t%s\n", name, command.EscapeText(value))
		}
	}
	addRow("id", status.ID)
	addRow("status", formatState(status))
	if status.OutcomeUnknown {
		addRow("outcome", "unknown")
	}
	switch {
	case status.ResolvedVerdict != "":
		addRow("source", "resolved by an administrator as "+status.ResolvedVerdict)
	case status.Resolved:
		addRow("outcome", "resolved by an administrator")
	case status.NeedsResolution && status.Verdict != "":
		addRow("source", "cannot learn this outcome; its callback waits for `hopgate resolve`")
	}
	addRow("reason", status.Reason)
	if advice := health.GetAdvice(status); advice != nil {
		addRow("explanation", advice.Explanation)
		addRow("remedy", advice.Remedy)
		if advice.Messages != nil {
			addRow("messages", formatMessagesCommand(advice.Messages))
		}
	}
	addRow("result", string(status.Result))
	if status.ResultUnknown {
		addRow("result", "unknown")
	}
	addRow("decided at", formatTime(status.DecidedAt))
	if slices.ContainsFunc(status.Hops, func(hop client.Hop) bool { return hop.Unknown && hop.From == status.At }) {
		addRow("at", status.At+" or a later ledger")
	} else {
		addRow("at", status.At)
	}
	addRow("blocked by", string(status.BlockedBy))
	for _, queue := range status.CongestedQueues {
		addRow("congested", queue.String())
	}
	addRow("expected by", formatTime(status.ExpectedBy))
	addRow("channel", status.Channel)
	addRow("digest", status.Digest)
	addRow("unreachable", strings.Join(status.Unreachable, ", "))
	if status.State == client.StatePending {
		addRow("deadline", formatTime(status.Deadline))
	}
	for index, attempt := range status.Attempts {
		text := attempt.Kind + " over " + strings.Join(attempt.Path, ",")
		if len(status.Attempts) > 1 && (index == 0) == status.FollowsFirstAttempt {
			text += ", whose hops follow"
		}
		addRow(getAttemptLabel(status, attempt), text)
	}
	for index, hop := range status.Hops {
		progress := "not passed"
		switch {
		case hop.Passed:
			progress = "received " + formatTime(hop.Time)
		case hop.Refusal != "":
			progress = "refused with " + string(hop.Refusal)
		case hop.Unknown:
			progress = "unknown"
		}
		if hop.Receipt != "" {
			progress += fmt.Sprintf(", receipt %.16s", hop.Receipt)
		}
		fmt.Fprintf(table, "hop %d:\t%s\t%s\n", index+1, formatLink(hop.From, hop.To, hop.Protocol), progress)
	}
	return table.Flush()
}

// getAttemptLabel omits attempt.Number, which is not a count of the message's attempts.
func getAttemptLabel(status *client.Status, attempt client.Attempt) string {
	switch {
	case status.Verdict != "":
		return "deciding attempt"
	case attempt.Number == 1:
		return "first attempt"
	}
	return "latest attempt"
}

// formatState returns the state, with the lateness of a pending message.
func formatState(status *client.Status) string {
	if status.Late {
		return string(status.State) + ", late"
	}
	return string(status.State)
}

type requestOutput struct {
	ID        string `json:"id"`
	Requested string `json:"requested"`
}

func printRequested(c *command.Context, id, request string) error {
	err := c.Print(requestOutput{ID: id, Requested: request},
		"%s requested; `hopgate status %s --wait` shows the outcome", request, id)
	return explainOutputError(err, "the request is final")
}

func newCancelCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{Use: "cancel ID", Short: "Ask the source for a cancel attempt; a message that has executed stays executed"}
	return runWithMessage(c, target, func(ctx context.Context, network *client.Client, id ir.MessageID) error {
		if err := network.Cancel(ctx, id); err != nil {
			return err
		}
		return printRequested(c, network.FormatMessageID(id), "cancel")
	})
}

func newRetryCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{Use: "retry ID", Short: "Ask the source for a new delivery attempt now"}
	path := addPathFlag(target.Flags())
	return runWithMessage(c, target, func(ctx context.Context, network *client.Client, id ir.MessageID) error {
		if err := network.Retry(ctx, id, splitList(*path)); err != nil {
			return err
		}
		return printRequested(c, network.FormatMessageID(id), "retry")
	})
}
