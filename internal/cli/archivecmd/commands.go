// Package archivecmd is the archive command.
package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/archive"
	"github.com/fallowmere/hopgate/internal/cli/command"
)

// defaultOutput is the archive's directory without --output.
const defaultOutput = "hopgate-archive"

// NewCommands returns the archive command.
func NewCommands(c *command.Context) []*cobra.Command {
	var options archive.Options
	var outputDirectory string
	target := &cobra.Command{
		Use:   "archive",
		Short: "Copy the ledgers' final history to files, for `hopgate proof --archive`",
		Long: "Copy the ledgers' final history to files, and move each ledger's archive cursor. From the first run on,\n" +
			"a ledger keeps what is not archived yet. At 64 times its history quota, messages to it wait for the archive.\n" +
			"--client must be an administrator.",
		Args: cobra.NoArgs,
		RunE: func(running *cobra.Command, _ []string) error {
			return runArchive(running.Context(), c, outputDirectory, options)
		},
	}
	target.Flags().StringVar(&outputDirectory, "output", defaultOutput, "the archive's directory, which is created or continued")
	target.Flags().BoolVar(&options.Follow, "follow", false, "keep copying until interrupted")
	target.Flags().BoolVar(&options.ReplacesOwner, "take-over", false, "replace the ledgers' current archive")
	target.Flags().StringSliceVar(&options.Ledgers, "ledger", nil, "copy only these ledgers, such as A,B; a message's history is on its destination")
	target.AddCommand(&cobra.Command{
		Use:   "detach LEDGER...",
		Short: "Remove the archive cursor of ledgers, which then prune history that is not archived",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(running *cobra.Command, ledgerNames []string) error {
			return detachArchive(running.Context(), c, ledgerNames)
		},
	})
	return []*cobra.Command{target}
}

func detachArchive(ctx context.Context, c *command.Context, ledgerNames []string) error {
	network, err := client.Open(string(c.Directory), client.Options{Name: c.Client})
	if err != nil {
		return err
	}
	defer network.Close()
	if _, err := network.RefreshRegistry(ctx).ResolveLedgers(ledgerNames); err != nil {
		return err
	}
	for _, name := range ledgerNames {
		if err := network.DetachArchive(ctx, name); err != nil {
			return fmt.Errorf("ledger %s: %w", name, err)
		}
		if err := c.Print(map[string]string{"ledger": name}, "Removed the archive cursor of %s.", name); err != nil {
			return err
		}
	}
	return nil
}

func runArchive(ctx context.Context, c *command.Context, outputDirectory string, options archive.Options) error {
	if outputDirectory == "" {
		return command.UsageErrorf("--output is empty, expected a directory")
	}
	manifest, err := c.Directory.LoadManifest()
	if err != nil {
		return err
	}
	secrets, err := c.Directory.LoadClient(c.Client)
	if err != nil {
		return err
	}
	output, err := archive.Open(outputDirectory, manifest)
	if err != nil {
		return err
	}
	defer output.Close()
	var stderrMutex sync.Mutex
	options.Logf = func(format string, arguments ...any) {
		stderrMutex.Lock()
		defer stderrMutex.Unlock()
		c.ShowProgress("")
		c.Logf(format, arguments...)
	}
	options.OnProgress = func(messageCount uint64) { c.ShowProgress("archived %d messages in %s", messageCount, outputDirectory) }
	results, err := output.RunAsClient(ctx, c.Directory, secrets, options)
	c.ShowProgress("")
	if len(results) == 0 {
		return err
	}
	return errors.Join(err, command.PrintList(c, results, []string{"LEDGER", "NEW RECORDS", "NEW MESSAGES", "LAST INDEX", "NEW GAPS"}, func(result *archive.Result) []any {
		return []any{result.Ledger, result.RecordCount, result.MessageCount, result.LastIndex, len(result.Gaps)}
	}))
}
