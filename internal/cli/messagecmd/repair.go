package messagecmd

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/ir"
)

// resolutionVerdicts maps the values of `resolve --as` to the verdict that the callback gets.
var resolutionVerdicts = map[string]ir.Verdict{
	"executed": ir.VerdictExecuted, "application_error": ir.VerdictApplicationError, "failed": ir.VerdictCancelled,
}

type resolutionOutput struct {
	ID      string `json:"id"`
	Verdict string `json:"verdict"`
}

func newResolveCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "resolve ID... --as executed|application_error|failed",
		Short: "Settle messages whose outcome is unknown, and run their outcome callbacks",
		Long: `Settle messages whose outcome is unknown, and run their outcome callbacks.

"hopgate messages --unknown" lists them. Such a message may have executed, and never will again. Check the
application's state on the destination first: a failure may refund it, and cannot be undone.
Use application_error if its handler returned an error. If the destination still has the decision,
a resolution that contradicts it is refused.`,
		Args: cobra.MinimumNArgs(1),
	}
	state := addRequiredFlag(target, "as", "executed, application_error or failed")
	result := target.Flags().String("result", "", "the application's result or error, unless the message failed")
	var outcome ir.Outcome
	target.PreRunE = func(*cobra.Command, []string) error {
		outcome = ir.Outcome{Verdict: resolutionVerdicts[strings.ToLower(*state)], Result: []byte(*result)}
		if outcome.Verdict == 0 {
			return command.UsageErrorf(
				"--as is %q, expected executed or failed, or application_error for a handler's error", *state)
		}
		return nil
	}
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, arguments []string) (err error) {
		ids := make([]ir.MessageID, len(arguments))
		for index, text := range arguments {
			if ids[index], err = network.ParseMessageID(ctx, strings.TrimSpace(text)); err != nil {
				return err
			}
		}
		return resolveMessages(ctx, c, network, ids, outcome)
	})
}

// resolveMessages reports each of ids, and fails if any is refused.
func resolveMessages(
	ctx context.Context, c *command.Context, network *client.Client, ids []ir.MessageID, outcome ir.Outcome,
) error {
	errs := make([]error, len(ids))
	var group errgroup.Group
	group.SetLimit(ir.MaxOperations)
	for index, id := range ids {
		group.Go(func() error {
			errs[index] = network.Resolve(ctx, id, outcome)
			return errs[index]
		})
	}
	isRefused := group.Wait() != nil
	var outputErr error
	for index, id := range ids {
		output := resolutionOutput{ID: network.FormatMessageID(id), Verdict: outcome.Verdict.String()}
		if errs[index] != nil {
			c.Logf("hopgate: %s: %v", output.ID, errs[index])
		} else if outputErr == nil {
			outputErr = c.Print(output, "%s is resolved as %s", output.ID, output.Verdict)
		}
	}
	if outputErr != nil {
		return explainOutputError(outputErr, "every message without an error above is resolved")
	}
	if isRefused {
		return command.ErrReported
	}
	return nil
}

type advanceOutput struct {
	Stream string `json:"stream"`
	Next   uint64 `json:"next"`
}

func newStreamCommand(c *command.Context) *cobra.Command {
	advance := &cobra.Command{
		Use:   "advance --from A --to B",
		Short: "Skip the IDs that the destination has decided already, after id_conflict",
		Args:  cobra.NoArgs,
	}
	from, to := addRequiredFlag(advance, "from", "source ledger"), addRequiredFlag(advance, "to", "destination ledger")
	application := advance.Flags().String("app", client.DefaultApplication, "application")
	group := &cobra.Command{Use: "stream", Short: "Repair the sequence of a stream's message IDs"}
	group.AddCommand(runWithClient(c, advance, func(ctx context.Context, network *client.Client, _ []string) error {
		next, err := network.AdvanceStream(ctx, *from, *to, *application)
		if err != nil {
			return err
		}
		output := advanceOutput{Stream: fmt.Sprintf("%s/%s/%s", *from, *to, *application), Next: next}
		err = c.Print(output, "new messages of %s have sequences of at least %d", output.Stream, next)
		return explainOutputError(err, "the stream is advanced")
	}))
	return group
}
