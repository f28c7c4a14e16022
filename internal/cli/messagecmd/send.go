package messagecmd

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/ir"
)

type idOutput struct {
	ID     string  `json:"id"`
	Digest ir.Hash `json:"digest,omitzero"`
}

func newSendCommand(c *command.Context) *cobra.Command {
	send := &cobra.Command{
		Use:   "send (--from A --to B --payload TEXT | --batch FILE)",
		Short: "Save a message on its source ledger and print its ID",
		Args:  cobra.NoArgs,
		Example: `  hopgate send --from A --to B --payload hello --wait
  echo '{"source":"A","destination":"B","payload":"hello"}' | hopgate send --batch -`,
	}
	var message client.Message
	flags := send.Flags()
	from := flags.String("from", "", "source ledger")
	flags.StringVar(&message.Destination, "to", "", "destination ledger")
	payload := flags.String("payload", "", "the payload as text")
	payloadPath := flags.String("payload-file", "", "read the payload from this file; - is standard input")
	flags.StringVar(&message.Application, "app", client.DefaultApplication, "application")
	flags.StringVar(&message.Channel, "channel", "", "channel name")
	flags.BoolVar(&message.Ordered, "ordered", false, "execute in the order of the channel's sends")
	flags.DurationVar(&message.Timeout, "timeout", 0, "time until the message's deadline (default 24h)")
	flags.StringVar(&message.IdempotencyKey, "idempotency-key", "", "save the message only once, however often the command is repeated within 24 hours")
	addKeyTimeFlag(flags, &message.KeyCreatedAt)
	path, getPolicy := addPathFlag(flags), addPolicyFlags(flags)
	wait := flags.Bool("wait", false, "print the message's outcome; exit 1 unless it executed without an error")
	batchPath := flags.String("batch", "", "send the messages in this JSON Lines file; - is standard input")
	send.PreRunE = func(*cobra.Command, []string) error { return checkSendFlags(send) }
	return runWithClient(c, send, func(ctx context.Context, network *client.Client, _ []string) (err error) {
		defer catchBrokenPipe()()
		if flags.Changed("batch") {
			stallTimeout, _ := flags.GetDuration("request-timeout") // runWithClient adds the flag.
			return sendBatch(ctx, c, network, *batchPath, stallTimeout)
		}
		message.Path, message.Policy = splitList(*path), getPolicy()
		if message.Payload, err = readInput(c, *payload, *payloadPath); err != nil {
			return err
		}
		var id ir.MessageID
		generateKey := func() (string, error) { return network.NewIdempotencyKey(ctx, *from) }
		sendMessage := func(key string) (err error) {
			message.IdempotencyKey = key
			id, err = network.Send(ctx, *from, message)
			return err
		}
		if err := writeWithKey(message.IdempotencyKey, message.KeyCreatedAt, generateKey, sendMessage); err != nil {
			return err
		}
		if text := network.FormatMessageID(id); !*wait {
			err := c.Print(idOutput{ID: text, Digest: network.GetSentDigest(id)}, "%s", text)
			return explainOutputError(err, "saved "+text)
		}
		return waitForSent(ctx, c, network, id)
	})
}

func addKeyTimeFlag(flags *pflag.FlagSet, createdAt *time.Time) {
	flags.TimeVar(createdAt, "key-created-at", time.Time{}, []string{time.RFC3339Nano},
		"RFC 3339 time before which --idempotency-key was never used; a ledger that was restored below rules version 4 needs it")
}

func checkSendFlags(send *cobra.Command) (err error) {
	flags := send.Flags()
	if flags.Changed("batch") {
		send.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Changed && !slices.Contains([]string{"batch", "request-timeout"}, flag.Name) {
				err = command.UsageErrorf("--%s cannot be combined with --batch, whose lines describe the messages", flag.Name)
			}
		})
		return err
	}
	if !flags.Changed("from") || !flags.Changed("to") || flags.Changed("payload") == flags.Changed("payload-file") {
		return command.UsageErrorf("send needs --from, --to and either --payload or --payload-file; or else --batch")
	}
	if timeout, _ := flags.GetDuration("timeout"); flags.Changed("timeout") && timeout <= 0 {
		return command.UsageErrorf("--timeout is %v, expected a positive duration", timeout)
	}
	return nil
}

func waitForSent(ctx context.Context, c *command.Context, network *client.Client, id ir.MessageID) error {
	c.Logf("saved %s", network.FormatMessageID(id))
	status, err := waitForOutcome(ctx, c, network, id)
	if err != nil {
		return err
	}
	return cmp.Or(printStatus(c, status), checkOutcome(status))
}

// checkOutcome fails unless the message's handler has committed and sent all of its messages.
func checkOutcome(status *client.Status) error {
	if status.Verdict != ir.VerdictExecuted.String() {
		return command.ErrReported
	}
	// The inbox sends no messages.
	if status.ResultUnknown && strings.Split(status.ID, "/")[2] != client.DefaultApplication {
		return fmt.Errorf("%s has executed, but it is unknown whether its handler sent all of its messages: "+
			"the destination does not answer, or no longer has the result", status.ID)
	}
	return checkUnsent(status.Result)
}

// checkUnsent fails if a handler's output reports messages that it could not send.
func checkUnsent(output []byte) error {
	if unsent := app.DecodeUnsent(output); unsent.Count > 0 {
		return fmt.Errorf("the application could not send %d messages: %s",
			unsent.Count, command.EscapeText(unsent.Reason))
	}
	return nil
}
