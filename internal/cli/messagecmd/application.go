package messagecmd

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

// applicationOutput holds an application's answer as JSON if it is JSON, and otherwise in base64.
type applicationOutput struct {
	Output       json.RawMessage `json:"output,omitempty"`
	OutputBase64 []byte          `json:"output_base64,omitempty"`
	Sent         []string        `json:"sent,omitzero"`
	// Outcomes has the final status of each sent message if the command waited for them.
	Outcomes []*client.Status `json:"outcomes,omitempty"`
}

func printApplicationOutput(c *command.Context, answer []byte, sent []string, outcomes []*client.Status) error {
	output := applicationOutput{Sent: sent, Outcomes: outcomes}
	lines := []string{}
	if indented := (&bytes.Buffer{}); utf8.Valid(answer) && json.Indent(indented, answer, "", "  ") == nil {
		output.Output, lines = answer, strings.Split(strings.TrimSpace(indented.String()), "\n")
	} else if len(answer) > 0 {
		output.OutputBase64 = answer
		lines = []string{string(answer)}
	}
	for index, line := range lines {
		lines[index] = command.EscapeText(line)
	}
	for index, id := range sent {
		line := "sent " + id
		if index < len(outcomes) {
			line += ": " + describeOutcome(outcomes[index])
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		lines = []string{"ok"}
	}
	return c.Print(output, "%s", strings.Join(lines, "\n"))
}

func printCallOutput(c *command.Context, answer []byte, sent []string, outcomes []*client.Status) error {
	effect := "the call is final"
	if len(sent) > 0 {
		effect += " and saved " + strings.Join(sent, ", ")
	}
	return explainOutputError(printApplicationOutput(c, answer, sent, outcomes), effect)
}

func describeOutcome(status *client.Status) string {
	if detail := cmp.Or(status.Reason, string(status.Result)); detail != "" {
		return string(status.State) + ", " + command.EscapeText(detail)
	}
	return string(status.State)
}

// waitForCallOutcomes prints a call's output with its messages' outcomes. The call is final already,
// so its output is printed even if the wait is interrupted.
func waitForCallOutcomes(ctx context.Context, c *command.Context, network *client.Client, result client.CallResult, sent []string) error {
	var outcomes []*client.Status
	failure := checkUnsent(result.Output)
	for _, id := range result.Sent {
		status, err := waitForOutcome(ctx, c, network, id)
		if err != nil {
			failure = fmt.Errorf("the call is final, but the wait failed: %w", err)
			break
		}
		outcomes = append(outcomes, status)
		failure = cmp.Or(failure, checkOutcome(status))
	}
	return cmp.Or(printCallOutput(c, result.Output, sent, outcomes), failure)
}

// applicationFlags are the flags that call and query share.
type applicationFlags struct{ ledger, application, input, inputPath *string }

func addApplicationFlags(target *cobra.Command) applicationFlags {
	flags := applicationFlags{
		ledger: addRequiredFlag(target, "ledger", "ledger"), application: addRequiredFlag(target, "app", "application"),
		input:     target.Flags().String("input", "", "the input as text"),
		inputPath: target.Flags().String("input-file", "", "read the input from this file; - is standard input"),
	}
	target.MarkFlagsMutuallyExclusive("input", "input-file")
	return flags
}

func newCallCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "call --ledger A --app NAME --input TEXT",
		Short: "Call an application on a ledger and print its final output",
		Args:  cobra.NoArgs,
	}
	flags := addApplicationFlags(target)
	key := target.Flags().String("idempotency-key", "", "run the call only once, however often the command is repeated within 24 hours")
	var keyCreatedAt time.Time
	addKeyTimeFlag(target.Flags(), &keyCreatedAt)
	wait := target.Flags().Bool("wait", false, "wait for the call's messages; exit 1 unless all succeed")
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		input, err := readInput(c, *flags.input, *flags.inputPath)
		if err != nil {
			return err
		}
		defer catchBrokenPipe()()
		var result client.CallResult
		generateKey := func() (string, error) { return network.NewIdempotencyKey(ctx, *flags.ledger) }
		err = writeWithKey(*key, keyCreatedAt, generateKey, func(key string) (err error) {
			result, err = network.Call(ctx, *flags.ledger, client.Call{
				Application: *flags.application, Input: input, IdempotencyKey: key, KeyCreatedAt: keyCreatedAt,
			})
			return err
		})
		if err != nil {
			return err
		}
		sent := make([]string, len(result.Sent))
		for index, id := range result.Sent {
			sent[index] = network.FormatMessageID(id)
		}
		if *wait {
			return waitForCallOutcomes(ctx, c, network, result, sent)
		}
		return printCallOutput(c, result.Output, sent, nil)
	})
}

func newQueryCommand(c *command.Context) *cobra.Command {
	target := &cobra.Command{
		Use:   "query --ledger A --app NAME --input TEXT",
		Short: "Read an application's final state on a ledger",
		Args:  cobra.NoArgs,
	}
	flags := addApplicationFlags(target)
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, _ []string) error {
		input, err := readInput(c, *flags.input, *flags.inputPath)
		if err != nil {
			return err
		}
		answer, err := network.Query(ctx, *flags.ledger, *flags.application, input)
		if err != nil {
			return err
		}
		return printApplicationOutput(c, answer, nil, nil)
	})
}
