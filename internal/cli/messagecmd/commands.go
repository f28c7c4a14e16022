// Package messagecmd is the commands that send messages and read the ledgers' state.
package messagecmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/ir"
)

// NewCommands returns the package's commands.
func NewCommands(c *command.Context) []*cobra.Command {
	return []*cobra.Command{
		newRouteCommand(c), newSendCommand(c), newStatusCommand(c), newMessagesCommand(c), newCancelCommand(c), newRetryCommand(c),
		newCallCommand(c), newQueryCommand(c), newProofCommand(c), newInboxCommand(c), newRefusalsCommand(c), newHealthCommand(c),
		newChannelCommand(c), newResolveCommand(c), newStreamCommand(c), newIdempotencyKeyCommand(c), newOutcomesCommand(c),
	}
}

// runWithClient makes run the handler of target, with a client for the network, and returns target.
func runWithClient(c *command.Context, target *cobra.Command, run func(ctx context.Context, network *client.Client, arguments []string) error) *cobra.Command {
	timeout := target.Flags().Duration("request-timeout", 20*time.Second, "how long to try a ledger that does not answer, besides its finality delay")
	target.RunE = func(running *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return command.UsageErrorf("--request-timeout is %v, expected a positive duration", *timeout)
		}
		network, err := client.Open(string(c.Directory), client.Options{Name: c.Client, RequestTimeout: *timeout})
		if err != nil {
			return err
		}
		defer network.Close()
		return run(running.Context(), network, arguments)
	}
	return target
}

// runWithMessage is runWithClient for a command whose one argument is a message ID.
func runWithMessage(c *command.Context, target *cobra.Command, run func(ctx context.Context, network *client.Client, id ir.MessageID) error) *cobra.Command {
	target.Args = cobra.ExactArgs(1)
	return runWithClient(c, target, func(ctx context.Context, network *client.Client, arguments []string) error {
		id, err := network.ParseMessageID(ctx, strings.TrimSpace(arguments[0]))
		if err != nil {
			return err
		}
		return run(ctx, network, id)
	})
}

// addRequiredFlag adds a string flag without which target is a usage error.
func addRequiredFlag(target *cobra.Command, name, usage string) *string {
	value := target.Flags().String(name, "", usage)
	_ = target.MarkFlagRequired(name) // The flag exists.
	return value
}

// splitList returns the elements of a comma-separated list.
func splitList(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' })
}

// addDigestFlag returns the flag's value, which is zero without the flag.
func addDigestFlag(flags *pflag.FlagSet) *ir.Hash {
	return command.AddDigestFlag(flags, "the message's `digest` from send --json; then the source may be down")
}

func addPathFlag(flags *pflag.FlagSet) *string {
	return flags.String("path", "", "the path's ledgers with both ends, such as A,X,B")
}

// addPolicyFlags returns the function that reads the flags once they are parsed.
func addPolicyFlags(flags *pflag.FlagSet) func() client.Policy {
	protocols := flags.StringArray("protocols", nil, "accept only these `protocols`, such as committee,light_client")
	excluded := flags.StringArray("exclude", nil, "`ledgers` that may not be intermediate ledgers, such as X,Y")
	minThreshold := flags.Uint8("min-threshold", 0, "the fewest signatures that a hop may require")
	maxHops := flags.Uint8("max-hops", 0, "the longest accepted path")
	return func() client.Policy {
		return client.Policy{
			Protocols:       splitList(strings.Join(*protocols, ",")),
			MinThreshold:    *minThreshold,
			MaxHops:         *maxHops,
			ExcludedLedgers: splitList(strings.Join(*excluded, ",")),
		}
	}
}

// readInput returns text, or the contents of the file at path if path is not empty.
func readInput(c *command.Context, text, path string) ([]byte, error) {
	if path == "" {
		return []byte(text), nil
	}
	return c.ReadInput(path, ir.MaxPayloadSize)
}

// explainOutputError returns nil for nil. err is that of printing a write's result, and effect says what was saved,
// because an error otherwise means that nothing was.
func explainOutputError(err error, effect string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s, but the output failed: %w", effect, err)
}

// catchBrokenPipe makes output to a closed pipe fail with an error until stop is called. By default SIGPIPE would end
// the process before it reports what it has saved.
func catchBrokenPipe() (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGPIPE)
	return func() { signal.Stop(signals) }
}

// writeWithKey calls write with key, or with a generated one if the user gave none. Only a repeat under its key tells
// whether a write with an unknown fate is saved: a read shows neither a block that is not final nor a transaction in
// the network.
//
// A key that is generated during an outage can precede a restore, or be ahead of the ledger's time. It is replaced
// once if the ledger refuses it without an effect.
func writeWithKey(
	key string, createdAt time.Time, generateKey func() (string, error), write func(key string) error,
) (err error) {
	if key != "" || !createdAt.IsZero() {
		return explainUnknownFate(write(key), key, createdAt)
	}
	for range 2 {
		if key, err = generateKey(); err != nil {
			return err
		}
		err = explainUnknownFate(write(key), key, createdAt)
		code := ir.GetCode(err)
		if errors.Is(err, client.ErrUnknownFate) || code != ir.CodeRolledBack && code != ir.CodeInvalidArgument {
			break
		}
	}
	return err
}

// explainUnknownFate adds the remedy to the error of a write with key.
func explainUnknownFate(err error, key string, createdAt time.Time) error {
	if !errors.Is(err, client.ErrUnknownFate) {
		return err
	}
	if ir.GetCode(err) == ir.CodeTransactionExpired { // No command lasts as long as a transaction, so the key has expired.
		return fmt.Errorf("%w. Check whether that write took effect, and use a new key if not", err)
	}
	flags := "--idempotency-key " + quoteArgument(key)
	if !createdAt.IsZero() {
		flags += " --key-created-at " + createdAt.UTC().Format(time.RFC3339Nano)
	}
	return fmt.Errorf("%w. To get its result and save it only once, repeat the command within 24 hours with %s", err, flags)
}

// formatTime returns the local time of day, with the date unless it is within 12 hours, or "-" for zero.
func formatTime(at time.Time) string {
	switch {
	case at.IsZero():
		return "-"
	case time.Since(at).Abs() < 12*time.Hour:
		return at.Local().Format("15:04:05.000")
	}
	return at.Local().Format(time.DateTime)
}

func formatLink(from, to, protocol string) string {
	return fmt.Sprintf("%s->%s (%s)", from, to, protocol)
}
